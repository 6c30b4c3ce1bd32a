// Says which timed rules hold at one time.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "map/hours/schedule.h"
#include "map/map.h"

namespace kestrel::map {

// Judges each schedule once, when a rule first needs it, and at the schedule's own site. All rules must go by that one
// verdict, or two entrances on either side of a border could each be barred in favour of the other. Borrows the map.
class Judge {
 public:
  // For so many minutes from then on, which are at most 32.
  Judge(const Map& map, int64_t unix_s, int minutes);

  bool is_in_force(const TimedRule& rule) {
    const uint32_t when = minutes_of(rule.when);
    return when != 0 && (rule.unless == TimedRule::kNone || (when & ~minutes_of(rule.unless)) != 0);
  }
  bool asks_for_way_round(const TimedRule& rule) const {
    return rule.unless != TimedRule::kNone && texts_[rule.unless] == TimedRule::kNoWayRound;
  }
  bool says_shut(const TimedRule& rule) {
    return (rule.unless == rule.when || asks_for_way_round(rule)) && minutes_of(rule.when) != 0;
  }

 private:
  // A bit for each minute in which a schedule holds.
  uint32_t minutes_of(uint32_t index);
  bool holds_at_its_sites(const Schedule& schedule, int64_t unix_s) const;
  // Files before version 4 do not say where each zone is. So this tries them all, under the sun of each corner.
  bool holds_anywhere(const Schedule& schedule, int64_t unix_s);

  const Map& map_;
  int64_t unix_s_;
  int minutes_;
  std::vector<std::string_view> texts_;
  std::optional<std::array<Coordinate, 4>> corners_;
  std::vector<std::optional<uint32_t>> verdicts_;
};

}  // namespace kestrel::map
