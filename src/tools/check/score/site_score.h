// Watches stretches of road in any world, and scores how answers follow their jams and keep clear of false ones.
#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "tools/check/score/site.h"
#include "tools/sim/uplink.h"

namespace kestrel::check {

// Borrows the map.
class SiteScore {
 public:
  // Cases are listed with their times counted from `start_ms`.
  SiteScore(const map::Map& map, std::span<const Site> sites, int64_t start_ms);

  // A drive along each is to be asked every few seconds.
  const std::vector<sim::Stretch>& stretches() const { return stretches_; }
  // One answer for each stretch, or kNoAnswer.
  void reply(std::span<const int64_t> answers_ms, int64_t now_ms);
  void observe(std::span<const sim::Upload> uploads);

  // One for each stretch.
  std::vector<SiteVerdict> verdicts(const TrueTraffic& traffic);
  void add_to(pb::Score& score, const TrueTraffic& traffic);

 private:
  const map::Map& map_;
  int64_t start_ms_;
  std::vector<sim::Stretch> stretches_;
  std::vector<Site::Kind> kinds_;
  std::vector<SiteLog> logs_;
  std::unordered_multimap<SegmentId, size_t> sites_on_;
};

}  // namespace kestrel::check
