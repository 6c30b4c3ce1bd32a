// A folder that keeps snapshots and their maps for longer than the cluster does, so that an answer can be audited with
// no cluster at hand. Each day's folder stands alone, and may be moved or deleted.
#pragma once

#include <filesystem>

#include "map/map.h"
#include "snapshot/snapshot.h"

namespace kestrel::snapshot {

using AllSpeeds = IdVector<SegmentId, map::Speed>;

// Every call throws a Failure if the folder cannot be written.
class ArchiveWriter {
 public:
  // Copies `map_file`, which `map` was opened from, unless the archive has it.
  ArchiveWriter(std::filesystem::path folder, map::Map map, const std::filesystem::path& map_file);

  bool holds(SnapshotId id) const;
  // Snapshots may come in any order. Returns the bytes written.
  size_t add(const Snapshot& snapshot, AllSpeeds speeds);
  // Removes the snapshots of every day that ended `days` or more before both snapshot `newest` and `now_unix_ms`, so
  // that no one clock can empty the archive. Maps stay.
  void remove_old_days(SnapshotId newest, int64_t now_unix_ms, int days) const;

 private:
  const std::filesystem::path folder_;
  const map::Map map_;
  // The last that was added, and how many files it takes to read it.
  SnapshotId last_id_ = 0;
  AllSpeeds last_speeds_;
  int chain_length_ = 0;
};

struct Archived {
  map::Map map;
  AllSpeeds speeds;
  v1::ListOverridesResponse overrides;
};

// Throws a Failure that names the file that is missing or damaged.
Archived read_archived(const std::filesystem::path& folder, SnapshotId id);

}  // namespace kestrel::snapshot
