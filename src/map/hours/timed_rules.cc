#include "map/hours/timed_rules.h"

#include <algorithm>

#include "map/hours/judge.h"
#include "map/paging/impatience.h"

namespace kestrel::map {

bool has_hours_for_walking(const Map& map, SegmentId segment) {
  return std::ranges::any_of(std::ranges::equal_range(map.arrays().timed_rules, segment, {}, &TimedRule::segment),
                             is_for_walking);
}

void slow_to_walking(std::span<const SegmentId> walked, IdRange<SegmentId> range, std::span<Speed> speeds) {
  for (const SegmentId id : walked) {
    if (range.contains(id) && speeds[range.index_of(id)].kmh() > kPushingSpeed.kmh())
      speeds[range.index_of(id)] = kPushingSpeed;
  }
}

SegmentId start_of_turn(const Map& map, uint32_t turn) {
  const std::span<const uint32_t> first_turn = map.arrays().first_turn;
  const auto read = [&map](const uint32_t& first) { return awaited(map, first); };
  return SegmentId(std::ranges::upper_bound(first_turn, turn, {}, read) - first_turn.begin() - 1);
}

InForce rules_in_force(const Map& map, int64_t unix_ms, int minutes) {
  Judge judge{map, unix_ms / 1000, minutes};
  InForce in_force;
  std::vector<uint32_t> banned_to_all;
  for (const TimedRule& rule : map.arrays().timed_rules) {
    if (rule.turn == TimedRule::kNone) {
      if (judge.is_in_force(rule)) in_force.closed.push_back(rule.segment);
      if (judge.says_shut(rule)) in_force.walked.push_back(rule.segment);
      continue;
    }
    await_roads(map, rule.segment);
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
  for (std::vector<SegmentId>* segments : {&in_force.closed, &in_force.walked})
    segments->erase(std::ranges::unique(*segments).begin(), segments->end());
  for (std::vector<uint32_t>* turns : {&in_force.banned_turns, &in_force.shut_turns, &in_force.gate_turns}) {
    turns->erase(std::ranges::unique(*turns).begin(), turns->end());
  }
  std::ranges::set_difference(in_force.banned_turns, banned_to_all, std::back_inserter(in_force.liftable_turns));
  return in_force;
}

}  // namespace kestrel::map
