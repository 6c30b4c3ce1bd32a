// The truth that simulated drivers live in, and that Kestrel's estimates are scored against.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <shared_mutex>
#include <unordered_map>
#include <vector>

#include "tools/sim/jam.h"
#include "tools/sim/places.h"

namespace kestrel::sim {

// Apart from jams, everything here is a pure function of the map, the seed, the segment and the Unix time, so separate
// processes agree on it. Safe to share between threads. Borrows the places.
class World {
 public:
  // With `fixed_share`, every road usually has just that share of its free-flow speed.
  World(const Places& places, uint64_t seed, std::optional<double> fixed_share = {});

  const Places& places() const { return places_; }
  const map::Map& map() const { return places_.map(); }
  uint64_t seed() const { return seed_; }

  // How fast traffic rolls on a segment. It changes on every minute, much like its neighbours' and its last minute's.
  double usual_speed_mps(SegmentId id, int64_t unix_ms) const;
  // The mean over the segment and over a jam's stops and starts. A standstill counts as the least speed of a snapshot.
  double speed_mps(SegmentId id, int64_t unix_ms) const;
  // The speed at one place and instant, which in a jam may be 0.
  double speed_at(SegmentId id, double along_m, int64_t unix_ms) const;
  // False for nearly all segments that have never had a jam, and true for all that have.
  bool may_be_jammed(SegmentId id) const {
    return maybe_jammed_[id.value % maybe_jammed_.size()].load(std::memory_order_acquire);
  }

  // How long the light at a segment's head stays red; 0 if it is green or there is none.
  int64_t red_for_ms(SegmentId id, int64_t unix_ms) const;
  double mean_red_ms(SegmentId id) const;

  // The mean time to drive a segment, and the mean wait at its light. Turns cost what the map says.
  map::Weight weight(SegmentId id, int64_t unix_ms) const { return weight_at(id, speed_mps(id, unix_ms)); }
  map::Weight usual_weight(SegmentId id, int64_t unix_ms) const { return weight_at(id, usual_speed_mps(id, unix_ms)); }

  // Replaces any earlier jam on the same segments. Returns the jam's number, which counts from 1.
  size_t add_jam(const Jam& jam);
  // By their numbers.
  std::map<size_t, Jam> running_jams(int64_t unix_ms) const;
  void end_jam(size_t number, int64_t unix_ms);

 private:
  struct JammedSegment {
    size_t jam = 0;
    // From the segment's tail to the end of the jam's stretch.
    double to_head_m = 0;
  };

  map::Weight weight_at(SegmentId id, double speed_mps) const;

  const Places& places_;
  uint64_t seed_;
  std::optional<double> fixed_share_;
  // By the low bits of a segment's id, so that it stays in the cache. It spares nearly every look-up the lock.
  std::array<std::atomic<bool>, size_t{1} << 15> maybe_jammed_{};
  mutable std::shared_mutex mutex_;
  std::vector<Jam> jams_;
  std::unordered_map<SegmentId, JammedSegment> jam_on_;
};

}  // namespace kestrel::sim
