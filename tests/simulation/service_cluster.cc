#include "simulation/service_cluster.h"

#include <fmt/ranges.h>

#include <sstream>

#include "snapshot/format.h"
#include "support/views.h"

namespace kestrel::simulation {
namespace {

using snapshot::SnapshotPtr;
using snapshot::Timetable;
using Named = snapshot::pb::Clearance;  // Any message with a snapshot will do.

constexpr net::Method<Named, Named> kAsk{"/test/Ask"};
constexpr Duration kPeriod = 3s;
// As many as a Bulletin keeps.
constexpr SnapshotId kRecentSnapshots = 48;

std::vector<std::string> urls_of(const Machines& nodes) {
  std::vector<std::string> urls;
  for (const Machine* node : nodes) urls.push_back(node->url());
  std::ranges::sort(urls);
  return urls;
}

}  // namespace

// A run of 0.8.0 keeps no vote. No real one can follow a run that has kept one.
class ServiceCluster::Votes final : public SimulatedVoteDisk {
 public:
  Votes(Machine& machine, ServiceCluster& cluster, const snapshot::pb::Voter& voter, bool is_kept)
      : SimulatedVoteDisk(cluster.world, cluster.host(machine).votes),
        keeps_none_(!voter.knows_seats() || !is_kept),
        lies_(cluster.bug_ == ServiceBug::kVotesUnsynced) {
    if (keeps_none_) cluster.host(machine).votes = {};
  }

  snapshot::VoteDisk* disk() { return keeps_none_ ? nullptr : this; }

  void save(const snapshot::Vote& vote, net::Loop& loop, Callback<void(bool)> done) override {
    if (!lies_) return SimulatedVoteDisk::save(vote, loop, std::move(done));
    loop.after(5s, [this, vote, &loop] { SimulatedVoteDisk::save(vote, loop, [](bool) {}); });
    loop.post([done = std::move(done)]() mutable { done(true); });
  }

 private:
  const bool keeps_none_;
  const bool lies_;
};

struct ServiceCluster::IngestNode {
  IngestNode(Machine& machine, ServiceCluster& cluster)
      : voter(cluster.voter_on(machine)),
        votes(machine, cluster, voter, cluster.kept_ != VotesKept::kByNone),
        known(cluster.host(machine).on_disk),
        switcher(machine, machine.router(), voter, views,
                 {.members = [&] { return cluster.host(machine).members; },
                  .is_member = [this] { return is_member; },
                  .epochs = [] { return snapshot::Epochs{}; },
                  .is_up_to_date = [this] { return is_member; },
                  .committed = [this, &cluster](SnapshotId id) -> SnapshotPtr {
                    if (id == 0) id = known;
                    return id == 0 || id > known || id + kRecentSnapshots <= known ? nullptr
                                                                                   : cluster.committed_[id - 1];
                  },
                  .hurry = [this, &cluster] { cluster.is_hurried_ = cluster.is_hurried_ || is_member; },
                  .is_whole = [&](SnapshotId) { return !cluster.host(machine).is_stopped; },
                  .missing = [&] { return cluster.host(machine).is_stopped ? cluster.host(machine).missing : 0; },
                  .rebuilt_in = [&] { return cluster.host(machine).rebuilt_in; },
                  .is_changing_members = [&] { return cluster.host(machine).is_changing_members; }},
                 votes.disk()) {}

  const snapshot::pb::Voter voter;
  Votes votes;
  SnapshotId known;
  bool is_member = false;
  cluster::ViewSource views;
  snapshot::Switcher switcher;
};

struct ServiceCluster::QueryNode {
  QueryNode(Machine& machine, ServiceCluster& cluster)
      : world(machine.world()),
        host(cluster.host(machine)),
        voter(cluster.voter_on(machine)),
        votes(machine, cluster, voter, cluster.kept_ == VotesKept::kByAll),
        lease(
            machine, machine.router(), voter, [&cluster] { return ingest_urls(cluster); }, host.witnessed, {},
            votes.disk()),
        reader(lease),
        scope(machine) {
    lease.on_change([&](const Timetable& table) {
      cluster.note(machine, table);
      if (std::exchange(target, table.target) != table.target) stage();
    });
    scope.serve(machine.router(), kAsk, [this, &cluster](const auto& call) {
      const Timetable& table = reader.timetable();
      const Timetable::Slot& slot = table.at(scope.now());
      if (!slot.is_sure(scope.now()) && cluster.bug_ != ServiceBug::kLeaseIgnored) return;
      Named answer;
      answer.set_snapshot(cluster.bug_ == ServiceBug::kServedEarly ? table.switching_to : slot.snapshot);
      call.reply(answer);
    });
  }

