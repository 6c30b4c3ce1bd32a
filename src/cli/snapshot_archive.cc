#include <spdlog/spdlog.h>

#include <optional>
#include <set>

#include "base/process.h"
#include "cli/cluster_maps.h"
#include "cli/one_cluster.h"
#include "snapshot/archive/archive.h"
#include "snapshot/format.h"
#include "snapshot/spreading/reader.h"
#include "tools/speeds/grounds.h"

namespace kestrel::cli::snapshot_archive_command {
namespace {

struct Options {
  ClusterOptions cluster;
  std::vector<std::filesystem::path> maps;
  std::filesystem::path out;
  int keep_days = 0;
  bool once = false;
  bool json = false;
};

struct Progress {
  size_t snapshots = 0;
  size_t bytes = 0;
  bool has_checked_maps = false;
  int64_t minute_with_grounds = 0;
};

// They are far larger to fetch than the speeds, and so are taken once a minute. The next snapshot makes up for a miss.
std::string grounds_if_due(const snapshot::WholeSnapshot& newest, Progress& progress) {
  const int64_t minute = snapshot::made_unix_ms_of(newest.snapshot->manifest) / to_ms(1min);
  if (minute == progress.minute_with_grounds) return {};
  const Result<speeds::Grounds> grounds = speeds::Grounds::of(newest);
  if (!grounds) return {};
  progress.minute_with_grounds = minute;
  return grounds->to_blob();
}

// Only the maps of snapshots that the cluster still keeps can be fetched again.
void mend_maps(const snapshot::Reader& reader, snapshot::ArchiveWriter& archive,
               const snapshot::pb::SnapshotIds& kept) {
  std::set<std::string> map_ids;
  for (const SnapshotId id : kept.ids()) {
    if (!archive.holds(id)) continue;
    if (const Result<snapshot::SnapshotPtr> found = reader.find(id)) map_ids.insert((*found)->manifest.map());
  }
  for (const std::string& map_id : map_ids) {
    if (const Result<map::Map> map = archive.keep_map(map_id); !map) {
      spdlog::warn("the archive lacks map {}: {}", map_id, map.error().message);
    }
  }
}

// One that has expired since it was listed is no failure.
Result<> check_expired(const snapshot::Reader& reader, const std::vector<SnapshotId>& missed) {
  if (missed.empty()) return {};
  return reader.kept_ids().and_then([&](const snapshot::pb::SnapshotIds& kept) -> Result<> {
    const auto left = std::ranges::find_first_of(missed, kept.ids());
    if (left == missed.end()) return {};
    return error(Code::kUnavailable, "snapshot {} is still kept, but could not be copied", *left);
  });
}

// Copies what it can, and fails if the archive may still lack a snapshot that the cluster keeps.
Result<> copy_new(const Options& options, const snapshot::Reader& reader, snapshot::ArchiveWriter& archive,
                  StopSignals& stop, Progress& progress) {
  const Result<snapshot::pb::SnapshotIds> kept = reader.kept_ids();
  if (!kept) return error_of(kept);
  // First, since the disk may be full.
  if (options.keep_days > 0 && !kept->ids().empty()) {
    const Result<snapshot::SnapshotPtr> newest = reader.find(*kept->ids().rbegin());
    if (!newest) return error_of(newest);
    archive.remove_old_days(snapshot::made_unix_ms_of((*newest)->manifest), unix_now_ms(), options.keep_days);
  }
  std::vector<SnapshotId> missed;
  for (const SnapshotId id : kept->ids()) {
    if (archive.holds(id)) continue;
    if (stop.wait(0s)) return options.once ? error(Code::kUnavailable, "stopped before snapshot {}", id) : Result<>{};
    const Result<> copied = reader.read(id).map([&](snapshot::WholeSnapshot whole) {
      const std::string grounds = id == *kept->ids().rbegin() ? grounds_if_due(whole, progress) : "";
      progress.bytes += archive.add(std::move(whole), grounds);
    });
    if (copied) {
      ++progress.snapshots;
    } else if (copied.error().code == Code::kNotFound) {
      spdlog::warn("snapshot {} is missed: {}", id, copied.error().message);
      missed.push_back(id);
    } else {
      return copied;
    }
  }
  if (!progress.has_checked_maps) mend_maps(reader, archive, *kept);
  progress.has_checked_maps = true;
  if (!kept->may_lack_some()) return check_expired(reader, missed);
  return error(
      Code::kUnavailable,
      "snapshots may be missing, as the node cannot reach a majority of ingest nodes, or the store is stopped");
}

// A cluster that is restored gets a new id, so the archive moves on to one that has left its own no URL.
uint64_t cluster_to_follow(uint64_t own, const std::vector<std::string>& urls, const net::Credentials& credentials) {
  const ClustersAt found{urls, credentials};
  if (found.urls_by_cluster.empty() || found.urls_by_cluster.contains(own)) return own;
  const uint64_t other = found.only();
  if (const std::vector<std::string>& taken = found.urls_by_cluster.at(other); own != 0 && taken != urls) {
    fail(Code::kUnavailable,
         "the archive's cluster does not answer, and {} is in another; to follow that, give --url only its live nodes",
         taken.front());
  }
  if (!found.in_doubt.empty()) {
    fail(Code::kUnavailable, "{} does not answer, and may be in another cluster; try again, or leave it out of --url",
         found.in_doubt.front());
  }
  return other;
}

int follow(const Options& options) {
  StopSignals stop;
  ClusterMaps maps{options.maps, options.cluster};
  snapshot::ArchiveWriter archive{options.out, std::bind_front(&ClusterMaps::copy, &maps)};
  std::optional<snapshot::Reader> reader;
  net::Credentials credentials = options.cluster.credentials.read(options.cluster.urls);
  uint64_t cluster = archive.cluster();
  const auto connect = [&] {
    cluster = cluster_to_follow(cluster, options.cluster.urls, credentials);
    net::Credentials named = credentials;
    if (cluster != 0) named.cluster = std::make_shared<net::ClusterId>(cluster);
    maps.use(named);
    reader.emplace(std::bind_front(&snapshot::ArchiveWriter::keep_map, &archive), options.cluster.urls, named);
  };
  connect();
  value_or_fail(reader->find(0));  // A wrong address or token ends the command now. Later faults are waited out.
  Progress progress;
  Result<> copied;
  do {
    try {
      if (!copied && copied.error().code == Code::kUnauthenticated)
        credentials = options.cluster.credentials.read(options.cluster.urls);
      if (!copied || cluster == 0) connect();  // If this throws there may be no reader, until it works.
      copied = copy_new(options, *reader, archive, stop, progress);
      archive.note_cluster(cluster);  // Only now has a full disk got room.
      value_or_fail(copied);
    } catch (const std::runtime_error& problem) {  // A full disk too.
      if (options.once) throw;
      spdlog::warn("trying again: {}", problem.what());
    }
  } while (!options.once && !stop.wait(5s));
  if (options.json) {
    fmt::print("{{\"snapshots\":{},\"bytes\":{}}}\n", progress.snapshots, progress.bytes);
  } else {
    fmt::print("Archived {} snapshots in {:.1f} MB\n", progress.snapshots, static_cast<double>(progress.bytes) / 1e6);
  }
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  options.cluster.add_to(app)->default_val(kLocalUrl);
  add_maps_option(app, options.maps);
  app.add_option("--out", options.out, "The archive's folder")->required();
  // Bounds the archive's disk. Off, as it deletes data. Turn it on once you know how long answers must be explained.
  // The gain is not measured. See journal/defaults.md.
  app.add_option("--keep-days", options.keep_days, "Remove older snapshots; by default all stay")
      ->check(CLI::Range(1, 10'000));
  // Makes a copy and ends. Off, as snapshots are missed while no archive runs. Turn it on to save what led to an
  // incident. The gain is not measured. No journal entry covers it.
  app.add_flag("--once", options.once, "Copy what the cluster holds now, and end; by default go on until Ctrl-C");
  app.add_flag("--json", options.json, "Print the totals as JSON");
}

const Command kArchive{"snapshot archive", "Keep every snapshot in a folder, for `kestrel explain`", add_options,
                       follow};

}  // namespace
}  // namespace kestrel::cli::snapshot_archive_command
