// The truth that simulated drivers live in, and that Kestrel's estimates are scored against.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <shared_mutex>
#include <unordered_map>
#include <vector>

#include "tools/sim/places.h"
#include "tools/sim/stretch.h"

namespace kestrel::sim {

struct Jam {
  Stretch stretch;
  int64_t from_ms = 0;  // Unix time, like every instant in the world.
  int64_t until_ms = 0;
  // The share of its usual speed that the road keeps.
  double speed_share = 0.15;
};

// Apart from jams, everything here is a pure function of the map, the seed, the segment and the Unix time, so separate
// processes agree on it. Safe to share between threads. Borrows the places.
class World {
 public:
  World(const Places& places, uint64_t seed);

  const Places& places() const { return places_; }
  const map::Map& map() const { return places_.map(); }
  uint64_t seed() const { return seed_; }

  // How fast traffic rolls on a segment. It changes on every minute, much like its neighbours' and its last minute's.
  double usual_speed_mps(SegmentId id, int64_t unix_ms) const;
  double speed_mps(SegmentId id, int64_t unix_ms) const {
    return usual_speed_mps(id, unix_ms) * jam_share(id, unix_ms);
  }

  // How long the light at a segment's head stays red; 0 if it is green or there is none.
  int64_t red_for_ms(SegmentId id, int64_t unix_ms) const;

  // The mean time to drive a segment, the mean wait at its light included. Turns cost what the map says.
  map::Weight weight(SegmentId id, int64_t unix_ms) const { return weight_at(id, speed_mps(id, unix_ms)); }
  map::Weight usual_weight(SegmentId id, int64_t unix_ms) const { return weight_at(id, usual_speed_mps(id, unix_ms)); }

  // Replaces any earlier jam on the same segments.
  void add_jam(const Jam& jam);
  void end_jams(int64_t unix_ms);

 private:
  double jam_share(SegmentId id, int64_t unix_ms) const;
  map::Weight weight_at(SegmentId id, double speed_mps) const;

  const Places& places_;
  uint64_t seed_;
  // By the low bits of a segment's id, so that it stays in the cache. It spares nearly every look-up the lock.
  std::array<std::atomic<bool>, size_t{1} << 15> maybe_jammed_{};
  mutable std::shared_mutex mutex_;
  std::vector<Jam> jams_;
  std::unordered_map<SegmentId, size_t> jam_on_;
};

}  // namespace kestrel::sim
