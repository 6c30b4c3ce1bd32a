#include "traffic/estimate/sums/road_sums.h"

#include <algorithm>

#include "traffic/arithmetic.h"

// The constants in this file only scale and bin what the model reads, so none of them decides a verdict.
namespace kestrel::traffic {
namespace {

float count_if(bool condition) { return condition ? 1 : 0; }
float in_minutes(float seconds) { return std::clamp(seconds, 0.F, 600.F) / 60; }

}  // namespace

void RoadSums::add_road(const Corridors::Link& link, const Gate& gate, float free_s, float delay_s, bool is_jam) {
  const float road = link.length_m / 50;
  sums[kRoad] += road;
  sums[kLights] += count_if(link.has_lights);
  sums[kFreshPassers] += 3 * road * gate.just_now;
  sums[kPassers] += road * gate.lately;
  sums[kEarlierPassers] += road * gate.earlier / 2;
  for (const Gate::Passer& passer : gate.passers) {
    const float age_s = static_cast<float>(std::max(-passer.entered - passer.took_s, 0));
    sums[kPassersLost] += 3 * in_minutes(static_cast<float>(passer.took_s) - free_s) * faded(age_s / 200);
  }
  sums[is_jam ? kJamDelay : kOrdinaryDelay] += (is_jam ? 3 : 6) * in_minutes(delay_s);
}

void RoadSums::add(const Corridors& corridors, const Spell& spell, const Spell::Mark& mark, int32_t now) {
  const bool is_last = &mark == &spell.marks.back();
  const auto lasted_s = static_cast<float>(spell.heard - spell.since);
  if (spell.is_aside()) {
    sums[kAside] += count_if(is_last);
    sums[kAsideLasted] += is_last ? in_minutes(lasted_s) : 0;
    return;
  }
  if (!spell.drove_in) {
    sums[kAppeared] += count_if(is_last);
    return;
  }
  const int32_t left_s = (spell.got_away ? now - spell.lag_s() : spell.heard) - mark.until;
  const float kept = faded(static_cast<float>(std::max(left_s, 0)) / 120);
  sums[kTrail] += kept * corridors.metres_of(mark) / 30;
  sums[kTrailTime] += kept * 2 * in_minutes(static_cast<float>(mark.until - spell.began(mark)));
  if (!is_last) return;
  if (spell.got_away) {
    sums[kGotAway] += kept;
    sums[kGotAwayLasted] += kept * in_minutes(lasted_s);
    return;
  }
  float came_m = 0;
  for (const Spell::Mark& one : spell.marks) came_m += corridors.metres_of(one);
  const float to_head = std::min(corridors[mark.index].end_m() - corridors.metres_at(mark.index, mark.to), 300.F) / 50;
  sums[kHeld] += 1;
  sums[kLasted] += in_minutes(lasted_s);
  sums[kLasted25] += ramp(lasted_s, 15, 35);
  sums[kLasted50] += ramp(lasted_s, 40, 60);
  sums[kLasted90] += ramp(lasted_s, 80, 100);
  sums[kStood] += in_minutes(static_cast<float>(spell.heard - spell.moved));
  sums[kCreeping] += spell.creeping;
  sums[kMovedUp] += spell.moved_up;
  sums[kGained] += std::max(spell.gained_m, 0.F) / 30;
  sums[kSpent] += spell.spent_s / 30;
  sums[kCame] += std::min(came_m, 500.F) / 50;
  sums[kPullingAway] += count_if(spell.is_pulling_away);
  sums[kOvertaken] += count_if(spell.overtakers != 0);
  sums[kUnheard] += 2 * in_minutes(static_cast<float>(now - spell.received - 10));
  sums[kToHead] += to_head;
  sums[kLastedTimesToHead] += in_minutes(lasted_s) * to_head;
  sums[kError] += static_cast<float>(spell.error_m) / 10;
}

void RoadSums::add(const LosingCar& car) {
  sums[kDelayed] += 1;
  sums[kLost] += in_minutes(car.lost_s);
  sums[kLost50] += ramp(car.lost_s, 40, 60);
  sums[kLost90] += ramp(car.lost_s, 80, 100);
  sums[kDelayedPassed] += count_if(car.may_be_passed);
  sums[kDelayedDriving] += count_if(car.is_driving);
  sums[car.kerb_m < 0 ? kDelayedOffside : kDelayedKerbside] += std::min(std::abs(car.kerb_m) / 4, 3.F);
}

}  // namespace kestrel::traffic
