#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/coverage.h"
#include "store/era.h"

namespace kestrel::store {

namespace pb {
class Manifest;
}

// A blob's name: hash64 of its bytes.
using BlobHash = uint64_t;

// A snapshot, as far as the store understands it.
struct Manifest {
  static Manifest from(const pb::Manifest& stored);
  void save(pb::Manifest& stored) const;

  // True if the id is higher, and neither the term nor any region's coverage is lower. If the map has changed, each
  // region must cover what any of the earlier ones did, but only the last need cover what the earlier last did.
  bool follows(const Manifest& earlier) const;
  // What every region covers. Batches within it are in the snapshot, and may be trimmed once it is committed.
  Coverage covered_everywhere() const;
  // The part of that which no new owner would read either.
  Coverage dispensable() const;
  // What at least one region covers.
  Coverage covered_anywhere() const;
  // The same without the last region, which has the operators' orders.
  Coverage probes_anywhere() const;

  bool is_fleeting(BlobHash blob) const;

  bool operator==(const Manifest&) const = default;

  SnapshotId id = 0;
  IdVector<RegionId, Coverage> coverage;
  // Kept as long as the manifest is.
  std::vector<BlobHash> blobs;
  // Kept only while the manifest is among the newest few.
  std::vector<BlobHash> recent_blobs;
  std::string payload;
  MapKey map = kFirstMap;
  // Of the leader that made it.
  uint64_t term = 0;
  // Unless it is 0, its maker built on no manifest with this id or a higher one, and so it follows none.
  SnapshotId seen_below = 0;
  // New owners match the later batches again, so those are kept for as long as there is room.
  std::optional<Coverage> replayed_from;
  // Those of `recent_blobs` that must not stay long, and can be done without, ascending. A node keeps them only for
  // Budgets::fleeting_blob_time, unless a later manifest names them again.
  std::vector<BlobHash> fleeting_blobs;
  // If it is known, only a store in this era commits the manifest. It is not saved.
  Era built_in;
};

using ManifestPtr = std::shared_ptr<const Manifest>;

}  // namespace kestrel::store
