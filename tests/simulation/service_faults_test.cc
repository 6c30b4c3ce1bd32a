// Seeded faults against the two rules of the service: no answer goes back, and with a majority of the ingest nodes and
// one query node, snapshots move on.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "simulation/service_cluster.h"

namespace kestrel::simulation {
namespace {

constexpr size_t kMostQueryNodes = 15;
constexpr size_t kMostIngestNodes = 7;
// Within it the slowest node has finished one snapshot and staged another, twice over.
constexpr Duration kSlowestStaging = 15s;
constexpr Duration kMovesOnWithin = 90s;
// Beyond that, if all query voters may be running beyond a cut.
constexpr Duration kSeatsExpireWithin = snapshot::kSeat;

struct Plan {
  ServiceBug bug = ServiceBug::kNone;
  // No node is ever replaced or loses its folder.
  bool keeps_nodes = false;
  // It begins with at most three query nodes.
  bool is_small = keeps_nodes;
  bool begins_as_old_release = false;
  Duration calm = 10s;
  VotesKept votes = VotesKept::kByAll;
};

class FaultRun {
 public:
  FaultRun(uint64_t seed, const Plan& plan)
      : cluster_(seed, seed % 4 == 0 ? 5 : 3, kQueryNodes[seed % (plan.is_small ? 3 : kQueryNodes.size())], plan.bug,
                 plan.votes),
        plan_(plan) {
    cluster_.let_clocks_drift();
    if (plan.begins_as_old_release) cluster_.go_back_to_old_release(1 + seed / 3 % 3);
    world_.run_for(plan.calm);
    if (seed % 5 < 2) world_.network().set_weather({.most_delay = 40ms, .lost = 0.03, .straggling = 0.03});
  }

  // What went wrong.
  std::vector<std::string> play() {
    for (int round = 0; round < 4 && faults_.empty(); ++round) {
      for (int fault = 0; fault < 7 && faults_.empty(); ++fault) {
        world_.run_for(world_.between(0s, random_.chance(0.5) ? 500ms : 8s));
        plan_.keeps_nodes || random_.chance(0.5) ? strike() : change();
      }
      expect_progress(*one_of(cluster_.query));
      if (random_.chance(0.7)) cluster_.heal(), world_.run_for(5s);
      std::ranges::copy(cluster_.violations(), std::back_inserter(faults_));
    }
    return faults_;
  }

  // Lets the faults pile up, and only then demands that a client sees a new snapshot.
  std::vector<std::string> play_without_relief() {
    for (int fault = 0; fault < 40; ++fault) {
      world_.run_for(world_.between(0s, random_.chance(0.5) ? 500ms : 8s));
      strike();
    }
    cluster_.heal();
    const SnapshotId newest = cluster_.newest();
    if (!world_.run_until([&] { return cluster_.highest_seen > newest; }, kMovesOnWithin)) return {"it is frozen"};
    return cluster_.violations();
  }

  // The query voters go on together beyond a cut for longer than their seats last, while the others are struck.
  std::vector<std::string> play_long_cuts() {
    for (int round = 0; round < 2 && faults_.empty(); ++round) {
      if (plan_.begins_as_old_release) upgrade_some();
      Machines beyond = cluster_.query;
      Machine* fresh = cluster_.add_query_node();
      cluster_.let_clocks_drift();
      if (random_.chance(0.7)) retire_unheard(*fresh);
      if (random_.chance(0.3)) beyond.push_back(one_of(cluster_.members));
      cluster_.heal();
      cluster_.part(beyond);
      const Instant operator_comes = world_.now() + snapshot::kSeat + 15s;
      for (uint64_t strikes = random_.below(4); strikes > 0; --strikes) {
        strike_ingest_nodes();
        cluster_.part(beyond);
        world_.run_for(world_.between(0s, 15s));
      }
      expect_progress(*fresh, operator_comes);
      settle();
      std::ranges::copy(cluster_.violations(), std::back_inserter(faults_));
    }
    return faults_;
  }

 private:
  enum class Seats { kExpiring, kLasting };
  static constexpr std::array<size_t, 6> kQueryNodes{1, 2, 3, 4, 5, 12};

  Machine* one_of(const Machines& nodes) { return nodes[random_.below(nodes.size())]; }

  Machines some_of(const Machines& nodes) {
    const double share = random_.uniform(-0.3, 1.2);
    Machines chosen;
    std::ranges::copy_if(nodes, std::back_inserter(chosen), [&](Machine*) { return random_.chance(share); });
    return chosen;
  }

  Machines some() {
    Machines chosen = some_of(cluster_.ingest);
    std::ranges::copy(some_of(cluster_.query), std::back_inserter(chosen));
    return chosen;
  }

