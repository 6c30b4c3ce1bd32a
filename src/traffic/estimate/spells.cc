#include "traffic/estimate/spells.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "map/geometry.h"
#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

// How long evidence stands if nothing contradicts it.
constexpr int32_t kStandsS = 300;
constexpr float kSpeedMemoryS = 60;
constexpr float kCreepSpeedMemoryS = 15;

// Under poor GPS, passers count once they outnumber the drivers held up by this many.
constexpr float kLeadPerPasser = 64;
constexpr float kLeadNeeded = 128;
constexpr float kMostLead = 200;
constexpr float kLeadPerHeldS = 4;

// A car that creeps is soon unlike one that stops. One that moves up, or only stands, must outlast a red light or two.
constexpr float kCreepFromS = 6;
constexpr float kCreepToS = 16;
constexpr float kMoveUpFromS = 30;
constexpr float kMoveUpToS = 80;
constexpr float kMoveUpWeight = 0.7F;
constexpr float kStandFromS = 70;
constexpr float kStandToS = 100;
constexpr float kStandWeight = 0.65F;
constexpr float kPatienceNever = 0.4F;
constexpr float kPatienceKerb = 0.8F;
constexpr float kNeverWeight = 0.8F;
constexpr float kEarlyWeight = 0.2F;
constexpr float kEarlyFromS = 12;
constexpr float kEarlyToS = 35;
constexpr float kOvertakenShare = 0.55F;
constexpr float kSureCreep = 0.4F;
constexpr float kOrdinaryWeight = 0.55F;

bool follows(const map::Segment& from, const map::Segment& to) { return from.head == to.tail && from.road != to.road; }

bool are_near(const map::Map& map, map::Position a, map::Position b) {
  constexpr double kNearM = 120;
  return distance_m(map::pose_at(map, a).place, map::pose_at(map, b).place) < kNearM;
}

void shift(Spell& spell, int32_t seconds) {
  spell.since += seconds;
  spell.heard += seconds;
  for (Spell::Mark& mark : spell.marks) {
    mark.since += seconds;
    mark.until += seconds;
  }
}

}  // namespace

Spells::Spells(const map::Map& map, RegionId region, const Corridors& corridors)
    : map_(map), segments_(map.region(region).segments), corridors_(corridors), gates_(segments_.size()) {}

float Spells::weight_of(const Spell& spell) const {
  if (spell.marks.empty()) return 0;
  const auto lasted_s = static_cast<float>(spell.heard - spell.since);
  const Corridors::Halts halts = corridors_[spell.marks.back().index].halts;
  const float patience = std::array{kPatienceNever, kPatienceKerb, 1.F}[halts];
  const float creeps =
      spell.creeping * ramp(lasted_s, kCreepFromS, kCreepToS) * (spell.overtaker == 0 ? 1 : kOvertakenShare);
  const float moves_up = kMoveUpWeight * spell.moved_up * ramp(lasted_s / patience, kMoveUpFromS, kMoveUpToS);
  const float early = halts == Corridors::kForLights || spell.overtaker != 0
                          ? 0
                          : kEarlyWeight * ramp(lasted_s, kEarlyFromS, kEarlyToS);
  const float stands = halts == Corridors::kNever ? kNeverWeight * ramp(lasted_s, kEarlyFromS, kEarlyToS)
                                                  : kStandWeight * ramp(lasted_s, kStandFromS, kStandToS);
  return std::max({creeps, moves_up, stands, early});
}

int32_t Spells::seconds_ago(float age_s) const {
  return static_cast<int32_t>(std::floor(now_s_ - std::min(age_s, 1e6F)));
}

void Spells::add(const Observations& observations) {
  for_each_in(segments_, observations.passes, gates_,
              [this](const Pass& pass, Gate&) { let_through(crossing_of(pass)); });
  for (const auto& report : observations.held) std::visit([this](const auto& what) { add(what); }, report);
}

