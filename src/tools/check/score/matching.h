// Scores map matching: how many fixes land on the right road in the right direction.
#pragma once

#include <span>
#include <unordered_map>

#include "tools/check/score/measure.h"
#include "tools/sim/fleet.h"
#include "traffic/region_traffic.h"

namespace kestrel::check {

class MatchingScore {
 public:
  explicit MatchingScore(const map::Map& map) : map_(map) {}

  // Notes the fixes that count among those that a fleet with trails has just uploaded: all from honest cars on the
  // road, moving or waiting, that arrive on time and with the right time and are not at (0, 0). Borrows the fleet.
  void expect(const sim::Fleet& fleet, std::span<const sim::Upload> uploads, int64_t now_ms);

  // Only the region that holds a fix's true segment is heard. Safe on several threads, but not during `expect`.
  void on_match(RegionId region, const traffic::Match& match);

  void add_to(pb::Score& score) const;

 private:
  struct Expected {
    const sim::Fleet* fleet = nullptr;
    sim::Truth truth;
    std::optional<map::Position> matched;
    bool decided = false;
  };

  // Whether the car drove the matched segment within `slack_m` before or after its true position.
  bool is_on_true_path(const Expected& fix, double slack_m) const;

  const map::Map& map_;
  std::unordered_map<uint64_t, Expected> fixes_;
};

}  // namespace kestrel::check
