#include "traffic/estimate/spells.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/hash.h"
#include "traffic/arithmetic.h"
#include "traffic/estimate/lines.h"

namespace kestrel::traffic {
namespace {

// A fix that is not overdue counts for at least this long.
constexpr float kLateStandsS = 120;
// A speed must span a wave of stop and go, but a steady creep can be followed closely.
constexpr float kSpeedMemoryS = 50;
constexpr float kCreepSpeedMemoryS = 20;
// GPS error alone walks a standing car forward, but no faster than this.
constexpr float kDriftSpeed = 0.13F;
// After so long still, a car has moved only at this speed, or by so many GPS errors.
constexpr int32_t kLongStillSpellS = 600;
constexpr float kSureSpeed = 0.5F;
constexpr float kSureErrors = 1.5F;
constexpr float kSureSpellCreep = 0.4F;

// A spell's weight rises to a most between two lengths.
struct Rise {
  float at(float lasted_s) const { return most * ramp(lasted_s, from_s, to_s); }

  float most = 0;
  float from_s = 0;
  float to_s = 0;
};
// A car that creeps is soon unlike one that stops. One that moves up, or only stands, must outlast what is usual there,
// so these are by Corridors::Halts.
constexpr Rise kCreeps{0.84F, 6, 14};
constexpr std::array<Rise, 3> kMovesUp{{{0.8F, 12, 32}, {0.78F, 24, 64}, {0.78F, 30, 80}}};
constexpr std::array<Rise, 3> kStands{{{0.8F, 12, 35}, {0.65F, 70, 100}, {0.65F, 70, 100}}};
// Even a short halt says something if many cars make it.
constexpr Rise kHalts{0.24F, 8, 35};
// One passer may be lying, so it only weakens a car that moves.
constexpr float kOvertakenShare = 0.62F;
// A spell that weighs less when it ends was an ordinary stop.
constexpr float kOrdinaryWeight = 0.55F;

// A passer has kept to its road's line if it was this near on average.
constexpr float kOnLineM = 8;

// A track that repeats a spell may report it up to this much later.
constexpr int32_t kRepeatSlackS = 8;

// The clock starts here, so that no time is negative.
constexpr float kClockStartS = 100'000;
constexpr size_t kSmallestIndex = 64;

bool follows(const map::Segment& from, const map::Segment& to) { return from.head == to.tail && from.road != to.road; }

}  // namespace

Spells::Spells(const map::Map& map, const Corridors& corridors)
    : map_(map),
      segments_(corridors.segments()),
      corridors_(corridors),
      gates_(segments_.size()),
      ramps_(map),
      index_(kSmallestIndex),
      now_s_(kClockStartS),
      reviewed_s_(now()) {}

float Spells::weight_of(const Spell& spell) const {
  const auto lasted_s = static_cast<float>(spell.heard - spell.since);
  if (spell.marks.empty()) return 0;
  const Corridors::Halts halts = corridors_[spell.marks.back().index].halts;
  const bool is_overtaken = spell.overtakers != 0;
  const float moves = std::max(kCreeps.at(lasted_s) * spell.creeping, kMovesUp[halts].at(lasted_s) * spell.moved_up);
  return std::max({moves * (is_overtaken ? kOvertakenShare : 1), kStands[halts].at(lasted_s),
                   is_overtaken && halts != Corridors::kForLights ? 0 : kHalts.at(lasted_s)});
}

bool Spells::awaits_joiners(uint32_t index) const {
  const auto unheard = unheard_jams_.find(index);
  // A change of owner alone loses no car.
  return unheard != unheard_jams_.end() && unheard->second > static_cast<int32_t>(kClockStartS) &&
         now() < unheard->second + kUnseenS;
}

int32_t Spells::seconds_ago(float age_s) const { return static_cast<int32_t>(now_s_ - std::min(age_s, kClockStartS)); }

size_t Spells::slot_of(uint32_t key) const {
  size_t slot = mix64(key) & (index_.size() - 1);
  while (index_[slot] != 0 && index_[slot] >> 32 != key) slot = (slot + 1) & (index_.size() - 1);
  return slot;
}

void Spells::rebuild_index() {
  index_.assign(std::max(kSmallestIndex, std::bit_ceil(3 * entries_.size())), 0);
  for (size_t number = 0; number < entries_.size(); ++number) {
    const Entry& entry = entries_[number];
    if (!entry.spell.got_away) index_[slot_of(entry.key)] = uint64_t{entry.key} << 32 | (number + 1);
  }
}

Spells::Entry& Spells::open(uint32_t key, Spell spell) {
  if (2 * entries_.size() > index_.size()) rebuild_index();
  if (!spell.got_away) index_[slot_of(key)] = uint64_t{key} << 32 | (entries_.size() + 1);
  return entries_.emplace_back(std::move(spell), key);
}

// A late upload of an earlier spell is kept apart from the driver's present one, unless it may tell how that began.
Spells::Entry* Spells::find(uint32_t& key, int32_t time) {
  const auto under = [this](uint32_t sought) {
    const auto number = static_cast<uint32_t>(index_[slot_of(sought)]);
    return number == 0 || entries_[number - 1].spell.got_away ? nullptr : &entries_[number - 1];
  };
  Entry* const present = under(key);
  return present != nullptr && time < present->spell.since && present->spell.drove_in ? under(key = ~key) : present;
}

std::vector<Passage> Spells::add(const Observations& observations) {
  gates_.for_each_on(segments_, observations.passes, [this](const Pass& pass, uint32_t index) {
    // Only where cars have been held up since the last passers can part of a segment tell anything.
    if (pass.is_partial() && lead_of_passers(index) == 1) return;
    const Crossing crossing = crossing_of(pass);
    const bool may_be_on_ramp = pass.is_on_highway && corridors_[crossing.index].halts == Corridors::kNever &&
                                ramps_.ramp_beside(pass.segment).valid();
    if (pass.is_partial()) {
      if (!may_be_on_ramp) doubted_.push_back({pass, crossing});
      return;
    }
    if (pass.is_certain) gates_.edit(index).is_line_driven = std::abs(pass.left_m) < kOnLineM;
    if (may_be_on_ramp) {
      doubted_.push_back({pass, crossing});
    } else {
      let_through(crossing);
    }
  });
  for (size_t at = 0; at < observations.held.size(); ++at) {
    load_ahead(observations, at);
    std::visit([this](const auto& report) { add(report); }, observations.held[at]);
  }
  return std::exchange(underground_, {});
}

// A report needs its driver's slot, then its entry, and then that one's last mark.
void Spells::load_ahead(const Observations& observations, size_t at) const {
  constexpr size_t kAhead = 6;
  const auto later = [&](size_t steps) -> auto& {
    return observations.held[std::min(at + steps * kAhead, observations.held.size() - 1)];
  };
  const auto driver = [&](size_t steps) {
    return std::visit([](auto& report) { return report.driver; }, later(steps));
  };
  const auto number = [&](size_t steps) { return static_cast<uint32_t>(index_[slot_of(driver(steps))]); };
  prefetch(&index_[mix64(driver(3)) & (index_.size() - 1)]);
  if (const uint32_t entry = number(2); entry != 0) prefetch_all(entries_[entry - 1]);
  if (const Hold* const far = std::get_if<Hold>(&later(2)); far != nullptr && segments_.contains(far->segment))
    load_far_ahead(segments_.index_of(far->segment));
  const Hold* const hold = std::get_if<Hold>(&later(1));
  if (hold == nullptr || !segments_.contains(hold->segment)) return;
  corridors_.load_ahead(segments_.index_of(hold->segment));
  if (!hold->drove_in) return;
  load_ahead(segments_.index_of(hold->segment));
  prefetch(&map_.segment(hold->segment));
  if (const uint32_t entry = number(1); entry != 0 && !entries_[entry - 1].spell.marks.empty())
    prefetch(&entries_[entry - 1].spell.marks.back());
}

void Spells::add(const Pass& pass) {
  uint32_t key = pass.driver;
  Entry* const entry = find(key, seconds_ago(pass.age_s));
  if (entry != nullptr && segments_.contains(pass.segment)) entry->run.push_back(crossing_of(pass));
}

void Spells::add(const Getaway& getaway) {
  const int32_t time = seconds_ago(getaway.age_s);
  uint32_t key = getaway.driver;
  Entry* const entry = find(key, time);
  if (entry == nullptr || time < entry->spell.heard) return;
  entry->spell.is_pulling_away = true;
  if (getaway.is_certain) close(*entry);
}

map::Position Spells::position_of(const Hold& hold) const {
  const float length_m = std::max(corridors_[segments_.index_of(hold.segment)].length_m, 0.1F);
  return {hold.segment, static_cast<uint16_t>((1 - ramp(hold.to_head_m, 0, length_m)) * map::Position::kEnd)};
}

map::Position Spells::last_position(const Spell& spell) const {
  return {segments_[spell.marks.back().index], spell.marks.back().to};
}

bool Spells::is_near(const Spell& spell, map::Position position) const {
  return !spell.marks.empty() && metres_between(map_, last_position(spell), position) < kNearM;
}

bool Spells::is_motorway(uint32_t index) const {
  return corridors_[index].halts == Corridors::kNever &&
         map_.segment(segments_[index]).road_class == map::RoadClass::kMotorway;
}

bool Spells::is_repeat(uint32_t driver, int32_t time) const {
  const auto [first, end] = ended_.equal_range(driver);
  return std::any_of(first, end, [&](const auto& ended) {
    return !is_forgotten(ended.second) && time >= ended.second.since && time <= ended.second.until + kRepeatSlackS;
  });
}

void Spells::add(const Hold& hold) {
  if (hold.late_s >= kOverdueS || !segments_.contains(hold.segment)) return;
  const int32_t time = seconds_ago(hold.age_s);
  const int32_t since = seconds_ago(hold.age_s + hold.lasted_s);
  uint32_t key = hold.driver;
  Entry* entry = find(key, time);
  if (entry == nullptr ? hold.late_s > kRepeatSlackS && is_repeat(hold.driver, time)
                       : entry->spell.drove_in && time >= entry->spell.since && time < entry->spell.heard)
    return;
  if (entry != nullptr && !keep_to_device(entry->spell, hold)) return;
  const bool may_be_another = entry != nullptr && since > entry->spell.heard + kSameSpellS &&
                              ((hold.is_first && hold.drove_in) || entry->spell.has_lapsed());
  if (may_be_another && (entry->spell.is_pulling_away || !is_near(entry->spell, position_of(hold))))
    close(*std::exchange(entry, {}));
  // A car that did not drive in is parked until it moves up, unless it is where nobody parks.
  const bool cannot_park = !hold.drove_in && is_motorway(segments_.index_of(hold.segment));
  if (entry == nullptr) {
    if (!hold.drove_in && hold.moved_up == 0 && !cannot_park) return;
    const auto unheard = unheard_jams_.find(segments_.index_of(hold.segment));
    const bool came_unseen = unheard != unheard_jams_.end() && since < unheard->second + kUnseenS;
    entry = &open(key, {.driver = hold.driver,
                        .since = since,
                        .heard = since,
                        .moved = since,
                        .first_received = seconds_ago(hold.age_s - hold.late_s),
                        .received = seconds_ago(hold.age_s - hold.late_s),
                        .passable = since,
                        .drove_in = cannot_park || came_unseen});
    keep_to_device(entry->spell, hold);
  }
  extend(*entry, hold);
}

// No wait is longer than its device's own times say. Fixes look late while the cluster's calendar is ahead, so the
// dates alone would add the calendar's error to the wait of a car that is heard again after its correction. Returns
// false for a hold that only such an error dates before the last.
bool Spells::keep_to_device(Spell& spell, const Hold& hold) const {
  // The dates of a clock that is a little ahead vary by as much.
  constexpr int64_t kSlackS = 17;
  if (hold.device_now_s == 0) return true;
  const int32_t time = seconds_ago(hold.age_s);
  const int64_t zero_s = hold.device_now_s - now();
  if (spell.device_zero_s == 0) spell.device_zero_s = zero_s;
  if (spell.device_zero_s - zero_s <= kSlackS) return zero_s - spell.device_zero_s <= kSlackS || time >= spell.heard;
  spell.shift(static_cast<int32_t>(std::min<int64_t>(spell.device_zero_s - zero_s, std::max(time - spell.heard, 0))));
  spell.device_zero_s = zero_s;
  // These go by the times of receipt, which were right.
  for (int32_t* at : {&spell.first_received, &spell.received, &spell.passable}) *at = std::min(*at, time);
  return true;
}

// Given time, GPS error passes for any small move. So a car that has long been still must get beyond where it has been.
bool Spells::has_gained_ground(const Spell& spell, const Hold& hold) const {
  if (!hold.has_moved || spell.gained_m <= kDriftSpeed * spell.spent_s) return false;
  if (spell.heard - spell.moved < kLongStillSpellS || spell.gained_m > kSureSpeed * spell.spent_s ||
      spell.marks.empty())
    return true;
  const Spell::Mark& last = spell.marks.back();
  const Corridors::Link link = corridors_[segments_.index_of(hold.segment)];
  return link.corridor == corridors_[last.index].corridor &&
         link.end_m() - hold.to_head_m > corridors_.metres_at(last.index, last.to) + kSureErrors * hold.error_m;
}

bool Spells::is_off_road(const Hold& hold, int32_t time) const {
  const uint32_t index = segments_.index_of(hold.segment);
  const Gate& gate = gates_[index];
  const bool was_line_driven = gate.is_line_driven && gate.passers[0].entered > time - Spell::kStandsS;
  return hold.is_off_road && (!hold.drove_off_road || (was_line_driven && !have_passers_ceased(index)));
}

void Spells::extend(Entry& entry, const Hold& hold) {
  Spell& spell = entry.spell;
  const int32_t time = seconds_ago(hold.age_s);
  const int32_t since = seconds_ago(hold.age_s + hold.seconds);
  const float memory_s = kSpeedMemoryS + (kCreepSpeedMemoryS - kSpeedMemoryS) * hold.creeping;
  const float kept = memory_s / (memory_s + hold.seconds);
  spell.spent_s = spell.spent_s * kept + hold.seconds;
  spell.gained_m = spell.gained_m * kept + hold.gained_m;
  spell.drove_in |= hold.drove_in;
  spell.since = std::min(spell.since, since);
  if (time >= spell.heard) {
    spell.heard = time;
    const int32_t before = std::exchange(spell.received, seconds_ago(hold.age_s - hold.late_s));
    spell.longest_pause_s = std::clamp<int32_t>(spell.received - before, spell.longest_pause_s, UINT8_MAX);
    spell.silent_s = std::min<float>(hold.late_s, Spell::kStandsS - std::max<float>(kLateStandsS, spell.awaited_s()));
    spell.is_off_road = is_off_road(hold, time);
    spell.is_pulling_away = false;
    if (has_gained_ground(spell, hold)) spell.moved = time;
    spell.error_m = static_cast<uint8_t>(std::min(hold.error_m, 255.F));
    spell.creeping = hold.creeping;
    // A new track has not seen how far the car has come.
    const bool saw_all =
        spell.drove_in == hold.drove_in && seconds_ago(hold.age_s + hold.lasted_s) < spell.since + kSameSpellS;
    spell.moved_up = saw_all ? hold.moved_up : std::max(spell.moved_up, hold.moved_up);
  }

  place(entry, hold, time);
  note_side(entry, hold);
  // A blind phone's place is no surer than a doubtful passer's.
  if (!spell.drove_in || spell.is_aside() || hold.is_blind) return;
  if (const float weight = weight_of(spell); weight > 0) wear_lead(spell.marks.back().index, weight, hold.seconds);
}

// The matcher cannot tell which way a standing car faces, nor under poor GPS in which street it stands.
void Spells::place(Entry& entry, const Hold& hold, int32_t time) {
  Spell& spell = entry.spell;
  const uint32_t index = segments_.index_of(hold.segment);
  const bool goes_on = !spell.marks.empty() && spell.marks.back().until <= time;
  if (goes_on && !hold.has_moved && spell.marks.back().index == index) {
    spell.marks.back().until = time;
    return;
  }
  const uint16_t offset = position_of(hold).offset;
  bool has_entered = !entry.run.empty();
  if (goes_on && spell.marks.back().index != index) {
    Spell::Mark& last = spell.marks.back();
    has_entered = has_entered || follows(map_.segment(segments_[last.index]), map_.segment(hold.segment));
    const bool stays = has_entered ? !hold.has_moved : hold.creeping < kSureSpellCreep;
    if (stays && is_near(spell, {hold.segment, offset})) {
      last.until = time;
      return;
    }
    if (!has_entered) spell.marks.pop_back();
  }
  for (const Crossing& crossing : entry.run) {
    const int32_t left = crossing.passer.entered + crossing.passer.took_s;
    const bool began_on_it = crossing.passer.entered < spell.since;
    add_mark(spell, {crossing.index, began_on_it ? map::Position::kEnd : uint16_t{0}, map::Position::kEnd, left, left});
  }
  entry.run.clear();
  add_mark(spell, {index, has_entered ? uint16_t{0} : offset, offset, time, time});
}

// A driver who made an ordinary stop has got through where it stopped, too.
void Spells::close(Entry& entry) {
  Spell& spell = entry.spell;
  const bool was_heavy = weight_of(spell) >= kOrdinaryWeight;
  const bool was_ordinary = spell.is_aside() || !was_heavy;
  if (was_heavy || spell.heard - spell.since > Spell::kLongestRedS)
    ended_.emplace(spell.driver, EndedSpell{spell.driver, spell.since, spell.heard});
  for (const Crossing& crossing : entry.run) {
    if (was_ordinary || crossing.passer.entered >= spell.heard) let_through(crossing);
  }
  spell.got_away = true;
  if (was_ordinary) spell.marks.clear();
}

void Spells::restore(Spell spell) {
  spell.shift(now());
  if (!spell.got_away && !spell.marks.empty()) gates_.edit(spell.marks.back().index).lead = spell.lead;
  // A passer who is only presumed has overtaken nobody.
  for (const Spell::Mark& mark : spell.marks) {
    const Passer last = gates_[mark.index].passers[0];
    if (last.driver == kNameless && last.took_s == 0 && last.entered > spell.since)
      gates_.edit(mark.index).passers[0].entered = spell.since;
  }
  if (spell.crossed_gap && !spell.marks.empty()) inherited_gaps_.push_back(spell.marks);
  // If a driver has two spells, the present one comes first.
  uint32_t key = spell.driver;
  if (find(key, INT32_MAX) != nullptr) key = ~key;
  open(key, std::move(spell));
}

// After a switch of maps, several regions may have known it, each with slightly different times.
void Spells::restore(EndedSpell ended) {
  ended = {ended.driver, ended.since + now(), ended.until + now()};
  for (auto [at, end] = ended_.equal_range(ended.driver); at != end;) {
    const EndedSpell other = at->second;
    const bool overlaps = std::max(ended.since, other.since) <= std::min(ended.until, other.until) + kRepeatSlackS;
    if (overlaps) ended = {ended.driver, std::min(ended.since, other.since), std::max(ended.until, other.until)};
    at = overlaps ? ended_.erase(at) : std::next(at);
  }
  ended_.emplace(ended.driver, ended);
}

}  // namespace kestrel::traffic
