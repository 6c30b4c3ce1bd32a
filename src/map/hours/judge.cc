#include "map/hours/judge.h"

#include <algorithm>

#include "base/text.h"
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

}  // namespace

Judge::Judge(const Map& map, int64_t unix_s, int minutes)
    : map_(map),
      unix_s_(unix_s),
      minutes_(minutes),
      texts_(split({map.arrays().schedules.data(), map.arrays().schedules.size()}, '\0')),
      verdicts_(texts_.size()) {}

uint32_t Judge::minutes_of(uint32_t index) {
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

bool Judge::holds_at_its_sites(const Schedule& schedule, int64_t unix_s) const {
  return schedule.holds([&](const Schedule::Site& site) {
    const LocalTime time = local_time(map_, site.locale, unix_s);
    return std::pair{time, sun_times(site.place, unix_s, static_cast<int32_t>(time.seconds - unix_s))};
  });
}

bool Judge::holds_anywhere(const Schedule& schedule, int64_t unix_s) {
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

}  // namespace kestrel::map
