#include "node/node.h"
#include "query/hint_key.h"

#include <simdjson.h>
#include <tbb/info.h>
#include <unistd.h>

#include "base/cgroup.h"
#include "base/memory.h"
#include "base/process.h"
#include "base/slabs.h"
#include "base/timers.h"
#include "cli/command.h"
#include "cli/daemon_options.h"
#include "cli/security_options.h"
#include "query/staging/label_keeper.h"
#include "query/staging/memory_account.h"

namespace kestrel::cli::node_command {
namespace {

// Freed blocks can lie idle in their slabs for ten seconds, and only so much of the budget is then of no other use.
constexpr uint64_t kBudgetOverSlabs = 32;

struct Options {
  node::NodeOptions node;
  SecurityOptions security;
};

std::string host_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

CLI::Option* add_seconds(CLI::App& app, const std::string& name, Duration& duration, const std::string& help,
                         Duration most = 24h * 100) {
  return app.add_option_function<double>(
                name, [&duration](double seconds) { duration = from_seconds(seconds); }, help)
      ->check(between(0.1, to_seconds(most)).description(fmt::format("0.1 to {}", to_seconds(most))))
      ->default_str(fmt::format("{}", to_seconds(duration)));
}

// A name goes into every report, and from there to operators' terminals.
std::string check_name(const std::string& name) {
  const auto is_escape = [](unsigned char one, unsigned char next) {
    return one == 0xC2 && next < 0xA0;
  };  // U+0080 on.
  const bool has_control = std::ranges::any_of(name, [](unsigned char c) { return std::iscntrl(c) != 0; }) ||
                           std::ranges::adjacent_find(name, is_escape) != name.end();
  return has_control || !simdjson::validate_utf8(name) ? "a name must be UTF-8 text with no control characters" : "";
}

void add_identity(CLI::App& app, node::NodeOptions& node) {
  const std::map<std::string, cluster::pb::Role> roles{
      {"ingest", cluster::pb::INGEST}, {"traffic", cluster::pb::TRAFFIC}, {"query", cluster::pb::QUERY}};
  app.add_option_function<std::string>(
         "--role", [&node, roles](const std::string& role) { node.role = roles.at(role); }, "What the node does")
      ->required()
      ->check(CLI::IsMember(roles));
  app.add_option("--name", node.name, "A name that no other node has")->required()->check(check_name);
  app.add_option("--map", node.map, "The map to start from; a node fetches what it lacks from the cluster")->required();
  app.add_option("--data", node.ingest.data, "The node's own folder, for staged maps and an ingest node's store")
      ->required();
  // It also lets a query node keep its vote, so that its leases outlast a loss of the ingest nodes just after a
  // restart. A machine that is rolled back with it could turn answers back, so the units and the chart keep a query
  // node's in memory. Put it on a disk where that never happens. See journal/lasting-votes.md.
  app.add_option("--anchor", node.ingest.anchor,
                 "A file of the node's own on another disk, which shows after a reboot if the data was restored")
      ->type_name("FILE");
  // Loses nothing when a whole machine is rolled back with its anchor. It is off, as one node of three then cannot
  // restart while another is down. Turn it on where machines may be restored from images. See
  // journal/anchor-and-eras.md.
  app.add_flag("--cautious-restart", node.ingest.restarts_cautiously,
               "Ingest: after a start, vote only once a node of every majority has been heard");
  // Starts a node that waits as nothing vouches for its disk. It is off, as a restored volume could then lose confirmed
  // data. Turn it on for one start, when `status` says so. See journal/safe-default.md.
  app.add_flag("--trust-disk", node.ingest.trusts_disk,
               "Ingest: vote though no anchor or other node shows that the data was not restored");
  // Saves nearly half of the traffic nodes' CPU and memory. It is off, as a lost owner's successor then takes seconds
  // longer and judges some jams differently. Turn it on where that is worth the saving. See journal/followers.md.
  app.add_flag(
      "--no-followers", node.follows_none,
      "Traffic: follow no other node's regions, which halves CPU and memory but makes takeovers slow and inexact");
  app.add_option("--listen", node.server.listen, "HOST:PORT to listen on")->default_val("127.0.0.1:8470");
  app.add_option("--advertise", node.advertise, "The URL that others reach it at, if not the one that it listens on");
  app.add_option("--ingest", node.ingest_urls, "The ingest nodes' URLs")->required()->delimiter(',');
  app.add_option("--machine", node.machine, "Replicas are kept on different machines")
      ->default_val(host_name())
      ->check(check_name);
  app.add_option("--zone", node.zone, "Work stays within a zone, and replicas are kept in different ones")
      ->check(check_name);
  app.add_option("--threads", node.threads, "Threads for the role's work")
      ->default_val(usable_cores(tbb::info::default_concurrency()))
      ->check(CLI::Range(1, 1024));
  app.add_option("--max-segments", node.max_segments,
                 "Query: the most segments to hold; by default what fits in memory")
      ->default_val(usable_memory_bytes() / query::kBytesForEachSegment);
  app.add_option("--whole-map-size", node.whole_map_bytes,
                 "Query, traffic: of a larger map, keep only the parts in use")
      ->transform(CLI::AsSizeValue{/*kb_is_1000=*/true})
      ->default_str(fmt::format("{}MiB", node.whole_map_bytes >> 20));
  // Lets the live map order jams and bursts. Off, so that a real node has no path that passes orders on. Turn it on
  // for a demo with `simulate`. The gain is not measured. See journal/live-map.md.
  app.add_option_function<std::string>(
      "--demo-simulator",
      [&node](const std::string& url) { node.simulator_url = value_or_fail(net::Address::parse(url)).url(); },
      "For demos: a `simulate --listen` that the live map may order jams and bursts from");
}

void add_timing(CLI::App& app, node::NodeOptions& node) {
  CLI::Option* const fixed_period =
      add_seconds(app, "--snapshot-period", node.ingest.snapshot_period, "Ingest: seconds between snapshots",
                  timers::kMaxSnapshotPeriod)
          ->each([&node](const std::string& /*seconds*/) { node.ingest.calm_period = 0s; })
          ->default_str("5, or up to 15 on a large map");
  app.add_option_function<int>(
         "--calm-period", [&node](int seconds) { node.ingest.calm_period = seconds * 1s; },
         "Ingest: seconds between snapshots while all is calm; orders and trouble bring back 5")
      ->check(CLI::Range(timers::kSnapshotPeriod / 1s, timers::kMaxSnapshotPeriod / 1s))
      ->default_str("by the cost of staging")
      ->excludes(fixed_period);
  // Lets tests meet forecasts on a small map. It is hidden, as such a map gains nothing by them. See
  // journal/forecasts.md.
  app.add_option("--forecasts-from", node.ingest.least_segments_for_forecasts)
      ->envname("KESTREL_FORECASTS_FROM")
      ->group("");
  add_seconds(app, "--stop-delay", node.stop_delay,
              "Seconds between failing /ready and closing the port, when stopping");
  app.add_option_function<uint32_t>(
         "--slow-call-ms", [&node](uint32_t ms) { node.server.slow_call = ms * 1ms; },
         "Log queries and pushes that take this long")
      ->default_str(std::to_string(to_ms(node.server.slow_call)));
  add_seconds(app, "--degraded-after", node.query.degraded_after, "Query: the age in seconds that degrades an answer",
              snapshot::kDegradedAfter);
  // `answer` keeps calls with no floor going through any loss of the ingest majority. It is off, as those answers can
  // go back. Turn it on where an old answer is better than none. See journal/expiring-seats.md.
  app.add_option_function<std::string>(
         "--without-lease",
         [&node](const std::string& choice) { node.query.answers_without_lease = choice == "answer"; },
         "Query: with no lease, refuse calls that have no floor, or give marked answers that can go back")
      ->check(CLI::IsMember({"refuse", "answer"}))
      ->default_str("refuse");
}

void add_usual_drivers(CLI::App& app, traffic::UsualSettings& settings) {
  app.add_option_function<std::vector<std::string>>(
         "--usual-drivers",
         [&settings](const std::vector<std::string>& texts) {
           for (const std::string& text : texts) settings.push_back(value_or_fail(traffic::UsualSetting::parse(text)));
         },
         "Ingest, traffic: the drivers usually under way within 7 km of a place, everywhere or within KM of a point; "
         "by default that is learned")
      ->type_name("N[@LON,LAT,KM]");
}

void add_budgets(CLI::App& app, node::NodeOptions& node) {
  store::Budgets& budgets = node.ingest.budgets;
  // Each region that replays walks all the batches, and from the disk a few dozen of those overload the node.
  budgets.cache_bytes = std::max(budgets.cache_bytes, usable_memory_bytes() / 8);
  const auto add_size = [&app](const std::string& name, uint64_t& bytes, const std::string& help) {
    return app.add_option(name, bytes, help)
        ->transform(CLI::AsSizeValue{/*kb_is_1000=*/true})
        ->check(CLI::Validator{CLI::Range(1e6, 1e15)}.description("at least 1MB"))
        ->default_str(fmt::format("{}GiB", bytes >> 30));
  };
  add_size("--metric-memory", node.query.metric_bytes,
           "Query: the most for departures and avoided roads; by default an eighth, and more for near slots")
      ->default_str("");
  // Spares the first calls with `avoid` a wait of seconds on a large map. It is off, as each metric takes memory and is
  // made for every snapshot. Name those that matching calls use. See journal/forecasts.md.
  app.add_option_function<std::vector<std::string>>(
         "--keep-metric",
         [&node](const std::vector<std::string>& names) {
           for (const std::string& name : names)
             node.query.kept_metrics.insert(value_or_fail(MetricId::parse_to_keep(name)));
         },
         "Query: a metric to have ready before any call asks, such as no-toll; may be repeated")
      ->type_name("METRIC");
  add_size("--owner-memory", node.ingest.max_memory,
           "Traffic, ingest: take no regions beyond this; by default what is free")
      ->default_str("");
  add_seconds(app, "--snapshot-history", budgets.snapshot_time, "Ingest: seconds that snapshots stay exportable");
  add_size("--snapshot-disk", budgets.snapshot_bytes, "Ingest: the most that those snapshots may take");
  add_seconds(app, "--probe-history", budgets.probe_time, "Ingest: seconds that probes are kept for replay");
  add_size("--probe-disk", budgets.probe_bytes, "Ingest: the most that probes may take");
}

int run(const Options& options) {
  const std::string& advertised = options.node.advertise;
  std::vector<std::string> node_urls = options.node.ingest_urls;
  if (!advertised.empty()) node_urls.push_back(advertised);
  options.security.check_private(options.node.server.listen, node_urls);
  options.security.check_queries_guarded(options.node.server.listen);
  node::NodeOptions settings = options.node;
  settings.callers_file = options.security.callers_file;
  settings.server.security = options.security.security();
  if (!advertised.empty())
    settings.server.security.allowed_hosts.push_back(value_or_fail(net::Address::parse(advertised)).host);
  settings.server.credentials = options.security.credentials();
  settings.ingest.previous_secret = options.security.previous_secret();
  if (settings.role == cluster::pb::QUERY) query::derive_hint_key(settings.server.security.secret);
  // Protobuf sets itself up on first use. That is safe on any thread, but TSan cannot see why.
  cluster::pb::Node::descriptor();
  if (settings.role == cluster::pb::QUERY)
    open_slabs(query::memory_limit_for(usable_memory_bytes(), settings.max_segments) / kBudgetOverSlabs);
  StopSignals stop;
  node::Node node{settings};
  while (!stop.wait(5s)) release_idle_slabs();
  node.leave(stop);
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  add_daemon_options(app);
  add_identity(app, options.node);
  options.security.add_to(app);
  add_timing(app, options.node);
  add_usual_drivers(app, options.node.ingest.usual);
  add_budgets(app, options.node);
  app.add_option("--vehicle-labels,--car-labels", options.node.ingest.car_labels,
                 "Ingest: further labels for cars, or for another profile, such as sedan,scooter=motorbike")
      ->delimiter(',');
}

const Command kNode{"node", "Run one node of a cluster", add_options, run};

}  // namespace
}  // namespace kestrel::cli::node_command
