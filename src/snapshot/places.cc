#include "snapshot/places.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/timers.h"

namespace kestrel::snapshot {
namespace {

// A region that usually hears less than this share of what another does has no say in a square's time.
constexpr float kShareWithASay = 0.25F;
// The silence of a few cars in a live fleet, or of passers-by, is no famine.
constexpr size_t kSettledMinutes = 5;
constexpr float kShareOfBusiest = 0.05F;
constexpr float kTooManyToPass = 2 * SquareFeed::kSeveralCars;
// Places with a living feed lie within a round or two of each other.
constexpr int64_t kStaleLagMs = to_ms(2 * timers::kMaxSnapshotPeriod);

struct Candidate {
  SquareFeed place;
  // By the calendar, when its seal was made.
  int64_t silent_ms = 0;
  std::optional<Instant> as_of;
};

void append_candidates(const pb::Seal& seal, std::optional<Instant> newest, std::vector<Candidate>& all) {
  for (const SquareFeed& place : places_of(seal)) {
    all.push_back({place, std::max<int64_t>(seal.made_unix_ms() - seal.fixes_unix_ms(), 0) + place.lag_ms});
    if (newest && !place.undated) all.back().as_of = *newest - std::chrono::milliseconds{place.lag_ms};
  }
}

// The slot that holds a square, or the free one where it would go. A free slot has key 0, which no square on Earth has.
template <typename Slots>
auto& slot_of(Slots& slots, Square square) {
  size_t at = uint64_t{square.key * 0x9E3779B1U} * slots.size() >> 32;
  while (slots[at].square != square && slots[at].square != Square{}) at = at + 1 == slots.size() ? 0 : at + 1;
  return slots[at];
}

// Leaves one for each square.
void choose(std::vector<Candidate>& all) {
  struct Slot {
    Square square;
    float most_usual = 0;
    const Candidate* best = nullptr;
  };
  std::vector<Slot> slots(2 * all.size() + 1);
  for (const Candidate& one : all) {
    Slot& slot = slot_of(slots, one.place.square);
    // With no minutes a volume is inherited, and its region may hear far less.
    slot = {one.place.square, std::max(slot.most_usual, one.place.minutes > 0 ? one.place.usual_per_minute : 0)};
  }
  const auto recency = [](const Candidate& one) { return std::tuple{one.as_of, !one.place.undated, -one.silent_ms}; };
  for (const Candidate& one : all) {
    Slot& slot = slot_of(slots, one.place.square);
    const bool has_say = one.place.usual_per_minute >= kShareWithASay * slot.most_usual;
    if (has_say && (slot.best == nullptr || recency(one) > recency(*slot.best))) slot.best = &one;
  }
  std::erase_if(all, [&](const Candidate& one) { return slot_of(slots, one.place.square).best != &one; });
}

bool is_starved(const Candidate& one) { return one.silent_ms > to_ms(timers::kStarvedAfter); }

float busiest_of(const std::vector<Candidate>& all) {
  float busiest = 0;
  for (const Candidate& one : all) busiest = std::max(busiest, one.place.usual_per_minute);
  return busiest;
}

bool is_passing(const SquareFeed& place, float busiest) {
  return place.minutes < kSettledMinutes && place.usual_per_minute < kShareOfBusiest * busiest;
}

Famine find_famine(const std::vector<Candidate>& all, float busiest) {
  const float least = std::ranges::all_of(all, is_starved) ? SquareFeed::kOneCar : SquareFeed::kSeveralCars;
  Famine famine;
  for (const Candidate& one : all) {
    const float usual = one.place.usual_per_minute;
    if (!is_starved(one) || usual < least || (usual < kTooManyToPass && is_passing(one.place, busiest))) continue;
    if (usual > famine.usual_per_minute) famine = {famine.places, one.place.square.centre(), usual, one.silent_ms};
    ++famine.places;
  }
  return famine;
}

uint32_t pack_volume(float per_minute) { return std::lround(4 * std::log2(1 + per_minute)); }
float unpack_volume(uint32_t packed) { return std::exp2(static_cast<float>(packed) / 4) - 1; }

SquareFeed::Doubt doubt_of(const pb::Places::Doubt& stored) {
  const pb::Places::Doubt::Held& held = stored.held();
  return {unpack_volume(stored.timely()),
          unpack_volume(stored.steady()),
          static_cast<float>(stored.awaited_s()),
          static_cast<float>(stored.first_s()),
          {held.above_per_minute(), held.fixes(), held.cars(), held.lasted_s(), held.ago_s()}};
}

void add_doubt(const SquareFeed::Doubt& doubt, pb::Places& places) {
  pb::Places::Doubt& stored = *places.add_doubts();
  stored.set_entry(places.minutes_size() - 1);
  stored.set_timely(pack_volume(doubt.timely_per_minute));
  stored.set_steady(pack_volume(doubt.steady_per_minute));
  stored.set_awaited_s(std::lround(doubt.awaited_s));
  stored.set_first_s(std::lround(doubt.first_s));
  if (doubt.held.fixes == 0) return;
  pb::Places::Doubt::Held& held = *stored.mutable_held();
  held.set_above_per_minute(doubt.held.above_per_minute);
  held.set_fixes(doubt.held.fixes);
  held.set_cars(doubt.held.cars);
  held.set_lasted_s(doubt.held.lasted_s);
  held.set_ago_s(doubt.held.ago_s);
}

}  // namespace

std::vector<SquareFeed> places_of(const pb::Seal& seal) {
  const pb::Places& stored = seal.places();
  const int count = stored.square_steps_size();
  for (const int size : {stored.lag_ds_size(), stored.undated_size(), stored.usual_size(), stored.minutes_size()}) {
    if (size != count) return {};
  }
  std::vector<SquareFeed> places(count);
  uint32_t key = 0;
  for (int i = 0; i < count; ++i) {
    places[i] = {Square{key += stored.square_steps(i)}, int64_t{stored.lag_ds(i)} * 100, stored.undated(i),
                 unpack_volume(stored.usual(i)), stored.minutes(i)};
  }
  for (const pb::Places::Rise& rise : stored.rises()) {
    if (rise.entry() >= places.size()) continue;
    places[rise.entry()].rise = {static_cast<float>(rise.per_minute()), static_cast<float>(rise.lasted_s()),
                                 static_cast<float>(rise.ago_s())};
  }
  for (const pb::Places::Doubt& doubt : stored.doubts()) {
    if (doubt.entry() < places.size()) places[doubt.entry()].doubt = doubt_of(doubt);
  }
  return places;
}

void set_places(std::span<const SquareFeed> places, pb::Seal& seal) {
  pb::Places& stored = *seal.mutable_places();
  stored.Clear();
  uint32_t key = 0;
  for (const SquareFeed& place : places) {
    stored.add_square_steps(place.square.key - std::exchange(key, place.square.key));
    stored.add_lag_ds(std::min<int64_t>((place.lag_ms + 99) / 100, UINT32_MAX));
    stored.add_undated(place.undated);
    stored.add_usual(pack_volume(place.usual_per_minute));
    stored.add_minutes(place.minutes);
    if (place.doubt) add_doubt(*place.doubt, stored);
    if (place.rise.lasted_s == 0) continue;
    pb::Places::Rise& rise = *stored.add_rises();
    rise.set_entry(stored.minutes_size() - 1);
    rise.set_per_minute(std::lround(place.rise.per_minute));
    rise.set_lasted_s(std::lround(place.rise.lasted_s));
    rise.set_ago_s(std::lround(place.rise.ago_s));
  }
}

// At its edges the new region hears another share of each place. A living place there learns its usual volume afresh,
// up to what it was.
void inherit_places(std::span<const pb::Seal* const> sources, const std::function<bool(Square)>& gets_all,
                    pb::Seal& start) {
  std::map<Square, bool> known;
  const auto is_inside = [&](Square square) {
    for (int near = 0; near < 9; ++near) {
      const auto [entry, is_new] = known.try_emplace(square.moved(near / 3 - 1, near % 3 - 1));
      if (is_new) entry->second = gets_all(entry->first);
      if (!entry->second) return false;
    }
    return true;
  };
  std::vector<Candidate> all;
  for (const pb::Seal* source : sources) {
    const auto behind_start = std::chrono::milliseconds{start.fixes_unix_ms() - source->fixes_unix_ms()};
    append_candidates(*source, Instant{} - behind_start, all);
  }
  choose(all);
  std::ranges::sort(all, {}, [](const Candidate& one) { return one.place.square; });
  std::vector<SquareFeed> places;
  for (const Candidate& one : all) {
    SquareFeed& place = places.emplace_back(one.place);
    if (one.as_of) place.lag_ms = std::max<int64_t>(to_ms(Instant{} - *one.as_of), 0);
    if (one.silent_ms >= to_ms(timers::kStarvedAfter) / 3 || is_inside(place.square)) continue;
    place.minutes = 0;
    place.rise = {};
    place.doubt.reset();
  }
  set_places(places, start);
}

std::string Famine::describe() const {
  if (places == 0) return {};
  return fmt::format(
      "the probe feed has stopped, collapsed or is late in {} squares of 3 km; the busiest, at {:.3f},{:.3f}, usually "
      "hears {:.0f} probes a minute, and its traffic is {} s old",
      places, centre.lon(), centre.lat(), usual_per_minute, silent_ms / 1000);
}

PlaceIndex::PlaceIndex(const pb::Manifest& manifest, std::span<const std::optional<Instant>> fixes_as_of) {
  size_t count = 0;
  for (const pb::Seal& seal : manifest.seals()) count += seal.places().square_steps_size();
  std::vector<Candidate> all;
  all.reserve(count);
  for (int region = 0; region < manifest.seals_size(); ++region) {
    append_candidates(manifest.seals(region), fixes_as_of[region], all);
  }
  choose(all);
  const float busiest = busiest_of(all);
  famine_ = find_famine(all, busiest);
  slots_.resize(2 * all.size() + 1);
  for (const Candidate& one : all) newest_ = std::max(newest_, one.as_of.value_or(newest_));
  for (const Candidate& one : all) {
    if (!one.as_of) continue;
    const int64_t lag_ms = std::chrono::ceil<std::chrono::milliseconds>(newest_ - *one.as_of).count();
    const bool is_busy = one.place.usual_per_minute >= SquareFeed::kSeveralCars && !is_passing(one.place, busiest);
    if (is_busy && lag_ms > kStaleLagMs) stale_.push_back(one.place.square);
    slot_of(slots_, one.place.square) = {one.place.square, static_cast<uint32_t>(std::min<int64_t>(lag_ms, INT32_MAX)),
                                         is_busy};
  }
  std::ranges::sort(stale_);
}

std::vector<Square> PlaceIndex::stale_near(Coordinate point, double distance_m) const {
  const Square middle = Square::at(point);
  const int rows = static_cast<int>(std::min(distance_m / Square::kHeightM, 10'000.0)) + 1;
  const auto first = std::ranges::lower_bound(stale_, middle.row() - rows, {}, &Square::row);
  const auto last = std::ranges::upper_bound(stale_, middle.row() + rows, {}, &Square::row);
  std::vector<Square> near;
  std::copy_if(first, last, std::back_inserter(near),
               [&](Square square) { return square.distance_m(point) <= distance_m; });
  std::ranges::sort(near, std::greater{}, [&](Square square) { return uint32_t{slot_of(slots_, square).lag_ms}; });
  return near;
}

PlaceIndex::Oldest PlaceIndex::oldest_of(std::span<const Coordinate> points, std::span<const Coordinate> passed) const {
  Oldest oldest;
  int64_t most_lag_ms = -1;
  for (const Coordinate point : points) {
    const Slot& slot = slot_of(slots_, Square::at(point));
    if (slot.square == Square{}) {
      oldest.unknown = point;
    } else if (slot.lag_ms > most_lag_ms) {
      most_lag_ms = slot.lag_ms;
      oldest.point = point;
    }
  }
  for (const Coordinate point : passed) {
    const Slot& slot = slot_of(slots_, Square::at(point));
    if (slot.is_busy == 0 || slot.lag_ms <= most_lag_ms) continue;
    most_lag_ms = slot.lag_ms;
    oldest.point = point;
  }
  if (most_lag_ms >= 0) oldest.as_of = newest_ - std::chrono::milliseconds{most_lag_ms};
  return oldest;
}

}  // namespace kestrel::snapshot
