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

// A fix that the cluster got later than this raises no jam. Any other counts for at least the second time.
constexpr int32_t kOverdueS = 600;
constexpr float kLateStandsS = 120;
// A spell that has lapsed is forgotten after this much silence.
constexpr float kRememberedS = 1800;
// A longer time between two reviews is an outage, in which nobody could have seen a jam.
constexpr int32_t kLongestRoundS = 15;
// Silence counts in full while the feed has this share of its volume. Below that it counts for less, down to a least.
constexpr float kHealthyShare = 0.5F;
constexpr float kLeastSilenceShare = 1.F / 12;
// A speed must span a wave of stop and go, but a steady creep can be followed closely.
constexpr float kSpeedMemoryS = 50;
constexpr float kCreepSpeedMemoryS = 20;
// GPS error alone walks a standing car forward, but no faster than this.
constexpr float kDriftSpeed = 0.13F;
// After so long still, a car has moved only at this speed, or by so many GPS errors.
constexpr int32_t kLongStillS = 600;
constexpr float kSureSpeed = 0.5F;
constexpr float kSureErrors = 1.5F;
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

// Nor do a few vehicles that get by together, as on the shoulder, make a rank of a standstill. That takes a motorway,
// or so many cars within this distance that had stood for longer than at any light.
constexpr int kFewOvertakers = 4;
constexpr int32_t kFewQuietGaps = 4;
constexpr ptrdiff_t kLongLine = 8;
constexpr float kLineM = 200;
// However many got by, the road is shut once so many later cars have drawn up behind, and nobody gets past those.
constexpr ptrdiff_t kJoiners = 2;

// So many cars are a line of their own, if the others have moved up this much later than they.
constexpr int kStandstillCars = 3;
constexpr int32_t kStandsApartS = 150;

// A road that has had a fading count of so many passers has stopped flowing once so many more have failed to come.
constexpr float kSteadyPassers = 3;
constexpr float kMissingPassers = 4;

// A slow car that may be on a ramp is, if another has driven along the motorway within this time.
constexpr int32_t kMotorwayFlowsS = 90;

// A car that lags is believed over those who seem to have passed after it, once it has gone on reporting for this long
// and nobody else has come.
constexpr int32_t kOutlastsPassersS = 90;

// A gap is part of a spell above this pace, and a passage below the second.
constexpr float kSlowGapPace = 3;
constexpr float kFreeGapPace = 1.5F;
// A tunnel explains a gap if it has this share of the way. Then any that is not slow is a passage.
constexpr float kUndergroundShare = 0.25F;
// But unless it is free, it disproves no queue within this time of a slow car that such a one had overtaken.
constexpr int32_t kFasterLaneS = 100;
constexpr float kSamePlaceM = 30;
// On a longer way a car may have gone anywhere, unless most of it is underground.
constexpr float kLongestGapM = 5000;
constexpr float kLongestTunnelM = 25'000;
constexpr float kStandingSpeed = 0.25F;
constexpr float kHeadingSpeed = 1.5F;
// A track that repeats a spell may report it up to this much later.
constexpr int32_t kRepeatSlackS = 8;

// A new track that is slow again this soon, with no word of a getaway, is in the same spell.
constexpr int32_t kSameSpellS = 30;

// A new owner, or a feed that is back, has had a fix of every car that it can follow after this long.
constexpr int32_t kUnseenS = 75;
// A car is looked for under a new name until it has been silent for this long.
constexpr float kSoughtS = 2 * Spell::kStandsS;
// The first fix of a car that has left a tunnel lies within this much driving.
constexpr float kFirstFixS = 15;

// The clock starts here, so that no time is negative.
constexpr float kClockStartS = 100'000;
constexpr size_t kSmallestIndex = 64;

bool follows(const map::Segment& from, const map::Segment& to) { return from.head == to.tail && from.road != to.road; }

constexpr float kNearM = 120;

float metres_between(const map::Map& map, map::Position a, map::Position b) {
  return static_cast<float>(distance_m(map::pose_at(map, a).place, map::pose_at(map, b).place));
}

// A corridor, and the metres along it.
using Place = std::pair<uint32_t, float>;

Place place_of(const Corridors& corridors, const Spell& spell) {
  const Spell::Mark& mark = spell.marks.back();
  return {corridors[mark.index].corridor, corridors.metres_at(mark.index, mark.to)};
}

// Takes cars in order of their places, and gives those that are in one line with a place.
template <typename Car>
auto in_line(const std::vector<std::pair<Place, Car>>& cars, Place place) {
  const auto from = [&](float ahead_m) {
    return std::ranges::lower_bound(cars, Place{place.first, place.second + ahead_m}, {},
                                    &std::pair<Place, Car>::first);
  };
  return std::ranges::subrange(from(-kLineM), from(kLineM));
}

bool has_lane_filled(const Spell& spell) {
  const int32_t ran_s = spell.overtaken - spell.since;
  return spell.is_aside() && ran_s < kLaneFillsS &&
         spell.heard - spell.overtaken > kLaneFillsS + kQuietGaps * ran_s / spell.overtakers;
}

// Whether a car has stood still since before its overtakers came, and no more have come for long.
bool have_overtakers_ceased(const Spell& spell) {
  return spell.is_aside() && !spell.got_away && spell.moved <= spell.overtaken - spell.overtaking_s &&
         spell.heard - spell.overtaken > kLaneFillsS + kFewQuietGaps * spell.overtaking_s / (spell.overtakers - 1);
}

