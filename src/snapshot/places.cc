#include "snapshot/places.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>

#include "base/timers.h"
#include "snapshot/source_dates.h"
#include "snapshot/weights/forecast.h"

namespace kestrel::snapshot {
namespace {

// The silence of a few cars in a live fleet, or of passers-by, is no famine.
constexpr uint32_t kPassersInBusiest = 20;
constexpr uint32_t kTooManyToPass = 2 * SquareFeed::kSeveralDrivers;
// This is a driver's fixes in a minute. Releases up to 0.8.0 store and expect the usual fixes, and phones send one
// every 1 to 4 s.
constexpr double kFixesPerDriver = 30;
// Places with a living feed lie within a round or two of each other.
constexpr int64_t kStaleLagMs = to_ms(2 * timers::kMaxSnapshotPeriod);
// An owner's clock may be this far behind that of the node that took a vendor's file.
constexpr Duration kMostVendorLead = 1s;

struct Candidate {
  SquareFeed place;
  // When its seal was made.
  int64_t silent_ms = 0;
  std::optional<Instant> as_of;
  // A later seal of its region has a newer time for it.
  bool is_outdated = false;
};

void append_candidates(const pb::Seal& seal, std::optional<Instant> newest, const Timeline& timeline,
                       std::vector<Candidate>& all) {
  const Stamp fixes = stamp_from_ms(seal.fixes_stamp_ms());
  for (const SquareFeed& place : places_of(seal)) {
    all.push_back({place, std::max<int64_t>(to_ms(made_at(seal) - fixes), 0) + place.lag_ms});
    if (!newest || place.undated) continue;
    all.back().as_of = *newest - (timeline.earliest(fixes) - timeline.earliest(fixes - 1ms * place.lag_ms));
  }
}

// Shows `visit` each place that has a newer time in the later seal, as the earlier one has it and as the later one
// does. The first is null if the earlier seal lacks it. `places` are the earlier seal's.
void for_each_heard_since(const pb::Seal& earlier, std::span<Candidate> places, const pb::Seal& later,
                          const auto& visit) {
  std::vector<Candidate> since;
  append_candidates(later, std::nullopt, {}, since);
  auto then = places.begin();
  for (const Candidate& now : since) {
    if (now.place.undated) continue;
    while (then != places.end() && then->place.square < now.place.square) ++then;
    if (then == places.end() || then->place.square != now.place.square) {
      visit(nullptr, now);
    } else if (then->place.undated ||
               earlier.fixes_stamp_ms() - then->place.lag_ms < later.fixes_stamp_ms() - now.place.lag_ms) {
      visit(&*then, now);
    }
  }
}

// The forecast's places are those of `all` from `first` on. Those that it lacks are added, with no time.
void mark_outdated(const pb::Seal& forecast, const pb::Seal& live, size_t first, std::vector<Candidate>& all) {
  std::vector<Candidate> lacking;
  for_each_heard_since(forecast, std::span{all}.subspan(first), live, [&](Candidate* then, const Candidate& now) {
    if (then == nullptr) then = &lacking.emplace_back(SquareFeed{.square = now.place.square, .undated = true});
    then->place.usual_drivers = std::max(then->place.usual_drivers, now.place.usual_drivers);
    then->is_outdated = true;
  });
  all.insert(all.end(), lacking.begin(), lacking.end());
}

// The slot that holds a square, or the free one where it would go. A free slot has key 0, which no square on Earth has.
template <typename Slots>
auto& slot_of(Slots& slots, Square square) {
  size_t at = PlaceIndex::home_slot(square, slots.size());
  while (slots[at].square != square && slots[at].square != Square{}) at = at + 1 == slots.size() ? 0 : at + 1;
  return slots[at];
}

bool prevails(const Candidate& one, const Candidate& other) {
  if (one.place.has_old_jam != other.place.has_old_jam) return one.place.has_old_jam;
  const auto recency = [](const Candidate& of) { return std::tuple{of.as_of, !of.place.undated, -of.silent_ms}; };
  if (one.place.has_old_jam || (one.is_outdated && other.is_outdated)) return recency(one) < recency(other);
  return one.is_outdated != other.is_outdated ? one.is_outdated : recency(one) > recency(other);
}

// Leaves one for each square.
void choose(std::vector<Candidate>& all) {
  struct Slot {
    Square square;
    uint32_t most_usual = 0;
    const Candidate* best = nullptr;
  };
  std::vector<Slot> slots(2 * all.size() + 1);
  for (const Candidate& one : all) {
    Slot& slot = slot_of(slots, one.place.square);
    slot = {one.place.square, std::max(slot.most_usual, one.place.usual_drivers)};
  }
  for (const Candidate& one : all) {
    Slot& slot = slot_of(slots, one.place.square);
    // Regions differ by so much only if they have lacked each other's news.
    const bool has_say = one.place.has_old_jam || one.place.usual_drivers >= slot.most_usual / 4;
    if (has_say && (slot.best == nullptr || prevails(one, *slot.best))) slot.best = &one;
  }
  std::erase_if(all, [&](const Candidate& one) { return slot_of(slots, one.place.square).best != &one; });
}

bool is_starved(const Candidate& one) { return one.silent_ms > to_ms(timers::kStarvedAfter); }

uint32_t busiest_of(const std::vector<Candidate>& all) {
  uint32_t busiest = 0;
  for (const Candidate& one : all) busiest = std::max(busiest, one.place.usual_drivers);
  return busiest;
}

bool is_passing(const SquareFeed& place, uint32_t busiest) {
  return place.minutes < SquareFeed::kSettledMinutes && place.usual_drivers < busiest / kPassersInBusiest;
}

// The fewer drivers a place has, the longer it can lack its quorum by chance.
bool may_be_a_lull(const Candidate& one) {
  constexpr int64_t kManyDrivers = 50;
  const uint32_t usual = one.place.usual_drivers;
  return usual < SquareFeed::kSeveralDrivers || usual * one.silent_ms < kManyDrivers * to_ms(timers::kStarvedAfter);
}

Famine find_famine(const std::vector<Candidate>& all, uint32_t busiest) {
  const bool is_everywhere = std::ranges::all_of(all, is_starved);
  Famine famine;
  for (const Candidate& one : all) {
    const uint32_t usual = one.place.usual_drivers;
    if (!is_starved(one) || (usual < kTooManyToPass && is_passing(one.place, busiest))) continue;
    if (one.place.lag_ms == SquareFeed::kNeverMs) continue;
    if (!is_everywhere && may_be_a_lull(one)) continue;
    if (usual >= famine.usual_drivers) famine = {famine.places, one.place.square.centre(), usual, one.silent_ms};
    ++famine.places;
  }
  return famine;
}

uint32_t pack_usual(uint32_t drivers) { return std::lround(4 * std::log2(1 + kFixesPerDriver * drivers)); }
uint32_t unpack_usual(uint32_t packed) { return std::lround((std::exp2(packed / 4.0) - 1) / kFixesPerDriver); }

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
    places[i] = {Square{key += stored.square_steps(i)}, int64_t{stored.lag_ds(i)} * 100,
                 stored.undated(i) || !stored.counts_drivers(), unpack_usual(stored.usual(i)), stored.minutes(i)};
  }
  for (const uint32_t entry : stored.with_old_jam()) {
    if (entry < places.size()) places[entry].has_old_jam = true;
  }
  return places;
}

