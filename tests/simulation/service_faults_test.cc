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

class FaultRun {
 public:
  // With `keeps_nodes`, the cluster has at most three query nodes, and no node is ever replaced or loses its folder.
  FaultRun(uint64_t seed, ServiceBug bug, bool keeps_nodes, Duration calm = 10s)
      : cluster_(seed, seed % 4 == 0 ? 5 : 3, kQueryNodes[seed % (keeps_nodes ? 3 : kQueryNodes.size())], bug),
        keeps_nodes_(keeps_nodes) {
    world_.run_for(calm);
    if (seed % 5 < 2) world_.network().set_weather({.most_delay = 40ms, .lost = 0.03, .straggling = 0.03});
  }

  // What went wrong.
  std::vector<std::string> play() {
    for (int round = 0; round < 4 && faults_.empty(); ++round) {
      for (int fault = 0; fault < 7 && faults_.empty(); ++fault) {
        world_.run_for(world_.between(0s, random_.chance(0.5) ? 500ms : 8s));
        keeps_nodes_ || random_.chance(0.5) ? strike() : change();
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

 private:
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

  void change_members() {
    const Machines before = cluster_.members;
    for (int i = 0; i < 2 && cluster_.ingest.size() < kMostIngestNodes; ++i) cluster_.add_ingest_node();
    Machines wanted = cluster_.ingest;
    for (const size_t size = random_.chance(0.7) ? 3 : 5; wanted.size() > size;) std::erase(wanted, one_of(wanted));
    if (!cluster_.set_members(wanted) || random_.chance(0.3)) return;
    world_.run_for(world_.between(0s, 2s));
    Machines behind = some_of(cluster_.query);
    std::ranges::copy(majority_of(before), std::back_inserter(behind));
    cluster_.part(behind);
  }

  // Brings up only a majority of the members and one query node, and leaves every other fault as it is.
  void expect_progress(Machine& survivor) {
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
    const Instant status_is_current = world_.now() + 2 * timers::kLease;
    const auto needs_operator = [&] {
      return !keeps_nodes_ && world_.now() > status_is_current && is_excused(up) &&
             !ServiceCluster::named_as_lost(member).empty();
    };
    const SnapshotId before = cluster_.newest();
    for (const Instant deadline = world_.now() + kMovesOnWithin; world_.now() < deadline; world_.run_for(100ms)) {
      const snapshot::Timetable::Slot slot = ServiceCluster::slot_of(survivor);
      if (slot.snapshot > before && slot.is_sure(survivor.now())) return;
      if (needs_operator()) follow_advice(member, up);
    }
    faults_.push_back(fmt::format("{} is frozen: {}", survivor.url(), ServiceCluster::status(member).problem));
  }

  // The operator makes sure that the runs which the status names have ended, and gives its command.
  void follow_advice(Machine& member, const Machines& up) {
    const std::vector<std::string> names = ServiceCluster::named_as_lost(member);
    for (const std::string& name : names) {
      Machine* node = world_.machine_at(name);
      if (std::ranges::count(up, node) == 0) node->kill();
    }
    cluster_.declare_gone(member, names);
    world_.run_for(1s);
  }

  // Whether enough voters of one group to give a lease may be running beyond a cut, for all that these nodes can know.
  bool is_excused(const Machines& up) const {
    const auto may_grant = [&](const snapshot::pb::VoterGroup* group) {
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
  const bool keeps_nodes_;
  World& world_ = cluster_.world;
  Random& random_ = world_.random();
  std::vector<std::string> faults_;
};

// The seeds are dealt to several tests.
class ServiceUnderFaults : public testing::TestWithParam<uint64_t> {
 public:
  static constexpr uint64_t kShares = 4;

 protected:
  static void expect_no_fault(bool keeps_nodes) {
    for (const uint64_t seed : seeds(24)) {
      if (seed / 6 % kShares != GetParam()) continue;
      EXPECT_THAT(FaultRun(seed, ServiceBug::kNone, keeps_nodes).play(), testing::IsEmpty()) << "seed " << seed;
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, ServiceUnderFaults, testing::Range(uint64_t{0}, ServiceUnderFaults::kShares));

TEST_P(ServiceUnderFaults, NoSnapshotGoesBackOrStays) { expect_no_fault(false); }
TEST_P(ServiceUnderFaults, AnyOneOfThreeQueryNodesMovesOnWithNoOperator) { expect_no_fault(true); }

TEST_P(ServiceUnderFaults, NoSnapshotGoesBackIfTheyBeginAtOnceAndPileUp) {
  for (const uint64_t seed : seeds(24)) {
    if (seed / 6 % kShares != GetParam()) continue;
    EXPECT_THAT(FaultRun(seed, ServiceBug::kNone, false, 0s).play_without_relief(), testing::IsEmpty())
        << "seed " << seed;
  }
}

class PlantedServiceBug : public testing::TestWithParam<ServiceBug> {};
INSTANTIATE_TEST_SUITE_P(, PlantedServiceBug,
                         testing::Values(ServiceBug::kLeaseIgnored, ServiceBug::kServedEarly,
                                         ServiceBug::kSilenceIsProof, ServiceBug::kUrlIsProof,
                                         ServiceBug::kFormerVotersForgotten, ServiceBug::kFoldersProveNothing,
                                         ServiceBug::kFarewellsUnsaid));

TEST_P(PlantedServiceBug, IsCaughtByMostSeeds) {
  const std::vector<uint64_t> tried = seeds(10);
  const auto caught = std::ranges::count_if(tried, [](uint64_t seed) {
    return !FaultRun(seed, GetParam(), GetParam() == ServiceBug::kFoldersProveNothing).play().empty();
  });
  fmt::print("{} of {} seeds catch it\n", caught, tried.size());
  EXPECT_GT(2 * caught, std::ssize(tried));
}

}  // namespace
}  // namespace kestrel::simulation
