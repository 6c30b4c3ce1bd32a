// How each of a region's segments is usually driven in a given half hour:
//
//   its mean  x  how that half hour of its rhythm compares with the mean
//
// Most roads have their flow's rhythm, and those that were driven enough have one of their own. A region's owner fits
// these numbers (fit.h) and stores them. Readers only multiply them, so they agree to the bit, and the fit can change
// with no new feature level.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "history/week.h"

namespace kestrel::history {

// Gives 0 for the code 0, and then equal steps. The library's logarithm may differ between machines, and this cannot.
template <size_t kCodes>
constexpr std::array<float, kCodes> logarithmic_scale(double least, double step) {
  std::array<float, kCodes> scale{};
  for (size_t code = 1; code < kCodes; ++code, least *= step) scale[code] = static_cast<float>(least);
  return scale;
}

// One half hour of a rhythm.
struct Beat {
  float ratio = 1;
  // From 0 to 1: how far anybody in the region was ever heard at that time of day. The rest is taken for free flow.
  float known = 0;
};

// What holds at every hour.
struct UsualRoads {
  static constexpr uint32_t kNoRhythm = UINT32_MAX;
  struct Road {
    // One with none is at free flow.
    uint32_t rhythm = kNoRhythm;
    float pace = 1;
    float wait_s = 0;
  };

  // The index counts from the region's first segment, and there is a beat for each rhythm.
  Going going(size_t index, float free_flow_s, std::span<const Beat> beats) const {
    if (roads.empty() || roads[index].rhythm == kNoRhythm) return {};
    const Road mean = roads[index];
    const Beat beat = beats[mean.rhythm];
    // A wait that is negative only takes back part of a turn's cost, which is the same at any hour.
    const float wait_s = mean.wait_s > 0 ? mean.wait_s * beat.ratio : mean.wait_s;
    const float pace = mean.pace * beat.ratio + (mean.wait_s * beat.ratio - wait_s) / free_flow_s;
    return {1 + beat.known * (std::max(pace, mean.pace * beat.ratio / 2) - 1), beat.known * wait_s};
  }
  // The same for every segment of the region.
  std::vector<Going> at(const map::Map& map, RegionId region, std::span<const Beat> beats) const;

  // One for each segment, or none.
  std::vector<Road> roads;
};

// A fitted week, in the form in which it is stored.
struct UsualWeek {
  struct Road {
    uint32_t rhythm = UsualRoads::kNoRhythm;
    // 0 for a road that nobody has driven, which goes as its rhythm says.
    uint16_t pace_4096ths = 0;
    int16_t wait_256ths = 0;
  };
  struct Rhythm {
    uint32_t locale = 0;
    // The rhythm of its flow, which is this one unless it belongs to a single road.
    uint32_t flow = 0;
    // The mean of its undriven roads, with the wait for each second at free flow.
    Going undriven;
  };
  static constexpr size_t kRatiosInPart = size_t{kSlotsInPart} * kKindsOfDay;

  // The parts of the day that `beats` reads for that slot.
  static DayParts parts_for(const map::Map& map, Slot slot);

  float ratio(uint32_t rhythm, Hour hour) const;
  // Rounds it by up to 0.3%.
  void set_ratio(uint32_t rhythm, Hour hour, float ratio);
  Going mean(size_t index, float free_flow_s) const;

  std::vector<Beat> beats(const map::Map& map, Slot slot) const;
  UsualRoads means(const map::Map& map, RegionId region) const;

  // One for each segment, or none.
  std::vector<Road> roads;
  std::vector<Rhythm> rhythms;
  // As in Beat, for each of the map's locales and each half hour of the day.
  std::vector<float> known;
  // For each part of the day: by rhythm, kind of day and half hour.
  std::array<std::vector<uint16_t>, kDayParts> ratio_codes;
};

}  // namespace kestrel::history
