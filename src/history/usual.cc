#include "history/usual.h"

#include <cmath>

#include "history/in_ranges.h"

namespace kestrel::history {
namespace {

constexpr double kLeastRatio = 0.1;
constexpr double kRatioStep = 1.006;
constexpr auto kRatios = logarithmic_scale<1024>(kLeastRatio, kRatioStep);

size_t place_in_part(uint32_t rhythm, Hour hour) {
  return (size_t{rhythm} * kKindsOfDay + static_cast<size_t>(hour.day)) * kSlotsInPart +
         hour.slot_of_day % kSlotsInPart;
}

}  // namespace

std::vector<Going> UsualRoads::at(const map::Map& map, RegionId region, std::span<const Beat> beats) const {
  const IdRange<SegmentId> segments = map.region(region).segments;
  std::vector<Going> usual(segments.size());
  in_ranges(usual.size(), [&](size_t first, size_t end) {
    for (size_t index = first; index < end; ++index)
      usual[index] = going(index, free_flow_s(map.segment(segments[index])), beats);
  });
  return usual;
}

DayParts UsualWeek::parts_for(const map::Map& map, Slot slot) {
  DayParts parts;
  for (const map::LocaleId locale : map.locales()) parts.set(Hour::of(map, locale, slot).slot_of_day / kSlotsInPart);
  return parts;
}

float UsualWeek::ratio(uint32_t rhythm, Hour hour) const {
  const size_t code = ratio_codes[hour.slot_of_day / kSlotsInPart][place_in_part(rhythm, hour)];
  return kRatios[std::clamp<size_t>(code, 1, kRatios.size() - 1)];
}

void UsualWeek::set_ratio(uint32_t rhythm, Hour hour, float ratio) {
  const double steps = std::log(std::max<double>(ratio, kLeastRatio) / kLeastRatio) / std::log(kRatioStep);
  ratio_codes[hour.slot_of_day / kSlotsInPart][place_in_part(rhythm, hour)] =
      std::min<int64_t>(1 + std::lrint(steps), kRatios.size() - 1);
}

Going UsualWeek::mean(size_t index, float free_flow_s) const {
  const Road road = roads[index];
  if (road.pace_4096ths != 0)
    return {static_cast<float>(road.pace_4096ths) / 4096, static_cast<float>(road.wait_256ths) / 256};
  const Going undriven = rhythms[road.rhythm].undriven;
  return {undriven.pace, undriven.wait_s * free_flow_s};
}

std::vector<Beat> UsualWeek::beats(const map::Map& map, Slot slot) const {
  std::vector<Hour> hours;
  for (const map::LocaleId locale : map.locales()) hours.push_back(Hour::of(map, locale, slot));
  std::vector<Beat> beats;
  beats.reserve(rhythms.size());
  for (const Rhythm& rhythm : rhythms) {
    const Hour hour = hours[rhythm.locale];
    beats.push_back({ratio(beats.size(), hour), known[rhythm.locale * kSlotsInDay + hour.slot_of_day]});
  }
  return beats;
}

UsualRoads UsualWeek::means(const map::Map& map, RegionId region) const {
  const IdRange<SegmentId> segments = map.region(region).segments;
  UsualRoads all{std::vector<UsualRoads::Road>(roads.size())};
  in_ranges(roads.size(), [&](size_t first, size_t end) {
    for (size_t index = first; index < end; ++index) {
      if (roads[index].rhythm == UsualRoads::kNoRhythm) continue;
      const Going going = mean(index, free_flow_s(map.segment(segments[index])));
      all.roads[index] = {roads[index].rhythm, going.pace, going.wait_s};
    }
  });
  return all;
}

}  // namespace kestrel::history
