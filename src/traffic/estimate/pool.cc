#include "traffic/estimate/pool.h"

#include <algorithm>

#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

// The times over which evidence fades.
constexpr float kFreshS = 25;
constexpr float kLateS = 90;

float seconds(int32_t from, int32_t until) { return static_cast<float>(until - from); }

}  // namespace

Pool Pool::of_road(const Gate& gate, float length_m) {
  Pool road;
  road[kRoad] = length_m / Pool::kUnitM;
  road[kPassers] = gate.lately * road[kRoad];
  road[kFreshPassers] = gate.just_now * road[kRoad];
  road[kSurelyPassed] = faded(std::max(-static_cast<float>(gate.passers[0].entered), 0.F) / kLateS) * road[kRoad];
  road[kEarlierPassers] = gate.earlier * road[kRoad];
  return road;
}

// The ramps decide nothing. They cut a quantity into ranges, which the delay model weighs.
void Pool::add_held_car(const Spell& spell, float came_m, bool is_out_of_order, int32_t heard) {
  const float lasted_s = seconds(spell.since, spell.heard);
  const float silent = ramp(seconds(spell.heard, heard), 20, 60);
  sums[kSilent] += silent;
  sums[kSilentWaited] += spell.is_aside() ? 0 : silent * ramp(lasted_s, 45, 180);

  const auto add = [&](Sum sum, float value) { sums[sum] += (1 - silent) * value; };
  const float gained = std::max(spell.gained_m, 0.F) / kUnitM;
  add(kPoorGps, ramp(spell.error_m, 8, 24));
  add(kAppeared, spell.drove_in ? 0 : 1);
  if (spell.is_aside()) {
    add(kAside, 1);
    add(kAsideLong, ramp(lasted_s, 60, 300));
    add(kPassedLately, faded(std::max(seconds(spell.overtaken, spell.heard), 0.F) / kLateS));
    add(kPassedOften, ramp(spell.overtakers, 3, 10));
    add(kAsideSpent, spell.spent_s / kUnitS);
    add(kAsideGained, gained);
    add(kAsideCreeping, spell.creeping);
    add(kAsideStill, ramp(seconds(spell.moved, spell.heard), 40, 120));
    return;
  }
  if (!spell.drove_in) return;
  add(kCars, 1);
  add(kWaited, ramp(lasted_s, 10, 45));
  add(kWaitedLong, ramp(lasted_s, 45, 110));
  add(kWaitedVeryLong, ramp(lasted_s, 110, 300));
  add(kWaitedAges, ramp(lasted_s, 300, 800));
  add(kPullingAway, spell.is_pulling_away ? 1 : 0);
  add(kCreeping, spell.creeping);
  add(kMovedUp, spell.moved_up);
  add(kCameFar, ramp(came_m, 20, 150));
  add(kStill, ramp(seconds(spell.moved, spell.heard), 15, 60));
  add(kStillLong, ramp(seconds(spell.moved, spell.heard), 60, 180));
  add(kOvertaken, spell.overtakers);
  add(kOutOfOrder, is_out_of_order ? 1 : 0);
  add(kSpent, spell.spent_s / kUnitS);
  add(kGained, gained);
}

void Pool::add_getaway(const Trace& trace) {
  const Spell& spell = *trace.spell;
  const float age_s = std::max(seconds(spell.heard, trace.now), 0.F);
  sums[kGotAway] += faded(age_s / kLateS);
  sums[kGotAwayLate] += faded(age_s / kLateS) * ramp(seconds(spell.since, spell.heard), 45, 180);
  sums[kJustGotAway] += faded(age_s / kFreshS);
}

void Pool::add_trail(const Trace& trace, float share) {
  const float age_s = trace.trail_age_s();
  const float distance = share * (trace.to_m - trace.from_m) / kUnitM;
  const float time = share * std::min(seconds(trace.mark->since, trace.mark->until), 300.F) / kUnitS;
  sums[kTrail] += distance * faded(age_s / kLateS);
  sums[kTrailTime] += time * faded(age_s / kLateS);
  sums[kFreshTrail] += distance * faded(age_s / kFreshS);
  sums[kFreshTrailTime] += time * faded(age_s / kFreshS);
}

}  // namespace kestrel::traffic