Spells::Crossing Spells::crossing_of(const Pass& pass) const {
  const auto took_s = static_cast<uint8_t>(std::clamp(pass.seconds, 0.F, 255.F));
  return {segments_.index_of(pass.segment),
          {seconds_ago(pass.age_s + took_s), static_cast<DriverTag>(pass.driver), took_s},
          pass.is_certain};
}

// A late upload of an earlier spell is kept apart from the driver's present one, unless it may tell how that began.
uint32_t Spells::key_of(uint32_t driver, int32_t time) const {
  const auto found = open_.find(driver);
  const bool is_earlier = found != open_.end() && time < found->second.spell.since && found->second.spell.drove_in;
  return is_earlier ? ~driver : driver;
}

void Spells::add(const Pass& pass) {
  const auto found = open_.find(key_of(pass.driver, seconds_ago(pass.age_s)));
  if (found != open_.end() && segments_.contains(pass.segment)) found->second.run.push_back(crossing_of(pass));
}

void Spells::add(const Getaway& getaway) {
  const int32_t time = seconds_ago(getaway.age_s);
  close(key_of(getaway.driver, time), time);
}

void Spells::let_through(const Crossing& crossing) {
  auto& [later, earlier] = gates_[crossing.index].passers;
  const auto lead = static_cast<uint8_t>(std::min<float>(later.lead + kLeadPerPasser, kMostLead));
  Passer& slot = later.driver == crossing.passer.driver ? later : earlier;
  if ((crossing.is_certain || lead >= kLeadNeeded) && crossing.passer.entered > slot.entered) slot = crossing.passer;
  if (earlier.entered > later.entered) std::swap(later, earlier);
  later.lead = lead;
}

void Spells::add(const Hold& hold) {
  if (hold.age_s > kStandsS || !segments_.contains(hold.position.segment)) return;
  const int32_t time = seconds_ago(hold.age_s);
  const uint32_t key = key_of(hold.driver, time);
  if (hold.is_first && hold.drove_in) close(key, time);
  // A car that did not drive in is parked until it moves up, unless it is in a spell that an earlier track began.
  if (!hold.drove_in && hold.moved_up == 0 && !open_.contains(key)) return;
  const int32_t since = seconds_ago(hold.age_s + hold.lasted_s);
  const auto [at, is_new] = open_.try_emplace(key);
  if (is_new) at->second.spell = {.driver = hold.driver, .since = since, .heard = since};
  extend(at->second, hold);
}

void Spells::extend(Open& open, const Hold& hold) {
  Spell& spell = open.spell;
  const int32_t time = seconds_ago(hold.age_s);
  const int32_t since = seconds_ago(hold.age_s + hold.seconds);
  const float memory_s = std::lerp(kSpeedMemoryS, kCreepSpeedMemoryS, hold.creeping);
  const float kept = memory_s / (memory_s + hold.seconds);
  spell.spent_s = spell.spent_s * kept + hold.seconds;
  spell.gained_m = spell.gained_m * kept + hold.gained_m;
  spell.drove_in |= hold.drove_in;
  spell.since = std::min(spell.since, since);
  if (time >= spell.heard) {
    spell.heard = time;
    spell.creeping = hold.creeping;
    // A new track has not seen how far the car has come.
    spell.moved_up = spell.drove_in == hold.drove_in ? hold.moved_up : std::max(spell.moved_up, hold.moved_up);
  }

  place(open, hold, time);
  if (const float weight = weight_of(spell); weight > 0 && spell.drove_in && !spell.is_aside) {
    uint8_t& lead = gates_[spell.marks.back().index].passers[0].lead;
    lead -= static_cast<uint8_t>(std::min<float>(lead, kLeadPerHeldS * weight * hold.seconds));
  }
}

