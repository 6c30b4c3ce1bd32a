// The terms in which a week is learned: its half hours, and the flows of roads that share a rhythm.
//
// table.h is what is stored of the driving, fit.h makes the usual speeds from that, and usual.h is what answers read.
#pragma once

#include <bitset>

#include "history/lesson.h"
#include "map/hours/local_time.h"
#include "map/map.h"

namespace kestrel::history {

constexpr int kSlotsInDay = 48;
// The days of the week, and public holidays.
constexpr int kKindsOfDay = 8;
constexpr int kHours = kKindsOfDay * kSlotsInDay;
// Usual speeds are stored in parts of the day, so that a forecast reads few of them.
constexpr int kDayParts = 8;
constexpr int kSlotsInPart = kSlotsInDay / kDayParts;
using DayParts = std::bitset<kDayParts>;

// The half hour of a place's clock, counted from 1970, that has the slot's middle.
Slot local_slot(const map::Map& map, map::LocaleId locale, Slot slot);

// Where a slot falls in one place's week.
struct Hour {
  static Hour of(const map::Map& map, map::LocaleId locale, Slot slot);
  static Hour numbered(int number) { return {static_cast<map::DayKind>(number / kSlotsInDay), number % kSlotsInDay}; }
  // Below kHours.
  uint16_t number() const { return static_cast<int>(day) * kSlotsInDay + slot_of_day; }
  // Keeps to the same day.
  Hour moved(int slots) const { return {day, (slot_of_day + slots + kSlotsInDay) % kSlotsInDay}; }

  map::DayKind day = map::DayKind::kMonday;
  int slot_of_day = 0;
};

// Whether most people there are off work: at their weekend, and on holidays.
bool is_day_off(map::DayKind day, const map::Locale& locale);

// A patch is a square of a fixed grid over the Earth, 1.5 km from south to north. A segment is in that of its tail.
uint32_t patch_of(const map::Map& map, const map::Segment& segment);

// Highways and main roads, each to the north, east, south and west, and then all side streets.
constexpr uint32_t kFlowsOfTraffic = 9;
uint32_t flow_of(const map::Map& map, const map::Segment& segment);

// A flow is the roads of one kind and direction in one patch that share a clock. Lanes for taxis have flows of their
// own, as they do not share the cars' queues.
struct Flow {
  static constexpr uint32_t kInPatch = kFlowsOfTraffic + 4;
  static constexpr uint32_t kKindsOfRoad = 4;
  // A road `is_apart` if cars may not use it. It then counts as a lane.
  static Flow of(const map::Map& map, const map::Segment& segment, bool is_apart = false);
  auto operator<=>(const Flow&) const = default;

  bool is_of_lanes() const { return number >= kFlowsOfTraffic; }
  uint32_t kind_of_road() const { return is_of_lanes() ? 3 : number / 4; }
  // The same for the flows of one patch.
  uint64_t place() const { return uint64_t{patch} << 16 | locale; }

  uint32_t patch = 0;
  uint16_t locale = 0;
  // Below kInPatch.
  uint16_t number = 0;
};

inline float free_flow_s(const map::Segment& segment) {
  return 0.072F * static_cast<float>(std::max(segment.length_cm, 10U)) /
         static_cast<float>(segment.free_flow.half_kmh());
}

}  // namespace kestrel::history
