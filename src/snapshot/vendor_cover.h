#pragma once

#include <functional>
#include <set>
#include <span>

#include "snapshot/places.h"

namespace kestrel::snapshot {

// Where vendors may date a profile's places. A region drops its old probes' speeds only in the squares where it has a
// vendor's roads itself, so a square that regions share needs that of each one that has had a feed there.
class VendorCover {
 public:
  VendorCover(const pb::Manifest& manifest, Profile profile);

  // As much of a seal as PlaceIndex::add_vendors reads, with only the squares that its vendors may date.
  pb::Seal trim(const pb::Seal& seal) const;

 private:
  std::set<Square> kept_by_probes_;
};

// Makes the vendors' ages in a seal those of the speeds that it has borrowed. A square that `is_shared` with cars stays
// a vendor's only if it is one's in the lenders' seals too, and is then no younger than it is there. A lender has
// dropped its probes only if they were older than `old_after` when it was sealed.
void borrow_vendors(std::span<const pb::Seal* const> lenders, const std::function<bool(Square)>& is_shared,
                    Duration old_after, pb::Seal& seal);

}  // namespace kestrel::snapshot