  // Its --ingest still names the first three, whoever the members are.
  static std::vector<std::string> ingest_urls(const ServiceCluster& cluster) {
    Machines known = cluster.members;
    known.insert(known.end(), cluster.ingest.begin(), cluster.ingest.begin() + 3);
    return urls_of(known);
  }

  // As query::Stager does: it finishes the snapshot that it has begun, and then turns to the target.
  void stage() {
    if (std::exchange(is_staging, true)) return;
    const bool is_lost = target <= host.lost_up_to;
    const Duration time = host.staging_time && !is_lost ? *host.staging_time : world.between(10ms, 600ms);
    scope.after(time, [this, is_lost, begun = target] {
      snapshot::pb::Staging staging;
      staging.set_snapshot(begun);
      staging.add_regions(0);
      is_lost ? lease.set_failed(begun) : lease.set_staging(staging);
      is_staging = false;
      if (target != begun) stage();
    });
  }

  World& world;
  const Host& host;
  const snapshot::pb::Voter voter;
  Votes votes;
  SnapshotId target = 0;
  bool is_staging = false;
  bool is_stopping = false;
  snapshot::LeaseHolder lease;
  snapshot::LeaseHolder::Reader reader;
  net::Scope scope;
};

// Calls any node, and carries no floor.
struct ServiceCluster::Client {
  Client(Machine& machine, ServiceCluster& cluster) : scope(machine) {
    scope.every(15ms, [this, &cluster] {
      const std::string& url = cluster.query[cluster.world.random().below(cluster.query.size())]->url();
      scope.call(url, kAsk, Named{}, 20s, [&cluster, floor = cluster.highest_seen](const Result<Named>& answer) {
        if (!answer) return;
        cluster.highest_seen = std::max(cluster.highest_seen, answer->snapshot());
        if (answer->snapshot() < floor)
          cluster.went_back_.push_back(fmt::format("{} after {}", answer->snapshot(), floor));
      });
    });
  }

