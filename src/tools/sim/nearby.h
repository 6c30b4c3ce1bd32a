// Finds the things that are nearest to a place, while they move.
#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

#include "base/geo.h"

namespace kestrel::sim {

// A grid of numbered things. Safe to share between threads. A search may miss a thing that moves while it runs, and
// does not look across the antimeridian.
class Nearby {
 public:
  static constexpr double kReachM = 15'000;

  // For about so many things.
  explicit Nearby(size_t things);

  void add(uint32_t thing, Coordinate place);
  // In both, `from` is where the thing was last put.
  void move(uint32_t thing, Coordinate from, Coordinate to);
  void remove(uint32_t thing, Coordinate from);

  // At most `count` different things within kReachM, the nearest first, as measured on the plane around `place`.
  std::vector<uint32_t> nearest(Coordinate place, size_t count) const;

 private:
  struct Entry {
    Coordinate place;
    uint32_t thing = 0;
  };
  struct alignas(64) Cell {
    std::mutex mutex;
    std::vector<Entry> entries;
  };

  Cell& cell_at(Coordinate place, int east = 0, int north = 0) const;

  // The grid wraps round, so a cell also holds things that are a multiple of its side away. They are beyond reach.
  int side_;
  mutable std::vector<Cell> cells_;
};

}  // namespace kestrel::sim
