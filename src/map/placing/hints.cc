// A hint is a row of numbers in base 64, lowest digit first:
//
//   flags [trail heading road] [asked_about] [east north distance position...] checksum [seal] [~ memory checksum]
//
// A driver whom a trail has put on one road, as it does nearly all, has these fields instead, in fewer digits:
//
//   flags trail heading east north position
//
// From version 7 on, either may follow two digits that give the pin's leeway.
#include "map/placing/hints.h"

#include <bit>
#include <cstring>
#include <random>

#include "base/hash.h"
#include "base/text.h"
#include "map/barriers.h"
#include "map/geometry.h"
#include "map/paging/pager.h"
#include "map/placing/digits.h"
#include "map/placing/pin_key.h"
#include "map/placing/pin_scores.h"

namespace kestrel::map {
namespace {

using digits::append;
using digits::bias;
using digits::kPosition;
using digits::kWord;
using digits::Reader;
using digits::Writer;

// This is the first version of placing that has hints.
constexpr uint32_t kFirstVersion = 4;

enum Flag : uint8_t {
  kHasTrail = 1,
  kHasAsked = 2,
  kFitsCar = 4,
  kFitsPickup = 8,
  // Under version 5, whose hints have the checksum of version 4's.
  kKnowsRestrictions = 16,
  // These two are from version 6 on.
  kIsShort = 16,
  kIsSealed = 32,
  // No hint has these flags, so they mark that a leeway comes first.
  kBeforeLeeway = kIsShort | kHasAsked,
};

// The digits of each kind of number.
constexpr size_t kFlags = 1;
constexpr size_t kEast = 5;
constexpr size_t kNorth = 4;
constexpr size_t kChecksum = kChecksumDigits;
constexpr size_t kShortTrail = 4;
constexpr size_t kShortHeading = 2;
constexpr size_t kShortStep = 3;
constexpr size_t kMarkedLeeway = 2;
// No hint that has a memory is so short.
constexpr size_t kShortDigits =
    kMarkedLeeway + kFlags + kShortTrail + kShortHeading + 2 * kShortStep + kPosition + kChecksum + kSealDigits;
constexpr size_t kMostDigits = kMarkedLeeway + kFlags + 5 * kWord + kEast + kNorth +
                               (1 + Snap::kMaxPositions) * kPosition + kChecksum + kSealDigits;

uint64_t checksum_of(const Map& map, const Pin& asked, std::string_view fields) {
  const PinKey key = key_of(map, asked);
  const uint64_t seed = mix64(mix64(hash64(map.id(), key.setting) ^ key.place) ^ key.aim);
  return mix64(seed ^ hash64(fields)) >> (64 - 6 * kChecksum);
}

// It covers all that the checksum does, and that too. The text has at most kMostDigits.
uint64_t seal_of(const Map& map, const Pin& asked, std::string_view text, Seal seal) {
  struct {
    PinKey key;
    std::array<char, kMostDigits> text;
  } covered;
  std::array<uint64_t, 2> id;
  std::memcpy(id.data(), map.id().data(), sizeof id);
  covered.key = key_of(map, asked);
  covered.key.setting = mix64(id[0] ^ covered.key.setting) ^ id[1];
  // Seals have the heading first.
  covered.key.aim = std::rotl(covered.key.aim, 32);
  const char* const end = std::ranges::copy(text, covered.text.data()).out;
  return seal({reinterpret_cast<const char*>(&covered), end}) >> (64 - 6 * kSealDigits);
}

uint64_t memory_checksum_of(const Map& map, std::string_view text) {
  return mix64(hash64(text, hash64(map.id(), static_cast<uint8_t>(map.profile())))) >> (64 - 6 * kChecksum);
}

bool is_as_without_barriers(const Map& map, const Pin& pin, const Snap& snap) {
  return !pin.is_car() || !pin.starts_under->touch(map, snap.asked_about);
}

// A car and a pickup differ at junctions, and with a heading also on islands.
uint32_t roles_that_fit(const Pin& pin, const Snap& snap) {
  const auto is_at_junction = [](Position at) { return at.offset == 0 || at.offset == Position::kEnd; };
  const bool is_alike =
      !pin.heading && snap.asked_about.last == SegmentId{0} && std::ranges::none_of(snap.positions(), is_at_junction);
  return is_alike ? kFitsCar | kFitsPickup : pin.is_car() ? kFitsCar : kFitsPickup;
}

constexpr char kBeforeVoucher = '!';

// No caller can know it.
const std::string& voucher() {
  static const std::string kText = [] {
    std::string text{kBeforeVoucher};
    for (std::random_device random; text.size() < 24;) append(text, kWord - 1, random());
    return text;
  }();
  return kText;
}

// A snap that this wrongly refuses is only searched for again.
[[gnu::noinline]] bool is_as_near_as_it_says(const Map& map, const Pin& pin, const Snap& snap) {
  // The positions at a junction lie some metres apart.
  constexpr double kSlackM = 25;
  const auto is_near = [&](Coordinate place) { return distance_m(pin.place, place) <= snap.distance_m + kSlackM; };
  return snap.distance_m <= pin.radius_m + kSlackM && is_near(snap.place) &&
         std::ranges::all_of(snap.positions(),
                             [&](Position at) { return has_road_of(map, at.segment) && is_near(place_at(map, at)); });
}

bool take_trail(const Map& map, uint32_t trail, std::optional<float> heading, Position road, bool is_vouched_for,
                Pin& pin) {
  if ((pin.trail != 0 && pin.trail != trail) || !std::isfinite(heading.value_or(0)) ||
      (road.segment.valid() && !map.segments().contains(road.segment))) {
    return false;
  }
  // Snapping holds it against the radius.
  if (road.segment.valid() && !is_vouched_for && !has_road_of(map, road.segment)) return false;
  pin.trail = trail;
  pin.heading = heading;
  pin.road = road;
  return true;
}

bool read_trail(const Map& map, Reader& fields, bool is_vouched_for, Pin& pin) {
  const uint32_t trail = fields.word(), word = fields.word();
  const auto heading = word == kNoHeadingWord ? std::nullopt : std::optional{std::bit_cast<float>(word)};
  return take_trail(map, trail, heading, fields.position(), is_vouched_for, pin);
}

bool read_place(Reader& fields, const Pin& pin, Snap& snap) {
  const int64_t x = pin.place.x + static_cast<int64_t>(fields.number<kEast>()) - bias(kEast);
  const int64_t y = pin.place.y + static_cast<int64_t>(fields.number<kNorth>()) - bias(kNorth);
  snap.place = {wrap_x(x), static_cast<int32_t>(y)};
  snap.distance_m = std::bit_cast<float>(fields.word());
  return std::abs(y) <= kHalfTurnUnits / 2 && snap.distance_m >= 0 && snap.distance_m <= 2 * Pin::kMaxRadiusM;
}

// A car on a copy only has fewer ways to go, so its segments need not be loaded.
bool read_positions(const Map& map, Reader& fields, const Pin& pin, Snap& snap) {
  IdRange<SegmentId> allowed = map.segments();
  for (snap.count = 0; fields.has_more() && snap.count < Snap::kMaxPositions; ++snap.count) {
    const Position at = fields.position();
    if (!allowed.contains(at.segment) || (!pin.is_car() && is_copy(map, at.segment))) return false;
    snap.slots[snap.count] = at;
    allowed.first = at.segment.next();
  }
  return fields.is_at_end() && snap.placed();
}

// As placing measures it for a pin whose road is known.
float distance_to(const Map& map, const Pin& pin, Coordinate place) {
  return PinScores{map, pin, Vicinity::metres_per_x_at(pin.place.y), {}}.distance_m(place);
}

Coordinate step_between(Coordinate from, Coordinate to) { return {wrap_x(int64_t{to.x} - from.x), to.y - from.y}; }

bool fits_short_form(const Map& map, const Pin& pin, const Snap& snap) {
  if (!pin.rule->has_memories() || pin.trail == 0 || pin.trail > kShortTrailMask || !pin.heading) return false;
  const Coordinate step = step_between(pin.place, snap.place);
  const float steps = std::clamp(*pin.heading, 0.F, 360.F) / kHeadingStep;
  return snap.count == 1 && snap.slots[0] == pin.road && snap.asked_about.empty() &&
         std::max(std::abs(step.x), std::abs(step.y)) < bias(kShortStep) &&
         static_cast<float>(static_cast<int>(steps)) * kHeadingStep == *pin.heading &&
         snap.distance_m == distance_to(map, pin, snap.place);
}

void write_short_form(Writer& fields, uint32_t flags, const Pin& pin, const Snap& snap) {
  const Coordinate step = step_between(pin.place, snap.place);
  fields.number<kFlags>(flags | kIsShort);
  fields.number<kShortTrail>(pin.trail);
  fields.number<kShortHeading>(static_cast<int>(pin.heading.value_or(0) / kHeadingStep));
  fields.number<kShortStep>(step.x + bias(kShortStep));
  fields.number<kShortStep>(step.y + bias(kShortStep));
  fields.position(pin.road);
}

void write_long_form(Writer& fields, uint32_t flags, const Pin& pin, const Snap& snap) {
  const bool has_snap = (flags & (kFitsCar | kFitsPickup)) != 0, has_asked = has_snap && !snap.asked_about.empty();
  const uint32_t of_trail = kHasTrail | (pin.rule->version == 5 ? kKnowsRestrictions : 0);
  fields.number<kFlags>(flags | (pin.trail != 0 ? of_trail : 0) | (has_asked ? kHasAsked : 0));
  if (pin.trail != 0) {
    fields.word(pin.trail);
    fields.word(heading_word(pin));
    fields.position(pin.road);
  }
  if (has_asked) {
    fields.word(snap.asked_about.first.value);
    fields.word(snap.asked_about.last.value);
  }
  if (!has_snap) return;
  const Coordinate step = step_between(pin.place, snap.place);
  fields.number<kEast>(step.x + bias(kEast));
  fields.number<kNorth>(step.y + bias(kNorth));
  fields.word(std::bit_cast<uint32_t>(snap.distance_m));
  for (const Position at : snap.positions()) fields.position(at);
}

bool fits_role(uint64_t flags, const Pin& pin) { return (flags & (pin.is_car() ? kFitsCar : kFitsPickup)) != 0; }

// These two read the fields after the flags. They do not hold the snap against the map.
HintGives read_short_form(const Map& map, Reader fields, uint64_t flags, bool is_vouched_for, Pin& pin, Snap& snap) {
  const uint32_t trail = fields.number<kShortTrail>();
  const float heading = static_cast<float>(static_cast<int>(fields.number<kShortHeading>())) * kHeadingStep;
  const int64_t x = pin.place.x + static_cast<int64_t>(fields.number<kShortStep>()) - bias(kShortStep);
  const int64_t y = pin.place.y + static_cast<int64_t>(fields.number<kShortStep>()) - bias(kShortStep);
  const Position road = fields.position();
  if (!fields.is_at_end() || !road.segment.valid() || !take_trail(map, trail, heading, road, is_vouched_for, pin))
    return HintGives::kNothing;
  if (!fits_role(flags, pin) || std::abs(y) > kHalfTurnUnits / 2 || (!pin.is_car() && is_copy(map, road.segment)))
    return HintGives::kPin;
  snap.place = {wrap_x(x), static_cast<int32_t>(y)};
  snap.distance_m = distance_to(map, pin, snap.place);
  snap.count = 1;
  snap.slots[0] = road;
  snap.asked_about = {};
  return HintGives::kPinAndSnap;
}

HintGives read_long_form(const Map& map, Reader fields, uint64_t flags, bool is_vouched_for, Pin& pin, Snap& snap) {
  if (pin.trail != 0 && pin.rule->version == 5 && (flags & kKnowsRestrictions) == 0) return HintGives::kNothing;
  if ((flags & kHasTrail) != 0 ? !read_trail(map, fields, is_vouched_for, pin) : pin.trail != 0)
    return HintGives::kNothing;
  if (!fits_role(flags, pin)) return HintGives::kPin;
  IdRange<SegmentId>& asked = snap.asked_about = {};
  if ((flags & kHasAsked) != 0) asked = {SegmentId{fields.word()}, SegmentId{fields.word()}};
  const bool holds = asked.first <= asked.last && asked.last <= map.segments().last && read_place(fields, pin, snap) &&
                     read_positions(map, fields, pin, snap) && is_as_without_barriers(map, pin, snap);
  return holds ? HintGives::kPinAndSnap : HintGives::kPin;
}

// Takes a hint that has no memory, and is joined to no other.
[[gnu::flatten]] HintGives take_one(const Map& map, std::string_view hint, bool is_vouched_for, Seal seal, Pin& pin,
                                    Snap& snap) {
  const bool has_leeway = hint.starts_with(digits::kDigits[kBeforeLeeway]) && hint.size() > kChecksum + kSealDigits &&
                          pin.rule->has_memories();
  const size_t start = has_leeway ? kMarkedLeeway : 0;
  const uint64_t flags = Reader{hint.substr(start)}.number<kFlags>();
  const size_t sealing = pin.rule->has_memories() && (flags & kIsSealed) != 0 ? kSealDigits : 0;
  if (hint.size() <= start + kChecksum + sealing || hint.size() > kMostDigits) return HintGives::kNothing;
  const std::string_view checked = hint.substr(0, hint.size() - sealing);
  const std::string_view text = checked.substr(0, checked.size() - kChecksum);
  if (sealing != 0 && seal != nullptr &&
      Reader{hint.substr(checked.size())}.number<kSealDigits>() == seal_of(map, pin, checked, seal)) {
    is_vouched_for = true;
  } else if (Reader{checked.substr(text.size())}.number<kChecksum>() != checksum_of(map, pin, text)) {
    return HintGives::kNothing;
  }
  const Reader fields{text.substr(start + kFlags)};
  const HintGives given = pin.rule->has_memories() && (flags & kIsShort) != 0
                              ? read_short_form(map, fields, flags, is_vouched_for, pin, snap)
                              : read_long_form(map, fields, flags, is_vouched_for, pin, snap);
  if (has_leeway && given != HintGives::kNothing) {
    const uint64_t digit = Reader{text.substr(1)}.number<1>();
    pin.leeway = {static_cast<uint8_t>(digit >> 1), (digit & 1) != 0};
  }
  const bool is_false = given == HintGives::kPinAndSnap && !is_vouched_for && !is_as_near_as_it_says(map, pin, snap);
  return is_false ? HintGives::kPin : given;
}

HintGives take_any_of(const Map& map, std::string_view joined, Seal seal, Pin& pin, Snap& snap) {
  if (const size_t joins = std::ranges::count(joined, kBetweenHints); joins == 0 || joins >= kProfiles.size())
    return HintGives::kNothing;
  for (const std::string_view hint : split(joined, kBetweenHints)) {
    if (const HintGives given = take_one(map, hint, false, seal, pin, snap); given != HintGives::kNothing) return given;
  }
  return HintGives::kNothing;
}

// Returns whether the hint began with it.
bool drop_voucher(std::string_view& hint) {
  if (!hint.starts_with(kBeforeVoucher) || !hint.starts_with(voucher())) return false;
  hint.remove_prefix(voucher().size());
  return true;
}

std::array<char, kChecksum> digits_of(uint64_t checksum) {
  std::array<char, kChecksum> text;
  Writer{text.data()}.number<kChecksum>(checksum);
  return text;
}

}  // namespace

bool has_road_of(const Map& map, SegmentId id) {
  Pager* const pager = map.pager();
  return pager == nullptr || pager->has_all() || pager->ask(std::array{id}) || pager->has_region_of(map, id);
}

void append_memory(const Map& map, std::string_view memory, std::string& hint) {
  if (hint.empty() || memory.empty()) return;
  hint.reserve(hint.size() + 1 + memory.size() + kChecksum);
  (hint += kBeforeMemory) += memory;
  hint.append(digits_of(memory_checksum_of(map, hint)).data(), kChecksum);
}

std::string_view memory_in(const Map& map, std::string_view hint) {
  drop_voucher(hint);
  if (hint.size() <= kChecksum) return {};
  const std::string_view text = hint.substr(0, hint.size() - kChecksum);
  const size_t mark = text.find(kBeforeMemory);
  if (mark == std::string_view::npos) return {};
  const std::array checksum = digits_of(memory_checksum_of(map, text));
  return hint.ends_with({checksum.data(), kChecksum}) ? text.substr(mark + 1) : std::string_view{};
}

std::string with_checksum(const Map& map, const Pin& asked, std::string fields) {
  append(fields, kChecksum, checksum_of(map, asked, fields));
  return fields;
}

[[gnu::flatten]] std::string hint_for(const Map& map, const Pin& asked, const Pin& pin, const Snap& snap, Seal seal) {
  if (!snap.placed() || pin.rule->version < kFirstVersion) return {};
  const bool seals = seal != nullptr && pin.rule->has_memories();
  const uint32_t roles = is_as_without_barriers(map, pin, snap) ? roles_that_fit(pin, snap) : 0;
  std::array<char, kMostDigits> text;
  Writer fields{text.data()};
  if (pin.leeway != Leeway{} && pin.rule->version >= 7) {
    fields.number<kFlags>(kBeforeLeeway);
    fields.number<1>(pin.leeway.steps << 1 | int{pin.leeway.stands});
  }
  if (const uint32_t flags = roles | (seals ? kIsSealed : 0); fits_short_form(map, pin, snap)) {
    write_short_form(fields, flags, pin, snap);
  } else {
    write_long_form(fields, flags, pin, snap);
  }
  fields.number<kChecksum>(checksum_of(map, asked, {text.data(), fields.end()}));
  if (seals) fields.number<kSealDigits>(seal_of(map, asked, {text.data(), fields.end()}, seal));
  return {text.data(), fields.end()};
}

std::string vouched_for(std::string_view hint) { return voucher() + std::string{hint}; }

// The start's hint stands where a driver's memory would, so take_hint passes over it.
std::string vouched_with_start(std::string_view end, std::string_view start) {
  return vouched_for(end) + kBeforeMemory + vouched_for(start);
}

std::string_view start_hint_in(std::string_view hint) {
  return drop_voucher(hint) ? hint.substr(std::min(hint.find(kBeforeVoucher), hint.size())) : std::string_view{};
}

HintGives take_hint(const Map& map, std::string_view hint, Pin& pin, Snap& snap, Seal seal) {
  if (pin.rule->version < kFirstVersion) return HintGives::kNothing;
  const bool is_vouched_for = drop_voucher(hint);
  if (hint.size() > kShortDigits) hint = hint.substr(0, hint.find(kBeforeMemory));
  const HintGives given = take_one(map, hint, is_vouched_for, seal, pin, snap);
  return given != HintGives::kNothing ? given : take_any_of(map, hint, seal, pin, snap);
}

}  // namespace kestrel::map
