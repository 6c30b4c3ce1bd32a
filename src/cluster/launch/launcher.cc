#include "cluster/launch/launcher.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <deque>
#include <fstream>
#include <future>

#include "base/draft_file.h"
#include "base/scope_exit.h"
#include "base/timers.h"
#include "cluster/methods.h"
#include "net/json.h"
#include "net/loop_thread.h"
#include "net/server.h"

namespace kestrel::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPoll = 50ms;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kNotePeriod = 10s;
constexpr Duration kLongestStart = 10min;
constexpr Duration kLongestStop = 5s;

std::string last_lines(const fs::path& log) {
  constexpr size_t kLines = 5;
  std::deque<std::string> lines;
  std::ifstream stream{log};
  for (std::string line; std::getline(stream, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kLines) lines.pop_front();
  }
  return fmt::to_string(fmt::join(lines, "\n  "));
}

void write_whole(const fs::path& file, std::string_view text) {
  const DraftFile draft{file};
  if (!(std::ofstream{draft.path()} << text << '\n' << std::flush)) draft.fail_to_write();
  draft.put_in_place(DraftFile::kSynced);
}

// Otherwise another cluster's nodes on the same ports could be taken for ours.
void check_ports_free(const pb::LocalCluster& cluster) {
  for (const auto& process : cluster.nodes())
    net::Server{{.listen = process.url(), .security = {.secret = "unused"}}}.stop();
}

// The cluster's processes.
class Processes {
 public:
  explicit Processes(pb::LocalCluster& cluster) : cluster_(cluster) {
    for (auto& process : *cluster.mutable_nodes()) {
      fs::create_directories(process.data());
      fs::create_directories(fs::path{process.log()}.parent_path());
      children_.emplace_back(std::vector<std::string>{process.argv().begin(), process.argv().end()}, process.log());
      process.set_pid(children_.back().pid());
    }
  }

  // The query nodes go first, so that the ingest nodes can still record that they have left.
  ~Processes() {
    for (const bool is_query : {true, false}) {
      std::vector<ChildProcess*> group;
      for (int i = 0; i < cluster_.nodes_size(); ++i) {
        if ((cluster_.nodes(i).role() == "query") == is_query) group.push_back(&children_[i]);
      }
      for (const ChildProcess* child : group) child->ask_to_end();
      const Instant deadline = BootClock::now() + kLongestStop;
      for (ChildProcess* child : group) child->ending(deadline - BootClock::now());
    }
  }

  // Describes a process that has ended since the last call, if there is one.
  std::optional<std::string> next_death() {
    for (int i = 0; i < cluster_.nodes_size(); ++i) {
      const auto& ending = children_[i].ending();
      if (!ending || !mourned_.insert(i).second) continue;
      const auto& process = cluster_.nodes(i);
      return fmt::format("{} {}. The end of {}:\n  {}", process.name(), *ending, process.log(),
                         last_lines(process.log()));
    }
    return std::nullopt;
  }

 private:
  const pb::LocalCluster& cluster_;
  std::deque<ChildProcess> children_;
  std::set<int> mourned_;
};

// The steps from running processes to a cluster that answers.
class Start {
 public:
  Start(const LaunchOptions& options, const LaunchHooks& hooks, const pb::LocalCluster& cluster, Processes& processes,
        StopSignals& signals)
      : options_(options),
        hooks_(hooks),
        cluster_(cluster),
        processes_(processes),
        signals_(signals),
        thread_("up", options.credentials) {}
  ~Start() { thread_.stop(); }

  // Each returns false if a stop signal came first.

  bool init_store() {
    auto made = run(hooks_.init_store(scope_, urls_of(cluster_, "ingest")));
    const bool done = wait_until([&]() -> Result<> {
      if (made.wait_for(0s) == std::future_status::ready) return {};
      return error(Code::kUnavailable, "the ingest nodes are starting");
    });
    if (done) value_or_fail(made.get());
    return done;
  }

  bool wait_for_service() {
    return wait_until([&] { return check_placement().and_then([&] { return check_nodes_ready(); }); }) &&
           !signals_.wait(2 * timers::kHeartbeatPeriod);  // For every node to hear of the placement.
  }

  // Such as too few replicas, for lack of memory.
  void warn_of_problems() const {
    const Result<pb::Status> status = thread_.call(cluster_.nodes(0).url(), kStatus, {}, kCallTimeout);
    if (!status) return;
    for (const std::string& problem : status->problems()) spdlog::warn("{}", problem);
  }

  // Whether the store has just this cluster's ingest nodes as its members.
  bool has_planned_members() {
    const std::vector<std::string> planned = urls_of(cluster_, "ingest");
    const Result<std::vector<std::string>> listed = members();
    return listed && std::ranges::is_permutation(*listed, planned);
  }

 private:
  template <typename T>
  static net::Task<> fulfil(net::Task<T> task, std::promise<T> promise) {
    promise.set_value(co_await task);
  }

  template <typename T>
  std::future<T> run(net::Task<T> task) {
    std::promise<T> promise;
    std::future<T> result = promise.get_future();
    scope_.spawn(fulfil(std::move(task), std::move(promise)));
    return result;
  }

  Result<std::vector<std::string>> members() {
    return run(hooks_.list_members(scope_, urls_of(cluster_, "ingest"))).get();
  }

