#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <map>
#include <vector>

#include "base/prefetch.h"
#include "base/square.h"
#include "map/map.h"
#include "traffic/lasting_pace.h"

namespace kestrel::traffic {

// Roads that tend to be slow together.
enum RoadGroup : uint8_t { kHighways, kMainRoads, kSideStreets, kRoadGroups };

constexpr RoadGroup group_of(map::RoadClass road_class) {
  if (road_class <= map::RoadClass::kTrunk) return kHighways;
  return road_class <= map::RoadClass::kTertiary ? kMainRoads : kSideStreets;
}

// A weighted mean that is still being summed, or one in each lane of a vector.
template <typename Number>
struct BasicTally {
  bool operator==(const BasicTally&) const = default;
  void add(float value, float value_weight) {
    sum += value * value_weight;
    weight += value_weight;
  }
  void fade(float kept) {
    // What is too little to matter is dropped, before it becomes a denormal number and slows everything down.
    constexpr float kLeastWeight = 0.01F;
    const Number factor = weight > kLeastWeight ? kept - Number{} : Number{};
    sum *= factor;
    weight *= factor;
  }
  Number mean_with(Number prior, Number prior_weight) const {
    return (sum + prior * prior_weight) / (weight + prior_weight);
  }

  Number sum{};
  Number weight{};
};
using Tally = BasicTally<float>;

// The pace to expect of a road with no probes: that of similar roads around it. With an Expected, paces are multiples
// of that, which takes the place of free flow.
//
// A zone is a small cell of the map, and a patch holds the zones of one square of 730 m. A zone's pace is its own mean,
// shrunk towards that of the patches nearby; that towards theirs over the last half hour; and that towards free flow.
// So a busy district speaks for itself, a thinly driven one remembers, and one that is far from any probe is left
// alone.
//
// Where probes are so thin that only one of them ever sees a queue, nothing can be said of its road. The time lost in
// such queues is pooled over the nearby patches and the region, and gives the wait to expect of a seldom driven road.
// In a region with more probes, a stop that nobody bears out is the driver's own business, and counts for nothing.
class Zones {
 public:
  using Paces = std::array<float, kRoadGroups>;
  using Evidence = std::array<Tally, kRoadGroups>;
  // This is a patch's row and column, which are the same on any map.
  using PatchPlace = std::pair<int32_t, int32_t>;

  struct Zone {
    // Counted from the region's first segment.
    uint32_t first_segment = 0;
    uint32_t end_segment = 0;
    uint32_t patch = 0;
    // These are the squares in which the zone's roads start.
    std::vector<Square> squares;
    Evidence evidence{};
    Paces pace{1, 1, 1};
    // The seconds that were lately driven, at free flow, and as their sum those on roads with only one car.
    Evidence lone{};
    // These are the seconds lost since the last `settle`, in queues that no second driver saw.
    Paces queued_s{};
    // The wait to expect, for each second at free flow.
    Paces wait_share{};
    // By how much its evidence has faded since the last `settle`, and has yet to fade.
    float faded_s = 0;
    float unfaded_s = 0;
    float unfed_s = 0;
    // It then has only its own recent evidence, as that of the patches may be as old as the feed.
    bool is_left_to_vendor = false;
    // All that its roads touch, as a vendor may date any of them. They are listed once the region has a vendor.
    std::vector<Square> touched_squares;
  };

  Zones(const map::Map& map, RegionId region);

  // The zones cover the whole region.
  std::span<Zone> all() { return zones_; }
  // The segment is counted from the region's first.
  Zone& of(uint32_t segment) { return zones_[number_of(segment)]; }
  PatchPlace patch_of(uint32_t segment) const;
  void load_ahead(uint32_t segment) const { prefetch(&zones_[number_of(segment)].pace); }

  // Sets every zone's pace and wait from the evidence, and clears the evidence. That has a memory of `memory_s`.
  void settle(float memory_s);

  void forget();
  // A second driver has seen a queue on that segment, so what the first one lost there was no lone queue.
  void forget_lone_queues(uint32_t segment, uint8_t group) {
    of(segment).queued_s[group] = patches_[of(segment).patch].queueing[group].sum = 0;
  }

  std::vector<LastingPace> lasting() const;
  // Passes over those of patches that the region does not have.
  void restore(std::span<const LastingPace> lasting);

  void serialize(auto& serializer) {
    for (Zone& zone : zones_)
      serializer(zone.evidence, zone.pace, zone.lone, zone.queued_s, zone.wait_share, zone.faded_s, zone.unfaded_s,
                 zone.unfed_s, zone.is_left_to_vendor);
    for (Patch& patch : patches_) serializer(patch.recent, patch.lasting, patch.queueing, patch.faded_s);
  }

 private:
  struct Patch {
    struct Neighbour {
      uint32_t patch = 0;
      float weight = 0;
    };

    Coordinate centre;
    // The patch counts among its own neighbours.
    std::vector<Neighbour> neighbours;
    Evidence recent{};
    Evidence lasting{};
    // This evidence is counted in minutes.
    Evidence queueing{};
    float faded_s = 0;
  };

  static constexpr uint32_t kRunSegments = 32;
  // For a run of segments, this says how many zones begin before it, and at which of its own segments one begins.
  struct Starts {
    uint32_t before = 0;
    uint32_t here = 0;
  };

  uint32_t number_of(uint32_t segment) const {
    const Starts& starts = starts_[segment / kRunSegments];
    return starts.before + std::popcount(starts.here << (kRunSegments - 1 - segment % kRunSegments)) - 1;
  }
  void list_starts(uint32_t segments);
  void link_patches();
  std::vector<Evidence> pool(Evidence Patch::* kind) const;
  // The result has one entry for each patch.
  std::vector<Paces> wait_shares(float lone_share) const;

  std::vector<Zone> zones_;
  std::vector<Starts> starts_;
  std::vector<Patch> patches_;
  std::map<PatchPlace, uint32_t> patch_at_;
};

}  // namespace kestrel::traffic