void set_places(std::span<const SquareFeed> places, pb::Seal& seal) {
  pb::Places& stored = *seal.mutable_places();
  stored.Clear();
  stored.set_counts_drivers(true);
  uint32_t key = 0;
  for (const SquareFeed& place : places) {
    if (place.has_old_jam) stored.add_with_old_jam(stored.square_steps_size());
    stored.add_square_steps(place.square.key - std::exchange(key, place.square.key));
    stored.add_lag_ds(std::min<int64_t>((place.lag_ms + 99) / 100, UINT32_MAX));
    stored.add_undated(place.undated);
    stored.add_usual(pack_usual(place.usual_drivers));
    stored.add_minutes(place.minutes);
  }
}

void set_squares(const std::set<Square>& squares, google::protobuf::RepeatedField<uint32_t>& steps) {
  steps.Clear();
  for (uint32_t last = 0; const Square square : squares) steps.Add(square.key - std::exchange(last, square.key));
}

std::set<Square> squares_in(const google::protobuf::RepeatedField<uint32_t>& steps) {
  std::set<Square> squares;
  for (uint32_t key = 0; const uint32_t step : steps) squares.insert(squares.end(), {key += step});
  return squares;
}

void inherit_places(std::span<const pb::Seal* const> sources, pb::Seal& start, Stamp resumed) {
  std::vector<Candidate> all;
  for (const pb::Seal* source : sources) {
    const auto behind_start = std::chrono::milliseconds{start.fixes_stamp_ms() - source->fixes_stamp_ms()};
    append_candidates(*source, made_at(*source) < resumed ? std::nullopt : std::optional{Instant{} - behind_start}, {},
                      all);
  }
  choose(all);
  std::ranges::sort(all, {}, [](const Candidate& one) { return one.place.square; });
  std::vector<SquareFeed> places;
  for (const Candidate& one : all) {
    SquareFeed& place = places.emplace_back(one.place);
    place.undated = !one.as_of;
    if (one.as_of) place.lag_ms = std::max<int64_t>(to_ms(Instant{} - *one.as_of), 0);
  }
  set_places(places, start);
}

