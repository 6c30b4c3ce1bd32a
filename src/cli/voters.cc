#include "cli/voters.h"

#include <fmt/ranges.h>

#include <thread>

#include "cli/output.h"
#include "cli/security_options.h"
#include "snapshot/service/switcher.h"

namespace kestrel::cli {
namespace {

constexpr Duration kVotersPollPeriod = 250ms;
constexpr Duration kVotersCallTimeout = 5s;
constexpr Duration kSavedWithin = 30s;

bool may_pass(const Error& error) { return error.code == Code::kUnavailable || error.code == Code::kDeadlineExceeded; }

struct ForgetOptions {
  std::string url;
  CredentialOptions credentials;
  bool json = false;
};

int run(const ForgetOptions& options) {
  const net::LoopThread caller{"members", options.credentials.read({options.url})};
  const std::set<std::string> names = value_or_fail(forget_voters(caller, options.url, {}));
  if (options.json) {
    std::vector<std::string> quoted(names.size());
    std::ranges::transform(names, quoted.begin(), json_string);
    fmt::print("{{\"forgotten\":[{}]}}\n", fmt::join(quoted, ","));
  } else if (names.empty()) {
    fmt::print("No silent voter needs this. Query nodes' seats expire by themselves.\n");
  } else {
    fmt::print("Snapshots no longer wait for {}.\n", fmt::join(names, ", "));
  }
  return kExitOk;
}

void add_options(CLI::App& app, ForgetOptions& options) {
  app.add_option("--url", options.url, "One of the present ingest nodes")->required();
  app.add_flag("--json", options.json, "Print JSON");
  options.credentials.add_to(app);
  app.footer("`kestrel status` says when this is needed. If those nodes still run beyond a cut, answers can go back.");
}

const Command kForget{"members forget", "Say that removed ingest nodes, or voters from before an upgrade, have stopped",
                      add_options, run};

}  // namespace

Result<std::set<std::string>> forget_voters(const net::LoopThread& caller, const std::string& url,
                                            const snapshot::pb::ForgetVotersRequest& request) {
  std::set<std::string> names;
  // A voter that has only just stopped is not silent yet. After a salvage, the node itself allows for that.
  const Instant silent_by =
      BootClock::now() + (request.after_salvage() ? 0s : snapshot::Contacts::kUnansweredAfter + 1s);
  for (const Instant deadline = BootClock::now() + kSavedWithin;; std::this_thread::sleep_for(kVotersPollPeriod)) {
    const bool has_waited = BootClock::now() >= silent_by;
    const auto reply = caller.call(url, snapshot::kForgetVoters, request, kVotersCallTimeout);
    if (reply && reply->unsaved().empty() && has_waited) return names;
    if (!reply && (!may_pass(reply.error()) || BootClock::now() > deadline)) return error_of(reply);
    if (BootClock::now() > deadline) {
      return error(Code::kUnavailable, "it is not saved yet; is a majority of ingest nodes up?");
    }
    if (reply) names.insert(reply->unsaved().begin(), reply->unsaved().end());
  }
}

Result<snapshot::pb::HandOverResponse> await_hand_over(const net::LoopThread& caller,
                                                       const std::vector<std::string>& members, Instant deadline,
                                                       const std::function<void()>& check) {
  snapshot::pb::HandOverRequest request;
  for (const std::string& url : members) request.add_members(value_or_fail(net::Address::parse(url)).url());
  // Query nodes take a moment to find members that are new.
  const Instant found_by = BootClock::now() + 5s;
  for (size_t turn = 0;; std::this_thread::sleep_for(kVotersPollPeriod)) {
    const auto reply = caller.call(members[turn % members.size()], snapshot::kHandOver, request, kVotersCallTimeout);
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
