// What is known of a region's ordinary week: each segment's mean over all hours, and for each flow the mean of each
// half hour of each kind of day. A flow is the roads of one kind and direction in one patch. These are plain weighted
// means, so two weeks add up, and none names a driver or joins one road to the next. usual.h turns them into speeds.
#pragma once

#include <array>
#include <bitset>
#include <functional>
#include <set>
#include <span>
#include <unordered_map>
#include <vector>

#include "history/lesson.h"
#include "map/hours/local_time.h"
#include "map/map.h"

namespace kestrel::history {

constexpr int kSlotsInDay = 48;
constexpr int kKindsOfDay = 8;
// The day is stored in parts, so that a lesson rewrites one of them and a forecast reads at most two.
constexpr int kDayParts = 8;
constexpr int kSlotsInPart = kSlotsInDay / kDayParts;
using DayParts = std::bitset<kDayParts>;

// The half hour of a place's clock, counted from 1970, that has the slot's middle.
Slot local_slot(const map::Map& map, map::LocaleId locale, Slot slot);

// Where a slot falls in one place's week.
struct Hour {
  static Hour of(const map::Map& map, map::LocaleId locale, Slot slot);
  // Keeps to the same day.
  Hour moved(int slots) const { return {day, (slot_of_day + slots + kSlotsInDay) % kSlotsInDay}; }

  map::DayKind day = map::DayKind::kMonday;
  int slot_of_day = 0;
};

// A square of a fixed grid over the Earth, 1.5 km from south to north.
struct Patch {
  // Highways and main roads, each to the north, east, south and west, and then all side streets.
  static constexpr uint32_t kFlows = 9;
  static constexpr uint32_t kKindsOfRoad = 3;
  static constexpr uint32_t kind_of_road(uint32_t flow) { return flow % kFlows / 4; }
  static uint32_t key_at(Coordinate place);
  static uint32_t key_of(const map::Map& map, const map::Segment& segment);
  static uint32_t flow_of(const map::Map& map, const map::Segment& segment);
  bool operator==(const Patch&) const = default;

  uint32_t key = 0;
  map::LocaleId locale;
};

inline float free_flow_s(const map::Segment& segment) {
  return 0.072F * static_cast<float>(std::max(segment.length_cm, 10U)) /
         static_cast<float>(segment.free_flow.half_kmh());
}

// A segment's mean over all hours.
struct RoadMean {
  // The passages that a vendor's week counts for.
  static constexpr uint16_t kVendors64ths = 32 * 64;

  Going going() const { return {static_cast<float>(pace_4096ths) / 4096, static_cast<float>(wait_256ths) / 256}; }
  float passages() const { return static_cast<float>(passages_64ths) / 64; }
  void add(Going more, float more_passages);
  bool operator==(const RoadMean&) const = default;

  uint16_t pace_4096ths = 0;
  int16_t wait_256ths = 0;
  uint16_t passages_64ths = 0;
};

// A flow's mean in one half hour of the week. Both bytes are logarithms.
struct HourMean {
  // With the waits.
  float pace() const;
  // Of driving, at free flow.
  float minutes() const;
  // What it had counts for `kept` of its weight.
  void add(float more_pace, float more_minutes, float kept = 1);
  bool operator==(const HourMean&) const = default;

  uint8_t pace_code = 0;
  uint8_t minutes_code = 0;
};

// Chooses among a region's segments, which are counted from its first.
using RoadFilter = std::function<bool(size_t)>;
inline bool every_road(size_t /*index*/) { return true; }

// Of one region of one map. Every call needs the parts of the day that it touches to be loaded: see `parts_for`.
class Week {
 public:
  static constexpr uint32_t kNoPatch = UINT32_MAX;
  static constexpr size_t kMeansOfPatchInPart = size_t{Patch::kFlows} * kSlotsInPart * kKindsOfDay;

  // Those that a lesson of that slot changes, or its usual speeds rest on.
  static DayParts parts_for(const map::Map& map, Slot slot);

  // Whether it has learned from that very source, and whether from any of its probes.
  bool has_learned(const Source& source) const;
  bool knows(const Source& source) const;
  bool knows_any_of(const Week& other) const;
  // Whether that road has too few passages to have learned what the other week has of it.
  bool lacks_road_of(const Week& other, size_t index) const;
  // Both change nothing, and return false, if they would count any probes twice.
  bool learn(const map::Map& map, RegionId region, const Lesson& lesson);
  bool add(const Week& other);
  // The other's roads and flows replace this week's, or each of its means makes up the weight by which this one's is
  // less.
  enum class Taking : uint8_t { kAll, kShortfall };
  void take(const Week& other, Taking taking);
  // What `learn` does with a lesson's roads.
  void add_driving(const map::Map& map, RegionId region, std::span<const Lesson::Road> driven,
                   const std::function<Hour(map::LocaleId)>& hour_in);
  // Ages the hours that `learn` would add to, and adds nothing.
  void fade_for(const map::Map& map, RegionId region, const Lesson& lesson);

  std::span<const Source> sources() const { return sources_; }
  bool has_probes() const { return !sources_.empty() && sources_.back().slot >= 0; }
  bool is_vendors_alone() const { return !sources_.empty() && sources_.back().slot == kVendorsSlot; }
  void note(std::span<const Source> sources);
  void forget(Slot sources_of);
  // How many its means rest on, which may be another week's.
  size_t half_hours() const { return std::max(sources_.size(), least_half_hours_); }
  void rest_on(size_t half_hours) { least_half_hours_ = std::max(least_half_hours_, half_hours); }

  std::span<const Patch> patches() const { return patches_; }
  uint32_t find_patch(uint32_t key) const;
  uint32_t find_or_add(Patch patch);
  // Adds all hours of another week's patch to one of this.
  void add_hours(uint32_t patch, const Week& other, uint32_t other_patch);

  // Flows are numbered patch by patch.
  HourMean mean(uint32_t flow, Hour hour) const {
    const std::vector<HourMean>& part = hours[hour.slot_of_day / kSlotsInPart];
    return index_of(flow, hour) < part.size() ? part[index_of(flow, hour)] : HourMean{};
  }
  HourMean& edit_mean(uint32_t flow, Hour hour);

  // One for each segment, or none.
  std::vector<RoadMean> roads;
  // By flow, slot and kind of day. A part may lack the last patches.
  std::array<std::vector<HourMean>, kDayParts> hours;
  // The files' sources that it knew before a loss, and has not been taught again. See snapshot/week/week_damage.h.
  std::set<Source> awaited;

 private:
  static size_t index_of(uint32_t flow, Hour hour) {
    return (size_t{flow} * kSlotsInPart + hour.slot_of_day % kSlotsInPart) * kKindsOfDay +
           static_cast<size_t>(hour.day);
  }

  void merge_hours(uint32_t patch, const Week& other, uint32_t other_patch, const auto& merge);

  // By slot. None is ever dropped for its age, as its file would then count again. A year of one feed has 17,520.
  std::vector<Source> sources_;
  size_t least_half_hours_ = 0;
  std::vector<Patch> patches_;
  std::unordered_map<uint32_t, uint32_t> patch_at_;
};

}  // namespace kestrel::history