bool has_feed_returned(const pb::Seal& earlier, const pb::Seal& later) {
  std::vector<Candidate> places;
  append_candidates(earlier, std::nullopt, {}, places);
  bool has_returned = false;
  for_each_heard_since(earlier, places, later, [&](const Candidate* then, const Candidate& now) {
    if (now.place.usual_drivers < SquareFeed::kSeveralDrivers || is_starved(now)) return;
    has_returned |= then == nullptr || then->place.undated || (is_starved(*then) && !may_be_a_lull(*then));
  });
  return has_returned;
}

std::string Famine::describe() const {
  if (places == 0) return {};
  return fmt::format(
      "the probe feed has stopped, collapsed or is late in {} squares of 3 km; the busiest, at {:.3f},{:.3f}, usually "
      "has {} drivers, and its traffic is {} s old; if the fleet has shrunk for good, set --usual-drivers",
      places, centre.lon(), centre.lat(), usual_drivers, silent_ms / 1000);
}

PlaceIndex::PlaceIndex(const pb::Manifest& manifest, std::span<const std::optional<Instant>> fixes_as_of,
                       Profile profile, const pb::Manifest* live)
    : timeline_(timeline_of(manifest.timeline())) {
  size_t count = 0;
  for (const pb::Seal& seal : manifest.seals())
    count += profile_of(seal) == profile ? seal.places().square_steps_size() : 0;
  std::vector<Candidate> all;
  all.reserve(count);
  for (int region = 0; region < manifest.seals_size(); ++region) {
    if (profile_of(manifest.seals(region)) != profile) continue;
    const size_t first = all.size();
    append_candidates(manifest.seals(region), fixes_as_of[region], timeline_, all);
    if (live != nullptr) mark_outdated(manifest.seals(region), live->seals(region), first, all);
  }
  choose(all);
  const uint32_t busiest = busiest_of(all);
  famine_ = find_famine(all, busiest);
  std::vector<Candidate> later = all;
  for (Candidate& one : later) one.silent_ms += to_ms(timers::kMaxSnapshotPeriod);
  may_soon_starve_ = find_famine(later, busiest).places > 0;
  slots_.resize(2 * all.size() + 1);
  for (const Candidate& one : all) newest_ = std::max(newest_, one.as_of.value_or(newest_));
  for (const Candidate& one : all) {
    const SquareFeed& place = one.place;
    const bool is_busy =
        place.has_old_jam || (place.usual_drivers >= SquareFeed::kSeveralDrivers && !is_passing(place, busiest));
    if (place.has_old_jam) with_old_jam_.push_back(place.square);
    slot_of(slots_, place.square) = {place.square, one.as_of ? lag_behind(newest_, *one.as_of) : kUndated, is_busy};
  }
  std::ranges::sort(with_old_jam_);
  newest_of_all_ = newest_;
  list_stale();
  list_history(manifest, profile);
}

