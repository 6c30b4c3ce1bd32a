// Where a map's people are: its metros and their downtowns, found from road density alone.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/huge_pages.h"
#include "base/random.h"
#include "map/map.h"

namespace kestrel::sim {

struct Metro {
  Coordinate centre;
  double downtown_radius_m = 0;
  // Its share of all the metros' segments.
  double share = 0;
};

// What lies between two distances from a place.
struct Ring {
  Coordinate centre;
  double least_m = 0;
  double most_m = 0;
};

// Draws random places on a map's roads. Immutable, and the same for the same map. Borrows the map.
class Places {
 public:
  // Of the map's own profile.
  explicit Places(const map::Map& map);

  const map::Map& map() const { return map_; }
  // Largest first, and never empty.
  const std::vector<Metro>& metros() const { return metros_; }
  const Metro& metro_at(Coordinate place) const { return metros_[nearest_metro(place)]; }
  bool is_downtown(Coordinate place) const;

  // A metro, in proportion to its size.
  const Metro& any_metro(Random& random) const;
  // Every ordinary segment is as likely as any other, so metros count by their size.
  map::Position anywhere(Random& random) const { return among(segments_, random); }
  map::Position among(IdRange<SegmentId> segments, Random& random) const;
  // On a road between the two distances from `centre`, or nothing if a few dozen tries find none.
  std::optional<map::Position> around(Coordinate centre, double least_m, double most_m, Random& random) const;
  // The same for each ring, and several times quicker, since their cache misses overlap.
  std::vector<std::optional<map::Position>> around(std::span<const Ring> rings, Random& random) const;
  map::Position downtown(const Metro& metro, Random& random) const;

 private:
  struct Tile {
    uint64_t key = 0;
    uint32_t first_run = 0;
    uint32_t runs = 0;
  };
  class Dart;

  size_t first_slot_of(uint64_t key) const { return mix64(key) & (tiles_.size() - 1); }
  // The tile's slot, which has no runs if the tile has none.
  size_t slot_of(uint64_t key) const;
  size_t nearest_metro(Coordinate place) const;
  void index_runs();
  void find_metros();

  const map::Map& map_;
  const IdRange<SegmentId> segments_ = map_.segments_of(map_.profile());
  // Segments are in cell order, so a short run of them lies in one spot. Each tile lists the runs that start in it.
  uint32_t run_length_;
  HugeVector<SegmentId> runs_;
  HugeVector<Tile> tiles_;  // A hash table with open addressing, so that a look-up can be prefetched.
  std::vector<Metro> metros_;
  std::vector<Plane> planes_;  // Around each metro's centre.
};

// Whether trips start and end on a segment: not on a copy, an island or a ferry.
bool is_ordinary(const map::Segment& segment);

// A place `distance_m` from `from` in a random direction.
Coordinate scatter(Coordinate from, double distance_m, Random& random);

}  // namespace kestrel::sim
