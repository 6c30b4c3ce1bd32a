// Brings live speeds from the regions of one map into one region of another, by OSM identity. It does no I/O.
//
//   CarryOver carry{old_map, new_map, region};
//   for (const RegionId old : map::regions_overlapping(old_map, new_map, region)) carry.add(old, estimates[old]);
//   traffic.restore(carry.estimate(), made_unix_ms);
#pragma once

#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <unordered_map>
#include <utility>
#include <vector>

#include "map/map.h"
#include "map/mixed_speed.h"
#include "traffic/cut_jams.h"
#include "traffic/estimate/watched_segments.h"
#include "traffic/estimate/zones.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// The parts of a segment that was cut each get its speed, but a jam's delay goes to those that have its queue.
// Segments that were joined add up their times, with free flow for any part of which nothing is known.
// Speeds with no evidence, which are priors and overrides, stay behind.
// Drivers who are held up keep their places, and roads their passers and the cars that are overdue in them. What
// several regions hold counts once: `RegionTraffic::restore` merges ended spells, drivers and heard times.
//
// Use from one thread at a time. Keeps copies of the maps, and 20 bytes for each segment of the region.
class CarryOver {
 public:
  CarryOver(map::Map from, const map::Map& to, RegionId region);

  // Takes the estimate of a region of `from`, each at most once. Its sizes must be that region's. It was made
  // `age_ms` before the time as of which the result is restored.
  void add(RegionId source, const Estimate& estimate, int64_t age_ms = 0);

  // Segments to which nothing was carried have their free-flow speed and no evidence. It is restored as of `unix_ms`.
  // Without that time, no driver counts as a stranger.
  Estimate estimate(std::optional<int64_t> unix_ms = {}) const;

 private:
  // Sums over the known parts of a segment, each weighed by its share of the length.
  struct Known {
    map::MixedSpeed speed;
    float jammed_hours_per_km = 0;
    float evidence = 0;
    // No sum: that of the part which ends where the segment does.
    map::Wait wait;
  };

  struct Lasting {
    Tally pace;
    float most_weight = 0;
  };

  // Part of a segment, between two offsets.
  struct Stretch {
    SegmentId segment;
    uint16_t from = 0;
    uint16_t to = 0;
  };

  // The region's segments that lie on an old one, each with the share of its length that does.
  using Successors = std::vector<std::pair<SegmentId, double>>;

  bool shares_road_with(IdRange<SegmentId> source) const;
  bool is_mostly_the_same(RegionId source) const;
  std::vector<KnownDriver> drivers(std::optional<int64_t> unix_ms) const;
  bool is_near(std::span<const Coordinate> points) const;
  Successors successors(SegmentId id) const;
  // Likewise with those of other regions, for a segment near this one.
  Successors successors_in_any_region(SegmentId id) const;
  void carry(SegmentId id, map::Speed speed, uint8_t evidence, map::Wait wait);
  std::optional<map::Position> carry(map::Position position, const Successors& onto) const;
  std::vector<Stretch> carry(Stretch stretch) const;
  void carry(const Spell::Mark& mark, SegmentId id, Spell& onto) const;
  void carry_cars(const Estimate& estimate, IdRange<SegmentId> source, int32_t age_s);
  void carry(Spell spell, IdRange<SegmentId> source);
  void keep(Spell spell);
  void carry(SavedGate gate, IdRange<SegmentId> source);
  void carry(DelayedCar car, IdRange<SegmentId> source);
  void carry(AwaitedCar car, IdRange<SegmentId> source);
  void carry(const history::Lesson& lesson, IdRange<SegmentId> source);

  map::Map from_;
  map::Map to_;
  RegionId region_;
  IdRange<SegmentId> segments_;
  WatchedSegments watched_{to_, region_};
  std::vector<Known> known_;
  std::vector<CutJam> cut_jams_;
  // The key is the row, the column and the group.
  std::map<std::tuple<int32_t, int32_t, uint32_t>, Lasting> lasting_;
  std::vector<Spell> spells_;
  // The numbers of each driver's spells.
  std::unordered_map<uint32_t, std::vector<size_t>> spells_of_;
  std::map<uint32_t, SavedGate> gates_;
  std::vector<AwaitedCar> awaited_;
  // The key is the driver.
  std::map<uint32_t, DelayedCar> delayed_;
  std::vector<EndedSpell> ended_;
  std::vector<KnownDriver> drivers_;
  // These are of regions that share only a few roads with this one.
  std::vector<KnownDriver> neighbours_drivers_;
  std::vector<FrozenSender> frozen_;
  std::vector<HeardTimes::Slots> heard_;
  Places::Memory places_;
  std::vector<history::Lesson> lessons_;
};

}  // namespace kestrel::traffic
