#include "traffic/estimate/spells.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/hash.h"
#include "map/geometry.h"
#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

// How long evidence stands if nothing contradicts it.
constexpr int32_t kStandsS = 300;
// A speed must span a wave of stop and go, but a steady creep can be followed closely.
constexpr float kSpeedMemoryS = 50;
constexpr float kCreepSpeedMemoryS = 20;
// GPS error alone walks a standing car forward, but no faster than this.
constexpr float kDriftSpeed = 0.13F;
constexpr float kSureCreep = 0.4F;

// Under poor GPS a jammed street always seems to have passers. They count once they have built up a lead, which each
// second of a driver who is held up there wears down.
constexpr float kLeadPerPasser = 64;
constexpr float kLeadNeeded = 128;
constexpr float kMostLead = 200;
constexpr float kLeadPerHeldS = 5;

// Counts of passers fade over these times.
constexpr float kJustNowS = 25;
constexpr float kLatelyS = 90;
constexpr float kEarlierS = 400;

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

// In a standstill, the next lane may run on for this long. It has filled once nobody has got past for that long again,
// plus so many of the gaps between those who did.
constexpr int32_t kLaneFillsS = 60;
constexpr int32_t kQuietGaps = 6;

// A new track that is slow again this soon, with no word of a getaway, is in the same spell.
constexpr int32_t kSameSpellS = 30;

// The clock starts here, so that no time is negative.
constexpr float kClockStartS = 100'000;
constexpr size_t kSmallestIndex = 64;

bool follows(const map::Segment& from, const map::Segment& to) { return from.head == to.tail && from.road != to.road; }

bool are_near(const map::Map& map, map::Position a, map::Position b) {
  constexpr double kNearM = 120;
  return distance_m(map::pose_at(map, a).place, map::pose_at(map, b).place) < kNearM;
}

// Marks stay in order of time, with one for each segment.
void add_mark(Spell& spell, Spell::Mark mark) {
  const auto found = std::ranges::find(spell.marks, mark.index, &Spell::Mark::index);
  if (found != spell.marks.end()) {
    mark = {mark.index, std::min(mark.from, found->from), std::max(mark.to, found->to),
            std::min(mark.since, found->since), std::max(mark.until, found->until)};
    spell.marks.erase(found);
  }
  spell.marks.insert(std::ranges::upper_bound(spell.marks, mark.until, {}, &Spell::Mark::until), mark);
}

bool has_lane_filled(const Spell& spell) {
  const int32_t ran_s = spell.overtaken - spell.since;
  return spell.is_aside() && ran_s < kLaneFillsS &&
         spell.heard - spell.overtaken > kLaneFillsS + kQuietGaps * ran_s / spell.overtakers;
}

void shift(Spell& spell, int32_t seconds) {
  spell.since += seconds;
  spell.heard += seconds;
  spell.moved += seconds;
  if (spell.overtakers != 0) spell.overtaken += seconds;
  for (Spell::Mark& mark : spell.marks) {
    mark.since += seconds;
    mark.until += seconds;
  }
}

void shift(Gate& gate, int32_t seconds) {
  gate.counted += seconds;
  for (Gate::Passer& passer : gate.passers) {
    if (passer.entered != Gate::kNever) passer.entered += seconds;
  }
}

void fade(Gate& gate, int32_t until) {
  const auto elapsed_s = static_cast<float>(until - std::exchange(gate.counted, until));
  gate.just_now *= faded(elapsed_s * (1 / kJustNowS));
  gate.lately *= faded(elapsed_s * (1 / kLatelyS));
  gate.earlier *= faded(elapsed_s * (1 / kEarlierS));
}

void count(const Gate::Passer& passer, Gate& gate) {
  const int32_t left = passer.entered + passer.took_s;
  fade(gate, std::max(left, gate.counted));
  const auto age_s = static_cast<float>(gate.counted - left);
  gate.just_now += faded(age_s * (1 / kJustNowS));
  gate.lately += faded(age_s * (1 / kLatelyS));
  gate.earlier += 1;
}

}  // namespace

Spells::Spells(const map::Map& map, RegionId region, const Corridors& corridors)
    : map_(map),
      segments_(map.region(region).segments),
      corridors_(corridors),
      gates_(segments_.size()),
      index_(kSmallestIndex),
      now_s_(kClockStartS) {}

