#include "cli/arguments.h"
#include "cli/security_options.h"
#include "snapshot/export.h"
#include "snapshot/reader.h"

namespace kestrel::cli {
namespace {

struct Options {
  std::string id;
  std::vector<std::string> urls{"http://127.0.0.1:8470"};
  std::filesystem::path map;
  std::filesystem::path out;
  bool json = false;
  CredentialOptions credentials;
};

int export_snapshot(const Options& options) {
  const SnapshotId wanted = options.id == "newest" ? 0 : parse_snapshot_id(options.id);
  const map::Map map = map::Map::open(options.map);
  const snapshot::Reader reader{map, options.urls, options.credentials.read()};
  const SnapshotId id = value_or_fail(reader.find(wanted))->id();
  const snapshot::ExportedRows rows = snapshot::export_graph(map, value_or_fail(reader.all_speeds(id)), options.out);
  if (options.json) {
    fmt::print("{{\"snapshot\":\"{}\",\"segments\":{},\"turns\":{}}}\n", id, rows.segments, rows.turns);
  } else {
    fmt::print("Snapshot {}: {} segments and {} turns in {}\n", id, rows.segments, rows.turns, options.out.string());
  }
  return kExitOk;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("ID", options->id, "The snapshot that an answer names, or 'newest'")->required();
  app.add_option("--url", options->urls, "Any node")->delimiter(',')->allow_extra_args(false)->capture_default_str();
  app.add_option("--map", options->map, "The cluster's map")->required();
  app.add_option("--out", options->out, "The folder for segments.csv and turns.csv")->required();
  app.add_flag("--json", options->json, "Print the summary as JSON");
  options->credentials.add_to(app);
  return [options] { return export_snapshot(*options); };
}

const Command kExport{"snapshot export", "Write a snapshot's weights and turns as CSV, to check answers against",
                      define};

}  // namespace
}  // namespace kestrel::cli
