#include "check/verify.h"

#include "cli/cluster_options.h"
#include "net/json.h"
#include "snapshot/reader.h"

namespace kestrel::cli {
namespace {

struct Options {
  std::filesystem::path map;
  ClusterOptions cluster;
  check::VerifyOptions verify{.threads = std::clamp(std::thread::hardware_concurrency(), 1U, 8U)};
  bool json = false;
};

int verify(const Options& options) {
  const map::Map map = map::Map::open(options.map);
  const snapshot::Reader reader{map, options.cluster.urls, options.cluster.credentials.read()};
  value_or_fail(reader.find(0));  // Fails at once for a cluster that is down or has another map.
  const check::pb::Verdict verdict =
      check::verify(map, [&](SnapshotId id) { return reader.all_speeds(id); }, options.verify);
  fmt::print("{}", options.json ? net::to_json(verdict) + '\n' : check::to_text(verdict));
  return check::passed(verdict) ? kExitOk : kExitFailed;
}

void add_options(CLI::App& app, Options& options) {
  add_map_option(app, options.map);
  options.cluster.add_to(app)->required();
  app.add_option("--record", options.verify.record, "What `load --record` wrote")->required();
  app.add_flag("--follow", options.verify.follow, "Keep up with a load that is still running");
  app.add_option("--threads", options.verify.threads, "Searches at once")
      ->check(between(1, 256))
      ->capture_default_str();
  app.add_flag("--json", options.json, "Print the verdict as JSON");
  app.footer("Exits with 1 if any answer differs, or if none could be checked.");
}

const Command kVerify{"verify", "Recompute recorded answers by plain Dijkstra", add_options, verify};

}  // namespace
}  // namespace kestrel::cli
