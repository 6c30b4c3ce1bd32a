// How one simulated car moves.
#pragma once

#include <cstdint>
#include <vector>

#include "tools/sim/world.h"

namespace kestrel::sim {

enum class Habit : uint8_t {
  kDriving,
  kParked,
  kQueueing,     // Creeps along the kerb at an airport or a rank, while other cars pass.
  kFakingJam,    // A lying device that reports a crawl.
  kFakingSpeed,  // A lying device that reports racing through lights and jams.
};

// The segments that a car has entered, in order.
using Trail = std::vector<SegmentId>;

// Makes short trips around its home by allowed turns, keeps to through roads where it can, yields at junctions, waits
// at red lights, and stops at the kerb after each trip.
class Car {
 public:
  Car() = default;
  Car(const map::Map& map, map::Position start, Habit habit, float range_m, Random& random);

  // May stop at the kerb and pick a new goal. Call it once for every `seconds` of driving.
  void end_trip_if_due(const map::Map& map, double seconds, Random& random);
  // Drives for `seconds` from `unix_ms` on. False if the car has met a road with no way out. It keeps to
  // `way` while it is on it.
  bool drive(const World& world, int64_t unix_ms, double seconds, Random& random, Trail* trail = nullptr,
             std::span<const SegmentId> way = {});

  Habit habit() const { return habit_; }
  SegmentId segment() const { return segment_; }
  map::Position position(const map::Map& map) const;
  float speed_mps() const { return speed_mps_; }

 private:
  double cruising_speed_mps(const World& world, int64_t unix_ms, Random& random) const;
  const map::Turn* choose_turn(const map::Map& map, std::span<const SegmentId> way, Random& random) const;
  void enter(const map::Map& map, SegmentId id, Random& random);

  Coordinate home_;
  Coordinate goal_;
  SegmentId segment_;
  // Chosen at the stop line, and not valid before it.
  SegmentId next_;
  float along_m_ = 0;
  float stop_line_m_ = 0;
  float wait_s_ = 0;
  float speed_mps_ = 0;
  float pace_ = 1;
  uint16_t range_m_ = 0;
  Habit habit_ = Habit::kParked;
};

}  // namespace kestrel::sim
