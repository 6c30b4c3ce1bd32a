#pragma once

#include <array>

#include "traffic/estimate/queues.h"

namespace kestrel::traffic {

// Sums over some road. Any change to these, or to the survey, calls for bench/fit_jams.
struct alignas(32) Pool {
  enum Sum : uint8_t {
    // Cars that drove in, are held up now, and have not been passed by two others. First all of them, and then the
    // shares that have waited or moved in some way.
    kCars,
    kWaited,
    kWaitedLong,
    kWaitedVeryLong,
    kWaitedAges,
    kPullingAway,
    kCreeping,
    kMovedUp,
    kCameFar,
    kStill,
    kStillLong,
    kOvertaken,
    // A car that slowed later is now ahead of it.
    kOutOfOrder,
    // The time that they have lately spent, and the distance gained.
    kSpent,
    kGained,
    // Likewise of the cars that two others have passed.
    kAside,
    kAsideLong,
    kPassedLately,
    kPassedOften,
    kAsideSpent,
    kAsideGained,
    kAsideCreeping,
    kAsideStill,
    // Cars that were slow from when they were first heard.
    kAppeared,
    kPoorGps,
    // Cars that have fallen silent while others here were heard. They count for nothing else.
    kSilent,
    kSilentWaited,
    // The rest fade with time. Cars that got away from here, and those of them that were held up for long.
    kGotAway,
    kGotAwayLate,
    kJustGotAway,
    // The distance that held cars covered here, and the time that it took them.
    kTrail,
    kTrailTime,
    kFreshTrail,
    kFreshTrailTime,
    // Those who got through, for each length of road.
    kPassers,
    kFreshPassers,
    kSurelyPassed,
    kEarlierPassers,
    // The road itself.
    kRoad,
    kLights,
    kSums
  };

  // Times and distances count in these units.
  static constexpr float kUnitS = 30;
  static constexpr float kUnitM = 30;

  // With no cars held on it. The gate's times count from the present.
  static Pool of_road(const Gate& gate, float length_m);
  // `came_m` is how far the car has come in its spell, and `heard` is when two other cars near it last were, by
  // its own clock.
  void add_held_car(const Spell& spell, float came_m, bool is_out_of_order, int32_t heard);
  void add_getaway(const Trace& trace);
  // `share` of the trace lies on this road.
  void add_trail(const Trace& trace, float share);

  float& operator[](Sum sum) { return sums[sum]; }
  void add(const Pool& other, float share = 1) {
    for (size_t sum = 0; sum < kSums; ++sum) sums[sum] += share * other.sums[sum];
  }
  // These sums as seen from beyond a cell, over which they fade to `kept`. The cell's own come from half as far.
  Pool past(const Pool& cell, float kept) const {
    Pool pool;
    for (size_t sum = 0; sum < kSums; ++sum) pool.sums[sum] = kept * sums[sum] + (1 + kept) / 2 * cell.sums[sum];
    return pool;
  }

  std::array<float, kSums> sums{};
};

}  // namespace kestrel::traffic
