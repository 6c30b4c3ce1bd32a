#include "cluster/launch/plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "net/http.h"

namespace kestrel::cluster {
namespace {

constexpr int kFirstIngestPort = 1;
constexpr int kFirstOtherPort = 40;

using Process = pb::LocalCluster::Process;

void add_process(pb::LocalCluster& cluster, const LaunchOptions& options, std::string_view role, int index,
                 int offset) {
  const int port = options.port + offset;
  if (port > UINT16_MAX)
    fail(Code::kInvalidArgument, "--port {} leaves too few ports for this many nodes", options.port);
  const std::filesystem::path data = std::filesystem::absolute(options.data).lexically_normal();
  Process& process = *cluster.add_nodes();
  process.set_name(fmt::format("{}-{}", role, index));
  process.set_role(std::string{role});
  process.set_url(net::Address{options.host, static_cast<uint16_t>(port), options.tls}.url());
  process.set_data(data / process.name());
  process.set_log(data / "logs" / (process.name() + ".log"));
}

// Every query node would otherwise take the whole machine for its own, and seem idle while the machine is full.
std::vector<std::string> share_of_cores(const LaunchOptions& options) {
  const auto sets_threads = [](const std::string& flag) { return flag.starts_with("--threads"); };
  if (std::ranges::any_of(options.node_flags, sets_threads)) return {};
  return {"--threads", std::to_string(std::max(2, options.cores / options.query))};
}

// Likewise every one would take a whole copy of the map, if one copy fits.
std::vector<std::string> share_of_memory(const LaunchOptions& options) {
  const auto sets_limit = [](const std::string& flag) { return flag.starts_with("--max-segments"); };
  if (options.max_segments == 0 || std::ranges::any_of(options.node_flags, sets_limit)) return {};
  return {"--max-segments", std::to_string(std::max(options.largest_region, options.max_segments / options.query))};
}

// After a reboot, a lone ingest node waits for most of its last query nodes to vouch for its disk. Those share that
// disk here, so they know no better.
bool has_left_out_witnesses(const LaunchOptions& options) {
  return options.ingest == 1 && std::filesystem::exists(options.data / fmt::format("query-{}", options.query));
}

std::vector<std::string> command_line(const Process& process, const pb::LocalCluster& cluster,
                                      const LaunchOptions& options) {
  std::vector<std::string> argv{options.program};
  const auto add = [&](const std::vector<std::string>& words) { argv.insert(argv.end(), words.begin(), words.end()); };
  add({"node", "--role", process.role(), "--name", process.name(), "--map", std::filesystem::absolute(options.map)});
  add({"--ingest", fmt::to_string(fmt::join(urls_of(cluster, "ingest"), ","))});
  add(options.node_flags);
  if (process.role() == "query") add(share_of_cores(options));
  if (process.role() == "query") add(share_of_memory(options));
  if (process.role() == "ingest" && has_left_out_witnesses(options)) add({"--trust-disk"});
  if (process.role() != "traffic")
    add({"--anchor", std::filesystem::path{process.data()}.parent_path() / "anchors" / process.name()});
  add({"--data", process.data(), "--listen", value_or_fail(net::Address::parse(process.url())).authority()});
  add(options.security_flags);
  return argv;
}

}  // namespace

pb::LocalCluster plan_local_cluster(const LaunchOptions& options) {
  KESTREL_CHECK(kFirstIngestPort + options.ingest <= kFirstOtherPort);
  pb::LocalCluster cluster;
  int other = kFirstOtherPort;
  for (int i = 0; i < options.query; ++i) add_process(cluster, options, "query", i, i == 0 ? 0 : other++);
  for (int i = 0; i < options.traffic; ++i) add_process(cluster, options, "traffic", i, other++);
  for (int i = 0; i < options.ingest; ++i) add_process(cluster, options, "ingest", i, kFirstIngestPort + i);
  for (Process& process : *cluster.mutable_nodes()) {
    for (const std::string& word : command_line(process, cluster, options)) process.add_argv(word);
  }
  return cluster;
}

std::vector<std::string> urls_of(const pb::LocalCluster& cluster, std::string_view role) {
  std::vector<std::string> urls;
  for (const Process& process : cluster.nodes()) {
    if (process.role() == role) urls.push_back(process.url());
  }
  return urls;
}

}  // namespace kestrel::cluster
