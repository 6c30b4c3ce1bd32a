#include "snapshot/vendor_cover.h"

#include <algorithm>

namespace kestrel::snapshot {
namespace {

std::set<Square> squares_of(const pb::VendorPlaces& vendor) {
  std::set<Square> squares;
  for (uint32_t key = 0; const uint32_t step : vendor.square_steps()) squares.insert(squares.end(), {key += step});
  return squares;
}

}  // namespace

VendorCover::VendorCover(const pb::Manifest& manifest, Profile profile) {
  if (std::ranges::all_of(manifest.seals(), [](const pb::Seal& seal) { return seal.vendors().empty(); })) return;
  for (const pb::Seal& seal : manifest.seals()) {
    if (profile_of(seal) != profile) continue;
    std::set<Square> covered;
    for (const pb::VendorPlaces& vendor : seal.vendors()) covered.merge(squares_of(vendor));
    for (const SquareFeed& place : places_of(seal)) {
      if (place.lag_ms != SquareFeed::kNeverMs && !covered.contains(place.square)) kept_by_probes_.insert(place.square);
    }
  }
}

pb::Seal VendorCover::trim(const pb::Seal& seal) const {
  pb::Seal trimmed;
  trimmed.set_made_unix_ms(seal.made_unix_ms());
  *trimmed.mutable_vendors() = seal.vendors();
  for (pb::VendorPlaces& vendor : *trimmed.mutable_vendors()) {
    std::set<Square> squares = squares_of(vendor);
    std::erase_if(squares, [this](Square square) { return kept_by_probes_.contains(square); });
    set_squares(squares, *vendor.mutable_square_steps());
  }
  return trimmed;
}

}  // namespace kestrel::snapshot
