#pragma once

#include <functional>
#include <set>
#include <span>

#include "snapshot/places.h"

namespace kestrel::snapshot {

// Where vendors may date a profile's places. A region drops its old probes' speeds only in the squares where it knows
// of a vendor, so a square that regions share needs that of each one that has had a feed there.
class VendorCover {
 public:
  VendorCover(const pb::Manifest& manifest, Profile profile);

  // As much of a seal as PlaceIndex::add_vendors reads, with only the squares that its vendors may date.
  pb::Seal trim(const pb::Seal& seal) const;

 private:
  std::set<Square> kept_by_probes_;
};

// Tells each region of a map in which of its places the last seals had a vendor's speeds.
void share_vendors_squares(std::span<pb::SealRequest> requests);
// Likewise for a region of another map, from the seals that it overlaps.
void inherit_vendors_squares(std::span<const pb::Seal* const> sources, pb::SealRequest& request);

// Makes the vendors' ages in a seal those of the speeds that it has borrowed. A square that `is_shared` with cars is a
// vendor's only if no lender keeps its probes there. It must also be one's in the lenders' seals, and is then no
// younger than it is there, unless it `needs_no_loan`, as none of the vendors' roads in it is the cars' too.
void borrow_vendors(std::span<const pb::Seal* const> lenders, const std::function<bool(Square)>& is_shared,
                    const std::set<Square>& needs_no_loan, pb::Seal& seal);

}  // namespace kestrel::snapshot
