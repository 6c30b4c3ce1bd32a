#include "cli/voters.h"

#include <fmt/ranges.h>

#include <thread>

#include "cli/any_node.h"
#include "cli/cluster_options.h"
#include "snapshot/service/switcher.h"

namespace kestrel::cli {
namespace {

constexpr Duration kPollPeriod = 250ms;
constexpr Duration kCallTimeout = 5s;

bool may_pass(const Error& error) { return error.code == Code::kUnavailable || error.code == Code::kDeadlineExceeded; }

struct Options {
  std::vector<std::string> nodes;
  NodeUrlOptions any;
  bool json = false;
  double timeout_s = 30;
};

int run(const Options& options) {
  const net::LoopThread caller{"declare-gone", options.any.credentials.read()};
  snapshot::pb::DeclareGoneRequest request;
  request.mutable_names()->Add(options.nodes.begin(), options.nodes.end());
  value_or_fail(declare_gone(caller, options.any.url, request, BootClock::now() + from_seconds(options.timeout_s)));
  fmt::print("{}\n", options.json ? R"({"gone":true})"
                                  : fmt::format("Snapshots no longer wait for {}.", fmt::join(options.nodes, ", ")));
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("node", options.nodes, "Their names. If one still runs beyond a cut, answers can go back")->required();
  options.any.add_to(app);
  app.add_option("--timeout", options.timeout_s, "Seconds to wait")->check(between(0, 86'400))->capture_default_str();
  app.add_flag("--json", options.json, "Print JSON");
}

const Command kDeclareGone{"declare-gone", "Let snapshots move on without nodes that have stopped for good",
                           add_options, run};

}  // namespace

Result<> declare_gone(const net::LoopThread& caller, const std::string& url, snapshot::pb::DeclareGoneRequest request,
                      Instant deadline) {
  for (;; std::this_thread::sleep_for(kPollPeriod)) {
    const auto reply = call_any(caller, url, snapshot::kDeclareGone, request, kCallTimeout);
    if (reply && reply->saved()) return {};
    if (!reply && (!may_pass(reply.error()) || BootClock::now() > deadline)) return error_of(reply);
    if (BootClock::now() > deadline) {
      return error(Code::kUnavailable, "it is not saved yet; is a majority of ingest nodes up?");
    }
    if (!reply) continue;
    request.Clear();
    *request.mutable_lives() = reply->lives();
  }
}

Result<snapshot::pb::HandOverResponse> await_hand_over(const net::LoopThread& caller,
                                                       const std::vector<std::string>& members, Instant deadline,
                                                       const std::function<void()>& check) {
  snapshot::pb::HandOverRequest request;
  for (const std::string& url : members) request.add_members(value_or_fail(net::Address::parse(url)).url());
  // Query nodes take a moment to find members that are new.
  const Instant found_by = BootClock::now() + 5s;
  for (size_t turn = 0;; std::this_thread::sleep_for(kPollPeriod)) {
    const auto reply = caller.call(members[turn % members.size()], snapshot::kHandOver, request, kCallTimeout);
    const Instant now = BootClock::now();
    if (now > std::min(found_by, deadline) && (!reply || reply->needs_old_members())) check();
    if (reply && (!reply->needs_old_members() || (!reply->can_switch() && now > found_by) || now > deadline)) {
      return *reply;
    }
    if (reply) continue;
    if (!may_pass(reply.error()) || now > deadline) return error_of(reply);
    ++turn;
  }
}

}  // namespace kestrel::cli
