// `init` and `members`: the set of ingest nodes.
#include <fmt/ranges.h>

#include <map>
#include <set>
#include <thread>

#include "cli/local_secret.h"
#include "cli/output.h"
#include "cli/restore.h"
#include "cli/security_options.h"
#include "cli/voters.h"
#include "net/loop_thread.h"
#include "node/map_keeper.h"
#include "store/admin.h"
#include "store/membership.h"

namespace kestrel::cli::members_command {
namespace {

struct Options {
  std::vector<std::string> urls;
  std::vector<std::string> ingest;
  std::optional<std::filesystem::path> backup;
  double timeout_s = 0;
  bool accepts_loss = false;
  bool accepts_unsafe_disks = false;
  bool json = false;
  CredentialOptions credentials;
};

std::vector<std::string> urls_in(const Options& options) {
  std::vector<std::string> urls = options.urls;
  urls.insert(urls.end(), options.ingest.begin(), options.ingest.end());
  return urls;
}

// A loop on which to wait for one of store/admin.h's tasks.
struct Caller {
  explicit Caller(const Options& options) : thread("members", options.credentials.read(urls_in(options))) {}
  ~Caller() { thread.stop(); }

  template <typename T>
  T run(net::Task<Result<T>> task) {
    return value_or_fail(store::wait_for(scope, std::move(task)));
  }