void PlaceIndex::list_history(const pb::Manifest& manifest, Profile profile) {
  for (const pb::Seal& seal : manifest.seals()) {
    if (profile_of(seal) != profile || !is_in_use(seal.week(), seal.made_unix_ms())) continue;
    if (seal.week().square_steps().empty()) return with_history_.clear();
    for (uint32_t key = 0; const uint32_t step : seal.week().square_steps()) with_history_.push_back({key += step});
  }
  std::ranges::sort(with_history_);
}

std::optional<Coordinate> PlaceIndex::without_history(std::span<const Coordinate> points) const {
  constexpr int kNearby = 2;
  const auto is_known = [this](Coordinate point) {
    for (const int row : {0, -1, 1, -kNearby, kNearby}) {
      const auto next = std::ranges::lower_bound(with_history_, Square::at(point).moved(row, -kNearby));
      if (next != with_history_.end() && *next <= Square::at(point).moved(row, kNearby)) return true;
    }
    return false;
  };
  const auto found = with_history_.empty() ? points.end() : std::ranges::find_if_not(points, is_known);
  return found == points.end() ? std::nullopt : std::optional{*found};
}

uint32_t PlaceIndex::lag_behind(Instant newest, Instant as_of) {
  return std::min<int64_t>(std::chrono::ceil<std::chrono::milliseconds>(newest - as_of).count(), kUndated - 1);
}

uint32_t PlaceIndex::lag_ms_of(Square square) const {
  if (const auto vendor = vendors_.find(square); vendor != vendors_.end())
    return lag_behind(newest_of_all_, vendor->second.as_of);
  const uint32_t lag_ms = slot_of(slots_, square).lag_ms;
  return lag_ms == kUndated ? kUndated : lag_behind(newest_of_all_, newest_ - std::chrono::milliseconds{lag_ms});
}

uint32_t PlaceIndex::lag_ms_at(Coordinate point) const {
  const uint32_t lag_ms = lag_ms_of(Square::at(point));
  return lag_ms == kUndated ? 0 : lag_ms;
}

void PlaceIndex::list_stale() {
  stale_.clear();
  by_vendor_.clear();
  undated_.clear();
  for (const Slot& slot : slots_) {
    if (slot.is_busy == 0) continue;
    const uint32_t lag_ms = lag_ms_of(slot.square);
    if (lag_ms > kStaleLagMs || std::ranges::binary_search(with_old_jam_, slot.square))
      (lag_ms == kUndated ? undated_ : stale_)[slot.square.row()].push_back({slot.square, lag_ms});
    if (vendors_.contains(slot.square)) by_vendor_[slot.square.row()].push_back({slot.square, std::max(lag_ms, 1U)});
  }
  for (StaleRows* rows : {&stale_, &by_vendor_}) {
    for (auto& [row, places] : *rows) std::ranges::stable_sort(places, std::greater{}, &Stale::lag_ms);
  }
}

