#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/serializer.h"
#include "traffic/estimate/corridors.h"
#include "traffic/estimate/observations.h"
#include "traffic/estimate/roads_beside.h"
#include "traffic/estimate/ways.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// Keeps the guarantee of docs/promises.md, whatever the estimator of jams has made of the same probes: where three
// drivers on 200 m of road have each lost 90 s, and nobody has driven freely past them, the road has 60 s of delay.
// That road is any way that a car can drive, whatever turns it takes.
//
// Every bound here is a little wider than the promised one, so that GPS error cannot break the promise. Where fixes
// leave a doubt, a held car counts wherever it may be, and a passer counts only where it surely was. Times are seconds
// on any clock that never steps. Borrows the map and the corridors.
class JamFloor {
 public:
  JamFloor(const map::Map& map, const Corridors& corridors);

  // Goes on from an earlier owner's summary. Call it first.
  void restore(std::span<const DelayedCar> cars, int32_t now);
  // The cars on the region's own segments, as of the last `apply`.
  std::vector<DelayedCar> summary(int32_t now) const;

  // Both take observations on any segments. Give all of a round's losses before its passes.
  void add(std::span<const Loss> losses, int32_t now);
  void add(std::span<const Pass> passes, int32_t now);

  // Slows the estimate's segments as far as the guarantee needs, and marks them as jammed. A car whose last fix of that
  // age `may_be_old` does not count, as no answer would be marked for it.
  void apply(int32_t now, const std::function<bool(int64_t age_s)>& may_be_old, Estimate& estimate);

  // Whether the last `apply` found its driver at a kerb or a rank there, so that it says nothing of the road's speed.
  // This may run while observations are added.
  bool is_aside(const Passage& passage) const;

  void serialize(Serializer& serializer);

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
    // Whether its fixes fit the road beside it much better.
    bool is_guess = false;
    // How far to the left of the road its latest fixes lie, on average.
    float left_m = 0;
    // When it had first lost enough to count.
    int32_t counts_since = 0;
    // When its latest report came.
    int32_t received = 0;
    // When a probe last drove past it while it was at a junction. It may have been on another road than that probe.
    int32_t perhaps_passed = kNeverPassed;
    // Beside another road, this is the log of the odds that some passers were on its own. It covers those who had left
    // by that time.
    float passed_odds = 0;
    int32_t weighed = kNeverPassed;
  };
  struct FreePass {
    auto operator<=>(const FreePass&) const = default;

    uint32_t index = 0;
    int32_t entered = 0;
    int32_t left = 0;
    // These are as in a Pass.
    float left_m = 0;
    float error_m = 0;
    bool is_certain = false;
    float partial_m = 0;
    float to_head_m = 0;
  };
  // The road beside a car that fits it best, which changes only when the car is reported again.
  struct Beside {
    uint32_t driver = 0;
    // These three are as in its Car.
    uint32_t index = 0;
    float at_m = 0;
    float left_m = 0;
    std::optional<RoadBeside> road;
  };
  // A segment of a way, or of the road that goes on from its ends. Its start counts from the last of the three drivers.
  struct Part {
    uint32_t index = 0;
    float start_m = 0;
    float end_m = 0;
  };

  void merge_reports(int32_t now);
  void update(Car& car, const Car& report) const;
  std::optional<RoadBeside> road_beside(const Car& car) const;
  void place_twins();
  void note_passers(int32_t now, Car& car) const;
  bool was_on_its_road(const FreePass& pass, Car& car) const;
  void note_later_arrivals();
  void watch_segments();
  Stand stand_of(const Car& car) const;
  map::Position position_of(const Car& car) const;
  // Whether it has lost what the promise names, and is still there.
  bool is_held(const Car& car, int32_t now) const;
  static bool has_driven_off(const Car& car, int32_t now);
  // Adds the start of each other road at a junction that the car is near.
  void add_guesses(const Car& car, std::vector<Stand>& stands) const;
  // The way, with as much of the corridors at its ends as may be near.
  std::vector<Part> road_around(const Way& way) const;
  float free_s(uint32_t index) const;
  float delay_s(uint32_t index, const Estimate& estimate) const;
  void raise(Way way, std::span<const Stand> passed, Estimate& estimate) const;

  const map::Map& map_;
  const Corridors& corridors_;
  const WatchedSegments& segments_;
  Ways ways_;
  // One for each driver, in order, and then the reports since the last `apply`.
  std::vector<Car> cars_;
  // A car that has another road close beside it is followed on that one too. These are in order of their drivers.
  std::vector<Car> twins_;
  // These are from the last `apply`, in the order of their drivers. They only save time.
  std::vector<Beside> besides_;
  std::vector<FreePass> passes_;
  // The drivers who have been passed and have long been slow, in order, with their corridors.
  std::vector<std::pair<DriverTag, uint32_t>> aside_;
  // Whether a segment has one of those cars. Passes on all others are of no interest.
  std::vector<bool> is_watched_;
};

}  // namespace kestrel::traffic