  Machines majority_of(Machines nodes) {
    for (size_t spare = (nodes.size() - 1) / 2; spare > 0; --spare) std::erase(nodes, one_of(nodes));
    return nodes;
  }

  void strike() {
    const Machines struck = some();
    switch (random_.below(10)) {
      case 0:
        return cluster_.part(struck);
      case 1:
        return cluster_.cut(struck, some());
      case 2:
        return cluster_.block_calls(struck, some());
      case 3:
        for (Machine* node : struck) node->pause();
        return;
      case 4:
        for (Machine* node : struck) random_.chance(0.5) ? node->kill() : node->cut_power();
        return;
      case 5:
        for (Machine* node : struck) node->kill(), node->start();
        return;
      case 6:
        for (Machine* node : cluster_.everyone()) node->cut_power();
        [[fallthrough]];
      case 7:
        for (Machine* node : struck) node->resume(), node->start();
        return;
      case 8:
        for (const Machine* node : cluster_.query) cluster_.host(*node).staging_time.reset();
        for (const Machine* node : some_of(cluster_.query)) {
          cluster_.host(*node).staging_time = world_.between(1s, kSlowestStaging);
        }
        return;
      default:
        return cluster_.heal();
    }
  }

  // What operators do, often with a cut at the worst moment.
  void change() {
    if (random_.chance(0.6)) settle();
    const Machines voters = cluster_.query_voters();
    switch (random_.below(7)) {
      case 0:
        cluster_.drained.clear();
        for (const Machine* node : some_of(cluster_.query)) cluster_.drained.insert(node->url());
        world_.run_for(world_.between(0s, 2s));
        return cluster_.part(some());
      case 1:
        return change_members();
      case 2:
        return cluster_.stop(some());
      case 3: {
        cluster_.stop(cluster_.query);
        Machine& successor = *one_of(cluster_.query);
        cluster_.wipe(successor);
        return expect_progress(successor);
      }
      case 4:
        for (Machine* node : some_of(cluster_.query)) cluster_.wipe(*node), node->start();
        return cluster_.wipe(*one_of(cluster_.ingest));
      default:
        if (voters.empty()) return;
        cluster_.part(voters);
        add_query_node(cluster_.host(*one_of(voters)).advertised, voters);
        return world_.run_for(8s);
    }
  }

  // The leader retires the voters, while the others know nothing of that and go on confirming their seats.
  void retire_unheard(Machine& fresh) {
    Machine* leader = one_of(cluster_.members);
    cluster_.part({leader, &fresh});
    for (const Machine* node : cluster_.ingest) cluster_.host(*node).lags = node != leader;
    world_.run_for(world_.between(5s, 70s));
    for (const Machine* node : cluster_.ingest) cluster_.host(*node).lags = false;
  }

  void upgrade_some() {
    Machines nodes = random_.chance(0.7) ? cluster_.ingest : some_of(cluster_.ingest);
    std::ranges::copy(some_of(cluster_.query), std::back_inserter(nodes));
    if (random_.chance(0.9)) std::erase(nodes, cluster_.query.front());
    for (Machine* node : nodes) {
      cluster_.host(*node).old_runs = 0;
      cluster_.stop({node});
      node->start();
      world_.run_for(world_.between(0s, 3s));
    }
    world_.run_for(world_.between(0s, 15s));
  }

  void strike_ingest_nodes() {
    const Machines struck = some_of(cluster_.members);
    switch (random_.below(4)) {
      case 0:
        for (Machine* node : struck) node->cut_power();
        break;
      case 1:
        for (Machine* node : struck) cluster_.wipe(*node);
        break;
      case 2:
        cluster_.stop(struck);
        break;
      default:
        set_other_members();
    }
    for (Machine* node : struck) node->start();
  }

  void settle() {
    cluster_.heal();
    for (const Machine* node : cluster_.query) cluster_.host(*node).staging_time.reset();
    world_.run_for(6s);
  }

  void add_query_node(const std::string& url, const Machines& apart_from) {
    if (cluster_.query.size() == kMostQueryNodes) return;
    Machine* node = cluster_.add_query_node(url);
    cluster_.cut({node}, apart_from);
    cluster_.cut(apart_from, {node});
  }

  bool set_other_members() {
    for (int i = 0; i < 2 && cluster_.ingest.size() < kMostIngestNodes; ++i) cluster_.add_ingest_node();
    Machines wanted = cluster_.ingest;
    for (const size_t size = random_.chance(0.7) ? 3 : 5; wanted.size() > size;) std::erase(wanted, one_of(wanted));
    return cluster_.set_members(wanted);
  }

