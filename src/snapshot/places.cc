#include "snapshot/places.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/timers.h"

namespace kestrel::snapshot {
namespace {

// A region that usually hears less than this share of what another does has no say in a square's time.
constexpr float kShareWithASay = 0.25F;
// A car sends about 15 fixes a minute. The silence of a few cars in a live fleet, or of passers-by, is no famine.
constexpr float kOneCar = 10;
constexpr float kSeveralCars = 120;
constexpr size_t kSettledMinutes = 5;
constexpr float kShareOfBusiest = 0.05F;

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

// Leaves one for each square, ascending.
void choose(std::vector<Candidate>& all) {
  std::ranges::sort(all, {},
                    [](const Candidate& one) { return std::pair{one.place.square, -one.place.usual_per_minute}; });
  const auto recency = [](const Candidate& one) { return std::tuple{one.as_of, !one.place.undated, -one.silent_ms}; };
  auto out = all.begin();
  for (auto next = all.begin(); next != all.end();) {
    Candidate best = *next;
    const float least = kShareWithASay * best.place.usual_per_minute;
    for (; next != all.end() && next->place.square == best.place.square; ++next) {
      if (next->place.usual_per_minute >= least && recency(*next) > recency(best)) best = *next;
    }
    *out++ = best;
  }
  all.erase(out, all.end());
}

bool is_starved(const Candidate& one) { return one.silent_ms > to_ms(timers::kStarvedAfter); }

Famine find_famine(const std::vector<Candidate>& all) {
  float busiest = 0;
  for (const Candidate& one : all) busiest = std::max(busiest, one.place.usual_per_minute);
  const float least = std::ranges::all_of(all, is_starved) ? kOneCar : kSeveralCars;
  Famine famine;
  for (const Candidate& one : all) {
    const float usual = one.place.usual_per_minute;
    const bool is_passing = one.place.minutes < kSettledMinutes && usual < kShareOfBusiest * busiest;
    if (!is_starved(one) || usual < least || is_passing) continue;
    if (usual > famine.usual_per_minute) famine = {famine.places, one.place.square.centre(), usual, one.silent_ms};
    ++famine.places;
  }
  return famine;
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
                 std::exp2(static_cast<float>(stored.usual(i)) / 4) - 1, stored.minutes(i)};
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
    stored.add_usual(std::lround(4 * std::log2(1 + place.usual_per_minute)));
    stored.add_minutes(place.minutes);
  }
}

// The new region hears another share of each place, so a living place learns its usual volume afresh.
void inherit_places(std::span<const pb::Seal* const> sources, pb::Seal& start) {
  std::vector<Candidate> all;
  for (const pb::Seal* source : sources) {
    const auto behind_start = std::chrono::milliseconds{start.fixes_unix_ms() - source->fixes_unix_ms()};
    append_candidates(*source, Instant{} - behind_start, all);
  }
  choose(all);
  std::vector<SquareFeed> places;
  for (const Candidate& one : all) {
    SquareFeed& place = places.emplace_back(one.place);
    if (one.as_of) place.lag_ms = std::max<int64_t>(to_ms(Instant{} - *one.as_of), 0);
    if (one.silent_ms < to_ms(timers::kStarvedAfter) / 3) place = {place.square, place.lag_ms, place.undated};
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
  std::vector<Candidate> all;
  for (int region = 0; region < manifest.seals_size(); ++region) {
    append_candidates(manifest.seals(region), fixes_as_of[region], all);
  }
  choose(all);
  famine_ = find_famine(all);
  for (const Candidate& one : all) {
    if (!one.as_of) continue;
    squares_.push_back(one.place.square);
    as_of_.push_back(*one.as_of);
  }
}

PlaceIndex::Oldest PlaceIndex::oldest_of(std::span<const Coordinate> points) const {
  Oldest oldest;
  // A matching call's points lie in a few neighbouring squares, and each is looked up once.
  std::array<Square, 16> seen{};
  for (const Coordinate point : points) {
    const Square square = Square::at(point);
    if (std::exchange(seen[(square.row() & 3) * 4 + (square.column() & 3)], square) == square) continue;
    const auto found = std::ranges::lower_bound(squares_, square);
    if (found == squares_.end() || *found != square) {
      oldest.unknown = point;
    } else if (const Instant as_of = as_of_[found - squares_.begin()]; as_of < oldest.as_of) {
      oldest.as_of = as_of;
      oldest.point = point;
    }
  }
  return oldest;
}

}  // namespace kestrel::snapshot
