#include "snapshot/vendor_cover.h"

#include <algorithm>

#include "base/timers.h"

namespace kestrel::snapshot {
namespace {

bool knows_of_vendors(const pb::Seal& seal) { return !seal.vendors().empty() || !seal.yielded_square_steps().empty(); }

std::set<Square> vendors_squares(const pb::Seal& seal) {
  std::set<Square> squares;
  for (const pb::VendorPlaces& vendor : seal.vendors()) squares.merge(squares_in(vendor.square_steps()));
  return squares;
}

// Those where it has its probes' speeds, however old they are by now: it knew of no vendor there when it was made, or
// they were still too new to give way.
std::set<Square> probes_squares(const pb::Seal& seal) {
  std::set<Square> covered = vendors_squares(seal);
  covered.merge(squares_in(seal.yielded_square_steps()));
  std::set<Square> squares;
  for (const SquareFeed& place : places_of(seal)) {
    const int64_t age_ms = to_ms(made_at(seal)) - seal.fixes_stamp_ms() + place.lag_ms;
    const bool gave_way = covered.contains(place.square) && (place.undated || age_ms > to_ms(timers::kOldestSealed));
    if (place.lag_ms != SquareFeed::kNeverMs && !gave_way) squares.insert(place.square);
  }
  return squares;
}

void drop_squares(google::protobuf::RepeatedField<uint32_t>& steps, const auto& is_dropped) {
  std::set<Square> squares = squares_in(steps);
  std::erase_if(squares, is_dropped);
  set_squares(squares, steps);
}

void drop_vendors_squares(pb::Seal& seal, const auto& is_dropped) {
  for (pb::VendorPlaces& vendor : *seal.mutable_vendors()) drop_squares(*vendor.mutable_square_steps(), is_dropped);
}

}  // namespace

VendorCover::VendorCover(const pb::Manifest& manifest, Profile profile) {
  if (std::ranges::none_of(manifest.seals(), knows_of_vendors)) return;
  for (const pb::Seal& seal : manifest.seals()) {
    if (profile_of(seal) == profile) kept_by_probes_.merge(probes_squares(seal));
  }
}

pb::Seal VendorCover::trim(const pb::Seal& seal) const {
  pb::Seal trimmed;
  set_made(moment_of(seal), trimmed);
  *trimmed.mutable_vendors() = seal.vendors();
  drop_vendors_squares(trimmed, [this](Square square) { return kept_by_probes_.contains(square); });
  return trimmed;
}

void share_vendors_squares(std::span<pb::SealRequest> requests) {
  ByProfile<std::set<Square>> all;
  for (const pb::SealRequest& request : requests)
    all[profile_of(request.previous())].merge(vendors_squares(request.previous()));
  const std::set<Square>& of_cars = all[Profile::kCar];
  for (pb::SealRequest& request : requests) {
    const std::set<Square>& own = all[profile_of(request.previous())];
    if (own.empty() && of_cars.empty()) continue;
    std::set<Square> squares;
    for (const SquareFeed& place : places_of(request.previous())) {
      if (own.contains(place.square) || of_cars.contains(place.square)) squares.insert(place.square);
    }
    set_squares(squares, *request.mutable_vendor_square_steps());
  }
}

void inherit_vendors_squares(std::span<const pb::Seal* const> sources, pb::SealRequest& request) {
  std::set<Square> squares;
  for (const pb::Seal* source : sources) squares.merge(squares_in(source->yielded_square_steps()));
  set_squares(squares, *request.mutable_vendor_square_steps());
}

void borrow_vendors(std::span<const pb::Seal* const> lenders, const std::function<bool(Square)>& is_shared,
                    const std::set<Square>& needs_no_loan, pb::Seal& seal) {
  if (!knows_of_vendors(seal) &&
      std::ranges::none_of(lenders, [](const pb::Seal* one) { return knows_of_vendors(*one); }))
    return;
  const std::set<Square> own = vendors_squares(seal);
  std::set<Square> with_speeds = needs_no_loan;
  std::set<Square> kept_by_probes = probes_squares(seal);
  std::erase_if(kept_by_probes, [&](Square square) { return own.contains(square); });
  for (const pb::Seal* lender : lenders) {
    // A file that dates no square here still says how old the borrowed speeds may be.
    for (const pb::VendorPlaces& vendor : lender->vendors()) {
      if (std::ranges::any_of(squares_in(vendor.square_steps()), is_shared)) *seal.add_vendors() = vendor;
    }
    with_speeds.merge(vendors_squares(*lender));
    kept_by_probes.merge(probes_squares(*lender));
  }
  const auto is_kept = [&](Square square) { return is_shared(square) && kept_by_probes.contains(square); };
  drop_squares(*seal.mutable_yielded_square_steps(), is_kept);
  drop_vendors_squares(seal, [&](Square square) {
    return is_kept(square) || !(is_shared(square) ? with_speeds : own).contains(square);
  });
}

}  // namespace kestrel::snapshot