void PlaceIndex::add_vendors(const pb::Manifest& manifest, std::span<const std::optional<Instant>> made,
                             Profile profile) {
  if (std::ranges::all_of(manifest.seals(), [](const pb::Seal& seal) { return seal.vendors().empty(); })) return;
  std::vector<std::pair<SourceDates, Instant>> sources;
  std::set<Square> kept{with_old_jam_.begin(), with_old_jam_.end()};
  for (int region = 0; region < manifest.seals_size(); ++region) {
    if (profile_of(manifest.seals(region)) != profile) continue;
    SourceDates dates = SourceDates::of(manifest.seals(region));
    kept.merge(dates.kept_by_probes());
    if (made[region]) sources.emplace_back(std::move(dates), *made[region]);
  }
  for (const auto& [dates, sealed] : sources) {
    for (const SourceDates::Vendor& vendor : dates.vendors) {
      // Such a date is by another calendar, as when 0.10.0 restored the file from a backup.
      if (vendor.measured > dates.made + kMostVendorLead) continue;
      const Instant as_of = sealed - std::max(dates.made - timeline_.earliest(vendor.measured), 0ms);
      for (const Square square : vendor.squares) {
        const uint32_t lag_ms = slot_of(slots_, square).lag_ms;
        const bool has_probes = lag_ms != kUndated && newest_ - std::chrono::milliseconds{lag_ms} >
                                                          std::min(as_of, sealed - timers::kOldestUnmarked);
        // The oldest file in use dates a square, so if the probes prevail over one, they prevail over all.
        if (has_probes) kept.insert(square);
        Vendor& known = vendors_[square];
        known.as_of = std::min(known.as_of, as_of);
        known.names.push_back(vendor.name);
      }
    }
  }
  std::erase_if(vendors_, [&](const auto& one) { return kept.contains(one.first); });
  for (const auto& [square, vendor] : vendors_) newest_of_all_ = std::max(newest_of_all_, vendor.as_of);
  if (has_vendors()) list_stale();
}

void PlaceIndex::name_vendors(std::span<const Coordinate> points, v1::Snapshot& citation) const {
  for (const Coordinate point : points) {
    const auto found = vendors_.find(Square::at(point));
    if (found == vendors_.end()) continue;
    for (const std::string& name : found->second.names) {
      if (std::ranges::count(citation.vendors(), name) == 0) citation.add_vendors(name);
    }
  }
}

std::optional<Square> PlaceIndex::oldest_near(const StaleRows& places, Coordinate point, double distance_m,
                                              uint32_t lag_ms, const std::function<bool(Square)>& counts) {
  constexpr int kColumns = static_cast<int>(360e7 / (1 << Square::kUnitBits));
  const Square middle = Square::at(point);
  const int rows = static_cast<int>(std::min(distance_m / Square::kHeightM, 10'000.0)) + 1;
  const double narrowest =
      std::cos(std::min(std::abs(middle.row()) + rows + 1, kColumns / 4) * 2 * std::numbers::pi / kColumns);
  const double columns = rows / narrowest + 1;
  std::optional<Square> oldest;
  for (auto row = places.lower_bound(middle.row() - rows); row != places.end() && row->first <= middle.row() + rows;
       ++row) {
    for (const Stale& place : row->second) {
      if (place.lag_ms <= lag_ms) break;
      const int apart = std::abs(place.square.column() - middle.column());
      if (std::min(apart, kColumns - apart) > columns) continue;
      if (place.square.distance_m(point) > distance_m || !counts(place.square)) continue;
      oldest = place.square;
      lag_ms = place.lag_ms;
    }
  }
  return oldest;
}

PlaceIndex::Oldest PlaceIndex::oldest_of(std::span<const Coordinate> points, std::span<const Coordinate> passed) const {
  Oldest oldest;
  Oldest by_vendors;
  int64_t most_lag_ms = -1;
  const auto count = [&](Coordinate point, const Slot& slot) {
    if (has_vendors() && vendors_.contains(Square::at(point))) [[unlikely]] {
      const Instant as_of = vendors_.at(Square::at(point)).as_of;
      if (as_of < by_vendors.as_of) by_vendors = {as_of, point};
    } else if (slot.lag_ms == kUndated) {
      oldest.unknown = point;
    } else if (slot.lag_ms > most_lag_ms) {
      most_lag_ms = slot.lag_ms;
      oldest.point = point;
    }
  };
  for (const Coordinate point : points) count(point, slot_of(slots_, Square::at(point)));
  for (const Coordinate point : passed) {
    if (const Slot& slot = slot_of(slots_, Square::at(point)); slot.is_busy != 0) count(point, slot);
  }
  if (most_lag_ms >= 0) oldest.as_of = newest_ - std::chrono::milliseconds{most_lag_ms};
  return by_vendors.as_of < oldest.as_of ? Oldest{by_vendors.as_of, by_vendors.point, oldest.unknown} : oldest;
}

}  // namespace kestrel::snapshot