  void change_members() {
    const Machines before = cluster_.members;
    if (!set_other_members() || random_.chance(0.3)) return;
    world_.run_for(world_.between(0s, 2s));
    Machines behind = some_of(cluster_.query);
    std::ranges::copy(majority_of(before), std::back_inserter(behind));
    cluster_.part(behind);
  }

  // Brings up only a majority of the members and one query node, and leaves every other fault as it is.
  void expect_progress(Machine& survivor, Instant operator_comes = {}) {
    Machines up = majority_of(cluster_.members);
    Machine& member = *up.front();
    up.push_back(&survivor);
    // A node whose URL another has taken is one that the operator has given up.
    for (Machine* node : cluster_.query) {
      if (node != &survivor && cluster_.host(*node).advertised == cluster_.host(survivor).advertised) node->kill();
    }
    cluster_.join(up);
    for (Machine* node : up) node->resume(), node->start();
    // Until then the status may name nodes that have just come back, which an operator knows to be running.
    operator_comes = std::max(operator_comes, world_.now() + 2 * timers::kLease);
    const bool moves_on = await_progress(survivor, member, up, operator_comes);
    cluster_.commits_across_cuts = true;
    if (!moves_on)
      faults_.push_back(fmt::format("{} is frozen: {}", survivor.url(), ServiceCluster::status(member).problem));
  }

  // It may wait for seats to expire, or for an operator, only if nothing else could tell these nodes that it is safe.
  bool await_progress(Machine& survivor, Machine& member, const Machines& up, Instant operator_comes) {
    const SnapshotId before = cluster_.newest();
    Duration patience = kMovesOnWithin;
    bool may_await_seats = false;
    for (const Instant since = world_.now(); world_.now() < since + patience; world_.run_for(100ms)) {
      const snapshot::Timetable::Slot slot = ServiceCluster::slot_of(survivor);
      if (slot.snapshot > before && slot.is_sure(survivor.now())) return true;
      if (may_wait_for(up, Seats::kExpiring)) {
        may_await_seats = true;
        cluster_.commits_across_cuts = false;
        if (!plan_.keeps_nodes) patience = kMovesOnWithin + kSeatsExpireWithin;
      }
      if (world_.now() < operator_comes) continue;
      if (!may_await_seats && ServiceCluster::awaits_seats(member)) return false;
      if (!plan_.keeps_nodes && may_wait_for(up, Seats::kLasting) && !ServiceCluster::named_as_lost(member).empty())
        follow_advice(member, up);
    }
    return false;
  }

  // The operator makes sure that the runs which the status names have ended, and gives its command.
  void follow_advice(Machine& member, const Machines& up) {
    const std::vector<std::string> names = ServiceCluster::named_as_lost(member);
    for (const std::string& name : names) {
      Machine* node = world_.machine_at(name);
      if (std::ranges::count(up, node) == 0) node->kill();
    }
    ServiceCluster::forget_voters(member);
    world_.run_for(1s);
  }

  // Whether enough voters of one group to give a lease may be running beyond a cut, for all that these nodes can know.
  bool may_wait_for(const Machines& up, Seats seats) const {
    const auto may_grant = [&](const snapshot::pb::VoterGroup* group) {
      const bool expires = group->of_query_nodes() && (!plan_.begins_as_old_release || group->sitting() != 0);
      if (expires != (seats == Seats::kExpiring)) return false;
      const auto is_unaccounted = [&](const snapshot::pb::Voter& voter) {
        if (voter.life() == 0 || cluster_.said_farewell(voter)) return false;
        const bool is_up = std::ranges::count(up, &cluster_.machine_of(voter)) > 0;
        return !is_up || (group->of_query_nodes() && !cluster_.has_folder_of(voter));
      };
      const auto unaccounted = std::ranges::count_if(group->voters(), is_unaccounted);
      return group->of_query_nodes() ? unaccounted == group->voters_size() : 2 * unaccounted > group->voters_size();
    };
    return std::ranges::any_of(snapshot::groups_of(cluster_.electorate()), may_grant);
  }

  ServiceCluster cluster_;
  const Plan plan_;
  World& world_ = cluster_.world;
  Random& random_ = world_.random();
  std::vector<std::string> faults_;
};

// The seeds are dealt to several tests.
class ServiceUnderFaults : public testing::TestWithParam<uint64_t> {
 public:
  static constexpr uint64_t kShares = 4;

