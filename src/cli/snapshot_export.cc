#include "cli/arguments.h"
#include "cli/cluster_maps.h"
#include "snapshot/archive/export.h"
#include "snapshot/spreading/reader.h"

namespace kestrel::cli::snapshot_export_command {
namespace {

struct Options {
  std::string id;
  std::string metric;
  ClusterOptions cluster;
  std::vector<std::filesystem::path> maps;
  std::filesystem::path out;
  bool json = false;
};

int export_snapshot(const Options& options) {
  const SnapshotId named = options.id == "newest" ? 0 : parse_snapshot_id(options.id);
  const MetricId metric = value_or_fail(MetricId::parse(options.metric));
  ClusterMaps maps{options.maps, options.cluster};
  const snapshot::Reader reader{std::bind_front(&ClusterMaps::open, &maps), options.cluster.urls,
                                options.cluster.for_one_cluster()};
  snapshot::WholeSnapshot whole = value_or_fail(reader.read(named != 0 ? named : value_or_fail(reader.newest_id())));
  if (!metric.has_live_costs()) whole = value_or_fail(whole.under(metric));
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
  app.add_option("--metric", options.metric, "The metric that the answer names, if any");
  options.cluster.add_to(app)->default_val(kLocalUrl);
  add_maps_option(app, options.maps);
  app.add_option("--out", options.out, "The folder for segments.csv and turns.csv")->required();
  app.add_flag("--json", options.json, "Print the summary as JSON");
}

const Command kExport{"snapshot export", "Write a snapshot's weights and turns as CSV, to check answers against",
                      add_options, export_snapshot};

}  // namespace
}  // namespace kestrel::cli::snapshot_export_command
