#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "snapshot/snapshot.h"
#include "store/coverage.h"

namespace kestrel::ingest {

// What a sender gets for a batch. It names the batch's regions, so that it waits for no other.
struct BatchReceipt {
  static Result<BatchReceipt> parse(std::string_view text);
  std::string text() const;
  bool is_covered_by(const snapshot::Snapshot& snapshot) const;

  store::Receipt stored;
  // Ascending. If there are none, the receipt waits for all.
  std::vector<RegionId> regions;
  // The stored key of their map. Under any other map, the receipt waits for all regions.
  MapKey map = store::kFirstMap;
};

}  // namespace kestrel::ingest
