#include "map/hours/timed_rules.h"

#include <algorithm>
#include <array>

#include "base/text.h"
#include "map/hours/schedule.h"
#include "map/paging/impatience.h"

namespace kestrel::map {
namespace {

// The corners of the box round the map's timed rules.
std::array<Coordinate, 4> corners_of_rules(const Map& map) {
  Coordinate least{INT32_MAX, INT32_MAX};
  Coordinate most{INT32_MIN, INT32_MIN};
  for (const TimedRule& rule : map.arrays().timed_rules) {
    const RoadId road = awaited(map, map.segment(rule.segment)).road;
    await_bytes(map, std::as_bytes(std::span{&map.road(road), 2}));
    const Coordinate place = awaited(map, map.points(road).front());
    least = {std::min(least.x, place.x), std::min(least.y, place.y)};
    most = {std::max(most.x, place.x), std::max(most.y, place.y)};
  }
  return {least, {least.x, most.y}, most, {most.x, least.y}};
}

// Judges each schedule once, when a rule first needs it, and at the schedule's own site. All rules must go by that one
// verdict, or two entrances on either side of a border could each be barred in favour of the other.
class Judge {
 public:
  Judge(const Map& map, int64_t unix_s, int minutes)
      : map_(map),
        unix_s_(unix_s),
        minutes_(minutes),
        texts_(split({map.arrays().schedules.data(), map.arrays().schedules.size()}, '\0')),
        verdicts_(texts_.size()) {}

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
  uint32_t minutes_of(uint32_t index) {
    if (!verdicts_[index]) {
      const std::optional<Schedule> schedule = Schedule::parse(texts_[index]);
      KESTREL_CHECK(schedule.has_value());
      verdicts_[index] = 0;
      for (int minute = 0; minute < minutes_; ++minute) {
        const int64_t unix_s = unix_s_ + int64_t{minute} * 60;
        if (schedule->has_sites() ? holds_at_its_sites(*schedule, unix_s) : holds_anywhere(*schedule, unix_s))
          *verdicts_[index] |= 1U << minute;
      }
    }
    return *verdicts_[index];
  }

  bool holds_at_its_sites(const Schedule& schedule, int64_t unix_s) const {
    return schedule.holds([&](const Schedule::Site& site) {
      const LocalTime time = local_time(map_, site.locale, unix_s);
      return std::pair{time, sun_times(site.place, unix_s, static_cast<int32_t>(time.seconds - unix_s))};
    });
  }

  // Files before version 4 do not say where each zone is. So this tries them all, under the sun of each corner.
  bool holds_anywhere(const Schedule& schedule, int64_t unix_s) {
    if (!corners_) corners_ = corners_of_rules(map_);
    for (uint32_t zone = 0; zone <= map_.arrays().clock_changes.back().zone; ++zone) {
      const int32_t offset_s = utc_offset_s(map_, zone, unix_s);
      LocalTime time{unix_s + offset_s};
      time.today = is_common_holiday(schedule.sure_holidays(), time.date());
      time.yesterday = is_common_holiday(schedule.sure_holidays(), time.date() - std::chrono::days{1});
      for (const Coordinate corner : *corners_) {
        const SunTimes sun = sun_times(corner, unix_s, offset_s);
        if (schedule.holds([&](const Schedule::Site&) { return std::pair{time, sun}; })) return true;
      }
    }
    return false;
  }

  const Map& map_;
  int64_t unix_s_;
  int minutes_;
  std::vector<std::string_view> texts_;
  std::optional<std::array<Coordinate, 4>> corners_;
  std::vector<std::optional<uint32_t>> verdicts_;
};

}  // namespace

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
