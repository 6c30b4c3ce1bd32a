#include <spdlog/spdlog.h>

#include "base/process.h"
#include "cli/cluster_maps.h"
#include "snapshot/archive.h"
#include "snapshot/reader.h"

namespace kestrel::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::vector<std::filesystem::path> maps;
  std::filesystem::path out;
  int keep_days = 0;
  bool once = false;
  bool json = false;
};

struct Totals {
  size_t snapshots = 0;
  size_t bytes = 0;
};

Result<> copy_new(const Options& options, const snapshot::Reader& reader, snapshot::ArchiveWriter& archive,
                  StopSignals& stop, Totals& totals) {
  const Result<std::vector<SnapshotId>> ids = reader.kept_ids();
  if (!ids) return error_of(ids);
  // First, since the disk may be full.
  if (options.keep_days > 0 && !ids->empty()) archive.remove_old_days(ids->back(), unix_now_ms(), options.keep_days);
  for (const SnapshotId id : *ids) {
    if (archive.holds(id) || stop.wait(0s)) continue;
    const Result<> copied =
        reader.read(id).map([&](snapshot::WholeSnapshot whole) { totals.bytes += archive.add(std::move(whole)); });
    if (copied) {
      ++totals.snapshots;
    } else if (copied.error().code == Code::kNotFound) {
      spdlog::warn("snapshot {} is missed: {}", id, copied.error().message);
    } else {
      return copied;
    }
  }
  return {};
}

int follow(const Options& options) {
  StopSignals stop;
  const ClusterMaps maps{options.maps, options.cluster};
  snapshot::ArchiveWriter archive{options.out, std::bind_front(&ClusterMaps::copy, &maps)};
  const snapshot::Reader reader{std::bind_front(&snapshot::ArchiveWriter::keep_map, &archive), options.cluster.urls,
                                options.cluster.credentials.read()};
  value_or_fail(reader.find(0));  // A wrong address or token ends the command now. Later faults are waited out.
  Totals totals;
  do {
    const Result<> copied = copy_new(options, reader, archive, stop, totals);
    if (options.once) value_or_fail(copied);
    if (!copied) spdlog::warn("trying again: {}", copied.error().message);
  } while (!options.once && !stop.wait(5s));
  if (options.json) {
    fmt::print("{{\"snapshots\":{},\"bytes\":{}}}\n", totals.snapshots, totals.bytes);
  } else {
    fmt::print("Archived {} snapshots in {:.1f} MB\n", totals.snapshots, static_cast<double>(totals.bytes) / 1e6);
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
}  // namespace kestrel::cli
