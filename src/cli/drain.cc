#include <thread>

#include "cli/cluster_options.h"
#include "cluster/methods.h"
#include "net/loop_thread.h"

namespace kestrel::cli::drain_command {
namespace {

constexpr int kMostTries = 20;

struct Options {
  std::string node;
  NodeUrlOptions any;
  bool undo = false;
  bool json = false;
  double timeout_s = 300;
};

int drain(const Options& options) {
  const net::LoopThread caller{"drain", options.any.for_one_cluster()};
  cluster::pb::DrainRequest request;
  request.set_node(options.node);
  request.set_undo(options.undo);
  request.set_as_of(0);
  const auto ask = [&]() -> Result<cluster::pb::DrainResponse> {
    for (int tries = 0; tries < kMostTries; ++tries) {
      Result<cluster::pb::DrainResponse> answer = caller.call(options.any.url, cluster::kDrain, request, 5s);
      if (!answer || !answer->outdated()) return answer;
      request.set_as_of(answer->as_of());
    }
    return error(Code::kUnavailable, "the order takes longer than a snapshot to reach the leader; try another --url");
  };

  const Instant deadline = BootClock::now() + from_seconds(options.timeout_s);
  const auto is_handed_over = [&](const cluster::pb::DrainResponse& state) {
    return options.undo || state.regions_left() == 0;
  };
  const cluster::pb::DrainResponse first = value_or_fail(ask());
  // An earlier snapshot may agree with the order, and have been overruled where this leader could not hear it.
  const auto is_saved = [&](const cluster::pb::DrainResponse& state) {
    return state.saved() && state.as_of() > first.as_of();
  };
  for (cluster::pb::DrainResponse state = first; !is_saved(state) || !is_handed_over(state);) {
    if (BootClock::now() > deadline) {
      if (!is_saved(state)) fail(Code::kUnavailable, "the change is not saved yet; is a majority of ingest nodes up?");
      fail(Code::kAborted, "{} still holds {} regions, and goes on draining", options.node, state.regions_left());
    }
    std::this_thread::sleep_for(250ms);
    // A change of leader is waited out.
    const auto answer = ask();
    if (answer || answer.error().code == Code::kNotFound) state = value_or_fail(answer);
  }
  if (options.json) {
    fmt::print("{{\"drained\":{}}}\n", !options.undo);
  } else {
    fmt::print("{} {}\n", options.node, options.undo ? "takes regions again" : "holds no regions, and can be stopped");
  }
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("node", options.node, "The node's name")->required();
  options.any.add_to(app);
  // Gives the node work again. Off, as it is the command's reverse. Turn it on when the node's upkeep is over. The
  // gain is not measured. See journal/one-leader.md.
  app.add_flag("--undo", options.undo, "Let the node take regions again");
  app.add_option("--timeout", options.timeout_s, "Seconds to wait")->check(between(0, 86'400))->capture_default_str();
  app.add_flag("--json", options.json, "Print JSON");
}

const Command kDrain{"drain", "Move a query or traffic node's regions to other nodes", add_options, drain};

}  // namespace
}  // namespace kestrel::cli::drain_command
