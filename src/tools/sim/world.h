// The truth that simulated drivers live in, and that Kestrel's estimates are scored against.
//
// The simulator's model, here and in car.h, fleet.h, phone.h and uplink.h, is as follows.
//
// Speeds are about three quarters of free flow, and less downtown. They drift by district, block, road and segment, and
// change every minute. Lights have cycles of 60 to 100 s, and are red for 30 to 55%. Cars wait 2 to 35 m before the
// junction. A metro is an unbroken area of dense roads, and its downtown is a circle of 1 to 2 km around its densest
// spot.
//
// A world that follows the week has empty nights and calm weekends and holidays, in local time. On working days it has
// rush hours around 08:00 and 17:30, which are worst into the nearest downtown in the morning, and out in the evening.
//
// Drivers are spread like the roads, with more on through roads and downtown. They make trips within 5 km of home by
// allowed turns, and differ in pace by 8%. A shift lasts an hour on average. A fifth of cars are parked. Trips end with
// 10 to 70 s at the kerb, and one in 20 with up to 400 s. 1% of cars creep in queues of 60, 7 m every 25 s, on roads
// where the others pass freely.
//
// The GPS error is 4 m on each axis, or 35 m downtown, and drifts with a memory of 30 s. Downtown it jumps about once a
// minute. 0.3% of fixes are 50 to 300 m off, and 0.1% are at (0, 0). 15% of phones give no heading, speed or accuracy.
// Headings are 5 degrees off (15 downtown), and random at a standstill. 1% of clocks are wrong by up to 2 minutes, and
// 0.2% by hours.
//
// Of uploads, 2% are lost, 1% repeated, 3% late by up to 20 s, and 0.2% by up to 3 minutes. 0.1% of moving devices lie:
// they report a crawl, or race through lights and jams.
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

  // Call it before any other use.
  void follow_week() { follows_week_ = true; }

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
  // How busy the hour is, where a working day's noon is 1.
  double load_at(const map::Segment& segment, int64_t minute) const;

  const Places& places_;
  uint64_t seed_;
  std::optional<double> fixed_share_;
  bool follows_week_ = false;
  // By the low bits of a segment's id, so that it stays in the cache. It spares nearly every look-up the lock.
  std::array<std::atomic<bool>, size_t{1} << 15> maybe_jammed_{};
  mutable std::shared_mutex mutex_;
  std::vector<Jam> jams_;
  std::unordered_map<SegmentId, JammedSegment> jam_on_;
};

}  // namespace kestrel::sim
