// Plants jams, and scores how soon they show in answers and how soon they leave them.
#pragma once

#include <span>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "tools/check/score/measure.h"
#include "tools/sim/fleet.h"

namespace kestrel::check {

class JamScore {
 public:
  // A jam counts if its third driver uploads in time to leave the whole limit before it clears.
  static constexpr int64_t kLimitMs = 120'000;
  static constexpr int64_t kThirdDriverWithinMs = 40'000;
  static constexpr int64_t kJamMs = kThirdDriverWithinMs + kLimitMs;
  // Starts are spread over one snapshot period.
  static constexpr int64_t kSpreadMs = 5'000;
  static constexpr int64_t kWholeTrialMs = kSpreadMs + kJamMs + kLimitMs;

  // Jams main roads from `from_ms` on: one for every 3,000 segments, but at most 100, and none on `avoided` stretches.
  JamScore(sim::World& world, int64_t from_ms, std::span<const sim::Stretch> avoided);

  std::vector<sim::Stretch> stretches() const;
  // A drive along each jam, to be asked every second from before the jams start.
  std::span<Inquiry> inquiries() { return inquiries_; }

  void observe(std::span<const sim::Upload> uploads, int64_t now_ms);
  void add_to(pb::Score& score, Solver& solver) const;

 private:
  struct Site {
    sim::Jam jam;
    std::unordered_set<uint64_t> drivers;
    std::optional<int64_t> third_upload_ms;
  };
  struct Outcome {
    // Infinite for never.
    double shown_after_s = 0;
    double cleared_after_s = 0;
  };

  Outcome judge(const Site& site, const Inquiry& inquiry, Solver& solver) const;

  const sim::World& world_;
  int64_t from_ms_;
  std::vector<Site> sites_;
  std::vector<Inquiry> inquiries_;
  std::unordered_map<SegmentId, size_t> site_on_;
};

// Whether a stretch has a road and a direction in common with any of the others.
bool overlaps(const map::Map& map, const sim::Stretch& stretch, std::span<const sim::Stretch> others);

}  // namespace kestrel::check
