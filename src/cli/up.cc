#include <tbb/info.h>

#include <cstdlib>

#include "base/cgroup.h"
#include "base/memory.h"
#include "base/metric.h"
#include "cli/output.h"
#include "cli/security_options.h"
#include "cluster/launch/launcher.h"
#include "node/callers_file.h"
#include "prepare/build_map.h"
#include "query/staging/memory_account.h"
#include "store/admin.h"

namespace kestrel::cli::up_command {
namespace {

struct Options {
  cluster::LaunchOptions launch;
  SecurityOptions security;
  std::vector<std::string> kept_metrics;
  bool json = false;
};

net::Task<Result<std::vector<std::string>>> list_members(net::Scope& scope, std::vector<std::string> urls) {
  const Result<std::vector<store::MemberState>> members = co_await store::list_members(scope, std::move(urls));
  if (!members) co_return error_of(members);
  std::vector<std::string> member_urls;
  for (const store::MemberState& member : *members) member_urls.push_back(member.url);
  co_return member_urls;
}

int up(const Options& options) {
  options.security.check_private(options.launch.host, {});
  options.security.check_queries_guarded(options.launch.host);
  // Each node would refuse a broken file, but only in its own log.
  if (!options.security.callers_file.empty()) const node::CallersFile checked{options.security.callers_file};
  StopSignals signals;
  cluster::LaunchOptions launch = options.launch;
  for (const std::string& name : options.kept_metrics) {
    value_or_fail(MetricId::parse_to_keep(name));
    launch.node_flags.push_back("--keep-metric=" + name);
  }
  launch.program = this_program();
  launch.cores = usable_cores(tbb::info::default_concurrency());
  launch.max_segments = usable_memory_bytes() / query::kBytesForEachSegment;
  launch.largest_region = prepare::BuildOptions{}.region_segments;
  launch.tls = options.security.uses_tls();
  launch.security_flags = options.security.flags();
  launch.credentials = options.security.credentials();

  const auto init_store = [](net::Scope& scope, std::vector<std::string> urls) {
    return store::init(scope, std::move(urls), 10min);
  };
  const auto announce = [&](const cluster::pb::LocalCluster& cluster) {
    if (options.json) {
      print_json(cluster);
    } else {
      fmt::print(
          "Kestrel is answering at {}, where a browser shows its live map. Its nodes are listed in {}. Ctrl-C stops "
          "it.\n",
          cluster.nodes(0).url(), (launch.data / "cluster.json").string());
    }
    std::fflush(stdout);
  };
  cluster::run_local_cluster(launch, {init_store, list_members, announce}, signals);
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  cluster::LaunchOptions& launch = options.launch;
  app.add_option("--map", launch.map, "A map from `kestrel map build`")->required()->check(CLI::ExistingFile);
  app.add_option("--data", launch.data, "The cluster's folder; one that was used before restarts that cluster")
      ->required();
  app.add_option("--ingest", launch.ingest, "Ingest nodes")->check(CLI::Range(1, 9))->capture_default_str();
  app.add_option("--traffic", launch.traffic, "Traffic nodes")->check(CLI::Range(0, 1000))->capture_default_str();
  app.add_option("--query", launch.query, "Query nodes")->check(CLI::Range(1, 1000))->capture_default_str();
  app.add_option("--port", launch.port, "query-0's port, and the first of the 200 used")
      ->check(CLI::Range(1, 65'535))
      ->capture_default_str();
  app.add_option("--host", launch.host, "The address that nodes listen on and are known by")->capture_default_str();
  app.add_option("--keep-metric", options.kept_metrics, "As for `kestrel node`, such as no-toll; may be repeated")
      ->type_name("METRIC")
      ->allow_extra_args(false);
  app.add_option("node-flags", launch.node_flags, "After --: further flags for every `kestrel node`");
  app.add_flag("--json", options.json, "Once it answers, print cluster.json as one line");
  options.security.add_to(app);
}

const Command kUp{"up", "Run a whole cluster on this machine", add_options, up};

}  // namespace
}  // namespace kestrel::cli::up_command