  net::LoopThread thread;
  net::Scope scope{thread.loop()};
};

void add_common(CLI::App& app, Options& options) {
  app.add_flag("--json", options.json, "Print JSON");
  options.credentials.add_to(app);
}

void add_url(CLI::App& app, Options& options) {
  app.add_option("--url", options.urls, "One of the present ingest nodes, or several")->delimiter(',')->required();
}

void add_ingest(CLI::App& app, Options& options, double default_timeout_s) {
  options.timeout_s = default_timeout_s;
  app.add_option("--ingest", options.ingest, "The URL of every ingest node, usually 3 or 5")
      ->delimiter(',')
      ->required();
  app.add_option("--timeout", options.timeout_s, "Seconds to wait for the nodes")
      ->check(between(0, 1e6))
      ->capture_default_str();
}

std::string ingest_json(std::vector<std::string> urls) {
  std::ranges::transform(urls, urls.begin(), json_string);
  return fmt::format(R"({{"ingest":[{}]}})", fmt::join(urls, ","));
}

std::string to_json(const store::MemberState& member) {
  return fmt::format(R"({{"url":{},"role":{},"counts":{},"state":{}}})", json_string(member.url),
                     json_string(member.role), member.counts, json_string(member.state));
}

// Among https URLs a plain one is a slip, and calling it would send the token in clear.
void check_all_or_none_in_clear(const std::vector<std::string>& urls) {
  if (std::ranges::none_of(urls, [](const std::string& url) { return url.starts_with("https://"); })) return;
  for (const std::string& url : urls) {
    const net::Address address = value_or_fail(net::Address::parse(url));
    if (!address.tls && !address.is_loopback())
      fail(Code::kInvalidArgument, "{} would be called in clear: use https", url);
  }
}

int init(const Options& options) {
  check_all_or_none_in_clear(options.ingest);
  // The nodes that it waits for may be this user's first, and have yet to make it.
  if (options.credentials.token_file.empty()) make_secret_if_missing(local_secret_path());
  const Duration timeout = from_seconds(options.timeout_s);
  std::optional<Restore> restore;
  if (options.backup) restore.emplace(*options.backup, options.ingest, timeout, options.accepts_loss);
  Caller caller{options};
  const auto found = [&](std::optional<uint64_t> backup_hash) {
    return caller.run(store::init(caller.scope, options.ingest, timeout, backup_hash, options.accepts_unsafe_disks));
  };
  bool made = restore ? restore->await_nodes(caller.thread) : found({});
  if (restore) {
    // Of a cluster that has begun, this only checks that it was made for this backup.
    found(restore->hash());
    made = made && restore->finish(caller.thread);
  }
  const char* success = restore ? "Restored the backup." : "Made a new cluster.";
  const char* outcome = made ? success : "These nodes already have a cluster; nothing was changed.";
  fmt::print("{}\n", options.json ? fmt::format(R"({{"made":{}}})", made) : outcome);
  return kExitOk;
}

// "serving" tells the operator that another disk may go, and the store knows nothing of the maps beside it.
std::string state_with_maps(const net::LoopThread& caller, const store::MemberState& member) {
  if (member.state != "serving") return member.state;
  for (const Instant deadline = BootClock::now() + 3s;; std::this_thread::sleep_for(100ms)) {
    const auto reply = caller.call(member.url, node::kOldMaps, {}, 5s);
    if (reply) return reply->awaited().empty() ? member.state : "copying map " + reply->awaited(0);
    if (BootClock::now() > deadline) return reply.error().message;
  }
}

int list(const Options& options) {
  Caller caller{options};
  std::vector<store::MemberState> members = caller.run(store::list_members(caller.scope, options.urls));
  for (store::MemberState& member : members) member.state = state_with_maps(caller.thread, member);
  if (options.json) {
    std::vector<std::string> objects(members.size());
    std::ranges::transform(members, objects.begin(), to_json);
    fmt::print("{{\"members\":[{}]}}\n", fmt::join(objects, ","));
    return kExitOk;
  }
  for (const store::MemberState& member : members)
    fmt::print("{:<32} {:<8} {}\n", member.url, member.role, member.state);
  return kExitOk;
}

// Waits until most members have every map that their snapshots name. The timeout starts again whenever one gets
// further.
void await_old_maps(const net::LoopThread& caller, const std::vector<std::string>& members, Duration timeout) {
  std::map<std::string, double> least_left;
  for (Instant deadline = BootClock::now() + timeout;; std::this_thread::sleep_for(250ms)) {
    size_t ready = 0;
    std::string hindrance;
    for (const std::string& url : members) {
      const auto reply = caller.call(url, node::kOldMaps, {}, 5s);
      if (reply && reply->awaited().empty()) {
        if (2 * ++ready > members.size()) return;
      } else if (!reply) {
        hindrance = fmt::format("{}: {}", url, reply.error().message);
      } else {
        hindrance = fmt::format("{} lacks map {}", url, reply->awaited(0));
        const double left = reply->awaited_size() - reply->share_done();
        double& least = least_left.try_emplace(url, left).first->second;
        if (left < least) deadline = BootClock::now() + timeout;
        least = std::min(least, left);
      }
    }
    if (BootClock::now() > deadline) {
      fail(Code::kDeadlineExceeded,
           "the ingest nodes are now {}, but old snapshots still need the old ones ({}). Keep them running, and run "
           "this again",
           fmt::join(members, ", "), hindrance);
    }
  }
}

void check_not_overtaken(Caller& caller, const std::vector<std::string>& wanted) {
  const auto members = store::wait_for(caller.scope, store::list_members(caller.scope, wanted));
  if (!members) return;
  std::set<std::string> voters;
  for (const store::MemberState& member : *members) {
    if (member.role != "learner") voters.insert(member.url);
  }
  const std::vector<std::string> urls = store::urls_of(value_or_fail(store::parse_members(wanted)));
  if (voters != std::set<std::string>{urls.begin(), urls.end()})
    fail(Code::kAborted, "another change of the ingest nodes has taken over; see `kestrel members list`");
}

int set(const Options& options) {
  Caller caller{options};
  caller.run(store::change_members(caller.scope, options.urls, options.ingest, from_seconds(options.timeout_s),
                                   options.accepts_unsafe_disks));
  const Instant deadline = BootClock::now() + from_seconds(options.timeout_s);
  const auto hand_over = value_or_fail(
      await_hand_over(caller.thread, options.ingest, deadline, [&] { check_not_overtaken(caller, options.ingest); }));
  const std::string members = fmt::format("{}", fmt::join(options.ingest, ", "));
  if (hand_over.needs_old_members() && hand_over.can_switch()) {
    fail(Code::kDeadlineExceeded,
         "the ingest nodes are now {}, but no snapshot has come into service since, and the first needs the old ones. "
         "Keep them running, see `kestrel status`, and run this again",
         members);
  }
  await_old_maps(caller.thread, options.ingest, from_seconds(options.timeout_s));
  if (hand_over.needs_old_members()) {
    fmt::print(stderr, "With no query node, the old members keep their votes. Stop each with SIGTERM, to end that.\n");
  }
  if (options.json) {
    fmt::print("{}\n", ingest_json(options.ingest));
  } else {
    fmt::print("The ingest nodes are now {}. Any others may be stopped.\n", members);
  }
  return kExitOk;
}

int salvage(const Options& options) {
  Caller caller{options};
  caller.run(store::salvage(caller.scope, options.urls.front()));
  std::vector<std::string> members;
  for (store::MemberState& member : caller.run(store::list_members(caller.scope, options.urls)))
    members.push_back(std::move(member.url));
  snapshot::pb::ForgetVotersRequest the_others;
  the_others.set_after_salvage(true);
  if (const auto forgotten = forget_voters(caller.thread, options.urls.front(), the_others); !forgotten) {
    fmt::print(stderr, "The others are not yet recorded as gone: {}. See `kestrel status`.\n",
               forgotten.error().message);
  }
  if (options.json) {
    fmt::print("{}\n", ingest_json(members));
  } else if (members.size() > 1) {
    fmt::print("The store goes on without what it lost, with the same ingest nodes. Check `kestrel override list`.\n");
  } else {
    fmt::print("{} is now the only ingest node. Add others, with empty data folders, by `kestrel members set`.\n",
               options.urls.front());
  }
  return kExitOk;
}

void add_unsafe_disk(CLI::App& app, Options& options) {
  // Lets a cluster run on a throwaway machine. It is off, as a power cut can then lose confirmed data. Give it for
  // trials and tests. See journal/bugs/store-power-cut-damages-table-without-journal.md.
  app.add_flag("--accept-unsafe-disk", options.accepts_unsafe_disks,
               "Go on though a node's data is in memory, or on a file system with no journal")
      ->envname("KESTREL_ACCEPT_UNSAFE_DISK");
}

void add_init_options(CLI::App& app, Options& options) {
  add_common(app, options);
  add_ingest(app, options, 60);
  CLI::Option* from =
      app.add_option("--from", options.backup, "A folder from `kestrel backup`. Start the nodes with the map in it");
  // Saves the overrides of a backup that lacks its week. It is never implied, as another backup may be whole. Give it
  // when there is none. See journal/one-list-of-what-is-confirmed.md.
  app.add_flag("--accept-data-loss", options.accepts_loss, "Restore a backup though a part of it is missing")
      ->needs(from);
  add_unsafe_disk(app, options);
}

void add_list_options(CLI::App& app, Options& options) {
  add_common(app, options);
  add_url(app, options);
}

void add_set_options(CLI::App& app, Options& options) {
  add_list_options(app, options);
  add_ingest(app, options, 300);
  add_unsafe_disk(app, options);
}

void add_salvage_options(CLI::App& app, Options& options) {
  add_common(app, options);
  app.add_option("--url", options.urls, "The ingest node whose data to keep")->expected(1)->required();
  // Brings back a store that has lost most of its disks. It is never implied, as acknowledged data may go. Give it
  // only when those disks are gone for good. The gain is not measured. See journal/defaults.md.
  app.add_flag("--accept-data-loss")->description("Whatever only the other nodes held is lost")->required();
}

const Command kInit{"init", "Make a cluster of blank ingest nodes, once; safe to repeat", add_init_options, init};
const Command kList{"members list", "Show the ingest nodes, and what each is doing", add_list_options, list};
const Command kSet{"members set", "Add, remove or replace ingest nodes under load; start the new ones first",
                   add_set_options, set};
const Command kSalvage{"members salvage",
                       "After most disks, or their newest data, are gone for good, carry on with the rest",
                       add_salvage_options, salvage};

}  // namespace
}  // namespace kestrel::cli::members_command
