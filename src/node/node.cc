#include "node/node.h"

#include <spdlog/spdlog.h>

#include "api/connect_api.h"
#include "api/osrm/services.h"
#include "cluster/cpu_reporter.h"

namespace kestrel::node {
namespace {

std::vector<std::string> normal_urls(std::vector<std::string> urls) {
  for (std::string& url : urls) url = value_or_fail(net::Address::parse(url)).url();
  return urls;
}

map::Map open_map(const NodeOptions& options) {
  if (!std::filesystem::exists(options.map)) {
    fetch_map(options.map, normal_urls(options.ingest_urls), options.server.credentials);
  }
  return map::Map::open(options.map);
}

net::ServerOptions server_options(const NodeOptions& options) {
  net::ServerOptions server = options.server;
  // A traffic node's work is not on the server's threads.
  server.threads = options.role == cluster::pb::TRAFFIC ? 1 : options.threads;
  return server;
}

cluster::DirectoryOptions directory_options(const NodeOptions& options, const map::Map& map, const std::string& url) {
  cluster::DirectoryOptions directory{
      .ingest_urls = normal_urls(options.ingest_urls), .etcd_urls = normal_urls(options.etcd_urls), .map_id = map.id()};
  directory.self.set_name(options.name);
  directory.self.set_role(options.role);
  directory.self.set_url(value_or_fail(net::Address::parse(options.advertise.empty() ? url : options.advertise)).url());
  directory.self.set_machine(options.machine);
  directory.self.set_threads(options.threads);
  directory.self.set_max_segments(options.max_segments);
  for (const RegionId region : map.regions()) directory.region_segments.push_back(map.region(region).segments.size());
  return directory;
}

}  // namespace

Node::Node(NodeOptions options)
    : server_(server_options(options)),
      map_(open_map(options)),
      map_server_(options.map, map_.id(), router_),
      directory_thread_("directory", options.server.credentials),
      directory_(directory_thread_.loop(), router_, directory_options(options, map_, server_.url())) {
  for (size_t i = 0; i < server_.loop_count(); ++i) loops_.push_back(&server_.loop(i));
  try {
    start_role(options);
  } catch (...) {
    directory_thread_.stop();  // The destructor will not run, and the directory must not outlive a running loop.
    throw;
  }
  front_.emplace(map_, loops_, directory_, query_ ? &*query_ : nullptr);
  api::serve_connect_api(router_, *front_);
  api::osrm::serve(router_, *front_);
  live_map_.emplace(map_, router_,
                    web::LiveMapOptions{directory_.self().url(), options.server.credentials, options.simulator_url});

  router_.handle("GET", "/live", net::Access::kOpen, [](const net::ExchangePtr& exchange) {
    exchange->respond(net::make_response(200, net::kTextType, "live\n"));
  });
  router_.handle("GET", "/ready", net::Access::kOpen, [this](const net::ExchangePtr& exchange) {
    const std::string problem = why_not_ready();
    exchange->respond(
        net::make_response(problem.empty() ? 200 : 503, net::kTextType, problem.empty() ? "ready\n" : problem + "\n"));
  });
  directory_.add_reporter(cluster::CpuReporter{});
  server_.start(router_);
  spdlog::info("{} serves map {} at {}", options.name, map_.id(), directory_.self().url());
}

Node::~Node() {
  server_.stop();
  directory_thread_.stop();
}

void Node::start_role(NodeOptions& options) {
  const net::Credentials& credentials = options.server.credentials;
  if (options.role == cluster::pb::INGEST) {
    options.ingest.credentials = credentials;
    options.ingest.threads = options.threads;
    ingest_.emplace(map_, router_, directory_, options.ingest);
  } else if (options.role == cluster::pb::TRAFFIC) {
    traffic_.emplace(map_, router_, directory_, ingest::TrafficOptions{credentials, options.threads});
  } else {
    options.query.credentials = credentials;
    query_.emplace(map_, loops_, router_, directory_, options.query);
  }
}

std::string Node::why_not_ready() const {
  const cluster::ViewPtr view = directory_.view();
  if (view->empty()) return "it has not heard from the controller";
  if (view->layout().map() != map_.id())
    return fmt::format("the cluster's map is {}, not {}", view->layout().map(), map_.id());
  if (query_ && !query_->has_snapshot()) return "it has no snapshot yet";
  for (const RegionId region : map_.regions()) {
    if (view->replicas(region).empty()) return fmt::format("region {} has no replica", region);
  }
  return "";
}

}  // namespace kestrel::node
