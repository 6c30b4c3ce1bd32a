#include "cli/arguments.h"
#include "cli/cluster_maps.h"
#include "snapshot/export.h"
#include "snapshot/reader.h"

namespace kestrel::cli {
namespace {

struct Options {
  std::string id;
  ClusterOptions cluster;
  std::vector<std::filesystem::path> maps;
  std::filesystem::path out;
  bool json = false;
};

int export_snapshot(const Options& options) {
  const SnapshotId wanted = options.id == "newest" ? 0 : parse_snapshot_id(options.id);
  ClusterMaps maps{options.maps, options.cluster};
  const snapshot::Reader reader{std::bind_front(&ClusterMaps::open, &maps), options.cluster.urls,
                                options.cluster.credentials.read()};
  const snapshot::WholeSnapshot whole = value_or_fail(reader.read(wanted));
  const snapshot::ExportedRows rows = snapshot::export_graph(whole, options.out);
  if (options.json) {
    fmt::print("{{\"snapshot\":\"{}\",\"map\":\"{}\",\"segments\":{},\"turns\":{}}}\n", whole.snapshot->id(),
               whole.map.id(), rows.segments, rows.turns);
  } else {
    fmt::print("Snapshot {}: {} segments and {} turns in {}, of map {}\n", whole.snapshot->id(), rows.segments,
               rows.turns, options.out.string(), whole.map.id());
  }
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("ID", options.id, "The snapshot that an answer names, or 'newest'")->required();
  options.cluster.add_to(app)->default_val(kLocalUrl);
  add_maps_option(app, options.maps);
  app.add_option("--out", options.out, "The folder for segments.csv and turns.csv")->required();
  app.add_flag("--json", options.json, "Print the summary as JSON");
}

const Command kExport{"snapshot export", "Write a snapshot's weights and turns as CSV, to check answers against",
                      add_options, export_snapshot};

}  // namespace
}  // namespace kestrel::cli
