#include "ingest/owner/evidence_format.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "ingest/owner/evidence.pb.h"
#include "ingest/owner/evidence_tracks.h"
#include "ingest/owner/lesson_format.h"
#include "ingest/owner/places_format.h"
#include "snapshot/format.h"
#include "snapshot/packed_bytes.h"

namespace kestrel::ingest {
namespace {

using traffic::Spell;

constexpr std::string_view kMagic = "KEV4";
constexpr std::string_view kBeneathMagic = "KBN1";
constexpr float kSixteenths = 16;
constexpr float kHundredths = 100;
enum SpellFlag : uint32_t {
  kDroveIn = 1,
  kGotAway = 2,
  kIsPullingAway = 4,
  kIsOffRoad = 8,
  kCrossedGap = 16,
  kPauseUnit = 64
};
enum DriverFlag : uint32_t { kHasDriven = 1, kStood = 2, kHasGap = 4, kAgeUnit = 8, kLeadUnit = 256 * kAgeUnit };
constexpr int64_t kMsPerTenth = 100;
// Fixes that fill an older gap are too late to raise a jam.
constexpr int64_t kOldestGapMs = 600'000;

void encode(const Spell& spell, pb::Spells& out) {
  out.add_driver(spell.driver);
  out.add_since(-spell.since);
  out.add_heard(-spell.heard);
  out.add_spent_s(std::lround(spell.spent_s));
  out.add_gained_m(static_cast<int32_t>(std::lround(spell.gained_m)));
  out.add_creeping(std::lround(spell.creeping * kHundredths));
  out.add_moved_up(std::lround(spell.moved_up * kHundredths));
  out.add_flags(spell.drove_in * kDroveIn | spell.got_away * kGotAway | spell.is_pulling_away * kIsPullingAway |
                spell.is_off_road * kIsOffRoad | spell.crossed_gap * kCrossedGap | spell.longest_pause_s * kPauseUnit);
  out.add_moved(-spell.moved);
  out.add_first_received(-spell.first_received);
  out.add_received(-spell.received);
  out.add_passable(-spell.passable);
  out.add_silent_s(std::lround(spell.silent_s));
  out.add_overtaking_s(spell.overtaking_s);
  out.add_error_m(spell.error_m);
  out.add_overtakers(spell.overtakers);
  out.add_overtaker(spell.overtaker);
  out.add_overtaken(-spell.overtaken);
  out.add_lead(spell.lead);
  out.add_mark_count(spell.marks.size());
  for (const Spell::Mark& mark : spell.marks) {
    out.add_mark_index(mark.index);
    out.add_mark_from(mark.from);
    out.add_mark_to(mark.to);
    out.add_mark_since(-mark.since);
    out.add_mark_until(-mark.until);
  }
}

bool all_have(int64_t size, const auto&... columns) { return ((columns.size() == size) && ...); }

bool is_whole(const pb::Spells& in, size_t segments) {
  return all_have(in.driver_size(), in.since(), in.heard(), in.spent_s(), in.gained_m(), in.creeping(), in.moved_up(),
                  in.overtakers(), in.overtaker(), in.overtaken(), in.lead(), in.flags(), in.mark_count(), in.moved(),
                  in.error_m(), in.first_received(), in.received(), in.passable(), in.silent_s(), in.overtaking_s()) &&
         all_have(std::accumulate(in.mark_count().begin(), in.mark_count().end(), int64_t{0}), in.mark_index(),
                  in.mark_from(), in.mark_to(), in.mark_since(), in.mark_until()) &&
         std::ranges::all_of(in.mark_index(), [&](uint32_t index) { return index < segments; });
}

std::vector<Spell> decode(const pb::Spells& in) {
  std::vector<Spell> spells;
  uint64_t device_zero_s = 0;
  for (int i = 0, mark = 0; i < in.driver_size(); ++i) {
    spells.push_back({.driver = in.driver(i),
                      .since = -in.since(i),
                      .heard = -in.heard(i),
                      .moved = -in.moved(i),
                      .first_received = -in.first_received(i),
                      .received = -in.received(i),
                      .passable = -in.passable(i),
                      .silent_s = static_cast<float>(in.silent_s(i)),
                      .spent_s = static_cast<float>(in.spent_s(i)),
                      .gained_m = static_cast<float>(in.gained_m(i)),
                      .creeping = static_cast<float>(in.creeping(i)) / kHundredths,
                      .moved_up = static_cast<float>(in.moved_up(i)) / kHundredths,
                      .overtakers = static_cast<uint16_t>(in.overtakers(i)),
                      .overtaker = static_cast<uint16_t>(in.overtaker(i)),
                      .overtaken = -in.overtaken(i),
                      .overtaking_s = static_cast<int32_t>(in.overtaking_s(i)),
                      .lead = static_cast<uint8_t>(in.lead(i)),
                      .error_m = static_cast<uint8_t>(in.error_m(i)),
                      .longest_pause_s = static_cast<uint8_t>(in.flags(i) / kPauseUnit),
                      .drove_in = (in.flags(i) & kDroveIn) != 0,
                      .is_pulling_away = (in.flags(i) & kIsPullingAway) != 0,
                      .got_away = (in.flags(i) & kGotAway) != 0,
                      .is_off_road = (in.flags(i) & kIsOffRoad) != 0,
                      .crossed_gap = (in.flags(i) & kCrossedGap) != 0});
    if (i < in.device_zero_steps_size())
      spells.back().device_zero_s = static_cast<int64_t>(device_zero_s += in.device_zero_steps(i));
    for (; spells.back().marks.size() < in.mark_count(i); ++mark) {
      spells.back().marks.push_back({in.mark_index(mark), static_cast<uint16_t>(in.mark_from(mark)),
                                     static_cast<uint16_t>(in.mark_to(mark)), -in.mark_since(mark),
                                     -in.mark_until(mark)});
    }
  }
  return spells;
}

void encode(std::span<const traffic::EndedSpell> all, pb::EndedSpells& out) {
  for (const traffic::EndedSpell& ended : all) {
    out.add_driver(ended.driver);
    out.add_since(-ended.since);
    out.add_until(-ended.until);
  }
}

bool is_whole(const pb::EndedSpells& in) { return all_have(in.driver_size(), in.since(), in.until()); }

std::vector<traffic::EndedSpell> decode(const pb::EndedSpells& in) {
  std::vector<traffic::EndedSpell> all;
  all.reserve(in.driver_size());
  for (int i = 0; i < in.driver_size(); ++i) all.push_back({in.driver(i), -in.since(i), -in.until(i)});
  return all;
}

void encode(std::span<const traffic::SavedGate> all, pb::Gates& out) {
  uint32_t last = 0;
  const auto entered = [](const traffic::Gate::Passer& passer) {
    return passer.entered == traffic::Gate::kNever ? -1 : std::max(-passer.entered, 0);
  };
  for (const auto& [index, gate] : all) {
    const auto& [passer, before] = gate.passers;
    out.add_index_steps(static_cast<int32_t>(index - std::exchange(last, index)));
    out.add_entered(entered(passer));
    out.add_driver(passer.driver);
    out.add_took_s(passer.took_s);
    out.add_entered_before(entered(before));
    out.add_driver_before(before.driver);
    out.add_took_s_before(before.took_s);
    out.add_overtakers(gate.overtaking != 0 ? 1 : 0);
    out.add_lead(gate.lead);
    out.add_just_now(std::lround(gate.just_now * kSixteenths));
    out.add_lately(std::lround(gate.lately * kSixteenths));
    out.add_earlier(std::lround(gate.earlier * kSixteenths));
  }
}

// Releases up to 0.6.0 kept only the latest passer.
void upgrade(pb::Gates& gates) {
  if (!all_have(0, gates.entered_before(), gates.driver_before(), gates.took_s_before(), gates.overtakers())) return;
  gates.mutable_entered_before()->Resize(gates.entered_size(), -1);
  for (auto* column : {gates.mutable_driver_before(), gates.mutable_took_s_before(), gates.mutable_overtakers()})
    column->Resize(gates.entered_size(), 0);
}

bool is_whole(const pb::Gates& in, size_t segments) {
  uint32_t index = 0;
  return all_have(in.index_steps_size(), in.entered(), in.driver(), in.took_s(), in.lead(), in.just_now(), in.lately(),
                  in.earlier(), in.entered_before(), in.driver_before(), in.took_s_before(), in.overtakers()) &&
         std::ranges::all_of(in.index_steps(), [&](int32_t step) { return (index += step) < segments; });
}

std::vector<traffic::SavedGate> decode(const pb::Gates& in) {
  const auto count = [](uint32_t sixteenths) { return static_cast<float>(sixteenths) / kSixteenths; };
  const auto passer = [](int32_t entered, uint32_t driver, uint32_t took_s) {
    return traffic::Gate::Passer{entered < 0 ? traffic::Gate::kNever : -entered, static_cast<uint16_t>(driver),
                                 static_cast<uint16_t>(took_s)};
  };
  std::vector<traffic::SavedGate> all;
  all.reserve(in.index_steps_size());
  uint32_t index = 0;
  for (int i = 0; i < in.index_steps_size(); ++i) {
    all.push_back({index += in.index_steps(i),
                   {{passer(in.entered(i), in.driver(i), in.took_s(i)),
                     passer(in.entered_before(i), in.driver_before(i), in.took_s_before(i))},
                    static_cast<uint8_t>(in.lead(i)),
                    in.overtakers(i) != 0 ? traffic::Gate::kOvertakingPassers : uint8_t{0},
                    false,
                    0,
                    count(in.just_now(i)),
                    count(in.lately(i)),
                    count(in.earlier(i))}});
  }
  return all;
}

void encode(std::span<const traffic::DelayedCar> all, pb::DelayedCars& out) {
  for (const traffic::DelayedCar& car : all) {
    out.add_driver(car.driver);
    out.add_index(car.index);
    out.add_offset(car.offset);
    out.add_since_offset(car.since_offset - car.offset);
    out.add_lost_s(car.lost_s);
    out.add_heard_s(car.heard_s);
    out.add_since_s(car.since_s);
    out.add_passed_s(car.passed_s);
  }
}

bool is_whole(const pb::DelayedCars& in, size_t segments) {
  return all_have(in.driver_size(), in.index(), in.offset(), in.since_offset(), in.lost_s(), in.heard_s(), in.since_s(),
                  in.passed_s()) &&
         std::ranges::all_of(in.index(), [&](uint32_t index) { return index < segments; });
}

std::vector<traffic::DelayedCar> decode(const pb::DelayedCars& in) {
  std::vector<traffic::DelayedCar> all;
  all.reserve(in.driver_size());
  for (int i = 0; i < in.driver_size(); ++i) {
    all.push_back({in.driver(i), in.index(i), static_cast<uint16_t>(in.offset(i)),
                   static_cast<uint16_t>(in.offset(i) + in.since_offset(i)), in.lost_s(i), in.heard_s(i), in.since_s(i),
                   in.passed_s(i)});
  }
  return all;
}

void encode(std::span<const traffic::LastingPace> all, pb::LastingPaces& out) {
  traffic::LastingPace last;
  for (const traffic::LastingPace& one : all) {
    out.add_row_steps(one.row - last.row);
    out.add_column_steps(one.column - last.column);
    out.add_group(one.group);
    out.add_pace(std::lround(one.pace * kHundredths));
    out.add_weight(std::lround(one.weight * kHundredths));
    last = one;
  }
}

std::vector<traffic::LastingPace> decode(const pb::LastingPaces& in) {
  const int count =
      std::min({in.row_steps_size(), in.column_steps_size(), in.group_size(), in.pace_size(), in.weight_size()});
  std::vector<traffic::LastingPace> all;
  traffic::LastingPace last;
  for (int i = 0; i < count; ++i) {
    last = {last.row + in.row_steps(i), last.column + in.column_steps(i), in.group(i),
            static_cast<float>(in.pace(i)) / kHundredths, static_cast<float>(in.weight(i)) / kHundredths};
    all.push_back(last);
  }
  return all;
}

void encode(std::vector<traffic::KnownDriver> all, pb::KnownDrivers& out) {
  if (all.empty()) return;
  std::ranges::sort(all, {}, &traffic::KnownDriver::driver);
  // Most drivers were last heard within seconds of the same time. Any one of them may have a wrong clock.
  std::vector<int64_t> seen_ms;
  seen_ms.reserve(all.size());
  for (const traffic::KnownDriver& known : all) seen_ms.push_back(known.times.seen_unix_ms);
  const auto middle = seen_ms.begin() + std::ssize(seen_ms) / 2;
  std::ranges::nth_element(seen_ms, middle);
  out.set_seen_unix_ds(*middle / kMsPerTenth);
  encode_tracks(all, out);
  traffic::DriverHash last = 0;
  for (const auto& [driver, times, age, has_driven, stood, facing, track, gaps] : all) {
    const bool has_gap = times.gap_until_unix_ms > times.seen_unix_ms - kOldestGapMs;
    out.add_driver_steps(driver - std::exchange(last, driver));
    out.add_flags(has_driven * kHasDriven | stood * kStood | has_gap * kHasGap | age * kAgeUnit |
                  std::max<int64_t>(times.lead_s, 0) * kLeadUnit);
    out.add_seen(out.seen_unix_ds() - times.seen_unix_ms / kMsPerTenth);
    out.mutable_facing()->push_back(static_cast<char>(facing));
    if (!has_gap) continue;
    out.add_gap_ended((times.seen_unix_ms - times.gap_until_unix_ms) / kMsPerTenth);
    out.add_gap_lasted(times.gap_from_unix_ms == 0 ? 0
                                                   : (times.gap_until_unix_ms - times.gap_from_unix_ms) / kMsPerTenth);
  }
}

bool is_whole(const pb::KnownDrivers& in) {
  const auto gaps = std::ranges::count_if(in.flags(), [](uint32_t flags) { return (flags & kHasGap) != 0; });
  return all_have(in.driver_steps_size(), in.flags(), in.seen()) && all_have(gaps, in.gap_ended(), in.gap_lasted());
}

std::vector<traffic::KnownDriver> decode(const pb::KnownDrivers& in) {
  const auto before = [](int64_t unix_ms, uint64_t tenths) {
    return static_cast<int64_t>(unix_ms - tenths * kMsPerTenth);
  };
  const int64_t seen_unix_ms = before(0, -static_cast<uint64_t>(in.seen_unix_ds()));
  std::vector<traffic::KnownDriver> all;
  traffic::DriverHash driver = 0;
  for (int i = 0, gap = 0; i < in.driver_steps_size(); ++i) {
    const uint32_t flags = in.flags(i);
    traffic::FixTimes times{before(seen_unix_ms, in.seen(i))};
    times.lead_s = static_cast<int16_t>(flags / kLeadUnit % INT16_MAX);
    if ((flags & kHasGap) != 0) {
      times.gap_until_unix_ms = before(times.seen_unix_ms, in.gap_ended(gap));
      times.gap_from_unix_ms = in.gap_lasted(gap) == 0 ? 0 : before(times.gap_until_unix_ms, in.gap_lasted(gap));
      ++gap;
    }
    all.push_back({driver += in.driver_steps(i), times, static_cast<uint8_t>(flags / kAgeUnit),
                   (flags & kHasDriven) != 0, (flags & kStood) != 0});
    all.back().gaps = traffic::latest_gap_of(times);
    if (i < std::ssize(in.facing())) all.back().facing = static_cast<uint8_t>(in.facing()[i]);
  }
  return all;
}

void encode(const traffic::HeardTimes::Slots& heard, pb::HeardSquare& out) {
  out.set_square(heard.square.key);
  int32_t last = 0;
  for (const int32_t slot : heard.slots) out.add_slot_steps(slot - std::exchange(last, slot));
  last = 0;
  for (const int32_t slot : heard.spread) out.add_spread_steps(slot - std::exchange(last, slot));
}

std::vector<traffic::HeardTimes::Slots> decode(const google::protobuf::RepeatedPtrField<pb::HeardSquare>& in) {
  const auto sums = [](const auto& steps) {
    std::vector<int32_t> slots;
    slots.reserve(steps.size());
    uint32_t slot = 0;
    for (const int32_t step : steps) slots.push_back(static_cast<int32_t>(slot += step));
    return slots;
  };
  std::vector<traffic::HeardTimes::Slots> all;
  for (const pb::HeardSquare& heard : in)
    all.push_back({Square{heard.square()}, sums(heard.slot_steps()), sums(heard.spread_steps())});
  return all;
}

std::vector<traffic::AwaitedCar> decode(const google::protobuf::RepeatedPtrField<pb::AwaitedCar>& in) {
  std::vector<traffic::AwaitedCar> all;
  for (const pb::AwaitedCar& car : in) all.push_back({car.index(), -car.heard(), car.crossing_s(), car.is_cut_off()});
  return all;
}

Result<pb::Evidence> parse(const std::string& blob, size_t segments) {
  pb::Evidence held;
  const bool is_older_format = blob.starts_with("KEV2") || blob.starts_with("KEV3");
  if (!is_older_format && !blob.starts_with(kMagic)) {
    held.set_segments(blob);
    return held;
  }
  const bool is_parsed = held.ParseFromString(blob.substr(kMagic.size()));
  // Their jams stand as any do whose cars are unknown.
  if (is_older_format) held.clear_spells();
  upgrade(*held.mutable_gates());
  const auto is_inside = [segments](const pb::AwaitedCar& car) { return car.index() < segments; };
  if (is_parsed && std::ranges::all_of(held.awaited(), is_inside) && is_whole(held.drivers()) &&
      is_whole(held.ended()) && is_whole(held.spells(), segments) && is_whole(held.gates(), segments) &&
      is_whole(held.delayed(), segments))
    return held;
  return error(Code::kDataLoss, "a {} blob is damaged", blob.substr(0, kMagic.size()));
}

Result<> uncover(const std::string& beneath, traffic::Estimate& estimate) {
  if (beneath.empty()) return {};
  const size_t segments = estimate.speeds.size();
  const auto changes = snapshot::unpack_bytes(kBeneathMagic, beneath, 2 * segments + estimate.waits.size());
  if (!changes) return error_of(changes);
  auto change = changes->begin();
  for (map::Speed& speed : estimate.speeds) speed.code ^= *change++;
  for (uint8_t& evidence : estimate.evidence) evidence ^= *change++;
  for (map::Wait& wait : estimate.waits) wait.seconds ^= *change++;
  return {};
}

}  // namespace

std::vector<uint8_t> replaceable_part(const traffic::Estimate& estimate) {
  std::vector<uint8_t> bytes(2 * estimate.speeds.size() + estimate.waits.size());
  auto next = std::ranges::transform(estimate.speeds, bytes.begin(), &map::Speed::code).out;
  next = std::ranges::copy(estimate.evidence, next).out;
  std::ranges::transform(estimate.waits, next, &map::Wait::seconds);
  return bytes;
}

EvidenceParts encode_evidence(const traffic::Estimate& estimate, std::vector<uint8_t> beneath) {
  pb::Evidence of_roads;
  if (!beneath.empty()) {
    std::ranges::transform(beneath, replaceable_part(estimate), beneath.begin(), std::bit_xor<uint8_t>{});
    of_roads.set_beneath(snapshot::pack_bytes(kBeneathMagic, beneath));
  }
  of_roads.set_segments(snapshot::encode_evidence(estimate.evidence));
  pb::Evidence evidence;
  for (int64_t last_s = 0; const Spell& spell : estimate.spells) {
    encode(spell, *evidence.mutable_spells());
    evidence.mutable_spells()->add_device_zero_steps(spell.device_zero_s - std::exchange(last_s, spell.device_zero_s));
  }
  encode(estimate.lasting, *evidence.mutable_lasting());
  encode(estimate.gates, *evidence.mutable_gates());
  encode(estimate.delayed, *evidence.mutable_delayed());
  encode(estimate.ended, *evidence.mutable_ended());
  encode(estimate.drivers, *evidence.mutable_drivers());
  for (const traffic::HeardTimes::Slots& heard : estimate.heard) encode(heard, *evidence.add_heard());
  for (const traffic::AwaitedCar& car : estimate.awaited) {
    pb::AwaitedCar& out = *evidence.add_awaited();
    out.set_index(car.index);
    out.set_heard(-car.heard);
    out.set_crossing_s(car.crossing_s);
    out.set_is_cut_off(car.is_cut_off);
  }
  for (const traffic::SavedJam& jam : estimate.jams) {
    pb::SavedJam& out = *evidence.add_jams();
    out.set_index(jam.index);
    out.set_delay_s(jam.delay_s);
    out.set_worst_pace(jam.worst_pace);
    out.set_lasted_s(std::lround(jam.lasted_s));
  }
  for (const auto& [sender, moved] : estimate.frozen) {
    pb::FrozenSender& out = *evidence.add_frozen();
    out.set_sender(sender);
    out.set_moved_stamp_ms(to_ms(moved));
  }
  evidence.set_places(encode_places(estimate.places));
  for (const history::Lesson& lesson : estimate.lessons) *evidence.add_lessons() = encode_lesson(lesson);
  return {std::string{kMagic} + of_roads.SerializeAsString(), evidence.SerializeAsString()};
}

Result<traffic::Estimate> decode_estimate(const map::Map& map, const StoredEstimate& stored) {
  Result<snapshot::RegionSpeeds> speeds = snapshot::decode_speeds(map, stored.region, stored.speeds);
  if (!speeds) return error_of(speeds);
  const Result<pb::Evidence> held = parse(stored.evidence, speeds->speeds.size());
  if (!held) return error_of(held);
  Result<std::vector<uint8_t>> evidence = snapshot::decode_evidence(map, stored.region, held->segments());
  if (!evidence) return error_of(evidence);
  traffic::Estimate estimate{std::move(speeds->speeds), std::move(*evidence),    decode(held->spells()),
                             std::move(speeds->waits),  decode(held->lasting()), decode(held->gates()),
                             decode(held->ended()),     decode(held->drivers()), decode(held->heard()),
                             decode(held->awaited())};
  estimate.delayed = decode(held->delayed());
  for (const pb::SavedJam& jam : held->jams())
    estimate.jams.push_back({jam.index(), jam.delay_s(), jam.worst_pace(), static_cast<float>(jam.lasted_s())});
  for (const pb::FrozenSender& one : held->frozen())
    estimate.frozen.push_back({static_cast<traffic::SenderTag>(one.sender()), stamp_from_ms(one.moved_stamp_ms())});
  if (const Result<> decoded = decode_tracks(held->drivers(), estimate.drivers); !decoded) return error_of(decoded);
  Result<traffic::Places::Memory> places = decode_places(held->places());
  if (!places) return error_of(places);
  estimate.places = std::move(*places);
  for (const pb::Lesson& one : held->lessons()) {
    Result<history::Lesson> lesson = decode_lesson(one, estimate.speeds.size());
    if (!lesson) return error_of(lesson);
    estimate.lessons.push_back(std::move(*lesson));
  }
  return uncover(held->beneath(), estimate).map([&] { return std::move(estimate); });
}

}  // namespace kestrel::ingest
