#include "history/week.h"

#include <string_view>

namespace kestrel::history {
namespace {

map::LocalTime middle_of(const map::Map& map, map::LocaleId locale, Slot slot) {
  return map::local_time(map, locale, (slot * kSlotMs + kSlotMs / 2) / 1000);
}

uint32_t direction_of(const map::Map& map, const map::Segment& segment) {
  const Coordinate tail = map.junction(segment.tail);
  const Coordinate head = map.junction(segment.head);
  const int64_t east = wrap_x(int64_t{head.x} - tail.x);
  const int64_t north = int64_t{head.y} - tail.y;
  if (std::abs(north) >= std::abs(east)) return north >= 0 ? 0 : 2;
  return east >= 0 ? 1 : 3;
}

}  // namespace

Slot local_slot(const map::Map& map, map::LocaleId locale, Slot slot) {
  return slot_at(middle_of(map, locale, slot).seconds * 1000);
}

Hour Hour::of(const map::Map& map, map::LocaleId locale, Slot slot) {
  const map::LocalTime time = middle_of(map, locale, slot);
  return {time.kind_of_day(), time.minute_of_day() / 30};
}

bool is_day_off(map::DayKind day, const map::Locale& locale) {
  using enum map::DayKind;
  constexpr std::string_view kRestOnFridays = "AF BD BH DZ EG IL IQ IR JO KW LY MV OM PS QA SA SD SY YE";
  const bool rests_on_friday = kRestOnFridays.find({locale.country.data(), 2}) != std::string_view::npos;
  return day == kHoliday || day == kSaturday || day == (rests_on_friday ? kFriday : kSunday);
}

uint32_t patch_of(const map::Map& map, const map::Segment& segment) {
  constexpr int kPatchBits = 17;
  const Coordinate place = map.junction(segment.tail);
  return static_cast<uint32_t>(place.y) >> kPatchBits << 16 | static_cast<uint32_t>(place.x) >> kPatchBits;
}

uint32_t flow_of(const map::Map& map, const map::Segment& segment) {
  if (segment.road_class > map::RoadClass::kTertiary) return kFlowsOfTraffic - 1;
  return (segment.road_class <= map::RoadClass::kTrunk ? 0 : 4) + direction_of(map, segment);
}

Flow Flow::of(const map::Map& map, const map::Segment& segment, bool is_apart) {
  const bool is_lane = segment.has_own_lane || is_apart;
  const uint32_t number = is_lane ? kFlowsOfTraffic + direction_of(map, segment) : flow_of(map, segment);
  return {patch_of(map, segment), static_cast<uint16_t>(map.locale_of(segment.tail).value),
          static_cast<uint16_t>(number)};
}

}  // namespace kestrel::history
