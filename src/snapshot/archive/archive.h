// A folder that keeps snapshots and their maps for longer than the cluster does, so that an answer can be audited with
// no cluster at hand. Each day's folder stands alone, and may be moved or deleted.
//
// Beside each ID.speeds (see snapshot.proto) is ID.manifest, a Manifest with what other metrics follow from. The blobs
// of its overrides and weeks are in that day's folder as HASH.blob. So are a forecast's speeds, unless the folder has
// the snapshot that they were taken from. About once a minute there is an ID.grounds too: see tools/speeds/grounds.h.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "map/map.h"
#include "map/placing/snap_rule.h"
#include "snapshot/spreading/reader.h"

namespace kestrel::snapshot {

// Every call throws a Failure if the folder cannot be written.
class ArchiveWriter {
 public:
  // Puts the map with an id into a file, whole or not at all.
  using CopyMap = std::function<Result<>(const std::string& map_id, const std::filesystem::path& file)>;

  ArchiveWriter(std::filesystem::path folder, CopyMap copy_map);

  // Opens the archive's copy of a map, which is made if it is missing or damaged. Fails as `copy_map` does.
  Result<map::Map> keep_map(const std::string& map_id);

  // The cluster whose snapshots were added last, from the file `cluster`, or 0 if that does not say.
  uint64_t cluster() const;
  void note_cluster(uint64_t id) const;

  bool holds(SnapshotId id) const;
  // Snapshots may come in any order, and be of any maps that are kept. Returns the bytes written.
  size_t add(WholeSnapshot whole, std::string_view grounds = {});
  // Removes the snapshots of every day that ended `days` or more before both the making of the cluster's newest
  // snapshot and `now_unix_ms`, so that no one clock can empty the archive. Maps stay.
  void remove_old_days(int64_t newest_unix_ms, int64_t now_unix_ms, int days) const;

 private:
  const std::filesystem::path folder_;
  const CopyMap copy_map_;
  std::optional<map::Map> open_map_;
  // The last that was added, and how many files it takes to read it.
  SnapshotId last_id_ = 0;
  Conditions last_;
  int chain_length_ = 0;
};

struct Archived : Conditions {
  v1::ListOverridesResponse overrides;
  // How the answers under it placed their points.
  const map::SnapRule* rule = &map::kSnapRule;
  // Empty if it has none.
  std::string grounds;
};

// When a snapshot's newest seal was made. Its id can be later by any amount.
int64_t made_unix_ms_of(const std::filesystem::path& folder, SnapshotId id);

// Ascending. With no `day`, those of every day.
std::vector<SnapshotId> archived_ids(const std::filesystem::path& folder, std::string_view day);
std::filesystem::path grounds_file(const std::filesystem::path& folder, SnapshotId id);

// Throws a Failure that names the file that is missing or damaged.
Archived read_archived(const std::filesystem::path& folder, SnapshotId id, const MetricId& metric = {});

}  // namespace kestrel::snapshot