bool stands_unpassed(const Spell& spell) {
  return spell.drove_in && !spell.got_away && !spell.is_off_road && spell.overtakers == 0 &&
         spell.heard - spell.moved > Spell::kLongestRedS;
}

bool is_held(const Spell& spell) { return spell.drove_in && !spell.got_away && !spell.marks.empty(); }

bool is_sought(const Spell& spell) { return spell.has_old_name && is_held(spell) && spell.silent_s < kSoughtS; }

// The marks of the gap in which a spell spent most time. They all end when it does.
std::span<const Spell::Mark> longest_gap(std::span<const Spell::Mark> marks) {
  const auto longest = std::ranges::max_element(marks, {}, [](const auto& mark) { return mark.until - mark.since; });
  return std::ranges::equal_range(marks, longest->until, {}, &Spell::Mark::until);
}

void forget_overtakers(Spell& spell) {
  spell.overtakers = 0;
  spell.overtaken = spell.overtaking_s = 0;
  for (Spell::Mark& mark : spell.marks) mark.since = mark.until;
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
  gate.earlier *= faded(elapsed_s * (1 / Gate::kEarlierS));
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
      lanes_(segments_.size()),
      ramps_(map),
      index_(kSmallestIndex),
      now_s_(kClockStartS),
      reviewed_s_(now()),
      roll_call_(map, region, corridors, now()) {}

float Spells::weight_of(const Spell& spell) const {
  const auto lasted_s = static_cast<float>(spell.heard - spell.since);
  if (spell.marks.empty()) return 0;
  const Corridors::Halts halts = corridors_[spell.marks.back().index].halts;
  const bool is_overtaken = spell.overtakers != 0;
  const float moves = std::max(kCreeps.at(lasted_s) * spell.creeping, kMovesUp[halts].at(lasted_s) * spell.moved_up);
  return std::max({moves * (is_overtaken ? kOvertakenShare : 1), kStands[halts].at(lasted_s),
                   is_overtaken && halts != Corridors::kForLights ? 0 : kHalts.at(lasted_s)});
}

float Spells::lead_of_passers(uint32_t index) const { return static_cast<float>(gates_[index].lead) / kMostLead; }

float Spells::last_passers_per_s(uint32_t index) const {
  const Gate& gate = gates_[index];
  if (gate.passers[0].entered == Gate::kNever) return 0;
  const auto faded_s = static_cast<float>(gate.counted - gate.passers[0].entered - gate.passers[0].took_s);
  return gate.earlier * std::exp(std::clamp(faded_s, 0.F, kRememberedS) / Gate::kEarlierS) / Gate::kEarlierS;
}

bool Spells::have_passers_ceased(uint32_t index) const {
  const float per_s = last_passers_per_s(index);
  const Passer& last = gates_[index].passers[0];
  return per_s * Gate::kEarlierS > kSteadyPassers &&
         per_s * static_cast<float>(now() - last.entered - last.took_s) > kMissingPassers;
}

bool Spells::is_often_passed(uint32_t index) const {
  const auto& [later, earlier] = gates_[index].passers;
  return earlier.entered != Gate::kNever && later.entered - earlier.entered <= Lanes::kRarePasserS &&
         now() - later.entered - later.took_s <= Lanes::kRarePasserS;
}

bool Spells::has_free_lane(uint32_t index) const {
  return lanes_.has_run_of_overtakers(index) && is_often_passed(index);
}

bool Spells::awaits_joiners(uint32_t index) const {
  const auto unheard = unheard_jams_.find(index);
  // A change of owner alone loses no car.
  return unheard != unheard_jams_.end() && unheard->second > static_cast<int32_t>(kClockStartS) &&
         now() < unheard->second + kUnseenS;
}

bool Spells::is_on_ramp(const Passage& passage) const {
  return std::ranges::binary_search(on_ramps_, std::pair{passage.segment, passage.driver});
}

Gate Spells::gate(uint32_t index) const {
  Gate gate = gates_[index];
  fade(gate, std::max(now(), gate.counted));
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

std::vector<Passage> Spells::add(const Observations& observations) {
  for_each_in(segments_, observations.passes, gates_, [this](const Pass& pass, Gate&) {
    const Crossing crossing = crossing_of(pass);
    if (pass.kept_to_line) lanes_.note_on_line(crossing.index, seconds_ago(pass.age_s));
    if (corridors_[crossing.index].halts == Corridors::kNever && ramps_.ramp_beside(pass.segment).valid()) {
      doubted_.push_back({pass, crossing});
    } else {
      let_through(crossing);
    }
  });
  for (const FirstFix& fix : observations.first_fixes) {
    if (sought().empty() || !segments_.contains(fix.to.segment)) continue;
    const int32_t time = seconds_ago(fix.age_s);
    roll_call_.note_first_fix(fix.driver, {fix.to, map::pose_at(map_, fix.to).place, fix.error_m, time, time,
                                           seconds_ago(fix.age_s - fix.late_s), fix.to_m_s < kHeadingSpeed});
  }
  constexpr size_t kAhead = 8;
  const auto& held = observations.held;
  for (size_t i = 0; i < held.size(); ++i) {
    if (const Hold* later = std::get_if<Hold>(&held[std::min(i + 2 * kAhead, held.size() - 1)]))
      prefetch(&index_[mix64(later->driver) & (index_.size() - 1)]);
    if (const Hold* later = std::get_if<Hold>(&held[std::min(i + kAhead, held.size() - 1)])) load_ahead(*later);
    std::visit([this](const auto& report) { add(report); }, held[i]);
  }
  return std::exchange(underground_, {});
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
  const auto took_s = static_cast<uint16_t>(std::clamp<float>(pass.seconds, 0, UINT16_MAX));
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
  roll_call_.note_pulling_away(getaway.driver);
  if (getaway.is_certain) roll_call_.note_getaway(getaway.driver);
  uint32_t key = getaway.driver;
  Entry* const entry = find(key, time);
  if (entry == nullptr || time < entry->spell.heard) return;
  entry->spell.is_pulling_away = true;
  if (getaway.is_certain) close(*entry);
}

void Spells::let_through(const Crossing& crossing) {
  auto& [later, earlier] = gates_[crossing.index].passers;
  if (later.driver != crossing.passer.driver) count(crossing.passer, gates_[crossing.index]);
  uint8_t& lead = gates_[crossing.index].lead;
  lead = static_cast<uint8_t>(std::min<float>(lead + kLeadPerPasser, kMostLead));
  Passer& slot = later.driver == crossing.passer.driver ? later : earlier;
  if ((crossing.is_certain || lead >= kLeadNeeded) && crossing.passer.entered > slot.entered) slot = crossing.passer;
  if (earlier.entered > later.entered) std::swap(later, earlier);
}

// One car's fixes seldom tell a road from its ramp, but those of a line of cars do. But if the road's own
// traffic has stopped coming through, some of the line must be that.
void Spells::find_ramp_queues() {
  std::vector<std::pair<Place, Entry*>> cars;
  for (Entry& entry : entries_) {
    const auto [road, offset] = entry.side.on_road;
    if (!segments_.contains(road) || entry.spell.got_away || entry.spell.marks.empty()) continue;
    const uint32_t index = segments_.index_of(road);
    cars.emplace_back(Place{corridors_[index].corridor, corridors_.metres_at(index, offset)}, &entry);
  }
  std::ranges::sort(cars);
  on_ramps_.clear();
  for (const auto& [place, entry] : cars) {
    if (corridors_[entry->spell.marks.back().index].halts != Corridors::kNever) continue;
    const Spell& spell = entry->spell;
    Ramps::Line all;
    Ramps::Line standing;
    int cars_standing = 0;
    for (const Entry* other : in_line(cars, place) | std::views::values) {
      all.add(other->side);
      if (other->spell.moved >= spell.moved + kStandsApartS) continue;
      standing.add(other->side);
      ++cars_standing;
    }
    const Ramps::Line& line = cars_standing >= kStandstillCars ? standing : all;
    entry->is_on_ramp = line.is_on_ramp(entry->side) && !have_passers_ceased(entry->spell.marks.back().index);
    if (!entry->is_on_ramp) continue;
    entry->spell.is_off_road = true;
    on_ramps_.emplace_back(segments_[entry->spell.marks.back().index], static_cast<DriverTag>(entry->spell.driver));
  }
  std::ranges::sort(on_ramps_);
}

void Spells::weigh_doubted() {
  if (doubted_.empty()) return;
  std::vector<SegmentId> held;
  for (const Entry& entry : entries_) {
    const Spell& spell = entry.spell;
    if (spell.got_away || spell.is_pulling_away || spell.marks.empty() || spell.is_parked() || spell.has_lapsed() ||
        entry.is_on_ramp)
      continue;
    const SegmentId segment = segments_[spell.marks.back().index];
    if (map_.segment(segment).road_class <= map::RoadClass::kTrunk || map_.segment(segment).has(map::Segment::kLink))
      held.push_back(segment);
  }
  std::ranges::sort(held);
  const auto held_on = [&](SegmentId segment) {
    return static_cast<int>(std::ranges::equal_range(held, segment).size());
  };
  std::ranges::stable_sort(doubted_, {}, [](const Doubted& one) { return one.crossing.passer.entered; });
  for (const auto& [pass, crossing] : doubted_) {
    const SegmentId ramp = ramps_.ramp_beside(pass.segment);
    const float passers = segments_.contains(ramp) ? gate(segments_.index_of(ramp)).lately : 0;
    if (ramps_.weigh(pass, crossing.passer.entered, {held_on(pass.segment), held_on(ramp), passers}))
      let_through(crossing);
  }
  doubted_.clear();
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
  return std::any_of(first, end, [time](const auto& ended) {
    return time >= ended.second.since && time <= ended.second.until + kRepeatSlackS;
  });
}

RollCall::Phone Spells::phone_of(const Hold& hold) const {
  const map::Position position = position_of(hold);
  return {.position = position,
          .place = map::pose_at(map_, position).place,
          .error_m = hold.error_m,
          .since = seconds_ago(hold.age_s + hold.lasted_s),
          .heard = seconds_ago(hold.age_s),
          .received = seconds_ago(hold.age_s - hold.late_s),
          .has_moved = hold.moved_up != 0 || hold.creeping != 0};
}

const Nearby<size_t>& Spells::sought() {
  if (sought_) return *sought_;
  std::vector<std::pair<Coordinate, size_t>> all;
  for (size_t number = 0; renamed_ && number < entries_.size(); ++number) {
    if (is_sought(entries_[number].spell)) all.emplace_back(roll_call_.place_of(entries_[number].spell), number);
  }
  return sought_.emplace(std::move(all));
}

// A phone that has come on where a renamed car stood is that car, unless others were parked there.
Spells::Entry* Spells::inherit(uint32_t key, const Hold& hold) {
  if (sought().empty()) return nullptr;
  const RollCall::Phone phone = phone_of(hold);
  Entry* nearest = nullptr;
  float least_m = RollCall::reach_m(phone);
  bool may_be_parked = false;
  sought().for_each(phone.place, [&](size_t number, float apart_m) {
    Entry& entry = entries_[number];
    if (!is_sought(entry.spell)) return;
    may_be_parked |= entry.spell.parked != 0;
    if (apart_m >= least_m) return;
    least_m = apart_m;
    nearest = &entry;
  });
  if (nearest == nullptr || may_be_parked) return nullptr;
  Spell spell = nearest->spell;
  replaced_names_.insert(std::exchange(spell.driver, hold.driver));
  spell.has_old_name = false;
  spell.leavers = 0;
  RollCall::skip_outage(spell, phone);
  nearest->spell.got_away = true;
  nearest->spell.marks.clear();
  return &open(key, spell);
}

void Spells::add(const Hold& hold) {
  if (hold.late_s >= kOverdueS || !segments_.contains(hold.segment) || replaced_names_.contains(hold.driver)) return;
  const int32_t time = seconds_ago(hold.age_s);
  const int32_t since = seconds_ago(hold.age_s + hold.lasted_s);
  uint32_t key = hold.driver;
  Entry* entry = find(key, time);
  if (entry == nullptr ? hold.late_s > kRepeatSlackS && is_repeat(hold.driver, time)
                       : entry->spell.drove_in && time >= entry->spell.since && time < entry->spell.heard)
    return;
  const bool may_be_another = entry != nullptr && since > entry->spell.heard + kSameSpellS &&
                              ((hold.is_first && hold.drove_in) || entry->spell.has_lapsed());
  if (may_be_another && (entry->spell.is_pulling_away || !is_near(entry->spell, position_of(hold))))
    close(*std::exchange(entry, {}));
  const bool has_old_name = old_names_.contains(hold.driver);
  if (entry == nullptr && !hold.drove_in && !has_old_name) entry = inherit(key, hold);
  // A car that did not drive in is parked until it moves up, unless it is where nobody parks.
  const bool cannot_park = !hold.drove_in && is_motorway(segments_.index_of(hold.segment));
  if (hold.drove_in || cannot_park || has_old_name || (entry != nullptr && entry->spell.drove_in)) {
    roll_call_.forget(hold.driver);
  } else {
    roll_call_.note_standing(hold.driver, phone_of(hold));
  }
  if (entry == nullptr) {
    if (!hold.drove_in && hold.moved_up == 0 && !cannot_park) return;
    const auto unheard = unheard_jams_.find(segments_.index_of(hold.segment));
    const bool came_unseen = unheard != unheard_jams_.end() && since < unheard->second + kUnseenS;
    entry = &open(key, {.driver = hold.driver,
                        .since = since,
                        .heard = since,
                        .moved = since,
                        .first_received = seconds_ago(hold.age_s - hold.late_s),
                        .passable = since,
                        .drove_in = cannot_park || came_unseen,
                        .has_old_name = has_old_name});
  }
  extend(*entry, hold);
}

std::vector<Spell::Mark> Spells::way_across(const Gap& gap) const {
  const uint32_t last = segments_.index_of(gap.to.segment);
  uint32_t index = segments_.index_of(gap.from.segment);
  const float ahead_m = corridors_.metres_at(last, gap.to.offset) - corridors_.metres_at(index, gap.from.offset);
  if (corridors_[index].corridor != corridors_[last].corridor || ahead_m <= 0 || ahead_m > kLongestTunnelM) return {};
  std::vector<Spell::Mark> way{{index, gap.from.offset, map::Position::kEnd}};
  while (index != last) {
    index = corridors_[index].next[Corridors::kAhead];
    way.push_back({index, 0, map::Position::kEnd});
  }
  way.back().to = gap.to.offset;
  float underground_m = 0;
  for (const Spell::Mark& mark : way) {
    if (map_.segment(segments_[mark.index]).has(map::Segment::kTunnel)) underground_m += corridors_.metres_of(mark);
  }
  if (ahead_m > kLongestGapM && 2 * underground_m < ahead_m) return {};
  return way;
}

float Spells::free_flow_s(const Spell::Mark& mark) const {
  return corridors_.metres_of(mark) / metres_per_second(map_.segment(segments_[mark.index]).free_flow);
}

// A seal has only the places of cars that were held up. Any other is taken to have gone the way of those who came out
// of a gap at the same place, as out of a tunnel.
map::Position Spells::inherited_start(const Gap& gap) {
  const int32_t since = seconds_ago(gap.age_s + gap.seconds);
  uint32_t key = gap.driver;
  const Entry* const entry = find(key, since);
  if (entry != nullptr && !entry->spell.marks.empty() && entry->spell.heard >= since - kSameSpellS)
    return last_position(entry->spell);
  for (const map::Position end : {gap.to, gap.to_m_s < kHeadingSpeed ? map::turned_round(map_, gap.to) : gap.to}) {
    if (!segments_.contains(end.segment)) continue;
    const uint32_t index = segments_.index_of(end.segment);
    const Place place{corridors_[index].corridor, corridors_.metres_at(index, end.offset)};
    for (const auto& marks : inherited_gaps_) {
      const Spell::Mark& first = marks.front();
      const Spell::Mark& last = marks.back();
      if (corridors_[first.index].corridor == place.first && corridors_[last.index].corridor == place.first &&
          place.second > corridors_.metres_at(first.index, first.from) &&
          place.second < corridors_.metres_at(last.index, last.to) + kNearM)
        return {segments_[first.index], first.from};
    }
  }
  return {};
}

// Nothing tells when it went in. So it took as long as the last car to come out, if that puts its entry before the new
// names, and nobody has got through since.
std::optional<Gap> Spells::presumed_gap(Gap stranger) const {
  if (!renamed_ || !segments_.contains(stranger.to.segment)) return std::nullopt;
  std::span<const Spell::Mark> latest;
  const map::Position turned = stranger.to_m_s < kHeadingSpeed ? map::turned_round(map_, stranger.to) : stranger.to;
  for (const map::Position end : {stranger.to, turned}) {
    if (!segments_.contains(end.segment)) continue;
    const uint32_t index = segments_.index_of(end.segment);
    const float reach_m = std::max(kNearM, kFirstFixS * metres_per_second(map_.segment(end.segment).free_flow));
    for (const auto& marks : inherited_gaps_) {
      if (corridors_[marks.back().index].corridor != corridors_[index].corridor) continue;
      const std::span<const Spell::Mark> way = longest_gap({marks.data(), marks.size()});
      const float beyond_m =
          corridors_.metres_at(index, end.offset) - corridors_.metres_at(way.back().index, way.back().to);
      if (std::abs(beyond_m) < reach_m && (latest.empty() || way.back().until > latest.back().until)) latest = way;
    }
  }
  if (latest.empty()) return std::nullopt;
  for (const Spell::Mark& mark : latest) stranger.seconds += static_cast<float>(mark.until - mark.since);
  const auto entered = latest.back().until - static_cast<int32_t>(stranger.seconds);
  if (seconds_ago(stranger.age_s + stranger.seconds) > *renamed_ ||
      gates_[latest[(latest.size() - 1) / 2].index].passers[0].entered > entered)
    return std::nullopt;
  stranger.from = {segments_[latest.front().index], latest.front().from};
  return stranger;
}

// A car that is heard again further along the same road is taken to have kept to it.
void Spells::add(Gap gap) {
  if (!segments_.contains(gap.from.segment) || !segments_.contains(gap.to.segment)) return;
  if (gap.is_short) {
    if (gap.is_blind && metres_between(map_, gap.from, gap.to) < kSamePlaceM + gap.error_m) leave_out(gap);
    return;
  }
  if (gap.is_blind) blind_.push_back(segments_.index_of(gap.from.segment));
  // One fix does not tell which way a car that creeps is facing.
  if (gap.to_m_s < kHeadingSpeed && way_across(gap).empty()) {
    Gap turned = gap;
    turned.to = map::turned_round(map_, gap.to);
    if (segments_.contains(turned.to.segment) && !way_across(turned).empty()) gap = turned;
  }
  const uint32_t last = segments_.index_of(gap.to.segment);
  Hold hold{.segment = gap.to.segment,
            .to_head_m = corridors_[last].end_m() - corridors_.metres_at(last, gap.to.offset),
            .driver = gap.driver,
            .seconds = gap.seconds,
            .lasted_s = gap.seconds,
            .age_s = gap.age_s,
            .late_s = gap.late_s,
            .error_m = gap.error_m,
            .drove_in = true};
  const bool stands = gap.to_m_s >= 0 && gap.to_m_s < kStandingSpeed;
  const bool is_fast = gap.to_m_s * kSlowGapPace > metres_per_second(map_.segment(gap.to.segment).free_flow);
  if (metres_between(map_, gap.from, gap.to) < kSamePlaceM + gap.error_m) {
    if (!is_fast) gap.is_blind ? leave_out(gap) : add(hold);
    return;
  }

  const std::vector<Spell::Mark> way = way_across(gap);
  float free_s = 0;
  for (const Spell::Mark& mark : way) free_s += free_flow_s(mark);
  const int32_t since = seconds_ago(gap.age_s + gap.seconds);
  // If two others have driven through meanwhile, the time was the driver's own business.
  const bool is_slow = !way.empty() && gap.seconds > kSlowGapPace * free_s &&
                       gates_[way[(way.size() - 1) / 2].index].passers[1].entered < since;
  uint32_t key = gap.driver;
  Entry* const entry = find(key, since);
  if (is_slow && gap.is_blind && !is_fast) return;
  // A car that had long stood, and now drives, has spent the time where it stood.
  const bool has_set_off = is_fast && entry != nullptr && entry->spell.heard - entry->spell.moved > Spell::kLongestRedS;
  if (is_slow && entry == nullptr && stands) {
    hold.seconds = hold.lasted_s = gap.seconds - free_s;
    add(hold);
  } else if (is_slow && !gap.is_blind && !has_set_off) {
    add_slow(hold, way, free_s);
    if (is_fast) add(Getaway{gap.driver, gap.age_s});
  } else if (entry != nullptr && entry->spell.heard <= since + 1) {
    entry->spell.is_pulling_away |= !way.empty();
    close(*entry);
  }
  pass_through(gap, way, free_s);
}

void Spells::pass_through(const Gap& gap, std::span<const Spell::Mark> way, float free_s) {
  float underground_s = 0;
  for (const Spell::Mark& mark : way) {
    if (map_.segment(segments_[mark.index]).has(map::Segment::kTunnel)) underground_s += free_flow_s(mark);
  }
  const bool is_tunnel = !gap.is_blind && !gap.is_usual && underground_s > kUndergroundShare * free_s;
  const bool is_free = gap.seconds <= kFreeGapPace * free_s;
  if (!is_free && !is_tunnel) return;
  const int32_t time = seconds_ago(gap.age_s);
  const int32_t since = seconds_ago(gap.age_s + gap.seconds);
  const bool is_slow = gap.seconds > kSlowGapPace * free_s;
  bool is_in_queue = false;
  for (const Spell::Mark& mark : way) {
    if (is_free) break;
    TunnelLanes& lanes = tunnel_lanes_[mark.index];
    if (!is_slow) lanes.faster_entered = std::max(lanes.faster_entered, since);
    if (is_slow && since < lanes.faster_entered) lanes.overtaken_left = time;
    is_in_queue |= lanes.overtaken_left > time - kFasterLaneS;
  }
  if (is_slow) return;
  float ago_s = gap.age_s + gap.seconds;
  for (const Spell::Mark& mark : way) {
    const float took_s = gap.seconds * free_flow_s(mark) / free_s;
    ago_s -= took_s;
    if (is_tunnel) {
      underground_.push_back({.segment = segments_[mark.index],
                              .driven_m = corridors_.metres_of(mark),
                              .moving_s = took_s,
                              .age_s = gap.age_s,
                              .driver = static_cast<DriverTag>(gap.driver)});
    }
    if (!is_in_queue && mark.to - mark.from == map::Position::kEnd)
      let_through(crossing_of({segments_[mark.index], gap.driver, took_s, ago_s, false}));
  }
}

// The car's wait goes on from where it had got to.
void Spells::leave_out(const Gap& gap) {
  const int32_t since = seconds_ago(gap.age_s + gap.seconds);
  const int32_t time = seconds_ago(gap.age_s);
  uint32_t key = gap.driver;
  Entry* const entry = find(key, since);
  if (entry == nullptr || entry->spell.heard > since + 1) return;
  Spell& spell = entry->spell;
  ended_.emplace(spell.driver, EndedSpell{spell.driver, spell.since, time});
  spell.shift(time - since);
  spell.received = std::min(spell.received, now());
}

// Nobody knows where on the way the time went, so each part gets its share. All of it is news.
void Spells::add_slow(Hold hold, std::span<const Spell::Mark> way, float free_s) {
  for (const Spell::Mark& mark : way) hold.gained_m += corridors_.metres_of(mark);
  hold.moved_up = 1;
  hold.has_moved = true;
  const int32_t time = seconds_ago(hold.age_s);
  uint32_t key = hold.driver;
  Entry* entry = find(key, time);
  auto marks = entry != nullptr ? entry->spell.marks : decltype(Spell::marks){};
  add(hold);
  entry = find(key = hold.driver, time);
  if (entry == nullptr || entry->spell.heard != time) return;
  entry->spell.marks = std::move(marks);
  entry->spell.passable = time;
  entry->spell.crossed_gap = true;
  for (const Spell::Mark& mark : way) {
    const auto took_s = static_cast<int32_t>(hold.seconds * free_flow_s(mark) / free_s);
    auto& all = entry->spell.marks;
    const auto known = std::ranges::find(all, mark.index, &Spell::Mark::index);
    const int32_t spent_s = known == all.end() ? 0 : known->until - known->since;
    add_mark(entry->spell, {mark.index, mark.from, mark.to, time - took_s - spent_s, time});
    all.back().since = time - took_s - spent_s;
  }
}

// Given time, GPS error passes for any small move. So a car that has long been still must get beyond where it has been.
bool Spells::has_gained_ground(const Spell& spell, const Hold& hold) const {
  if (!hold.has_moved || spell.gained_m <= kDriftSpeed * spell.spent_s) return false;
  if (spell.heard - spell.moved < kLongStillS || spell.gained_m > kSureSpeed * spell.spent_s || spell.marks.empty())
    return true;
  const Spell::Mark& last = spell.marks.back();
  const Corridors::Link& link = corridors_[segments_.index_of(hold.segment)];
  return link.corridor == corridors_[last.index].corridor &&
         link.end_m() - hold.to_head_m > corridors_.metres_at(last.index, last.to) + kSureErrors * hold.error_m;
}

bool Spells::is_off_road(const Hold& hold, int32_t time) const {
  const uint32_t index = segments_.index_of(hold.segment);
  if (hold.is_off_road && (!hold.drove_off_road || lanes_.is_line_in_use(index, time))) return true;
  return hold.may_be_on_ramp && gates_[index].passers[0].entered > time - kMotorwayFlowsS;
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
    spell.received = seconds_ago(hold.age_s - hold.late_s);
    spell.silent_s = std::min(hold.late_s, Spell::kStandsS - kLateStandsS);
    spell.volume = 0;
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
  if (const float weight = weight_of(spell); weight > 0) {
    uint8_t& lead = gates_[spell.marks.back().index].lead;
    lead -= static_cast<uint8_t>(std::min<float>(lead, kLeadPerHeldS * weight * hold.seconds));
  }
}

void Spells::note_side(Entry& entry, const Hold& hold) const {
  ramps_.note_side(hold, position_of(hold), entry.side);
  entry.is_on_ramp &=
      entry.side.on_road.segment.valid() && corridors_[entry.spell.marks.back().index].halts == Corridors::kNever;
  entry.spell.is_off_road |= entry.is_on_ramp;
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
    const bool stays = has_entered ? !hold.has_moved : hold.creeping < kSureCreep;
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

// Under a clock that is behind, those who went by before the car stopped seem to have come after.
void Spells::count_overtakers(Spell& spell) {
  for (const Spell::Mark& mark : spell.marks) {
    for (const Passer& passer : gates_[mark.index].passers | std::views::reverse) {
      if (spell.lag_s() != 0 && passer.entered > spell.heard)
        spell.passable = std::max(spell.passable, spell.first_received);
      const int32_t since = std::max(spell.began(mark), spell.passable);
      const bool got_past = passer.entered > since && passer.entered + passer.took_s < mark.until;
      if (!got_past ||
          (spell.overtakers != 0 && (passer.entered <= spell.overtaken || passer.driver == spell.overtaker)))
        continue;
      if (spell.outruns_a_rank()) lanes_.note_overtaker(mark.index, passer);
      if (spell.overtakers == 1 && passer.entered - spell.overtaken > Lanes::kRarePasserS && spell.outruns_a_rank())
        spell.overtakers = 0;
      if (spell.overtakers++ != 0) spell.overtaking_s += passer.entered - spell.overtaken;
      spell.overtaker = passer.driver;
      spell.overtaken = passer.entered;
    }
  }
  if (has_lane_filled(spell)) forget_overtakers(spell);
}

// A feed that has failed, wholly or mostly, says nothing of the cars that it no longer has.
bool Spells::count_silence(Spell& spell, const Places& places, bool is_in_jam) const {
  float share = 1;
  if (spell.silent_s > kLongestRoundS && !spell.marks.empty()) {
    const Square square = Square::at(map_.junction(map_.segment(segments_[spell.marks.back().index]).tail));
    const UsualVolume& volume = places.volume(square);
    if (spell.volume == 0) spell.volume = volume.per_minute();
    if (spell.volume >= SquareFeed::kSeveralCars)
      share = std::clamp(volume.lately_per_minute() / spell.volume / kHealthyShare, kLeastSilenceShare, 1.F);
    if (places.is_starved(square)) share = 0;
    // But a driver's place is not kept all night for that.
    if (!is_in_jam) share = std::max(share, Spell::kStandsS / kRememberedS);
  }
  const int32_t elapsed_s = std::clamp(now() - std::max(reviewed_s_, spell.received), 0, kLongestRoundS);
  spell.silent_s += share * static_cast<float>(elapsed_s);
  return share < 1;
}

void Spells::forget_few_overtakers() {
  std::vector<std::pair<Place, Spell*>> passed;
  std::vector<std::pair<Place, const Spell*>> stood_long;
  std::vector<std::pair<Place, const Spell*>> unpassed;
  for (Entry& entry : entries_) {
    Spell& spell = entry.spell;
    if (spell.marks.empty()) continue;
    if (stands_unpassed(spell)) unpassed.emplace_back(place_of(corridors_, spell), &spell);
    if (!have_overtakers_ceased(spell)) continue;
    if (is_motorway(spell.marks.back().index)) {
      forget_overtakers(spell);
      continue;
    }
    passed.emplace_back(place_of(corridors_, spell), &spell);
    if (spell.overtakers <= kFewOvertakers && spell.overtaken - spell.overtaking_s - spell.since > Spell::kLongestRedS)
      stood_long.emplace_back(passed.back());
  }
  std::ranges::sort(stood_long);
  std::ranges::sort(unpassed);
  for (const auto& [place, spell] : passed) {
    const auto has_joined = [&](const auto& car) { return car.second->since > spell->overtaken && car.first < place; };
    if (std::ranges::count_if(in_line(unpassed, place), has_joined) >= kJoiners ||
        (spell->overtakers <= kFewOvertakers && std::ssize(in_line(stood_long, place)) >= kLongLine))
      forget_overtakers(*spell);
  }
}

// The jam's tail may have no probe car on it yet.
void Spells::note_unheard_jam(uint32_t index, const WasJammed& was_jammed) {
  for (; index != Corridors::kEnd && was_jammed(index); index = corridors_[index].next[Corridors::kBehind]) {
    if (std::exchange(unheard_jams_[index], now()) == now()) return;
  }
}

bool Spells::review(Spell& spell, const Places& places, const WasJammed& was_jammed) {
  count_overtakers(spell);
  const int32_t oldest = (spell.got_away ? now() - spell.lag_s() : spell.heard) - Spell::kStandsS;
  const auto is_void = [&](const Spell::Mark& mark) {
    const auto& [later, earlier] = gates_[mark.index].passers;
    const bool outlasts_passers = !spell.got_away && spell.lag_s() != 0 && later.entered > spell.heard &&
                                  later.entered < spell.first_received &&
                                  spell.received - spell.first_received > kOutlastsPassersS;
    return mark.until < oldest || (mark.until < earlier.entered && !outlasts_passers);
  };
  if (!spell.marks.empty()) spell.lead = gates_[spell.marks.back().index].lead;
  spell.marks.erase(std::remove_if(spell.marks.begin(), spell.marks.end(), is_void), spell.marks.end());
  if (spell.got_away) return !spell.marks.empty() && !spell.is_aside();

  const bool is_in_jam = spell.silent_s > kLongestRoundS && spell.drove_in && !spell.marks.empty() &&
                         (spell.has_lapsed() || was_jammed(spell.marks.back().index));
  if (count_silence(spell, places, is_in_jam) && is_in_jam && !spell.has_lapsed())
    note_unheard_jam(spell.marks.back().index, was_jammed);
  if (!spell.has_lapsed()) return true;
  // Where a driver has parked is not worth keeping.
  if (is_in_jam && spell.silent_s < kRememberedS) return true;
  if (spell.drove_in) ended_.emplace(spell.driver, EndedSpell{spell.driver, spell.since, spell.heard});
  return false;
}

std::vector<EndedSpell> Spells::ended() const {
  std::vector<EndedSpell> all;
  for (const auto& [driver, ended] : ended_) all.push_back({driver, ended.since - now(), ended.until - now()});
  return all;
}

void Spells::call_roll() {
  std::vector<Spell*> named;
  std::vector<Spell*> sought;
  for (Entry& entry : entries_) {
    if (is_sought(entry.spell)) sought.push_back(&entry.spell);
    if (is_held(entry.spell) && !entry.spell.has_old_name) named.push_back(&entry.spell);
  }
  roll_call_.call(named, sought, renamed_.value_or(now()), now());
  // A spell that others stand in for may outlast its car, so it must not keep that car's name.
  for (size_t number = 0; number < sought.size(); ++number) {
    Spell& spell = *sought[number];
    if (renamed_ && spell.received > *renamed_ + kUnseenS)
      spell.driver = static_cast<uint32_t>(mix64(uint64_t{spell.marks.back().index} << 32 | number));
  }
  if (!renamed_ || now() - *renamed_ < kRememberedS || !sought.empty()) return;
  renamed_.reset();
  old_names_.clear();
  replaced_names_.clear();
}

std::optional<int32_t> Spells::renamed() const { return renamed_ ? std::optional{*renamed_ - now()} : std::nullopt; }

void Spells::rename(std::span<const KnownDriver> drivers) {
  renamed_ = now();
  for (const KnownDriver& known : drivers) old_names_.insert(static_cast<uint32_t>(known.driver));
  // A car that had fallen silent before will not answer.
  for (Entry& entry : entries_) entry.spell.has_old_name |= entry.spell.silent_s <= kUnseenS;
}

std::vector<Spell> Spells::review(const Places& places, const WasJammed& was_jammed) {
  for (const uint32_t index : std::exchange(blind_, {})) note_unheard_jam(index, was_jammed);
  find_ramp_queues();
  weigh_doubted();
  call_roll();
  forget_few_overtakers();
  constexpr size_t kAhead = 8;
  std::vector<Spell> spells;
  spells.reserve(entries_.size());
  sought_.reset();
  for (size_t number = 0; number < entries_.size(); ++number) {
    const Entry& later = entries_[std::min(number + 2 * kAhead, entries_.size() - 1)];
    prefetch(&later);
    prefetch(&later.key);
    for (const Spell::Mark& mark : entries_[std::min(number + kAhead, entries_.size() - 1)].spell.marks) {
      prefetch(&gates_[mark.index]);
    }
    if (!review(entries_[number].spell, places, was_jammed)) continue;
    if (spells.size() != number) entries_[spells.size()] = std::move(entries_[number]);
    const Spell& spell = entries_[spells.size()].spell;
    spells.emplace_back(spell).shift(-now());
  }
  entries_.resize(spells.size());
  rebuild_index();
  std::erase_if(ended_, [this](const auto& ended) { return ended.second.until < now() - kOverdueS; });
  std::erase_if(unheard_jams_, [this](const auto& jam) { return jam.second < now() - Spell::kStandsS; });
  std::erase_if(tunnel_lanes_,
                [this](const auto& lanes) { return lanes.second.faster_entered < now() - 2 * kOverdueS; });
  lanes_.forget_old_overtakers(now());
  reviewed_s_ = now();
  return spells;
}

// One passage is a full lead, as leads do not fade.
void Spells::presume_passers(uint32_t index, float passages) {
  gates_[index] = {.counted = now(),
                   .just_now = passages * kJustNowS / kLatelyS,
                   .lately = passages,
                   .earlier = passages * Gate::kEarlierS / kLatelyS};
  gates_[index].lead = static_cast<uint8_t>(kMostLead * std::min(passages, 1.F));
}

void Spells::restore(const SavedGate& saved) {
  gates_[saved.index] = saved.gate;
  shift(gates_[saved.index], now());
  if (saved.overtakers != 0)
    lanes_.restore_overtakers(saved.index, gates_[saved.index].passers[0], static_cast<int>(saved.overtakers));
}

void Spells::restore(Spell spell) {
  spell.shift(now());
  if (!spell.got_away && !spell.marks.empty()) gates_[spell.marks.back().index].lead = spell.lead;
  if (spell.crossed_gap && !spell.marks.empty()) inherited_gaps_.push_back(spell.marks);
  // Of a driver's two spells, the present one comes first.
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
