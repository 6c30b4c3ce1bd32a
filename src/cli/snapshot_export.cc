#include "cli/arguments.h"
#include "cli/cluster_options.h"
#include "snapshot/export.h"
#include "snapshot/reader.h"

namespace kestrel::cli {
namespace {

struct Options {
  std::string id;
  ClusterOptions cluster;
  std::filesystem::path map;
  std::filesystem::path out;
  bool json = false;
};

int export_snapshot(const Options& options) {
  const SnapshotId wanted = options.id == "newest" ? 0 : parse_snapshot_id(options.id);
  const map::Map map = map::Map::open(options.map);
  const snapshot::Reader reader{map, options.cluster.urls, options.cluster.credentials.read()};
  const SnapshotId id = value_or_fail(reader.find(wanted))->id();
  const snapshot::ExportedRows rows = snapshot::export_graph(map, value_or_fail(reader.all_speeds(id)), options.out);
  if (options.json) {
    fmt::print("{{\"snapshot\":\"{}\",\"segments\":{},\"turns\":{}}}\n", id, rows.segments, rows.turns);
  } else {
    fmt::print("Snapshot {}: {} segments and {} turns in {}\n", id, rows.segments, rows.turns, options.out.string());
  }
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("ID", options.id, "The snapshot that an answer names, or 'newest'")->required();
  options.cluster.add_to(app)->default_val(kLocalUrl);
  add_map_option(app, options.map);
  app.add_option("--out", options.out, "The folder for segments.csv and turns.csv")->required();
  app.add_flag("--json", options.json, "Print the summary as JSON");
}

const Command kExport{"snapshot export", "Write a snapshot's weights and turns as CSV, to check answers against",
                      add_options, export_snapshot};

}  // namespace
}  // namespace kestrel::cli
