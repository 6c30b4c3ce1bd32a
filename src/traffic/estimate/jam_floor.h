#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/keeper.h"
#include "traffic/estimate/corridors.h"
#include "traffic/estimate/observations.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// Keeps the guarantee of docs/promises.md, whatever the estimator of jams has made of the same probes: where three
// drivers on 200 m of road have each lost 90 s, and nobody has driven freely past them, the road has 60 s of delay.
//
// Every bound here is a little wider than the promised one, so that GPS error cannot break the promise. Times are
// seconds on any clock that never steps. Borrows the map and the corridors.
class JamFloor {
 public:
  JamFloor(const map::Map& map, const Corridors& corridors);

  // Goes on from an earlier owner's summary, whose times count from `now`. Call it first.
  void restore(std::span<const Spell> spells, int32_t now);

  // Both take observations on any segments. Give all of a round's losses before its passes.
  void add(std::span<const Loss> losses, int32_t now);
  void add(std::span<const Pass> passes, int32_t now);

  // Slows the estimate's segments as far as the guarantee needs, and marks them as jammed. A car whose last fix of that
  // age `may_be_old` does not count, as no answer would be marked for it.
  void apply(int32_t now, const std::function<bool(int64_t age_s)>& may_be_old, Estimate& estimate);

  void keep(Keeper& keeper);

 private:
  static constexpr int32_t kNeverPassed = INT32_MIN;

  // A car that has lost time, or one report of it.
  struct Car {
    uint32_t driver = 0;
    // Where it was last slow. A report of a car that is driving has no place.
    uint32_t index = Corridors::kEnd;
    float at_m = 0;
    float lost_s = 0;
    // The part of that which earlier tracks of the driver have measured.
    float carried_s = 0;
    int32_t heard = 0;
    int32_t last_slow = 0;
    // When it was first slow on that segment, and where.
    int32_t since = 0;
    float since_m = 0;
    // Whether it drove onto that segment, and did not creep there or seem to by GPS error.
    bool drove_on = true;
    // When a probe last drove freely past it.
    int32_t passed = kNeverPassed;
    // These three are as in a Loss.
    bool is_slow = false;
    bool is_partial = false;
    bool began_held = false;
    // Whether only an earlier owner has heard it.
    bool is_restored = false;
  };
  struct FreePass {
    auto operator<=>(const FreePass&) const = default;

    uint32_t index = 0;
    int32_t entered = 0;
    int32_t left = 0;
    bool is_certain = false;
  };

  void merge_reports(int32_t now);
  void update(Car& car, const Car& report) const;
  void note_passers(int32_t now);
  void note_later_arrivals();
  void watch_segments();
  // The cars for which the guarantee holds if there are enough of them, in order along each corridor.
  std::vector<Car> held_cars(int32_t now) const;
  // The region's own segments of that car's corridor which overlap a stretch of it.
  std::vector<uint32_t> segments_between(const Car& car, float from_m, float to_m) const;
  float free_s(uint32_t index) const;
  float delay_s(uint32_t index, const Estimate& estimate) const;
  void raise(const Car& last, const Car& first, Estimate& estimate) const;

  const map::Map& map_;
  const Corridors& corridors_;
  const WatchedSegments& segments_;
  // One for each driver, in order, and then the reports since the last `apply`.
  std::vector<Car> cars_;
  std::vector<FreePass> passes_;
  // Whether a segment has one of those cars. Passes on all others are of no interest.
  std::vector<bool> is_watched_;
};

}  // namespace kestrel::traffic