float Spells::weight_of(const Spell& spell) const {
  const auto lasted_s = static_cast<float>(spell.heard - spell.since);
  if (spell.marks.empty()) return 0;
  const Corridors::Halts halts = corridors_[spell.marks.back().index].halts;
  const bool is_overtaken = spell.overtakers != 0;
  const float moves = std::max(kCreeps.at(lasted_s) * spell.creeping, kMovesUp[halts].at(lasted_s) * spell.moved_up);
  return std::max({moves * (is_overtaken ? kOvertakenShare : 1), kStands[halts].at(lasted_s),
                   is_overtaken && halts != Corridors::kForLights ? 0 : kHalts.at(lasted_s)});
}

float Spells::lead_of_passers(uint32_t index) const {
  return static_cast<float>(gates_[index].passers[0].lead) / kMostLead;
}

Gate Spells::gate(uint32_t index) const {
  Gate gate = gates_[index];
  fade(gate, std::max(now(), gate.counted));
  gate.passers[1] = {};
  shift(gate, -now());
  return gate;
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

void Spells::add(const Observations& observations) {
  for_each_in(segments_, observations.passes, gates_,
              [this](const Pass& pass, Gate&) { let_through(crossing_of(pass)); });
  constexpr size_t kAhead = 8;
  const auto& held = observations.held;
  for (size_t i = 0; i < held.size(); ++i) {
    if (const Hold* later = std::get_if<Hold>(&held[std::min(i + 2 * kAhead, held.size() - 1)]))
      prefetch(&index_[mix64(later->driver) & (index_.size() - 1)]);
    if (const Hold* later = std::get_if<Hold>(&held[std::min(i + kAhead, held.size() - 1)])) load_ahead(*later);
    std::visit([this](const auto& report) { add(report); }, held[i]);
  }
}

void Spells::load_ahead(const Hold& hold) const {
  if (const auto number = static_cast<uint32_t>(index_[slot_of(hold.driver)]); number != 0) {
    prefetch(&entries_[number - 1]);
    prefetch(&entries_[number - 1].key);
  }
  if (!hold.drove_in || !segments_.contains(hold.segment)) return;
  prefetch(&corridors_[segments_.index_of(hold.segment)]);
  prefetch(&gates_[segments_.index_of(hold.segment)]);
}

Spells::Crossing Spells::crossing_of(const Pass& pass) const {
  const auto took_s = static_cast<uint8_t>(std::clamp(pass.seconds, 0.F, 255.F));
  return {segments_.index_of(pass.segment),
          {seconds_ago(pass.age_s + took_s), static_cast<DriverTag>(pass.driver), took_s},
          pass.is_certain};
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

void Spells::let_through(const Crossing& crossing) {
  auto& [later, earlier] = gates_[crossing.index].passers;
  if (later.driver != crossing.passer.driver) count(crossing.passer, gates_[crossing.index]);
  const auto lead = static_cast<uint8_t>(std::min<float>(later.lead + kLeadPerPasser, kMostLead));
  Passer& slot = later.driver == crossing.passer.driver ? later : earlier;
  if ((crossing.is_certain || lead >= kLeadNeeded) && crossing.passer.entered > slot.entered) slot = crossing.passer;
  if (earlier.entered > later.entered) std::swap(later, earlier);
  later.lead = lead;
}

void Spells::add(const Hold& hold) {
  if (hold.age_s > kStandsS || !segments_.contains(hold.segment)) return;
  const int32_t since = seconds_ago(hold.age_s + hold.lasted_s);
  uint32_t key = hold.driver;
  Entry* entry = find(key, seconds_ago(hold.age_s));
  if (entry != nullptr && hold.is_first && hold.drove_in && since > entry->spell.heard + kSameSpellS)
    close(*std::exchange(entry, {}));
  // A car that did not drive in is parked until it moves up, unless it is in a spell that an earlier track began.
  if (entry == nullptr && !hold.drove_in && hold.moved_up == 0) return;
  extend(entry != nullptr ? *entry : open(key, {.driver = hold.driver, .since = since, .heard = since, .moved = since}),
         hold);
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
    spell.is_pulling_away = false;
    if (hold.has_moved && spell.gained_m > kDriftSpeed * spell.spent_s) spell.moved = time;
    spell.error_m = static_cast<uint8_t>(std::min(hold.error_m, 255.F));
    spell.creeping = hold.creeping;
    // A new track has not seen how far the car has come.
    spell.moved_up = spell.drove_in == hold.drove_in ? hold.moved_up : std::max(spell.moved_up, hold.moved_up);
  }

  place(entry, hold, time);
  if (!spell.drove_in || spell.is_aside()) return;
  if (const float weight = weight_of(spell); weight > 0) {
    uint8_t& lead = gates_[spell.marks.back().index].passers[0].lead;
    lead -= static_cast<uint8_t>(std::min<float>(lead, kLeadPerHeldS * weight * hold.seconds));
  }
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
  const float share = 1 - ramp(hold.to_head_m, 0, std::max(corridors_[index].length_m, 0.1F));
  const auto offset = static_cast<uint16_t>(share * map::Position::kEnd);
  bool has_entered = !entry.run.empty();
  if (goes_on && spell.marks.back().index != index) {
    Spell::Mark& last = spell.marks.back();
    const map::Position was{segments_[last.index], last.to};
    has_entered = has_entered || follows(map_.segment(was.segment), map_.segment(hold.segment));
    const bool stays = has_entered ? !hold.has_moved : hold.creeping < kSureCreep;
    if (stays && are_near(map_, was, {hold.segment, offset})) {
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
  const bool was_ordinary = spell.is_aside() || weight_of(spell) < kOrdinaryWeight;
  for (const Crossing& crossing : entry.run) {
    if (was_ordinary || crossing.passer.entered >= spell.heard) let_through(crossing);
  }
  spell.got_away = true;
  if (was_ordinary) spell.marks.clear();
}

bool Spells::review(Spell& spell) const {
  const int32_t oldest = now() - kStandsS;
  for (const Spell::Mark& mark : spell.marks) {
    for (const Passer& passer : gates_[mark.index].passers | std::views::reverse) {
      const bool got_past = passer.entered > mark.since && passer.entered + passer.took_s < mark.until;
      if (!got_past ||
          (spell.overtakers != 0 && (passer.entered <= spell.overtaken || passer.driver == spell.overtaker)))
        continue;
      ++spell.overtakers;
      spell.overtaker = passer.driver;
      spell.overtaken = passer.entered;
    }
  }
  if (has_lane_filled(spell)) {
    spell.overtakers = 0;
    for (Spell::Mark& mark : spell.marks) mark.since = mark.until;
  }
  const auto is_void = [&](const Spell::Mark& mark) {
    return mark.until < std::max(oldest, gates_[mark.index].passers[1].entered);
  };
  if (!spell.marks.empty()) spell.lead = gates_[spell.marks.back().index].passers[0].lead;
  spell.marks.erase(std::remove_if(spell.marks.begin(), spell.marks.end(), is_void), spell.marks.end());
  return spell.heard >= oldest && !(spell.got_away && (spell.marks.empty() || spell.is_aside()));
}

std::vector<Spell> Spells::review() {
  constexpr size_t kAhead = 8;
  std::vector<Spell> spells;
  spells.reserve(entries_.size());
  for (size_t number = 0; number < entries_.size(); ++number) {
    const Entry& later = entries_[std::min(number + 2 * kAhead, entries_.size() - 1)];
    prefetch(&later);
    prefetch(&later.key);
    for (const Spell::Mark& mark : entries_[std::min(number + kAhead, entries_.size() - 1)].spell.marks) {
      prefetch(&gates_[mark.index]);
    }
    if (!review(entries_[number].spell)) continue;
    if (spells.size() != number) entries_[spells.size()] = std::move(entries_[number]);
    shift(spells.emplace_back(entries_[spells.size()].spell), -now());
  }
  entries_.resize(spells.size());
  rebuild_index();
  return spells;
}

// One passage is a full lead, as leads do not fade.
void Spells::presume_passers(uint32_t index, float passages) {
  gates_[index] = {.counted = now(),
                   .just_now = passages * kJustNowS / kLatelyS,
                   .lately = passages,
                   .earlier = passages * kEarlierS / kLatelyS};
  gates_[index].passers[0].lead = static_cast<uint8_t>(kMostLead * std::min(passages, 1.F));
}

void Spells::restore(const SavedGate& saved) {
  gates_[saved.index] = saved.gate;
  shift(gates_[saved.index], now());
}

void Spells::restore(Spell spell) {
  shift(spell, now());
  if (!spell.got_away && !spell.marks.empty()) gates_[spell.marks.back().index].passers[0].lead = spell.lead;
  // Of a driver's two spells, the present one comes first.
  uint32_t key = spell.driver;
  if (find(key, INT32_MAX) != nullptr) key = ~key;
  open(key, std::move(spell));
}

}  // namespace kestrel::traffic
