// Votes that outlast a restart. The judge is ServiceCluster::violations(), which knows only the true time at which each
// node could answer from each snapshot.
#include "simulation/service_story.h"

namespace kestrel::simulation {
namespace {

using testing::IsEmpty;

// A broken promise shows only where a node that has made it joins nodes that have not heard of the switch. So the
// cluster is mostly split in two, and nodes change sides as they restart.
class RestartRun {
 public:
  explicit RestartRun(uint64_t seed, ServiceBug bug = ServiceBug::kNone)
      : cluster_(seed, seed % 4 == 0 ? 5 : 3, 2 + seed % 3, bug) {
    cluster_.let_clocks_drift();
    if (seed % 5 == 0) world_.network().set_weather({.most_delay = 40ms, .lost = 0.03, .straggling = 0.03});
    // Such a node gets no vote, so it can move on with no query voter.
    if (seed % 2 == 0) cluster_.drained = {cluster_.query.back()->url()};
    world_.run_for(10s);
  }

  std::vector<std::string> play() {
    for (int round = 0; round < 12; ++round) {
      cluster_.heal();
      world_.run_for(world_.between(0s, 6s));
      note_disks();
      split();
      for (uint64_t faults = 1 + random_.below(5); faults > 0; --faults) {
        world_.run_for(world_.between(0s, random_.chance(0.3) ? 300ms : 6s));
        strike(*one_of(random_.chance(0.7) ? cluster_.ingest : cluster_.query));
      }
      world_.run_for(3s);
    }
    for (const Machine* node : cluster_.everyone()) {
      cluster_.host(*node).votes.fails = false;
      cluster_.host(*node).votes.most_sync_time = 3ms;
    }
    cluster_.heal();
    const bool moves_on = cluster_.moves_on(*cluster_.query[0], 90s);
    std::vector<std::string> faults = cluster_.violations();
    if (!moves_on) faults.emplace_back("it is frozen");
    return faults;
  }

 private:
  Machine* one_of(const Machines& nodes) { return nodes[random_.below(nodes.size())]; }

  void note_disks() {
    for (const Machine* node : cluster_.everyone()) {
      if (!backups_.contains(node) || random_.chance(0.3)) backups_[node] = cluster_.host(*node);
    }
  }

  // Those behind are the largest minority of the ingest nodes, and some query nodes.
  void split() {
    behind_ = {one_of(cluster_.query)};
    while (behind_.size() <= cluster_.ingest.size() / 2) {
      if (Machine* node = one_of(cluster_.ingest); std::ranges::count(behind_, node) == 0) behind_.push_back(node);
    }
    for (Machine* node : cluster_.query) {
      if (node != behind_.front() && random_.chance(0.2)) behind_.push_back(node);
    }
    cluster_.part(behind_);
  }

  void strike(Machine& node) {
    ServiceCluster::Host& host = cluster_.host(node);
    switch (random_.below(10)) {
      case 0:
        cluster_.stop({&node});
        break;
      case 1:
      case 2:
        cluster_.restore_volume(node, backups_.at(&node));
        break;
      case 3:
        swap_machines(node);
        break;
      case 4:
        host.votes.fails = random_.chance(0.3);
        host.votes.most_sync_time = random_.chance(0.5) ? 3ms : 3s;
        return node.step_calendar(world_.between(-1h, 1h));
      case 5:
        for (Machine* any : cluster_.everyone()) {
          if (random_.chance(0.4)) any->cut_power(), any->start();
        }
        [[fallthrough]];
      default:
        random_.chance(0.5) ? node.kill() : node.cut_power();
    }
    // Notes that are on their way would tell it what it has forgotten.
    world_.run_for(100ms);
    if (std::erase(behind_, &node) == 0) behind_.push_back(&node);
    cluster_.join(cluster_.everyone());
    cluster_.part(behind_);
    node.start();
  }

  // A blank machine stands in for the node for a while, and then its own is back.
  void swap_machines(Machine& node) {
    node.cut_power();
    const ServiceCluster::Host own = cluster_.host(node);
    cluster_.move_to(node, {.folder = random_()});
    node.start();
    world_.run_for(world_.between(1s, 10s));
    cluster_.move_to(node, own);
  }