  net::Scope scope;
};

ServiceCluster::ServiceCluster(uint64_t seed, size_t ingest_nodes, size_t query_nodes, ServiceBug bug, VotesKept kept)
    : world(seed), bug_(bug), kept_(kept) {
  for (size_t i = 0; i < ingest_nodes; ++i) members.push_back(add_ingest_node());
  for (size_t i = 0; i < query_nodes; ++i) add_query_node();
  add<Client>("http://client:1", {});
  spread_news();
  publish_later();
}

template <typename Program>
Machine* ServiceCluster::add(const std::string& url, const std::string& advertised) {
  hosts_[url] = {.advertised = advertised.empty() ? url : advertised, .folder = world.random()()};
  return &world.add_machine(url, [this](Machine& machine) { return std::make_shared<Program>(machine, *this); });
}

Machine* ServiceCluster::add_ingest_node() {
  return ingest.emplace_back(add<IngestNode>(fmt::format("http://ingest-{}:1", ingest.size()), {}));
}

Machine* ServiceCluster::add_query_node(const std::string& url) {
  return query.emplace_back(add<QueryNode>(fmt::format("http://query-{:04}:1", query.size()), url));
}

snapshot::pb::Voter ServiceCluster::voter_on(const Machine& machine) {
  Host& own = host(machine);
  snapshot::pb::Voter voter;
  voter.set_name(machine.url());
  voter.set_url(own.advertised);
  voter.set_knows_seats(own.old_runs == 0 && bug_ != ServiceBug::kSeatsNeverExpire);
  if (own.old_runs > 0) --own.old_runs;
  voter.mutable_process()->set_run(++processes_);
  folder_of_process_[processes_] = own.folder;
  if (bug_ != ServiceBug::kFoldersProveNothing) voter.mutable_process()->add_claims(own.folder);
  if (bug_ == ServiceBug::kUrlIsProof) voter.mutable_process()->add_claims(hash64(own.advertised));
  return voter;
}

bool ServiceCluster::has_folder_of(const snapshot::pb::Voter& voter) const {
  return folder_of_process_.at(voter.process().run()) == hosts_.at(voter.name()).folder;
}

bool ServiceCluster::said_farewell(const snapshot::pb::Voter& voter) const {
  return farewells_.contains(voter.process().run());
}

bool ServiceCluster::set_members(const Machines& wanted) {
  const auto can_lead = [&](const Machine* node) {
    return reaches_majority(node, members) && reaches_majority(node, wanted);
  };
  if (std::ranges::none_of(members, can_lead)) return false;
  for (const Machine* node : members) {
    if (can_lead(node)) host(*node).is_changing_members = true;
  }
  members = wanted;
  return true;
}

void ServiceCluster::stop(const Machines& nodes) {
  Machines queries;
  for (Machine* node : nodes) {
    if (runs(node) && std::ranges::count(query, node) > 0) queries.push_back(node);
  }
  const bool speaks = bug_ != ServiceBug::kFarewellsUnsaid;
  for (Machine* node : queries) {
    node->program<QueryNode>()->is_stopping = true;
    if (speaks) node->program<QueryNode>()->lease.resign_when_spared();
  }
  world.run_for(world.between(100ms, 1s));
  for (Machine* node : speaks ? nodes : Machines{}) {
    if (!runs(node)) continue;
    std::ranges::count(queries, node) > 0 ? node->program<QueryNode>()->lease.resign()
                                          : node->program<IngestNode>()->switcher.resign();
  }
  world.run_for(timers::kRenewalPeriod);
  const auto has_left = [](Machine* node) { return node->program<QueryNode>()->lease.has_left(); };
  world.run_until([&] { return std::ranges::all_of(queries, has_left); }, 5s);
  for (Machine* node : queries) {
    const auto is_well = [&](const Machine* member) {
      return std::ranges::count(nodes, member) == 0 && runs(member) && are_linked(node, member) &&
             reaches_majority(member, members);
    };
    if (std::ranges::all_of(members, is_well)) farewells_.insert(node->program<QueryNode>()->voter.process().run());
  }
  for (Machine* node : nodes) node->kill();
}

void ServiceCluster::wipe(Machine& node) {
  node.kill();
  host(node).folder = world.random()();
  host(node).members.clear();
  host(node).votes.in_folder = {};
}

// The store is taken not to notice, as when it had written nothing since.
void ServiceCluster::restore_volume(Machine& node, const Host& earlier) {
  node.cut_power();
  VoteCopies& votes = host(node).votes;
  if (earlier.folder != host(node).folder) return;
  const bool is_data = world.random().chance(0.7);
  if (is_data || bug_ == ServiceBug::kAnchorsRestored) votes.in_folder = earlier.votes.in_folder;
  if (!is_data || bug_ == ServiceBug::kAnchorsRestored) votes.by_anchor = earlier.votes.by_anchor;
}

void ServiceCluster::move_to(Machine& node, const Host& other) {
  node.cut_power();
  host(node).folder = other.folder;
  host(node).votes = other.votes;
  host(node).rebuilt_in = other.rebuilt_in;
}

void ServiceCluster::forget_voters(Machine& through) {
  net::call(through, through.url(), snapshot::kForgetVoters, snapshot::pb::ForgetVotersRequest{}, 1s,
            [](const auto&) {});
}

void ServiceCluster::go_back_to_old_release(uint64_t most_old_runs) {
  for (Machine* node : everyone()) {
    host(*node).old_runs = 1 + world.random().below(most_old_runs);
    node->kill();
    node->start();
  }
}

void ServiceCluster::let_clocks_drift() {
  constexpr double kMost = 0.499 / snapshot::kDriftParts;
  for (Machine* node : everyone()) node->set_drift(host(*node).folder % 4 < 2 ? kMost : -kMost);
}

void ServiceCluster::cut(const Machines& from, const Machines& to) {
  for (const Machine* one : from) {
    for (const Machine* other : to) world.network().cut(*one, *other), cuts_.emplace(one->url(), other->url());
  }
}

void ServiceCluster::block_calls(const Machines& from, const Machines& to) {
  for (const Machine* one : from) {
    for (const Machine* other : to) {
      if (one != other) world.network().block_calls(*one, *other), blocks_.emplace(one->url(), other->url());
    }
  }
}

void ServiceCluster::part(const Machines& some) {
  Machines others = everyone();
  std::erase_if(others, [&](Machine* one) { return std::ranges::count(some, one) > 0; });
  cut(some, others);
  cut(others, some);
}

void ServiceCluster::join(const Machines& some) {
  const std::vector<std::string> urls = urls_of(some);
  const auto is_among = [&](const auto& link) {
    return std::ranges::binary_search(urls, link.first) && std::ranges::binary_search(urls, link.second);
  };
  std::erase_if(cuts_, is_among);
  std::erase_if(blocks_, is_among);
  world.network().mend_all();
  for (const auto& [from, to] : cuts_) world.network().cut(*world.machine_at(from), *world.machine_at(to));
  for (const auto& [from, to] : blocks_) world.network().block_calls(*world.machine_at(from), *world.machine_at(to));
}

void ServiceCluster::heal() {
  join(everyone());
  for (Machine* machine : everyone()) machine->resume(), machine->start();
}

Machines ServiceCluster::everyone() const {
  Machines all = ingest;
  all.insert(all.end(), query.begin(), query.end());
  return all;
}

bool ServiceCluster::are_linked(const Machine* one, const Machine* other) const {
  return one == other || (!cuts_.contains({one->url(), other->url()}) && !cuts_.contains({other->url(), one->url()}) &&
                          !blocks_.contains({one->url(), other->url()}));
}

bool ServiceCluster::reaches_majority(const Machine* node, const Machines& of) const {
  const auto is_reached = [&](const Machine* other) { return runs(other) && are_linked(node, other); };
  return runs(node) && 2 * std::ranges::count_if(of, is_reached) > std::ssize(of);
}

Timetable ServiceCluster::timetable_of(Machine& node) { return node.program<QueryNode>()->lease.timetable(); }

Timetable::Slot ServiceCluster::slot_of(Machine& node) { return timetable_of(node).at(node.now()); }

bool ServiceCluster::has_joined(Machine& node) { return node.program<QueryNode>()->lease.has_joined(); }

double ServiceCluster::sure_share(const Machines& nodes, Duration length) {
  constexpr Duration kStep = 370us;
  int sure = 0;
  for (Duration run = 0s; run < length; run += kStep) {
    world.run_for(kStep);
    sure += std::ranges::all_of(nodes, [](Machine* node) { return slot_of(*node).is_sure(node->now()); });
  }
  return sure * to_seconds(kStep) / to_seconds(length);
}

bool ServiceCluster::moves_on(Machine& node, Duration patience) {
  return world.run_until(
      [&, before = newest()] { return slot_of(node).snapshot > before && slot_of(node).is_sure(node.now()); },
      patience);
}

snapshot::Switcher::Status ServiceCluster::status(Machine& ingest_node) {
  return ingest_node.program<IngestNode>()->switcher.status();
}

bool ServiceCluster::awaits_seats(Machine& ingest_node) {
  return status(ingest_node).problem.starts_with("answers are getting older until the seats of silent voters expire");
}

std::vector<std::string> ServiceCluster::named_as_lost(Machine& ingest_node) {
  std::string problem = status(ingest_node).problem;
  if (!problem.ends_with("`kestrel members forget`")) return {};
  std::erase(problem, ',');
  const size_t first = problem.find('(') + 1;
  std::istringstream words{problem.substr(first, problem.find(')') - first)};
  return {std::istream_iterator<std::string>{words}, {}};
}

Machines ServiceCluster::query_voters() const {
  Machines voters;
  for (const snapshot::pb::VoterGroup& group : electorate().current()) {
    for (const snapshot::pb::Voter& voter : group.voters()) {
      if (group.of_query_nodes()) voters.push_back(&machine_of(voter));
    }
  }
  return voters;
}

std::vector<std::string> ServiceCluster::violations() const {
  std::vector<std::string> all = went_back_;
  for (const auto& [older, until] : sure_until_) {
    for (auto newer = nameable_from_.upper_bound(older); newer != nameable_from_.end(); ++newer) {
      if (newer->second < until)
        all.push_back(fmt::format("{} was leased while {} was in service", older, newer->first));
    }
  }
  return all;
}

void ServiceCluster::note(const Machine& machine, const Timetable& table) {
  const auto may_name = [&](SnapshotId id, Instant local) {
    Instant& from = nameable_from_.try_emplace(id, Instant::max()).first->second;
    from = std::min(from, std::max(world.now(), machine.true_time_of(local)));
  };
  if (bug_ == ServiceBug::kServedEarly) may_name(table.switching_to, machine.now());
  for (const Timetable::Slot& slot : {table.current, table.next}) {
    if (slot.snapshot == 0) continue;
    may_name(slot.snapshot, slot.from);
    if (!slot.is_sure(machine.now())) continue;
    sure_until_[slot.snapshot] = std::max(sure_until_[slot.snapshot], machine.true_time_of(slot.lease_until));
  }
}

// Only an ingest node that reaches a majority learns the members, the newest snapshot and the view. That has one
// region, on every query node that reaches a majority too.
void ServiceCluster::spread_news() {
  world.after(500ms, [this] { spread_news(); });
  cluster::pb::Layout layout;
  cluster::pb::RegionPlacement& region = *layout.add_regions();
  layout.mutable_drained()->Add(drained.begin(), drained.end());
  for (Machine* node : query) {
    if (!reaches_majority(node, members)) continue;
    region.add_replicas(layout.nodes_size());
    cluster::pb::Node& seen = *layout.add_nodes();
    seen.set_name(node->url());
    seen.set_url(host(*node).advertised);
    seen.set_role(cluster::pb::QUERY);
    seen.set_zone(host(*node).zone);
    seen.set_draining(drained.contains(node->url()) || node->program<QueryNode>()->is_stopping);
  }
  *region.mutable_holders() = region.replicas();
  for (Machine* node : ingest) {
    if (!runs(node)) continue;
    IngestNode& program = *node->program<IngestNode>();
    program.is_member = reaches_majority(node, members) && std::ranges::count(members, node) > 0;
    if (program.is_member && std::exchange(counted_folders_[node->url()], host(*node).folder) != host(*node).folder &&
        bug_ != ServiceBug::kRebuildsUnseen)
      host(*node).rebuilt_in = ++processes_;
    // Every other removed node never hears of that.
    if (!program.is_member && (!reaches_majority(node, members) || host(*node).folder % 2 == 0)) continue;
    host(*node).members = urls_of(members);
    host(*node).is_changing_members = false;
    if (!host(*node).lags) program.known = newest();
    program.views.publish(test::view_of(layout));
  }
  if (std::exchange(is_hurried_, false)) publish();
}

void ServiceCluster::publish_later() {
  world.after(world.between(kPeriod / 2, kPeriod), [this] {
    publish_later();
    publish();
  });
}

// Any member commits while most run.
void ServiceCluster::publish() {
  Machines running;
  std::ranges::copy_if(members, std::back_inserter(running), runs);
  if (2 * running.size() <= members.size()) return;
  std::erase_if(running, [this](const Machine* node) {
    return host(*node).members.empty() || host(*node).lags || host(*node).is_stopped ||
           (!commits_across_cuts && !reaches_majority(node, members));
  });
  if (running.empty()) return;
  Machine* leader = running[world.random().below(running.size())];
  snapshot::Snapshot next = committed_.empty() ? snapshot::Snapshot{} : *committed_.back();
  next.manifest.set_id(newest() + 1);
  // The level rises as soon as no old node can lead, so the old query nodes act as if they were cut off from the
  // leader.
  const auto may_be_old = [this](Machine* node) {
    return host(*node).old_runs > 0 || (node->is_up() && !node->program<IngestNode>()->voter.knows_seats());
  };
  if (std::ranges::none_of(members, may_be_old)) next.manifest.set_version(snapshot::kManifestVersion);
  leader->program<IngestNode>()->switcher.enrol(next.manifest);
  plant_bug_in(*next.manifest.mutable_electorate(), *leader);
  committed_at_.push_back(world.now());
  committed_.push_back(std::make_shared<const snapshot::Snapshot>(std::move(next)));
  for (Machine* node : running) {
    if (!are_linked(node, leader)) continue;
    node->after(world.between(0ms, 20ms), [node, id = newest()] {
      SnapshotId& known = node->program<IngestNode>()->known;
      known = std::max(known, id);
    });
  }
}

void ServiceCluster::plant_bug_in(snapshot::pb::Electorate& electorate, const Machine& leader) {
  snapshot::forget_former(electorate, [this](const snapshot::pb::VoterGroup& group) {
    const bool is_old = group.of_query_nodes() && group.last_snapshot() < newest() &&
                        world.now() > committed_at_[group.last_snapshot()] + snapshot::kSeat + timers::kLease;
    return bug_ == ServiceBug::kFormerVotersForgotten ||
           (is_old && bug_ == (group.sitting() == 0 ? ServiceBug::kOldSeatsExpire : ServiceBug::kSeatsEndFromCommit));
  });
  if (bug_ != ServiceBug::kSilenceIsProof) return;
  const auto is_silent = [&](const snapshot::pb::Voter& voter) {
    return voter.life() != 0 && (!runs(&machine_of(voter)) || !are_linked(&leader, &machine_of(voter)));
  };
  snapshot::record_gone(electorate, is_silent, is_silent);
}

}  // namespace kestrel::simulation
