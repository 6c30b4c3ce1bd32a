#include "snapshot/vendor_cover.h"

#include <algorithm>

namespace kestrel::snapshot {
namespace {

std::set<Square> squares_of(const pb::VendorPlaces& vendor) {
  std::set<Square> squares;
  for (uint32_t key = 0; const uint32_t step : vendor.square_steps()) squares.insert(squares.end(), {key += step});
  return squares;
}

std::set<Square> vendors_squares(const pb::Seal& seal) {
  std::set<Square> squares;
  for (const pb::VendorPlaces& vendor : seal.vendors()) squares.merge(squares_of(vendor));
  return squares;
}

// Those where it has had a feed, and has no vendor.
std::set<Square> probes_squares(const pb::Seal& seal) {
  const std::set<Square> covered = vendors_squares(seal);
  std::set<Square> squares;
  for (const SquareFeed& place : places_of(seal)) {
    if (place.lag_ms != SquareFeed::kNeverMs && !covered.contains(place.square)) squares.insert(place.square);
  }
  return squares;
}

// Those whose probes were too new to give way to a vendor when it was made, however old they are by now.
std::set<Square> lately_fed_squares(const pb::Seal& seal, Duration old_after) {
  std::set<Square> squares;
  for (const SquareFeed& place : places_of(seal)) {
    if (!place.undated && seal.made_unix_ms() - seal.fixes_unix_ms() + place.lag_ms <= to_ms(old_after))
      squares.insert(place.square);
  }
  return squares;
}

void drop_vendors_squares(pb::Seal& seal, const auto& is_dropped) {
  for (pb::VendorPlaces& vendor : *seal.mutable_vendors()) {
    std::set<Square> squares = squares_of(vendor);
    std::erase_if(squares, is_dropped);
    set_squares(squares, *vendor.mutable_square_steps());
  }
}

}  // namespace

VendorCover::VendorCover(const pb::Manifest& manifest, Profile profile) {
  if (std::ranges::all_of(manifest.seals(), [](const pb::Seal& seal) { return seal.vendors().empty(); })) return;
  for (const pb::Seal& seal : manifest.seals()) {
    if (profile_of(seal) == profile) kept_by_probes_.merge(probes_squares(seal));
  }
}

pb::Seal VendorCover::trim(const pb::Seal& seal) const {
  pb::Seal trimmed;
  trimmed.set_made_unix_ms(seal.made_unix_ms());
  *trimmed.mutable_vendors() = seal.vendors();
  drop_vendors_squares(trimmed, [this](Square square) { return kept_by_probes_.contains(square); });
  return trimmed;
}

void borrow_vendors(std::span<const pb::Seal* const> lenders, const std::function<bool(Square)>& is_shared,
                    Duration old_after, pb::Seal& seal) {
  const std::set<Square> own = vendors_squares(seal);
  std::set<Square> lent;
  std::set<Square> kept_by_probes;
  for (const pb::Seal* lender : lenders) {
    // A file that dates no square here still says how old the borrowed speeds may be.
    for (const pb::VendorPlaces& vendor : lender->vendors()) {
      if (std::ranges::any_of(squares_of(vendor), is_shared)) *seal.add_vendors() = vendor;
    }
    if (own.empty()) continue;
    lent.merge(vendors_squares(*lender));
    kept_by_probes.merge(probes_squares(*lender));
    kept_by_probes.merge(lately_fed_squares(*lender, old_after));
  }
  drop_vendors_squares(seal, [&](Square square) {
    return !own.contains(square) || (is_shared(square) && (!lent.contains(square) || kept_by_probes.contains(square)));
  });
}

}  // namespace kestrel::snapshot
