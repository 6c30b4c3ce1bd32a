#include "node/node.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "api/connect_api.h"
#include "api/osrm/services.h"
#include "cluster/cpu_reporter.h"
#include "map/paging/page_faults.h"
#include "node/idle_cores.h"
#include "node/member_guard.h"
#include "node/metrics.h"

namespace kestrel::node {
namespace {

// With the default delay, a node is gone well within systemd's 90 s.
constexpr Duration kLongestHandOver = 40s;
constexpr Duration kLongestLastCall = 30s;
constexpr Duration kLongestFarewell = 5s;
// With no new view for this long there is no controller to hand over to.
constexpr Duration kControllerSilence = 1s;

// Whether calls or snapshots still depend on a node although another could take its place.
bool should_hand_over(const cluster::ClusterView& view, const snapshot::SnapshotPtr& newest,
                      const cluster::pb::Node& self) {
  const auto could_take_over = [&](const cluster::pb::Node& node) {
    return node.role() == self.role() && node.name() != self.name() && !node.draining();
  };
  const auto is_served_here = [&](RegionId region) {
    return self.role() != cluster::pb::QUERY || view.is_replica(self.name(), region);
  };
  // A region's new owner needs seconds to replay its probes, and until then the seals come from here.
  const bool still_seals = self.role() == cluster::pb::TRAFFIC && newest && newest->regions_sealed_by(self.url()) > 0;
  return std::ranges::any_of(view.nodes(), could_take_over) &&
         (still_seals || std::ranges::any_of(view.regions_of(self.name()), is_served_here));
}

std::vector<std::string> normal_urls(std::vector<std::string> urls) {
  for (std::string& url : urls) url = value_or_fail(net::Address::parse(url)).url();
  return urls;
}

std::shared_ptr<net::ClusterId> name_cluster_in(net::Credentials& credentials) {
  auto cluster = std::make_shared<net::ClusterId>(0);
  credentials.cluster = cluster;
  return cluster;
}

LargeMapOptions large_map_options(const NodeOptions& options) {
  net::Credentials as_a_tool = options.server.credentials;  // The node is in no cluster yet.
  as_a_tool.cluster = nullptr;
  using enum map::LayoutKind;
  return {options.whole_map_bytes, options.role != cluster::pb::INGEST, normal_urls(options.ingest_urls), as_a_tool,
          options.role == cluster::pb::QUERY ? std::set{kPieces, kCorridors} : std::set<map::LayoutKind>{}};
}

net::ServerOptions server_options(const NodeOptions& options, const CallersFile* callers_file) {
  net::ServerOptions server = options.server;
  if (callers_file != nullptr) server.security.callers = callers_file->callers();
  // A traffic node's work is not on the server's threads.
  server.threads = options.role == cluster::pb::TRAFFIC ? 1 : options.threads;
  return server;
}

cluster::DirectoryOptions directory_options(const NodeOptions& options, const map::Map& map, const std::string& url) {
  cluster::DirectoryOptions directory{.ingest_urls = normal_urls(options.ingest_urls), .map_id = map.id()};
  directory.snapshot_period = options.ingest.snapshot_period;
  directory.calm_period = options.ingest.calm_period;
  directory.cluster = options.server.credentials.cluster;
  directory.self.set_name(options.name);
  directory.self.set_role(options.role);
  directory.self.set_url(value_or_fail(net::Address::parse(options.advertise.empty() ? url : options.advertise)).url());
  directory.self.set_machine(options.machine);
  directory.self.set_zone(options.zone);
  directory.self.set_threads(options.threads);
  directory.self.set_max_segments(options.max_segments);
  if (options.role == cluster::pb::QUERY) directory.last_share = read_last_share(options.ingest.data);
  for (const RegionId region : map.regions()) directory.region_segments.push_back(map.region(region).segments.size());
  return directory;
}

// A restored disk has an old vote, so a node keeps its vote only where a restore would show. The store shows that of an
// ingest node, and only an anchor that of a query node. `--cautious-restart` says that anchors may be restored too.
bool keeps_vote(const NodeOptions& options) {
  if (options.ingest.restarts_cautiously) return false;
  return options.role == cluster::pb::INGEST || (options.role == cluster::pb::QUERY && !options.ingest.anchor.empty());
}

std::unique_ptr<AnchorFile> hold_anchor(const NodeOptions& options) {
  if (options.role == cluster::pb::INGEST || options.ingest.anchor.empty()) return nullptr;
  return std::make_unique<AnchorFile>(options.ingest.anchor, options.ingest.data);
}

}  // namespace

Node::Node(NodeOptions options)
    : cluster_(name_cluster_in(options.server.credentials)),
      stop_delay_(options.stop_delay),
      degraded_after_(options.query.degraded_after),
      callers_file_(options.callers_file.empty() ? nullptr : std::make_unique<CallersFile>(options.callers_file)),
      server_(server_options(options, callers_file_.get())),
      map_folder_(options.map, options.ingest.data / "maps",
                  options.role == cluster::pb::INGEST ? options.ingest.budgets.reserve_bytes : 0,
                  large_map_options(options)),
      directory_thread_("directory", options.server.credentials),
      directory_(directory_thread_.loop(), router_,
                 directory_options(options, map_folder_.library().initial(), server_.url())),
      held_anchor_(hold_anchor(options)),
      this_voter_(options.name, directory_.self().url(), options.ingest.data, options.ingest.anchor,
                  keeps_vote(options)) {
  for (size_t i = 0; i < server_.loop_count(); ++i) loops_.push_back(&server_.loop(i));
  try {
    start_role(options);
  } catch (...) {
    directory_thread_.stop();  // The destructor will not run, and the directory must not outlive a running loop.
    throw;
  }
  cluster_finder_.emplace(
      directory_thread_.loop(), directory_.ingest_urls(),
      [this] { return ingest_ ? ingest_->store_status()->cluster : 0; }, cluster_);
  map_server_.emplace(map_folder_, router_, directory_, options.server.credentials);
  map_keeper_.emplace(
      map_folder_, router_, directory_, [this] { return newest_heard(); },
      [this] { return ingest_ ? ingest_->store_status() : nullptr; }, options.server.credentials);
  for (net::Loop* loop : loops_) loop->post([this] { symptoms_.watch_this_thread(); });
  front_.emplace(map_folder_.library(), loops_, directory_, query_ ? &*query_ : nullptr);
  api::serve_connect_api(router_, *front_, [this] { return ingest_->is_unfit(); });
  api::osrm::serve(router_, *front_);
  live_map_.emplace([this] { return front_->served_map(); }, router_,
                    web::LiveMapOptions{directory_.self().url(), options.server.credentials, options.simulator_url});

  serve_monitoring();
  directory_.add_reporter(cluster::CpuReporter{});
  if (traffic_) directory_.add_reporter(IdleCoresReporter{});
  directory_.add_reporter([this](cluster::pb::Report& report) { complete_report(report); });
  router_.keep_to_cluster(cluster_, store::kCallsOfAnyCluster);
  server_.start(router_);
  spdlog::info("{} has map {}, and serves at {}", options.name, map_folder_.library().initial().id(),
               directory_.self().url());
}

Node::~Node() {
  map::PageFaults::exit_rather_than_wait();
  server_.stop();
  directory_thread_.stop();
}

void Node::start_role(NodeOptions& options) {
  const net::Credentials& credentials = options.server.credentials;
  const map::Library& maps = map_folder_.library();
  if (options.role == cluster::pb::INGEST) {
    options.ingest.credentials = credentials;
    options.ingest.threads = options.threads;
    options.ingest.voter = this_voter_.voter();
    options.ingest.votes = this_voter_.votes();
    ingest_.emplace(maps, router_, directory_, options.ingest);
    guard_members(router_, {directory_.self().url(), credentials, [this] { return ingest_->store_status()->voters; }});
  } else if (options.role == cluster::pb::TRAFFIC) {
    traffic_.emplace(maps, router_, directory_,
                     ingest::TrafficOptions{credentials, options.threads, options.ingest.usual,
                                            options.ingest.max_memory, options.follows_none});
    owners_arrival_ = OwnersArrival{maps.initial().segments().size()};
  } else {
    drain_mark_.emplace(options.ingest.data, directory_);
    share_writer_.emplace(options.ingest.data, directory_);
    arrival_ = Arrival{directory_.last_share()};
    options.query.credentials = credentials;
    options.query.voter = this_voter_.voter();
    options.query.votes = this_voter_.votes();
    options.query.witnessed = read_witnessed(options.ingest.data);
    options.query.witnessed_orders = read_witnessed_orders(options.ingest.data);
    query_.emplace(maps, loops_, router_, directory_, options.query);
    witness_.emplace(options.ingest.data, router_, query_->lease(), *cluster_);
  }
}

snapshot::SnapshotPtr Node::newest_heard() const {
  return query_ ? query_->newest_heard() : ingest_ ? ingest_->newest_snapshot() : traffic_->newest_snapshot();
}

void Node::serve_monitoring() {
  router_.handle("GET", "/live", net::Access::kOpen, [](const net::ExchangePtr& exchange) {
    exchange->respond(net::make_response(200, net::kTextType, "live\n"));
  });
  router_.handle("GET", "/ready", net::Access::kOpen, [this](const net::ExchangePtr& exchange) {
    const std::vector<std::string> reasons = vitals().reasons_not_ready();
    exchange->respond(reasons.empty()
                          ? net::make_response(200, net::kTextType, "ready\n")
                          : net::make_response(503, net::kTextType, fmt::format("{}\n", fmt::join(reasons, "\n"))));
  });
  net::serve_health(router_, "kestrel.v1.Kestrel", [this] { return is_ready(); });
  router_.handle("GET", "/metrics", net::Access::kView, [this](const net::ExchangePtr& exchange) {
    const net::CallCountsByRoute calls = front_->with_batched_calls(server_.calls());
    exchange->respond(net::make_response(200, kMetricsType, metrics_text(vitals(), calls, BootClock::now())));
  });
}

void Node::complete_report(cluster::pb::Report& report) {
  report.set_stopping(stopping_);
  *report.mutable_symptoms() = symptoms_.totals();
  map_keeper_->add_to(report);
  if (const std::string problem = callers_file_ ? callers_file_->problem() : ""; !problem.empty())
    report.set_warning(report.warning().empty() ? problem : fmt::format("{}. Also, {}", report.warning(), problem));
  const std::lock_guard lock{report_mutex_};
  last_report_ = report;
  if (query_) arrival_.observe(*directory_.view(), directory_.self().name(), BootClock::now());
  if (traffic_ && !owners_arrival_.is_over())
    owners_arrival_.observe(*directory_.view(), directory_.self().name(), report, newest_heard().get(),
                            BootClock::now());
}

Vitals Node::vitals() const {
  Vitals vitals{
      .self = directory_.self(), .stopping = stopping_, .view = directory_.view(), .degraded_after = degraded_after_};
  vitals.map_pages = status_of_maps(map_folder_.library());
  if (callers_file_) {
    vitals.callers = callers_file_->callers()->all();
    vitals.is_callers_file_broken = !callers_file_->problem().empty();
  }
  if (query_) vitals.metric_bytes = query_->metric_bytes();
  if (query_) vitals.memory = query_->memory();
  if (query_) vitals.snapshot = query_->newest_snapshot();
  if (ingest_) {
    vitals.snapshot = ingest_->newest_snapshot();
    vitals.store = ingest_->store_status();
    vitals.probes = ingest_->probe_counts();
  }
  const std::lock_guard lock{report_mutex_};
  vitals.report = last_report_;
  vitals.arriving = query_ ? !arrival_.is_over() : !owners_arrival_.is_over();
  const bool has_cluster_map = last_report_ && map_folder_.library().find(last_report_->maps().committed());
  vitals.map_id = has_cluster_map ? last_report_->maps().committed() : map_folder_.library().initial().id();
  return vitals;
}

void Node::leave(StopSignals& signals) {
  spdlog::info("{} is stopping", directory_.self().name());
  stopping_ = true;
  server_.begin_leaving();
  directory_.report_now();
  if (ingest_) ingest_->publish_early();
  // Early, so that a manifest records it even if the whole cluster is stopping.
  if (query_) query_->lease().resign_when_spared();
  // First, so that the view shows a successor which has only just started.
  signals.sleep_until_another(stop_delay_);
  hand_over_regions();
  resign();
  server_.finish_plain_calls(kLongestLastCall);
}

void Node::resign() {
  if (ingest_) {
    ingest_->resign();
    std::this_thread::sleep_for(timers::kRenewalPeriod);
  }
  if (!query_) return;
  query_->lease().resign();
  for (const Instant deadline = BootClock::now() + kLongestFarewell; !query_->lease().has_left();
       std::this_thread::sleep_for(20ms)) {
    if (BootClock::now() > deadline) return spdlog::warn("no snapshot has recorded that this node has left");
  }
}

void Node::hand_over_regions() const {
  const Instant deadline = BootClock::now() + kLongestHandOver;
  Instant heard = BootClock::now();
  for (uint64_t seen = 0; should_hand_over(*directory_.view(), newest_heard(), directory_.self());
       std::this_thread::sleep_for(50ms)) {
    const Instant now = BootClock::now();
    if (const uint64_t newest = directory_.generation(); std::exchange(seen, newest) != newest) heard = now;
    if (now > std::min(deadline, heard + kControllerSilence))
      return spdlog::warn("no node has taken over all its regions");
  }
}

}  // namespace kestrel::node
