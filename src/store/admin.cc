#include "store/admin.h"

#include <algorithm>

#include "base/hash.h"
#include "store/hello.h"
#include "store/membership.h"

namespace kestrel::store {
namespace {

using Hellos = std::vector<Result<pb::HelloReply>>;

constexpr Duration kRetryPause = 100ms;
constexpr Duration kCallTimeout = 3s;
constexpr Duration kChangeTimeout = 30s;
constexpr Duration kStartTimeout = 2min;

// Fails unless every node is up, and calls itself by the URL at which it was reached.
Result<> check_all_answered(const std::vector<std::string>& urls, const Hellos& hellos) {
  for (size_t index = 0; index < urls.size(); ++index) {
    const Result<pb::HelloReply>& hello = hellos[index];
    if (!hello) return error_of(hello);
    if (hello->roster().url() != urls[index]) {
      return error(Code::kInvalidArgument, "the node at {} calls itself {}; name it so", urls[index],
                   hello->roster().url());
    }
  }
  return {};
}

bool are_one_cluster(const Hellos& hellos) {
  return std::ranges::all_of(hellos, [&](const Result<pb::HelloReply>& hello) {
    return hello->roster().trusted() && hello->roster().cluster() == hellos[0]->roster().cluster();
  });
}

Result<> check_made_for(uint64_t backup_hash, const pb::Roster& roster) {
  if (roster.cluster() == made_for_backup(roster.cluster(), backup_hash)) return {};
  return error(Code::kFailedPrecondition,
               "{}: its cluster was made with {}, and stays as it is. Only if all that it holds may be lost, empty the "
               "nodes' folders first",
               roster.url(),
               origin_of(roster.cluster()) == Origin::kBackup ? "another backup or by release 0.9.0" : "no backup");
}

Result<> check_disks_are_safe(const Hellos& hellos) {
  for (const Result<pb::HelloReply>& hello : hellos) {
    if (hello->disk_danger().empty()) continue;
    return error(Code::kFailedPrecondition,
                 "{}: {}, so a power cut can lose confirmed data. Use XFS or an ext4 with a journal, or for a trial "
                 "give --accept-unsafe-disk",
                 hello->roster().url(), hello->disk_danger());
  }
  return {};
}

// A voter is past refusing, and must not stand in the way of a change that mends the store.
net::Task<Result<>> check_new_disks_are_safe(net::Scope& scope, std::vector<std::string> wanted,
                                             const Membership& present) {
  for (const Member& voter : present.all_voters()) std::erase(wanted, voter.url);
  const Hellos hellos = co_await say_hello(scope, wanted);
  for (size_t index = 0; index < hellos.size(); ++index) {
    if (!hellos[index])
      co_return error(Code::kUnavailable, "{} is not up: {}", wanted[index], hellos[index].error().message);
  }
  co_return check_disks_are_safe(hellos);
}

bool is_worth_retrying(const Error& failure) { return is_silence(failure.code) || failure.code == Code::kAborted; }

// Each node refuses if it has taken data or restarted since its hello. If some do, the next round starts afresh.
net::Task<> found_cluster(net::Scope& scope, const std::vector<std::string>& urls, const Hellos& hellos,
                          std::optional<uint64_t> backup_hash) {
  pb::InitRequest request;
  request.mutable_members()->Add(urls.begin(), urls.end());
  for (const Result<pb::HelloReply>& hello : hellos) request.set_cluster(mix64(request.cluster() ^ hello->nonce()) | 1);
  if (backup_hash) request.set_cluster(made_for_backup(request.cluster(), *backup_hash));
  std::vector<net::Future<Result<pb::Nothing>>> calls;
  for (size_t index = 0; index < urls.size(); ++index) {
    request.set_nonce(hellos[index]->nonce());
    calls.push_back(scope.call(urls[index], wire::kInit, request, kCallTimeout));
  }
  for (const auto& call : calls) co_await call;
}

void add_new(std::vector<std::string>& urls, const std::vector<std::string>& more) {
  std::ranges::copy_if(more, std::back_inserter(urls),
                       [&](const auto& url) { return std::ranges::count(urls, url) == 0; });
}

// A call carries the operator's token, which a mistyped URL must not send out in clear.
std::vector<std::string> as_safe_as(const std::string& model, std::vector<std::string> urls) {
  if (!net::Address::parse(model).value_or(net::Address{}).tls) return urls;
  std::erase_if(urls, [](const std::string& url) {
    const net::Address address = value_or_fail(net::Address::parse(url));
    return !address.tls && !address.is_loopback();
  });
  return urls;
}

std::string role_in(const Membership& membership, const Member& member) {
  const bool votes = std::ranges::count(membership.voters, member) > 0;
  if (membership.next_voters.empty()) return votes ? "voter" : "learner";
  if (!votes) return "joining";
  return std::ranges::count(membership.next_voters, member) > 0 ? "voter" : "leaving";
}

// Whether the members have fewer blobs left to copy than at the last look, or at the first look, any.
net::Task<bool> is_copying(net::Scope& scope, std::string url, std::optional<uint64_t>& last_left) {
  const std::vector<std::string> urls{std::move(url)};
  const Result<std::vector<MemberState>> members = co_await list_members(scope, urls);
  if (!members) co_return false;
  uint64_t left = 0;
  for (const MemberState& member : *members) left += member.blobs_to_copy;
  const std::optional<uint64_t> before = std::exchange(last_left, left);
  co_return before ? left < *before : left > 0;
}

}  // namespace

net::Task<Result<bool>> init(net::Scope& scope, std::vector<std::string> urls, Duration timeout,
                             std::optional<uint64_t> backup_hash, bool accepts_unsafe_disks) {
  const Result<Members> members = parse_members(urls);
  if (!members) co_return error_of(members);
  urls = urls_of(*members);

  bool founded = false;
  for (const Instant deadline = scope.now() + timeout;;) {
    const Hellos hellos = co_await say_hello(scope, urls);
    const auto holds_data = [](const Result<pb::HelloReply>& hello) {
      return hello && !hello->empty() && hello->roster().cluster() != 0;
    };
    Result<> ready = check_all_answered(urls, hellos);
    for (const Result<pb::HelloReply>& hello : hellos) {
      if (!backup_hash || !(holds_data(hello) || (ready && are_one_cluster(hellos)))) continue;
      if (const Result<> fits = check_made_for(*backup_hash, hello->roster()); !fits) co_return error_of(fits);
    }
    if (!founded && std::ranges::any_of(hellos, holds_data)) co_return false;

    if (ready && are_one_cluster(hellos)) {
      const auto late = std::ranges::find_if(hellos, [](const auto& hello) { return !hello->counts(); });
      if (late == hellos.end()) co_return founded;
      ready = error(Code::kUnavailable, "{} is {}", (*late)->roster().url(), (*late)->state());
    } else if (ready) {
      if (std::ranges::any_of(hellos, holds_data)) co_return founded;
      if (const auto moved = std::ranges::find_if(hellos, [](const auto& hello) { return !hello->empty(); });
          moved != hellos.end()) {
        co_return error(Code::kFailedPrecondition, "{} is {}; start it at that address, or empty its data folder",
                        (*moved)->roster().url(), (*moved)->state());
      }
      if (const Result<> safe = check_disks_are_safe(hellos); !safe && !accepts_unsafe_disks) co_return error_of(safe);
      co_await found_cluster(scope, urls, hellos, backup_hash);
      founded = true;
      ready = error(Code::kUnavailable, "the ingest nodes did not take up the new cluster");
    }
    if (!is_worth_retrying(ready.error()) || scope.now() > deadline) co_return error_of(ready);
    co_await scope.sleep(kRetryPause);
  }
}

net::Task<Result<>> change_members(net::Scope& scope, std::vector<std::string> urls, std::vector<std::string> members,
                                   Duration timeout, bool accepts_unsafe_disks) {
  const Result<Members> wanted = parse_members(members);
  if (!wanted) co_return error_of(wanted);
  if (urls.empty()) co_return error(Code::kInvalidArgument, "name an ingest node to ask");
  pb::Members request;
  request.mutable_urls()->Add(members.begin(), members.end());
  const std::vector<std::string> named = urls;
  // A wanted node may be another cluster's by mistake, and must then not be asked to change that one.
  uint64_t cluster = 0;
  const auto may_lead = [&](const Result<pb::HelloReply>& hello) {
    if (!hello || !hello->counts()) return false;
    if (cluster != 0) return hello->roster().cluster() == cluster;
    return std::ranges::any_of(named, [&](const std::string& url) { return has_known(hello->roster(), url); });
  };

  Error failure{Code::kUnavailable, "no ingest node that counts could be reached"};
  std::string leader_url = named.front();
  std::optional<uint64_t> blobs_left;
  for (Instant deadline = scope.now() + timeout; scope.now() < deadline;) {
    const Hellos hellos = co_await say_hello(scope, urls);
    for (size_t node = 0; node < named.size() && cluster == 0; ++node) {
      if (hellos[node] && hellos[node]->counts()) cluster = hellos[node]->roster().cluster();
    }
    const auto leader = std::ranges::find_if(hellos, may_lead);
    // The node that was asked may leave the cluster halfway, and then one that stays finishes the change.
    add_new(urls, leader != hellos.end() ? urls_of(Membership::from((*leader)->roster().membership()).all_voters())
                                         : as_safe_as(named.front(), members));
    if (leader != hellos.end()) {
      leader_url = urls[leader - hellos.begin()];
      request.set_seen_ballot(Membership::version_of((*leader)->roster().membership()).ballot);
      const Membership present = Membership::from((*leader)->roster().membership());
      Result<> safe;
      if (!accepts_unsafe_disks)
        safe = co_await check_new_disks_are_safe(scope, as_safe_as(named.front(), urls_of(*wanted)), present);
      Result<pb::Nothing> changed = safe.map([] { return pb::Nothing{}; });
      if (changed) changed = co_await scope.call(leader_url, wire::kChangeMembers, request, kChangeTimeout);
      if (changed) co_return Result<>{};
      failure = changed.error();
    } else if (!hellos[0] && !is_worth_retrying(hellos[0].error())) {
      failure = hellos[0].error();
    }
    if (!is_worth_retrying(failure) || failure.code == Code::kAborted) break;
    co_await scope.sleep(kRetryPause);
    if (scope.now() < deadline) continue;
    const bool goes_on = co_await is_copying(scope, leader_url, blobs_left);
    if (goes_on) deadline = scope.now() + timeout;
  }
  co_return tl::unexpected{failure};
}

net::Task<Result<std::vector<MemberState>>> list_members(net::Scope& scope, std::vector<std::string> urls) {
  if (urls.empty()) co_return error(Code::kInvalidArgument, "name an ingest node to ask");
  const Hellos first = co_await say_hello(scope, urls);
  const Membership membership = newest_membership_in(first);
  if (membership.voters.empty() && !first[0]) co_return error_of(first[0]);
  if (membership.voters.empty()) co_return error(Code::kFailedPrecondition, "{} is {}", urls[0], first[0]->state());

  const Members members = membership.everyone();
  const Hellos hellos = co_await say_hello(scope, urls_of(members));
  std::vector<MemberState> states;
  for (const Result<pb::HelloReply>& hello : hellos) {
    const Member& member = members[states.size()];
    states.push_back({member.url, role_in(membership, member), hello && hello->counts(),
                      hello ? hello->state() : hello.error().message, hello ? hello->blobs_to_copy() : 0});
  }
  co_return states;
}

net::Task<Result<>> salvage(net::Scope& scope, std::string url) {
  const pb::Nothing nothing;
  const std::vector<std::string> urls{url};
  // The salvage itself may have much to copy, so a silent node is found out first.
  const Result<pb::HelloReply> hello = co_await scope.call(url, wire::kHello, nothing, kCallTimeout);
  if (!hello) co_return error_of(hello);
  const Result<pb::Nothing> done = co_await scope.call(url, wire::kSalvage, nothing, kStartTimeout);
  if (!done) co_return error_of(done);
  for (const Instant deadline = scope.now() + kStartTimeout;; co_await scope.sleep(kRetryPause)) {
    const Hellos hellos = co_await say_hello(scope, urls);
    if (hellos[0] && hellos[0]->counts()) co_return Result<>{};
    if (scope.now() > deadline) {
      co_return error(Code::kDeadlineExceeded, "{} does not serve yet: {}; see `kestrel members list`", url,
                      hellos[0] ? hellos[0]->state() : hellos[0].error().message);
    }
  }
}

}  // namespace kestrel::store