// The matcher cannot tell which way a standing car faces, nor under poor GPS in which street it stands.
void Spells::place(Open& open, const Hold& hold, int32_t time) {
  Spell& spell = open.spell;
  const uint32_t index = segments_.index_of(hold.position.segment);
  bool has_entered = !open.run.empty();
  if (!spell.marks.empty() && spell.marks.back().until <= time) {
    Spell::Mark& last = spell.marks.back();
    const map::Position was{segments_[last.index], last.to};
    has_entered |= follows(map_.segment(was.segment), map_.segment(hold.position.segment));
    const bool has_jumped = last.index != index && !has_entered;
    const bool stays = has_jumped ? hold.creeping < kSureCreep : !hold.has_moved;
    if (stays && (last.index == index || are_near(map_, was, hold.position))) {
      last.until = time;
      return;
    }
    if (has_jumped) spell.marks.pop_back();
  }
  for (const Crossing& crossing : std::exchange(open.run, {})) {
    const int32_t left = crossing.passer.entered + crossing.passer.took_s;
    const bool began_on_it = crossing.passer.entered < spell.since;
    mark(spell, {crossing.index, began_on_it ? map::Position::kEnd : uint16_t{0}, map::Position::kEnd, left, left});
  }
  const uint16_t offset = hold.position.offset;
  mark(spell, {index, has_entered ? uint16_t{0} : offset, offset, time, time});
}

void Spells::mark(Spell& spell, Spell::Mark mark) {
  const auto found = std::ranges::find(spell.marks, mark.index, &Spell::Mark::index);
  if (found != spell.marks.end()) {
    mark = {mark.index, std::min(mark.from, found->from), std::max(mark.to, found->to),
            std::min(mark.since, found->since), std::max(mark.until, found->until)};
    spell.marks.erase(found);
  }
  spell.marks.insert(std::ranges::upper_bound(spell.marks, mark.until, {}, &Spell::Mark::until), mark);
}

// A driver who made an ordinary stop has got through where it stopped, too.
void Spells::close(uint32_t key, int32_t time) {
  const auto found = open_.find(key);
  if (found == open_.end() || time < found->second.spell.heard) return;
  Open& open = found->second;
  const bool was_ordinary = open.spell.is_aside || weight_of(open.spell) < kOrdinaryWeight;
  for (const Crossing& crossing : open.run) {
    if (was_ordinary || crossing.passer.entered >= open.spell.heard) let_through(crossing);
  }
  open.spell.got_away = true;
  if (!was_ordinary) closed_.push_back(std::move(open.spell));
  open_.erase(found);
}

bool Spells::review(Spell& spell) const {
  const int32_t oldest = now() - kStandsS;
  const auto is_void = [&](Spell::Mark& mark) {
    const Passer& second = gates_[mark.index].passers[1];
    for (const Passer& passer : gates_[mark.index].passers) {
      if (passer.entered <= mark.since || passer.entered + passer.took_s >= mark.until) continue;
      if (spell.overtaker == 0) spell.overtaker = std::max<DriverTag>(passer.driver, 1);
      spell.is_aside |= spell.overtaker != std::max<DriverTag>(passer.driver, 1);
    }
    return mark.until < std::max(oldest, second.entered);
  };
  spell.marks.erase(std::remove_if(spell.marks.begin(), spell.marks.end(), is_void), spell.marks.end());
  return spell.heard >= oldest && !(spell.got_away && (spell.marks.empty() || spell.is_aside));
}

std::vector<Spell> Spells::review() {
  std::vector<Spell> spells;
  spells.reserve(open_.size() + closed_.size());
  for (auto at = open_.begin(); at != open_.end();) {
    if (review(at->second.spell)) {
      spells.push_back(at++->second.spell);
    } else {
      at = open_.erase(at);
    }
  }
  std::erase_if(closed_, [this](Spell& spell) { return !review(spell); });
  spells.insert(spells.end(), closed_.begin(), closed_.end());
  for (Spell& spell : spells) shift(spell, -now());
  return spells;
}

void Spells::restore(Spell spell) {
  shift(spell, now());
  if (spell.got_away) {
    closed_.push_back(std::move(spell));
  } else {
    const uint32_t driver = spell.driver;
    open_.try_emplace(driver, std::move(spell));
  }
}

}  // namespace kestrel::traffic
