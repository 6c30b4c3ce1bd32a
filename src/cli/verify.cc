#include "tools/check/verify.h"

#include "cli/cluster_maps.h"
#include "net/json.h"
#include "snapshot/spreading/reader.h"

namespace kestrel::cli::verify_command {
namespace {

struct Options {
  std::vector<std::filesystem::path> maps;
  ClusterOptions cluster;
  check::VerifyOptions verify{.threads = std::clamp(std::thread::hardware_concurrency(), 1U, 8U)};
  bool json = false;
};

int verify(const Options& options) {
  const net::Credentials credentials = options.cluster.for_one_cluster();
  ClusterMaps maps{options.maps, options.cluster};
  const snapshot::Reader reader{std::bind_front(&ClusterMaps::open, &maps), options.cluster.urls, credentials};
  value_or_fail(reader.find(0));  // Fails at once for a cluster that is down.
  const check::pb::Verdict verdict = check::verify(std::bind_front(&snapshot::Reader::read, &reader), options.verify);
  fmt::print("{}", options.json ? net::to_json(verdict) + '\n' : check::to_text(verdict));
  return check::passed(verdict) ? kExitOk : kExitFailed;
}

void add_options(CLI::App& app, Options& options) {
  add_maps_option(app, options.maps);
  options.cluster.add_to(app)->required();
  app.add_option("--record", options.verify.record, "What `load --record` wrote")->required();
  // Checks answers while their snapshots can still be exported. Off, as a finished record needs no waiting. Turn it on
  // for a load that outlasts the history. The gain is not measured. No journal entry covers the switch itself; the
  // nearest is journal/load-and-verify.md.
  app.add_flag("--follow", options.verify.follow, "Keep up with a load that is still running");
  app.add_option("--threads", options.verify.threads, "Searches at once")
      ->check(between(1, 256))
      ->capture_default_str();
  app.add_flag("--json", options.json, "Print the verdict as JSON");
  app.footer("Exits with 1 if any answer differs, or if none could be checked.");
}

const Command kVerify{"verify", "Recompute recorded answers by plain Dijkstra", add_options, verify};

}  // namespace
}  // namespace kestrel::cli::verify_command
