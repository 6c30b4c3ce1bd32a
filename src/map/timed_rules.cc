#include "map/timed_rules.h"

#include <algorithm>
#include <array>

#include "base/text.h"
#include "map/schedule.h"

namespace kestrel::map {
namespace {

// The corners of the box round the map's timed rules.
std::array<Coordinate, 4> corners_of_rules(const Map& map) {
  Coordinate least{INT32_MAX, INT32_MAX};
  Coordinate most{INT32_MIN, INT32_MIN};
  for (const TimedRule& rule : map.arrays().timed_rules) {
    const Coordinate place = map.points(map.segment(rule.segment).road).front();
    least = {std::min(least.x, place.x), std::min(least.y, place.y)};
    most = {std::max(most.x, place.x), std::max(most.y, place.y)};
  }
  return {least, {least.x, most.y}, most, {most.x, least.y}};
}

// By each of the map's time zones, under the sun of each corner.
std::vector<LocalTime> local_times(const Map& map, int64_t unix_s) {
  std::vector<int32_t> offsets_s;
  for (const ClockChange& change : map.arrays().clock_changes) {
    if (change.zone == offsets_s.size()) offsets_s.push_back(change.offset_s);
    if (change.unix_s <= unix_s) offsets_s.back() = change.offset_s;
  }
  std::vector<LocalTime> times;
  for (const Coordinate corner : corners_of_rules(map)) {
    for (const int32_t offset_s : offsets_s) times.push_back({unix_s + offset_s, sun_times(corner, unix_s, offset_s)});
  }
  return times;
}

// Judges each schedule once, when a rule first needs it. It holds if it does at any of the local times. All rules must
// go by that one verdict, or two entrances could each be barred in favour of the other.
class Judge {
 public:
  Judge(const Map& map, int64_t unix_s)
      : texts_(split({map.arrays().schedules.data(), map.arrays().schedules.size()}, '\0')),
        times_(local_times(map, unix_s)),
        verdicts_(texts_.size()) {}

  bool is_in_force(const TimedRule& rule) {
    return holds(rule.when) && (rule.unless == TimedRule::kNone || !holds(rule.unless));
  }
  bool asks_for_way_round(const TimedRule& rule) const {
    return rule.unless != TimedRule::kNone && texts_[rule.unless] == TimedRule::kNoWayRound;
  }
  bool says_shut(const TimedRule& rule) {
    return (rule.unless == rule.when || asks_for_way_round(rule)) && holds(rule.when);
  }

 private:
  bool holds(uint32_t index) {
    if (!verdicts_[index]) {
      const std::optional<Schedule> schedule = Schedule::parse(texts_[index]);
      KESTREL_CHECK(schedule.has_value());
      verdicts_[index] = std::ranges::any_of(times_, [&](const LocalTime& time) { return schedule->holds(time); });
    }
    return *verdicts_[index];
  }

  std::vector<std::string_view> texts_;
  std::vector<LocalTime> times_;
  std::vector<std::optional<bool>> verdicts_;
};

}  // namespace

SegmentId start_of_turn(const Map& map, uint32_t turn) {
  const std::span<const uint32_t> first_turn = map.arrays().first_turn;
  return SegmentId(std::ranges::upper_bound(first_turn, turn) - first_turn.begin() - 1);
}

InForce rules_in_force(const Map& map, int64_t unix_ms) {
  Judge judge{map, unix_ms / 1000};
  InForce in_force;
  std::vector<uint32_t> banned_to_all;
  for (const TimedRule& rule : map.arrays().timed_rules) {
    if (rule.turn == TimedRule::kNone) {
      if (judge.is_in_force(rule)) in_force.closed.push_back(rule.segment);
      continue;
    }
    const uint32_t turn = map.arrays().first_turn[rule.segment.value] + rule.turn;
    if (judge.is_in_force(rule)) {
      in_force.banned_turns.push_back(turn);
      if (rule.unless == TimedRule::kNone) banned_to_all.push_back(turn);
    } else if (judge.says_shut(rule)) {
      in_force.shut_turns.push_back(turn);
      if (judge.asks_for_way_round(rule)) in_force.gate_turns.push_back(turn);
    }
  }
  // Several rules may say the same.
  in_force.closed.erase(std::ranges::unique(in_force.closed).begin(), in_force.closed.end());
  for (std::vector<uint32_t>* turns : {&in_force.banned_turns, &in_force.shut_turns, &in_force.gate_turns}) {
    turns->erase(std::ranges::unique(*turns).begin(), turns->end());
  }
  std::ranges::set_difference(in_force.banned_turns, banned_to_all, std::back_inserter(in_force.liftable_turns));
  return in_force;
}

}  // namespace kestrel::map
