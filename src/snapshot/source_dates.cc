#include "snapshot/source_dates.h"

#include <algorithm>

#include "base/timers.h"
#include "snapshot/places.h"

namespace kestrel::snapshot {

SourceDates SourceDates::of(const pb::Seal& seal) {
  SourceDates dates{.made = made_at(seal),
                    .complete = seal.complete_stamp_ms() != 0 ? stamp_from_ms(seal.complete_stamp_ms()) : made_at(seal),
                    .jam_age_ms = seal.places().jam_age_ms(),
                    .yielded = squares_in(seal.yielded_square_steps())};
  const bool is_misdated = stamp_from_ms(seal.fixes_stamp_ms()) > dates.made + kMostAhead;
  for (SquareFeed place : places_of(seal)) {
    place.undated |= is_misdated;
    dates.probes.insert(dates.probes.end(),
                        {place.square, {place, stamp_from_ms(seal.fixes_stamp_ms() - place.lag_ms)}});
  }
  for (const pb::VendorPlaces& vendor : seal.vendors())
    dates.vendors.push_back({vendor.vendor(), stamp_from_ms(vendor.stamp_ms()), squares_in(vendor.square_steps())});
  return dates;
}

void SourceDates::store_in(pb::Seal& seal) const {
  Stamp newest;
  for (const auto& [square, one] : probes) {
    if (!one.place.undated) newest = std::max(newest, std::min(one.heard, made));
  }
  std::vector<SquareFeed> places;
  for (const auto& [square, one] : probes)
    places.emplace_back(one.place).lag_ms = one.place.undated ? 0 : std::max<int64_t>(to_ms(newest - one.heard), 0);
  seal.set_fixes_stamp_ms(to_ms(newest));
  set_places(places, seal);
  seal.mutable_places()->set_jam_age_ms(std::min<int64_t>(jam_age_ms, UINT32_MAX));
  seal.clear_vendors();
  for (const Vendor& vendor : vendors) {
    pb::VendorPlaces& stored = *seal.add_vendors();
    stored.set_vendor(vendor.name);
    stored.set_stamp_ms(to_ms(vendor.measured));
    set_squares(vendor.squares, *stored.mutable_square_steps());
  }
  set_squares(yielded, *seal.mutable_yielded_square_steps());
}

void SourceDates::undate() {
  for (auto& [square, one] : probes) one.place.undated = true;
  for (Vendor& vendor : vendors) vendor = {vendor.name, kUnknownAge};
  is_of_earlier_run = true;
}

bool SourceDates::has_dated_probes() const {
  return std::ranges::any_of(probes, [](const auto& one) { return !one.second.place.undated; });
}

std::set<Square> SourceDates::vendors_squares() const {
  std::set<Square> squares;
  for (const Vendor& vendor : vendors) squares.insert(vendor.squares.begin(), vendor.squares.end());
  return squares;
}

std::set<Square> SourceDates::kept_by_probes() const {
  const std::set<Square> of_vendors = vendors_squares();
  std::set<Square> squares;
  for (const auto& [square, one] : probes) {
    const bool has_vendor = of_vendors.contains(square) || yielded.contains(square);
    const bool gave_way = has_vendor && (one.place.undated || made - one.heard > timers::kOldestSealed);
    if (one.place.lag_ms != SquareFeed::kNeverMs && !gave_way) squares.insert(squares.end(), square);
  }
  return squares;
}

void set_vendors(std::span<const pb::VendorPlaces> vendors, std::set<Square> yielded, pb::Seal& seal) {
  if (vendors.empty() && yielded.empty()) return;
  const SourceDates dates = SourceDates::of(seal);
  const auto may_have_speeds = [&](Square square) {
    const auto found = dates.probes.find(square);
    return found != dates.probes.end() && found->second.place.undated &&
           dates.made - found->second.heard <= timers::kOldestUnmarked;
  };
  for (const pb::VendorPlaces& vendor : vendors) {
    std::set<Square> squares = squares_in(vendor.square_steps());
    std::erase_if(squares, may_have_speeds);
    set_squares(squares, *(*seal.add_vendors() = vendor).mutable_square_steps());
  }
  std::erase_if(yielded, may_have_speeds);
  set_squares(yielded, *seal.mutable_yielded_square_steps());
}

void share_vendors_squares(std::span<pb::SealRequest> requests) {
  ByProfile<std::set<Square>> all;
  for (const pb::SealRequest& request : requests) {
    for (const pb::VendorPlaces& vendor : request.previous().vendors())
      all[profile_of(request.previous())].merge(squares_in(vendor.square_steps()));
  }
  for (const Profile profile : kProfiles) {
    if (row_of(profile).uses(TrafficSource::kCars)) all[profile].merge(std::set{all[Profile::kCar]});
  }
  for (pb::SealRequest& request : requests) {
    const std::set<Square>& covered = all[profile_of(request.previous())];
    if (covered.empty()) continue;
    std::set<Square> squares;
    for (const SquareFeed& place : places_of(request.previous())) {
      if (covered.contains(place.square)) squares.insert(place.square);
    }
    set_squares(squares, *request.mutable_vendor_square_steps());
  }
}

void inherit_vendors_squares(std::span<const pb::Seal* const> sources, pb::SealRequest& request) {
  std::set<Square> squares;
  for (const pb::Seal* source : sources) squares.merge(squares_in(source->yielded_square_steps()));
  set_squares(squares, *request.mutable_vendor_square_steps());
}

}  // namespace kestrel::snapshot
