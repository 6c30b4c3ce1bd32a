#include "history/old/week.h"

#include "history/usual.h"

namespace kestrel::history::old {
namespace {

constexpr auto kPaces = logarithmic_scale<256>(0.3, 1.016);
constexpr auto kMinutes = logarithmic_scale<256>(0.02, 1.15);

}  // namespace

float HourMean::pace() const { return kPaces[pace_code]; }
float HourMean::minutes() const { return kMinutes[minutes_code]; }

DayParts Week::parts_for(const map::Map& map, Slot slot) {
  DayParts parts;
  for (const map::LocaleId locale : map.locales()) {
    for (const int step : {-2, 2}) parts.set(Hour::of(map, locale, slot).moved(step).slot_of_day / kSlotsInPart);
  }
  return parts;
}

uint32_t Week::find_patch(uint32_t key) const {
  const auto found = patch_at.find(key);
  return found == patch_at.end() ? kNoPatch : found->second;
}

}  // namespace kestrel::history::old
