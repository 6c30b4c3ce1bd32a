// A hint is a row of numbers in base 64, lowest digit first:
//
//   flags [trail heading road] [asked_about] [east north distance position...] checksum [~ memory checksum]
#include "map/placing/hints.h"

#include <bit>
#include <random>

#include "base/hash.h"
#include "base/text.h"
#include "map/barriers.h"
#include "map/geometry.h"
#include "map/paging/pager.h"
#include "map/placing/digits.h"

namespace kestrel::map {
namespace {

using digits::append;
using digits::bias;
using digits::kPosition;
using digits::kWord;
using digits::Reader;

// Of placing. A hint holds under the later ones too, unless its point has `curb`, whose rule has changed.
constexpr uint32_t kFirstVersion = 4;

enum Flag : uint8_t { kHasTrail = 1, kHasAsked = 2, kFitsCar = 4, kFitsPickup = 8, kKnowsRestrictions = 16 };

// The digits of each kind of number.
constexpr size_t kFlags = 1;
constexpr size_t kEast = 5;
constexpr size_t kNorth = 4;
constexpr size_t kChecksum = 8;

constexpr uint32_t kNoHeading = UINT32_MAX;

uint32_t heading_word(const Pin& pin) { return pin.heading ? std::bit_cast<uint32_t>(*pin.heading) : kNoHeading; }

uint64_t checksum_of(const Map& map, const Pin& asked, std::string_view fields) {
  // Versions 4 and 5 place a point alike unless it has `curb`, so they share their other hints.
  const uint32_t version = asked.curb || asked.rule->version > 5 ? asked.rule->version : kFirstVersion;
  uint64_t seed =
      hash64(map.id(), uint64_t{static_cast<uint8_t>(map.profile())} << 32 | version << 1 | uint32_t{asked.curb});
  seed = mix64(seed ^ std::bit_cast<uint64_t>(asked.place));
  seed = mix64(seed ^ (uint64_t{heading_word(asked)} << 32 | std::bit_cast<uint32_t>(asked.radius_m)));
  return mix64(seed ^ hash64(fields)) >> (64 - 6 * kChecksum);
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

// No caller can know it.
const std::string& voucher() {
  static const std::string kText = [] {
    std::string text = "!";
    for (std::random_device random; text.size() < 24;) append(text, kWord - 1, random());
    return text;
  }();
  return kText;
}

// A snap that this wrongly refuses is only searched for again.
bool is_as_near_as_it_says(const Map& map, const Pin& pin, const Snap& snap) {
  // The positions at a junction lie some metres apart.
  constexpr double kSlackM = 25;
  const auto is_near = [&](Coordinate place) { return distance_m(pin.place, place) <= snap.distance_m + kSlackM; };
  return snap.distance_m <= pin.radius_m + kSlackM && is_near(snap.place) &&
         std::ranges::all_of(snap.positions(), [&](Position at) {
           return has_road_of(map, at.segment) && is_near(pose_at(map, at).place);
         });
}

bool read_trail(const Map& map, Reader& fields, bool is_vouched_for, Pin& pin) {
  const uint32_t trail = fields.word(), word = fields.word();
  const Position road = fields.position();
  const auto heading = word == kNoHeading ? std::nullopt : std::optional{std::bit_cast<float>(word)};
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

HintGives take_any_of(const Map& map, std::string_view joined, Pin& pin, Snap& snap) {
  if (const size_t joins = std::ranges::count(joined, kBetweenHints); joins == 0 || joins >= kProfiles.size())
    return HintGives::kNothing;
  for (const std::string_view hint : split(joined, kBetweenHints)) {
    if (const HintGives given = take_hint(map, hint, pin, snap); given != HintGives::kNothing) return given;
  }
  return HintGives::kNothing;
}

}  // namespace

bool has_road_of(const Map& map, SegmentId id) {
  return map.pager() == nullptr || map.pager()->has_all() || map.pager()->ask(std::array{id});
}

void append_memory(const Map& map, std::string_view memory, std::string& hint) {
  if (hint.empty() || memory.empty()) return;
  (hint += kBeforeMemory) += memory;
  append(hint, kChecksum, memory_checksum_of(map, hint));
}

std::string_view memory_in(const Map& map, std::string_view hint) {
  if (hint.starts_with(voucher())) hint.remove_prefix(voucher().size());
  if (hint.size() <= kChecksum) return {};
  const std::string_view text = hint.substr(0, hint.size() - kChecksum);
  const size_t mark = text.find(kBeforeMemory);
  if (mark == std::string_view::npos) return {};
  std::string checksum;
  append(checksum, kChecksum, memory_checksum_of(map, text));
  return hint.ends_with(checksum) ? text.substr(mark + 1) : std::string_view{};
}

std::string with_checksum(const Map& map, const Pin& asked, std::string fields) {
  append(fields, kChecksum, checksum_of(map, asked, fields));
  return fields;
}

std::string hint_for(const Map& map, const Pin& asked, const Pin& pin, const Snap& snap) {
  if (!snap.placed() || pin.rule->version < kFirstVersion) return {};
  const uint32_t roles = is_as_without_barriers(map, pin, snap) ? roles_that_fit(pin, snap) : 0;
  const bool has_asked = roles != 0 && !snap.asked_about.empty();
  std::string text;
  text.reserve(64 + kPosition * snap.count);
  const uint32_t of_trail = kHasTrail | (pin.rule->version >= 5 ? kKnowsRestrictions : 0);
  append(text, kFlags, roles | (pin.trail != 0 ? of_trail : 0) | (has_asked ? kHasAsked : 0));
  if (pin.trail != 0) {
    append(text, kWord, pin.trail);
    append(text, kWord, heading_word(pin));
    append(text, pin.road);
  }
  if (has_asked) {
    append(text, kWord, snap.asked_about.first.value);
    append(text, kWord, snap.asked_about.last.value);
  }
  if (roles != 0) {
    append(text, kEast, wrap_x(int64_t{snap.place.x} - pin.place.x) + bias(kEast));
    append(text, kNorth, snap.place.y - pin.place.y + bias(kNorth));
    append(text, kWord, std::bit_cast<uint32_t>(snap.distance_m));
    for (const Position at : snap.positions()) append(text, at);
  }
  return with_checksum(map, asked, std::move(text));
}

std::string vouched_for(std::string_view hint) { return voucher() + std::string{hint}; }

HintGives take_hint(const Map& map, std::string_view hint, Pin& pin, Snap& snap) {
  const bool is_vouched_for = hint.starts_with(voucher());
  if (is_vouched_for) hint.remove_prefix(voucher().size());
  hint = hint.substr(0, hint.find(kBeforeMemory));
  if (hint.size() <= kChecksum || pin.rule->version < kFirstVersion) return HintGives::kNothing;
  const std::string_view text = hint.substr(0, hint.size() - kChecksum);
  if (Reader{hint.substr(text.size())}.number<kChecksum>() != checksum_of(map, pin, text))
    return take_any_of(map, hint, pin, snap);

  Reader fields{text};
  const uint64_t flags = fields.number<kFlags>();
  if (pin.trail != 0 && pin.rule->version >= 5 && (flags & kKnowsRestrictions) == 0) return HintGives::kNothing;
  if ((flags & kHasTrail) != 0 ? !read_trail(map, fields, is_vouched_for, pin) : pin.trail != 0)
    return HintGives::kNothing;
  if ((flags & (pin.is_car() ? kFitsCar : kFitsPickup)) == 0) return HintGives::kPin;
  IdRange<SegmentId>& asked = snap.asked_about = {};
  if ((flags & kHasAsked) != 0) asked = {SegmentId{fields.word()}, SegmentId{fields.word()}};
  const bool holds = asked.first <= asked.last && asked.last <= map.segments().last && read_place(fields, pin, snap) &&
                     read_positions(map, fields, pin, snap) && is_as_without_barriers(map, pin, snap) &&
                     (is_vouched_for || is_as_near_as_it_says(map, pin, snap));
  return holds ? HintGives::kPinAndSnap : HintGives::kPin;
}

}  // namespace kestrel::map
