// The three commands that give a running cluster a new map. Each orders a step, and then only watches the status.
#include <fmt/ranges.h>

#include <thread>

#include "base/features.h"
#include "cli/any_node.h"
#include "cli/cluster_options.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "client/methods.h"
#include "cluster/methods.h"
#include "cluster/outsider.h"
#include "cluster/status_text.h"
#include "node/map_copies.h"
#include "overlay/layout.h"
#include "snapshot/methods.h"

namespace kestrel::cli::map_update_command {
namespace {

using cluster::pb::Maps;
using cluster::pb::NodeStatus;
using cluster::pb::Status;
using snapshot::pb::OrderMapRequest;

constexpr FeatureLevel kLayoutsLevel = 3;
constexpr Duration kPollPeriod = 250ms;
// The status is the controller's, and so a little ahead of the other nodes.
constexpr Duration kViewsArriveWithin = 1s;
// By then a node's report shows a map that it was sent.
constexpr Duration kUploadShowsWithin = 5s;
// For one try, and for all tries however short the timeout. It outlasts a change of controller.
constexpr Duration kCallPatience = 15s;
// A --timeout of 0 means not to wait for the cluster, and must still let a map be uploaded.
constexpr Duration kLeastChunkTimeout = 5s;

struct Options {
  NodeUrlOptions any;
  std::filesystem::path file;
  bool force = false;
  bool json = false;
  double timeout_s = 600;
};

bool has(const NodeStatus& node, const std::string& map_id) {
  return std::ranges::count(node.report().maps_held(), map_id) != 0;
}

bool is_held(const Status& status, const std::string& map_id) {
  return std::ranges::any_of(status.nodes(), [&](const NodeStatus& node) { return node.alive() && has(node, map_id); });
}

// Other nodes may hold only parts of a map. So its last whole copy may be gone if no ingest node can get it.
bool may_need_upload(const Status& status, const std::string& map_id) {
  const auto has_or_is_getting_it = [&](const NodeStatus& node) {
    return node.alive() && node.node().role() == cluster::pb::INGEST &&
           (has(node, map_id) || (node.report().warning().empty() && node.report().problem().empty()));
  };
  return !is_held(status, map_id) || std::ranges::none_of(status.nodes(), has_or_is_getting_it);
}

void check_held(const Status& status, const std::string& map_id) {
  if (is_held(status, map_id)) return;
  fail(Code::kFailedPrecondition, "no live node has map {}; give its file to `kestrel map stage`, and then switch",
       map_id);
}

// Nodes of release 0.10.0 would fetch such a map, refuse it and fetch it again, for as long as it is staged.
void check_readable(const Status& status, const map::Map& map) {
  if (map.arrays().layouts.empty() || status.level() >= kLayoutsLevel) return;
  std::vector<std::string_view> old;
  for (const NodeStatus& one : status.nodes()) {
    if (cluster::is_awaited(one) && one.node().level() < kLayoutsLevel) old.push_back(one.node().name());
  }
  if (old.empty()) return;
  fail(Code::kFailedPrecondition,
       "map {} has layouts, which these nodes are too old to read: {}; upgrade them first, or build the map with "
       "--no-layouts",
       map.id(), fmt::join(old, ", "));
}

// With the troubles of the nodes that lack the map, such as a full disk.
std::string progress_in(const Status& status, const std::string& map_id) {
  std::string text = status.map_progress();
  for (const NodeStatus& node : status.nodes()) {
    const std::string& warning = node.report().warning();
    if (!node.alive() || warning.empty() || has(node, map_id)) continue;
    text += fmt::format("\n  {}: {}", node.node().name(), warning);
  }
  return text;
}

class Session {
 public:
  explicit Session(const Options& options) : options_(options), caller_("map", options.any.for_one_cluster()) {}

  Status status() const {
    Status status = value_or_fail(call(cluster::kStatus, {}, BootClock::now()));
    if (status.maps().as_of() == 0) fail(Code::kUnavailable, "the cluster has no snapshot yet");
    seen_before_ = status.maps().as_of();
    return status;
  }

  void upload(const std::string& map_id) const {
    ProgressBar bar;
    const Duration timeout = std::max(from_seconds(options_.timeout_s), kLeastChunkTimeout);
    node::upload_map(caller_, options_.any.url, options_.file, map_id, timeout,
                     [&](double done) { bar.show("Upload", done); });
    bar.finish();
  }

