#pragma once

#include <set>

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

}  // namespace kestrel::snapshot
