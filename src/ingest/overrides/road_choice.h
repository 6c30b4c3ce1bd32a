// This file finds the map's segments for the ways in which operators name roads. These calls read the whole map, so
// they take tens of milliseconds on a large one.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "ingest/overrides/booth_cuts.h"
#include "kestrel/v1/kestrel.pb.h"
#include "map/map.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::ingest {

// One direction of a road: an original segment and its copies.
struct DirectedRoad {
  static DirectedRoad of(const map::Segment& segment) { return {segment.road, segment.has(map::Segment::kReversed)}; }
  size_t index() const { return size_t{road.value} * 2 + (reversed ? 1 : 0); }

  RoadId road;
  bool reversed = false;
};

struct RoadSpeed {
  DirectedRoad along;
  map::Speed speed;
};

// The part of a road between two of its points, `first` being the earlier in the road's own order.
struct Stretch {
  DirectedRoad along;
  uint32_t first = 0;
  uint32_t last = 0;
  // How many steps from one OSM node to the next lie between the two nodes that name it. Where a toll booth cuts the
  // way between those, each of their stretches has the count for all.
  uint32_t node_steps = 0;
};

inline bool skips_points(const Stretch& stretch) { return stretch.node_steps > 1; }

// Returns the map's profiles that an override applies to. Unless it names them, a closure stops all, and nothing else
// concerns bicycles.
std::vector<Profile> profiles_under(const map::Map& map, const v1::Override& about);
// Likewise for the roads that it closes, as a speed file does by a 0.
std::vector<Profile> profiles_stopped_by(const map::Map& map, const v1::Override& about);

// Finds the stretches between OSM nodes, for the first of some profiles that has any. Borrows the map.
class NodeFinder {
 public:
  NodeFinder(const map::Map& map, std::span<const int64_t> nodes, std::vector<Profile> profiles = {Profile::kCar});

  // Both nodes must have been given to the constructor. Where one road leads straight from the one to the other, those
  // that pass further nodes do not count. An error's message is the bare reason, the same for any nodes.
  // For what `closes` roads, the other profiles add further ways that lead straight from the one to the other.
  Result<std::vector<Stretch>> between(int64_t from, int64_t to, bool closes = false) const;

 private:
  struct Place {
    int64_t node = 0;
    Profile profile = Profile::kCar;
    RoadId road;
    uint32_t point = 0;
  };

  std::span<const Place> places_of(int64_t node, Profile profile) const;
  Result<std::vector<Stretch>> between(int64_t from, int64_t to, Profile profile) const;
  // The stretches from one place to a later one of its way, if no junction but a booth's cuts lies between.
  std::vector<Stretch> follow_way(const Place& first, const Place& last, bool is_reversed) const;
  // For each way and direction that leads from one node to the other over such cuts, the shortest row of stretches.
  std::vector<Stretch> across_booths(std::span<const Place> starts, std::span<const Place> ends) const;
  // Whether two roads that join the same nodes are the two ways round one loop.
  bool form_ring(RoadId a, RoadId b) const;

  const map::Map& map_;
  std::vector<Profile> profiles_;
  // The list is sorted by node and profile. It has every place of the given nodes, and a few of others.
  std::vector<Place> places_;
  // The index is DirectedRoad::index.
  std::vector<bool> drivable_;
  // This has one entry for each road.
  std::vector<bool> on_roundabout_;
  BoothCuts cuts_;
};

// The speed that a closure or a set speed gives its roads. For the other actions it means nothing.
inline map::Speed speed_set_by(const v1::Override& about) {
  return about.action() == snapshot::kCloseAction ? map::Speed::closed() : map::Speed::from_kmh(about.speed_kmh());
}

// The roads that the ways, paths and points name, each once and across the cuts at booths. They include the barred
// direction of a one-way road that is named for both. Fails, naming it, on any item that matches no road, boxes
// included. Each item gives the roads of only one of the profiles, by which fit_override finds those of the others.
Result<std::vector<DirectedRoad>> choose_roads(const map::Map& map, const v1::Roads& roads,
                                               const std::vector<Profile>& profiles = {Profile::kCar},
                                               bool closes = false);

// Original segments, ascending. The box must have passed choose_roads.
std::vector<SegmentId> segments_touching(const map::Map& map, const v1::Box& box);

}  // namespace kestrel::ingest