  // Every try carries the one version, so none can undo a later order.
  void order(OrderMapRequest request) const {
    const Instant until = BootClock::now() + from_seconds(options_.timeout_s);
    request.set_version(value_or_fail(call(client::kDrawVersion, {}, until)).version());
    has_tried_again_ = false;
    given_ = request;
    const auto stored = call(snapshot::kOrderMap, request, until);
    if (stored) return;
    const bool is_unsure = is_transient(stored.error().code) || has_tried_again_;
    fail(stored.error().code, "{}{}", stored.error().message,
         is_unsure ? "; the order may still have been stored, so see `kestrel status`" : "");
  }

  // Waits for the order to show in a snapshot, and then for it to be carried out. Both are judged by the status.
  template <typename IsOrdered, typename IsDone>
  Status watch(const std::string& map_id, IsOrdered is_ordered, IsDone is_done) const {
    const Instant deadline = BootClock::now() + from_seconds(options_.timeout_s);
    std::string shown = "the order is stored, and waits for the next snapshot";
    bool has_shown = false;
    for (SnapshotId looked_at = 0;; std::this_thread::sleep_for(kPollPeriod)) {
      Result<Status> reply = call(cluster::kStatus, {}, deadline);
      if (!reply) fail(reply.error().code, "the order is stored, but cannot be followed: {}", reply.error().message);
      Status& status = *reply;
      // A leader that has just started may know an older snapshot, or none and only its own --map.
      if (status.maps().as_of() >= seen_before_ && is_ordered(status.maps())) {
        if (is_done(status)) return status;
        has_shown = true;
        const std::string progress = progress_in(status, map_id);
        if (!progress.empty() && std::exchange(shown, progress) != progress) fmt::print(stderr, "{}\n", progress);
      } else if (status.maps().as_of() > looked_at && (has_shown || is_overtaken_in(status.maps().as_of()))) {
        fail(Code::kAborted, "a later order has taken the place of this one; see `kestrel status`");
      }
      looked_at = std::max(looked_at, status.maps().as_of());
      if (BootClock::now() > deadline) fail(Code::kAborted, "not done yet, but the cluster goes on: {}", shown);
    }
  }

  int finish(const Status& status, const std::string& words) const {
    options_.json ? print_json(status.maps()) : fmt::print("{}\n", words);
    return kExitOk;
  }

 private:
  // The status shows only the order that has won, and the two may have entered one snapshot.
  bool is_overtaken_in(SnapshotId id) const {
    snapshot::pb::GetSnapshotRequest request;
    request.set_id(id);
    const auto reply = call_any(caller_, options_.any.url, snapshot::kGetSnapshot, request, kCallPatience);
    if (!reply) return false;
    const snapshot::pb::MapOrder& order = reply->manifest().maps().order();
    return (given_.has_stage() ? order.staged().version() : order.last_switch().version()) > given_.version();
  }

  template <typename In, typename Out>
  Result<Out> call(const net::Method<In, Out>& method, const In& request, Instant until) const {
    for (const Instant deadline = std::max(until, BootClock::now() + kCallPatience);;
         std::this_thread::sleep_for(kPollPeriod)) {
      const Result<net::Response> response =
          send_to_any(caller_, options_.any.url, net::encode_request(method.path, request), kCallPatience);
      has_answered_ = has_answered_ || response;
      Result<Out> reply = net::decode_response<Out>(response);
      const bool try_again = !reply && has_answered_ && is_transient(reply.error().code) && BootClock::now() < deadline;
      if (!try_again) return reply;
      has_tried_again_ = true;
    }
  }