  ServiceCluster cluster_;
  World& world_ = cluster_.world;
  Random& random_ = world_.random();
  Machines behind_;
  std::map<const Machine*, ServiceCluster::Host> backups_;
};

TEST(VotesUnderFaults, NoSnapshotGoesBackOrStays) {
  for (const uint64_t seed : seeds(24)) EXPECT_THAT(RestartRun{seed}.play(), IsEmpty()) << "seed " << seed;
}

class PlantedVoteBug : public testing::TestWithParam<ServiceBug> {};
INSTANTIATE_TEST_SUITE_P(, PlantedVoteBug,
                         testing::Values(ServiceBug::kVotesUnsynced, ServiceBug::kAnchorsRestored,
                                         ServiceBug::kRebuildsUnseen));

TEST_P(PlantedVoteBug, IsCaughtByManySeeds) {
  const std::vector<uint64_t> tried = seeds(16);
  const auto caught =
      std::ranges::count_if(tried, [](uint64_t seed) { return !RestartRun(seed, GetParam()).play().empty(); });
  fmt::print("{} of {} seeds catch it\n", caught, tried.size());
  EXPECT_GE(8 * caught, std::ssize(tried));
}

class VoteStory : public StoryOfLeases<3, 3> {
 protected:
  std::set<uint64_t> voters() const {
    std::set<uint64_t> lives;
    for (const snapshot::pb::VoterGroup& group : cluster.electorate().current()) {
      for (const snapshot::pb::Voter& voter : group.voters()) lives.insert(voter.life());
    }
    return lives;
  }
  void keep_query_nodes_apart() { cluster.cut({query[0]}, {query[1]}); }
};
INSTANTIATE_TEST_SUITE_P(, VoteStory, testing::Values(0, 3, 5));

TEST_P(VoteStory, APowerCutChangesNoVoter) {
  const std::set<uint64_t> before = voters();
  for (Machine* node : cluster.everyone()) node->cut_power(), node->start();
  ASSERT_TRUE(moves_on(query[0]));
  EXPECT_EQ(voters(), before);
}

TEST_P(VoteStory, AMemberThatIsStoppedInGoodOrderGrantsAgainAtOnce) {
  keep_query_nodes_apart();
  ingest[2]->pause();
  cluster.stop({ingest[0]});
  world.run_for(2s);
  ingest[0]->start();
  world.run_for(1s);
  EXPECT_GT(cluster.sure_share({query[0]}, 7s), 0.97);
}

TEST_P(VoteStory, AQueryNodeThatSaidFarewellBeginsANewLifeThoughItsFolderIsRestored) {
  const ServiceCluster::Host earlier = cluster.host(*query[0]);
  cluster.stop({query[0]});
  cluster.host(*query[0]).votes = earlier.votes;
  query[0]->start();
  world.run_for(15s);
  EXPECT_FALSE(voters().contains(earlier.votes.in_folder.life));
  EXPECT_EQ(cluster.query_voters(), query);
}

// One of them has let a switch go on, and they hear only an ingest node that confirmed their seats before it.
TEST_P(VoteStory, RestartedQueryVotersGrantNothingThatTheyHadGivenUp) {
  Machine* other = cluster.add_query_node();
  cluster.drained = {other->url()};
  ASSERT_TRUE(moves_on(other));
  cluster.part({query[1], query[2]});
  ASSERT_TRUE(moves_on(other));
  query[0]->cut_power();
  world.run_for(100ms);
  cluster.join(cluster.everyone());
  cluster.part(query);
  query[0]->start();
  EXPECT_EQ(cluster.sure_share({query[1]}, 10s), 0);
}

TEST_P(VoteStory, SlowDisksDelayNoAnswer) {
  for (const Machine* node : ingest) cluster.host(*node).votes.most_sync_time = 1s;
  EXPECT_FALSE(world.run_until([&] { return std::ranges::any_of(query, has_lapsed); }, 30s));
  EXPECT_TRUE(moves_on(query[0]));
}

TEST_P(VoteStory, SnapshotsMoveOnThoughOneNodeCannotSaveItsVote) {
  cluster.host(*ingest[0]).votes.fails = true;
  EXPECT_FALSE(world.run_until([&] { return std::ranges::any_of(query, has_lapsed); }, 15s));
  EXPECT_TRUE(moves_on(query[0]));
}

}  // namespace
}  // namespace kestrel::simulation