  bool wait_until(const std::function<Result<>()>& check) {
    const Instant deadline = BootClock::now() + kLongestStart;
    for (Instant next_note = BootClock::now() + kNotePeriod; !signals_.wait(kPoll);) {
      const Result<> met = check();
      if (const auto death = processes_.next_death()) fail(Code::kFailedPrecondition, "{}", *death);
      if (met) return true;
      if (BootClock::now() > deadline)
        fail(Code::kDeadlineExceeded, "the cluster did not start: {}", met.error().message);
      if (BootClock::now() < next_note) continue;
      spdlog::info("still waiting: {}", met.error().message);
      next_note += kNotePeriod;
    }
    return false;
  }

  Result<> check_placement() {
    const Result<pb::Status> status = thread_.call(cluster_.nodes(0).url(), kStatus, {}, kCallTimeout);
    if (!status) return error_of(status);
    const std::string& map = status->maps().committed();
    const auto has_map = [&](const pb::NodeStatus& one) {
      return std::ranges::count(one.report().maps_held(), map) != 0;
    };
    if (std::ranges::none_of(status->nodes(), has_map)) {
      return error(Code::kUnavailable,
                   "no node has map {}, which this folder's cluster serves. Give its file to `kestrel map stage`. If "
                   "it is lost, stage another, and run `kestrel map switch --force`",
                   map);
    }
    if (status->regions().empty()) return error(Code::kUnavailable, "the leader has placed no regions yet");
    for (const auto& process : cluster_.nodes()) {
      const auto is_planned_for = [&](const pb::NodeStatus& one) {
        return one.node().name() == process.name() && (one.node().team() != 0 || one.node().draining()) && has_map(one);
      };
      if (process.role() == "query" && std::ranges::none_of(status->nodes(), is_planned_for)) {
        return error(Code::kUnavailable, "{} has not joined", process.name());
      }
    }
    const auto lacking = std::ranges::count_if(status->regions(), [](const pb::RegionStatus& region) {
      return std::cmp_less(region.replicas_size(), region.replicas_due());
    });
    if (lacking > 0) {
      return error(Code::kUnavailable, "{} regions wait for a replica; {}", lacking,
                   fmt::join(status->problems(), "; "));
    }
    if (status->map() != status->nodes(0).report().maps_held(0) && !std::exchange(warned_of_map_, true)) {
      spdlog::warn("this folder's cluster serves map {}, not {}; `kestrel map stage` and `map switch` change that",
                   status->map(), options_.map.string());
    }
    return {};
  }

  Result<> check_nodes_ready() {
    for (const auto& process : cluster_.nodes()) {
      const auto response = thread_.send(process.url(), {.verb = "GET", .target = "/ready"}, kCallTimeout);
      if (!response) return error_of(response);
      if (response->status != 200 && !is_former_member(process))
        return error(Code::kUnavailable, "{} is not ready: {}", process.name(), response->body);
    }
    return {};
  }

  bool is_former_member(const pb::LocalCluster::Process& process) {
    if (process.role() != "ingest") return false;
    const Result<std::vector<std::string>> listed = members();
    return listed && std::ranges::count(*listed, process.url()) == 0;
  }

  const LaunchOptions& options_;
  const LaunchHooks& hooks_;
  const pb::LocalCluster& cluster_;
  Processes& processes_;
  StopSignals& signals_;
  net::LoopThread thread_;
  bool warned_of_map_ = false;
  net::Scope scope_{thread_.loop()};
};

// The file that says that the store has had its init, and with which members.
class InitRecord {
 public:
  InitRecord(const fs::path& data, const pb::LocalCluster& cluster)
      : file_(data / "initialized"), members_(fmt::to_string(fmt::join(urls_of(cluster, "ingest"), ","))) {
    std::string recorded;
    if (std::ifstream{file_} >> recorded && recorded != members_) {
      fail(Code::kInvalidArgument,
           "{} holds a cluster whose ingest nodes are {}; keep its --ingest, --port and --host, or use another --data",
           data.string(), recorded);
    }
  }

  bool exists() const { return fs::exists(file_); }
  // A power cut could leave the file of an earlier release so.
  bool is_empty() const { return fs::is_empty(file_); }
  void write() const { write_whole(file_, members_); }

 private:
  fs::path file_;
  std::string members_;
};

}  // namespace

void run_local_cluster(const LaunchOptions& options, const LaunchHooks& hooks, StopSignals& signals) {
  pb::LocalCluster cluster = plan_local_cluster(options);
  fs::create_directories(options.data);
  const int folder = open(options.data.c_str(), O_RDONLY | O_CLOEXEC);
  const ScopeExit unlock{[&] { close(folder); }};
  if (flock(folder, LOCK_EX | LOCK_NB) != 0) {
    fail(Code::kFailedPrecondition, "another `kestrel up` is using {}", options.data.string());
  }
  const fs::path listing = options.data / "cluster.json";
  fs::remove(listing);
  const InitRecord record{options.data, cluster};
  check_ports_free(cluster);

  Processes processes{cluster};
  Start start{options, hooks, cluster, processes, signals};
  if (!record.exists()) {
    if (!start.init_store()) return;
    record.write();
  }
  if (!start.wait_for_service()) return;
  if (record.is_empty() && start.has_planned_members()) record.write();
  start.warn_of_problems();
  write_whole(listing, net::to_json(cluster));
  hooks.on_ready(cluster);

  while (!signals.wait(kPoll)) {
    if (const auto death = processes.next_death()) spdlog::warn("{}", *death);
  }
  fs::remove(listing);  // Its process ids are about to be free for others.
}

}  // namespace kestrel::cluster