  const Options& options_;
  net::LoopThread caller_;
  mutable SnapshotId seen_before_ = 0;
  mutable OrderMapRequest given_;
  // A wrong URL should fail at once.
  mutable bool has_answered_ = false;
  mutable bool has_tried_again_ = false;
};

int stage(const Options& options) {
  const map::Map map = map::Map::open(options.file);
  overlay::check_limits(map);
  const std::string& id = map.id();
  const Session session{options};
  // Nodes delete a map that no snapshot names, and may die, so the last copy can go at any time.
  auto keep_supplied = [&, next = Instant{}](const Status& status) mutable {
    if (!may_need_upload(status, id) || BootClock::now() < next) return;
    session.upload(id);
    next = BootClock::now() + kUploadShowsWithin;
  };
  const Status before = session.status();
  check_readable(before, map);
  keep_supplied(before);
  OrderMapRequest request;
  request.set_stage(id);
  session.order(request);

  const auto is_staged = [&](const Maps& maps) {
    return id == (maps.staged().empty() ? maps.committed() : maps.staged());
  };
  const auto has_spread = [&](const Status& status) {
    keep_supplied(status);
    return std::ranges::all_of(status.nodes(), [&](const NodeStatus& node) {
      return !node.alive() || has(node, id) || cluster::is_outsider(node.node(), node.report());
    });
  };
  const Status after = session.watch(id, is_staged, has_spread);
  return session.finish(after, id == after.maps().committed()
                                   ? fmt::format("Map {} is the one being served, so nothing is staged.", id)
                                   : fmt::format("Map {} is on every live node. `kestrel map switch` serves it.", id));
}

// Waits until the map that the orders ask for is served.
template <typename IsOrdered>
int wait_until_served(const Session& session, const std::string& map_id, IsOrdered is_ordered) {
  const Status after = session.watch(map_id, is_ordered, [](const Status& status) {
    return status.maps().wanted().empty() && status.maps().committed() == status.map();
  });
  std::this_thread::sleep_for(kViewsArriveWithin);
  const uint64_t first = after.maps().switched_at();
  const std::string since = first == 0 ? "" : fmt::format(", since snapshot {}", first);
  return session.finish(after, fmt::format("Map {} is being served{}.", after.map(), since));
}

int switch_map(const Options& options) {
  const Session session{options};
  const Status before = session.status();
  if (before.maps().staged().empty() && before.maps().previous().empty()) {
    fail(Code::kFailedPrecondition, "no map is staged; run `kestrel map stage FILE` first");
  }
  const std::string& id = before.maps().staged().empty() ? before.maps().committed() : before.maps().staged();
  check_held(before, id);
  OrderMapRequest request;
  request.set_switch_to(id);
  request.set_force(options.force);
  session.order(request);
  return wait_until_served(session, id, [&](const Maps& maps) {
    return !maps.rolled_back() && id == (maps.wanted().empty() ? maps.committed() : maps.wanted());
  });
}

// The order names no map, so it also cancels a switch that the status does not show yet.
int roll_back(const Options& options) {
  const Session session{options};
  const Status before = session.status();
  const std::string& id = before.maps().rollback_to();
  if (!id.empty()) check_held(before, id);
  OrderMapRequest request;
  request.set_roll_back(true);
  request.set_force(options.force);
  session.order(request);
  const auto any_state = [](const Status&) { return true; };
  if (id.empty() && session.watch(id, std::mem_fn(&Maps::rolled_back), any_state).maps().rollback_to().empty()) {
    fail(Code::kFailedPrecondition, "this cluster has never had another map, and keeps {}", before.map());
  }
  return wait_until_served(session, id, std::mem_fn(&Maps::rolled_back));
}

void add_options(CLI::App& app, Options& options) {
  options.any.add_to(app);
  app.add_option("--timeout", options.timeout_s, "Seconds to wait")->check(between(0, 86'400))->capture_default_str();
  app.add_flag("--json", options.json, "Print JSON");
}

void add_stage_options(CLI::App& app, Options& options) {
  app.add_option("file", options.file, "A map from `kestrel map build`")->required()->check(CLI::ExistingFile);
  add_options(app, options);
}

void add_switch_options(CLI::App& app, Options& options) {
  add_options(app, options);
  // Gets past the checks of a new map. Off, as a closed road that the map lacks may have been drawn anew, and would
  // then open. Turn it on once you have looked at what the refusal names. The gain is not measured. See
  // journal/hardening.md.
  app.add_flag("--force", options.force,
               "Switch even if the new map lacks much of the area or a closed road, the old map is lost, or a week "
               "cannot be read");
}

void add_rollback_options(CLI::App& app, Options& options) {
  add_options(app, options);
  // As for a switch: turn it on if going back matters more than the closed road.
  app.add_flag("--force", options.force, "Go back even if that map lacks a closed road, or a week cannot be read");
}

const Command kStage{"map stage", "Copy a new map to every node of a running cluster", add_stage_options, stage};
const Command kSwitch{"map switch", "Serve the staged map, with no downtime", add_switch_options, switch_map};
const Command kRollback{"map rollback", "Undo the last switch, or cancel one that is under way", add_rollback_options,
                        roll_back};

}  // namespace
}  // namespace kestrel::cli::map_update_command