 protected:
  static void expect_no_fault(const std::function<std::vector<std::string>(uint64_t)>& play) {
    for (const uint64_t seed : seeds(24)) {
      if (seed / 6 % kShares != GetParam()) continue;
      EXPECT_THAT(play(seed), testing::IsEmpty()) << "seed " << seed;
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, ServiceUnderFaults, testing::Range(uint64_t{0}, ServiceUnderFaults::kShares));

TEST_P(ServiceUnderFaults, NoSnapshotGoesBackOrStays) {
  expect_no_fault([](uint64_t seed) { return FaultRun(seed, {}).play(); });
}

TEST_P(ServiceUnderFaults, AnyOneOfThreeQueryNodesMovesOnWithNoOperator) {
  expect_no_fault([](uint64_t seed) { return FaultRun(seed, {.keeps_nodes = true}).play(); });
}

TEST_P(ServiceUnderFaults, NorWhereRestartedNodesKeepNoVote) {
  expect_no_fault([](uint64_t seed) {
    const VotesKept votes = seed / 2 % 2 == 0 ? VotesKept::kByNone : VotesKept::kByIngestNodes;
    return FaultRun(seed, {.keeps_nodes = seed % 2 == 0, .votes = votes}).play();
  });
}

TEST_P(ServiceUnderFaults, NoSnapshotGoesBackIfTheyBeginAtOnceAndPileUp) {
  expect_no_fault([](uint64_t seed) { return FaultRun(seed, {.calm = 0s}).play_without_relief(); });
}

TEST_P(ServiceUnderFaults, NoSnapshotGoesBackOrStaysIfCutsOutlastTheSeats) {
  expect_no_fault([](uint64_t seed) { return FaultRun(seed, {.is_small = true}).play_long_cuts(); });
}

TEST_P(ServiceUnderFaults, NoSnapshotGoesBackOrStaysDuringAnUpgrade) {
  expect_no_fault([](uint64_t seed) {
    FaultRun run{seed, {.is_small = true, .begins_as_old_release = true}};
    return seed % 7 < 3 ? run.play_long_cuts() : run.play();
  });
}

TEST_P(ServiceUnderFaults, NorIfTheyPileUpWhereNodesKeepNoVote) {
  expect_no_fault(
      [](uint64_t seed) { return FaultRun(seed, {.calm = 0s, .votes = VotesKept::kByNone}).play_without_relief(); });
}

TEST_P(ServiceUnderFaults, NorInLongCutsWhereNodesKeepNoVote) {
  expect_no_fault(
      [](uint64_t seed) { return FaultRun(seed, {.is_small = true, .votes = VotesKept::kByNone}).play_long_cuts(); });
}

TEST_P(ServiceUnderFaults, NorInAnUpgradeWhereQueryNodesKeepNoVote) {
  expect_no_fault([](uint64_t seed) {
    FaultRun run{seed, {.is_small = true, .begins_as_old_release = true, .votes = VotesKept::kByIngestNodes}};
    return seed % 7 < 3 ? run.play_long_cuts() : run.play();
  });
}

class PlantedServiceBug : public testing::TestWithParam<ServiceBug> {};
INSTANTIATE_TEST_SUITE_P(, PlantedServiceBug,
                         testing::Values(ServiceBug::kLeaseIgnored, ServiceBug::kServedEarly,
                                         ServiceBug::kSilenceIsProof, ServiceBug::kUrlIsProof,
                                         ServiceBug::kFormerVotersForgotten, ServiceBug::kFoldersProveNothing,
                                         ServiceBug::kFarewellsUnsaid, ServiceBug::kSeatsEndFromCommit,
                                         ServiceBug::kOldSeatsExpire, ServiceBug::kSeatsNeverExpire));

TEST_P(PlantedServiceBug, IsCaughtByMostSeeds) {
  const std::vector<uint64_t> tried = seeds(10);
  const auto caught = std::ranges::count_if(tried, [](uint64_t seed) {
    const ServiceBug bug = GetParam();
    const bool is_of_seats = bug >= ServiceBug::kSeatsEndFromCommit && bug <= ServiceBug::kSeatsNeverExpire;
    // Folders and farewells tell that a voter has gone, and a node that keeps its vote has not.
    const bool is_of_gone_voters = bug == ServiceBug::kFoldersProveNothing || bug == ServiceBug::kFarewellsUnsaid;
    FaultRun run{seed,
                 {.bug = bug,
                  .keeps_nodes = bug == ServiceBug::kFoldersProveNothing,
                  .is_small = is_of_seats || bug == ServiceBug::kFoldersProveNothing,
                  .begins_as_old_release = bug == ServiceBug::kOldSeatsExpire,
                  .votes = is_of_gone_voters ? VotesKept::kByNone : VotesKept::kByAll}};
    return !(is_of_seats ? run.play_long_cuts() : run.play()).empty();
  });
  fmt::print("{} of {} seeds catch it\n", caught, tried.size());
  EXPECT_GT(2 * caught, std::ssize(tried));
}

}  // namespace
}  // namespace kestrel::simulation
