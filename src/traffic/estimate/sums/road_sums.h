#pragma once

#include <array>

#include "traffic/estimate/jam_floor.h"
#include "traffic/estimate/sums/jam_question.h"

namespace kestrel::traffic {

// What one segment and the cars on it add up to.
struct alignas(32) RoadSums {
  enum Sum : uint8_t {
    // Cars that drove in, are held up here now, and have not been passed by two others.
    kHeld,
    kLasted,
    kLasted25,
    kLasted50,
    kLasted90,
    kStood,
    kCreeping,
    kMovedUp,
    kGained,
    kSpent,
    kCame,
    kPullingAway,
    kOvertaken,
    kUnheard,
    kToHead,
    // In a queue, those nearer the head have waited longer.
    kLastedTimesToHead,
    kError,
    // Cars that two others have passed, and cars that were slow from when they were first heard.
    kAside,
    kAsideLasted,
    kAppeared,
    // These fade with time. They are of the cars that got away from here, and of the ways that held cars made here.
    kGotAway,
    kGotAwayLasted,
    kTrail,
    kTrailTime,
    // Cars that have lost time over their last 200 m, whether or not they are held up now.
    kDelayed,
    kLost,
    kLost50,
    kLost90,
    kDelayedPassed,
    kDelayedDriving,
    kDelayedOffside,
    kDelayedKerbside,
    // The road itself, who has got through it, and what the estimate has for it so far.
    kRoad,
    kLights,
    kFreshPassers,
    kPassers,
    kEarlierPassers,
    kPassersLost,
    kJamDelay,
    kOrdinaryDelay,
    kSums
  };

  // The gate's times count from the present.
  void add_road(const Corridors::Link& link, const Gate& gate, float free_s, float delay_s, bool is_jam);
  void add(const Corridors& corridors, const Spell& spell, const Spell::Mark& mark, int32_t now);
  void add(const LosingCar& car);
  void add(const RoadSums& other, float share) {
    for (size_t sum = 0; sum < kSums; ++sum) sums[sum] += share * other.sums[sum];
  }

  std::array<float, kSums> sums{};
};

static_assert(RoadSums::kSums == JamQuestion::kSums);

}  // namespace kestrel::traffic
