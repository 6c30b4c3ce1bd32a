// A week as releases 0.9.0 and 0.10.0 stored it: each segment's mean over all hours, and each flow's mean in each half
// hour. Nothing writes these any more. They are read to explain those releases' snapshots, and to become a prior.
#pragma once

#include <array>
#include <unordered_map>
#include <vector>

#include "history/week.h"

namespace kestrel::history::old {

struct Patch {
  static constexpr uint32_t kFlows = kFlowsOfTraffic;
  static constexpr uint32_t kKindsOfRoad = 3;
  static constexpr uint32_t kind_of_road(uint32_t flow) { return flow % kFlows / 4; }

  uint32_t key = 0;
  map::LocaleId locale;
};

// A segment's mean over all hours.
struct RoadMean {
  Going going() const { return {static_cast<float>(pace_4096ths) / 4096, static_cast<float>(wait_256ths) / 256}; }
  float passages() const { return static_cast<float>(passages_64ths) / 64; }

  uint16_t pace_4096ths = 0;
  int16_t wait_256ths = 0;
  uint16_t passages_64ths = 0;
};

// A flow's mean in one half hour of the week. Both bytes are logarithms.
struct HourMean {
  // With the waits.
  float pace() const;
  // Returns the minutes of driving, counted at free flow.
  float minutes() const;

  uint8_t pace_code = 0;
  uint8_t minutes_code = 0;
};

struct Week {
  static constexpr uint32_t kNoPatch = UINT32_MAX;
  static constexpr size_t kMeansOfPatchInPart = size_t{Patch::kFlows} * kSlotsInPart * kKindsOfDay;
  // A source of this slot shows that the cars' week was mixed in. Lower ones stood for repeated imports.
  static constexpr Slot kLoansSlot = -2;

  // The parts of the day that the usual speeds of that slot rest on.
  static DayParts parts_for(const map::Map& map, Slot slot);

  uint32_t find_patch(uint32_t key) const;
  // Flows are numbered patch by patch.
  HourMean mean(uint32_t flow, Hour hour) const {
    const std::vector<HourMean>& part = hours[hour.slot_of_day / kSlotsInPart];
    const size_t index =
        (size_t{flow} * kSlotsInPart + hour.slot_of_day % kSlotsInPart) * kKindsOfDay + static_cast<size_t>(hour.day);
    return index < part.size() ? part[index] : HourMean{};
  }

  std::vector<Source> sources;
  // The files' sources that it knew before a loss, and has not been taught again.
  std::vector<Source> awaited;
  // How many its means rest on, if they were borrowed or carried from another week.
  size_t half_hours = 0;
  std::vector<Patch> patches;
  // The place of each key among those.
  std::unordered_map<uint32_t, uint32_t> patch_at;
  // One for each segment, or none.
  std::vector<RoadMean> roads;
  // By flow, slot and kind of day. A part may lack the last patches.
  std::array<std::vector<HourMean>, kDayParts> hours;
};

}  // namespace kestrel::history::old
