// The leases that keep one snapshot in service, with stand-ins for the store and for staging.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "simulation/world/world.h"
#include "snapshot/service/switcher.h"
#include "support/views.h"

namespace kestrel::simulation {
namespace {

using snapshot::SnapshotPtr;
using snapshot::Timetable;
using Named = snapshot::pb::Clearance;  // Any message with a snapshot will do.
using Machines = std::vector<Machine*>;

constexpr net::Method<Named, Named> kAsk{"/test/Ask"};
constexpr Duration kPeriod = 3s;

enum class Bug { kNone, kLeaseIgnored, kServedEarly };

snapshot::pb::Voter voter_on(const Machine& machine) {
  snapshot::pb::Voter voter;
  voter.set_name(machine.url());
  voter.set_url(machine.url());
  return voter;
}

class Cluster {
 public:
  Cluster(uint64_t seed, size_t ingest_nodes, size_t query_nodes, Bug bug = Bug::kNone) : world(seed), bug_(bug) {
    for (size_t i = 0; i < ingest_nodes; ++i) ingest_urls_.push_back(fmt::format("http://ingest-{}:1", i));
    for (const std::string& url : ingest_urls_) ingest.push_back(add<IngestNode>(url));
    for (size_t i = 0; i < query_nodes; ++i) query.push_back(add<QueryNode>(fmt::format("http://query-{:04}:1", i)));
    add<Client>("http://client:1");
    place();
    publish_later();
  }
  ~Cluster() { world.shut_down(); }

  void cut(const Machines& from, const Machines& to) {
    for (const Machine* one : from) {
      for (const Machine* other : to) world.network().cut(*one, *other);
    }
  }
  void part(const Machines& some) {
    Machines others = everyone();
    std::erase_if(others, [&](Machine* one) { return std::ranges::count(some, one) > 0; });
    cut(some, others);
    cut(others, some);
  }
  void heal() {
    world.network().mend_all();
    for (Machine* machine : everyone()) machine->resume(), machine->start();
  }
  Machines everyone() const {
    Machines all = ingest;
    all.insert(all.end(), query.begin(), query.end());
    return all;
  }

  // The share of the time in which each of the nodes is sure of a snapshot, at least.
  double sure_share(const Machines& nodes, Duration length) {
    constexpr Duration kStep = 370us;
    int sure = 0;
    for (Duration run = 0s; run < length; run += kStep) {
      world.run_for(kStep);
      sure += std::ranges::all_of(nodes, [](Machine* node) { return slot_of(*node).is_sure(node->now()); });
    }
    return sure * to_seconds(kStep) / to_seconds(length);
  }
  static Timetable::Slot slot_of(Machine& node) { return node.program<QueryNode>()->lease.timetable().at(node.now()); }
  snapshot::Switcher::Status status() const { return ingest[0]->program<IngestNode>()->switcher.status(); }
  SnapshotId newest() const { return committed_.size(); }

  // Besides what clients saw, any moment at which one node was sure of a snapshot and another could name a newer.
  std::vector<std::string> violations() const {
    std::vector<std::string> all = went_back_;
    for (const auto& [older, until] : sure_until_) {
      for (auto newer = nameable_from_.upper_bound(older); newer != nameable_from_.end(); ++newer) {
        if (newer->second < until)
          all.push_back(fmt::format("{} was leased while {} was in service", older, newer->first));
      }
    }
    return all;
  }

  World world;
  Machines ingest;
  Machines query;
  std::vector<std::string> drained;
  SnapshotId highest_seen = 0;

 private:
  struct IngestNode {
    IngestNode(Machine& machine, Cluster& cluster)
        : switcher(machine, machine.router(), voter_on(machine), cluster.views_,
                   {[&cluster] { return cluster.ingest_urls_; },
                    [this, &cluster](SnapshotId id) -> SnapshotPtr {
                      return known == 0 || id > known ? nullptr : cluster.committed_[(id == 0 ? known : id) - 1];
                    },
                    [] {}}) {}

    SnapshotId known = 0;
    snapshot::Switcher switcher;
  };

  struct QueryNode {
    QueryNode(Machine& machine, Cluster& cluster)
        : lease(machine, machine.router(), voter_on(machine), [&cluster] { return cluster.ingest_urls_; }),
          reader(lease),
          scope(machine) {
      lease.on_change([&](const Timetable& table) {
        cluster.note(machine, table);
        if (std::exchange(target, table.target) == table.target) return;
        scope.after(machine.world().between(10ms, 600ms), [this] { stage(); });
      });
      scope.serve(machine.router(), kAsk, [this, &cluster](const auto& call) {
        const Timetable& table = reader.timetable();
        const Timetable::Slot& slot = table.at(scope.now());
        if (!slot.is_sure(scope.now()) && cluster.bug_ != Bug::kLeaseIgnored) return;
        Named answer;
        answer.set_snapshot(cluster.bug_ == Bug::kServedEarly ? table.switching_to : slot.snapshot);
        call.reply(answer);
      });
    }

    void stage() {
      snapshot::pb::Staging staging;
      staging.set_snapshot(target);
      staging.add_regions(0);
      lease.set_staging(staging);
    }

    SnapshotId target = 0;
    snapshot::LeaseHolder lease;
    snapshot::LeaseHolder::Reader reader;
    net::Scope scope;
  };

  // Calls any node, and carries no floor.
  struct Client {
    Client(Machine& machine, Cluster& cluster) : scope(machine) {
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

  template <typename Program>
  Machine* add(const std::string& url) {
    return &world.add_machine(url, [this](Machine& machine) { return std::make_shared<Program>(machine, *this); });
  }

  static bool runs(const Machine* machine) { return machine->is_up() && !machine->is_paused(); }

  void note(const Machine& machine, const Timetable& table) {
    for (const Timetable::Slot& slot : {table.current, table.next}) {
      if (slot.snapshot == 0) continue;
      Instant& from = nameable_from_.try_emplace(slot.snapshot, Instant::max()).first->second;
      from = std::min(from, std::max(world.now(), machine.true_time_of(slot.from)));
      if (!slot.is_sure(machine.now())) continue;
      sure_until_[slot.snapshot] = std::max(sure_until_[slot.snapshot], machine.true_time_of(slot.lease_until));
    }
  }

  // One region, on every query node that runs.
  void place() {
    std::vector<std::string> urls;
    std::vector<uint32_t> replicas;
    for (const Machine* node : query) {
      if (runs(node)) replicas.push_back(urls.size()), urls.push_back(node->url());
    }
    cluster::pb::Layout layout = test::query_view(urls, {replicas}).layout();
    layout.mutable_drained()->Add(drained.begin(), drained.end());
    views_.publish(test::view_of(layout));
    world.after(1s, [this] { place(); });
  }

  // Any ingest node commits while most run, even across a cut, which is more than the store would allow.
  void publish_later() {
    world.after(world.between(kPeriod / 2, kPeriod), [this] {
      publish_later();
      Machines running;
      std::ranges::copy_if(ingest, std::back_inserter(running), runs);
      if (2 * running.size() <= ingest.size()) return;
      snapshot::Snapshot next = committed_.empty() ? snapshot::Snapshot{} : *committed_.back();
      next.manifest.set_id(newest() + 1);
      running[world.random().below(running.size())]->program<IngestNode>()->switcher.enrol(next.manifest);
      committed_.push_back(std::make_shared<const snapshot::Snapshot>(std::move(next)));
      for (Machine* node : running) {
        node->after(world.between(0ms, 20ms), [node, id = newest()] { node->program<IngestNode>()->known = id; });
      }
    });
  }

  const Bug bug_;
  std::vector<std::string> ingest_urls_;
  cluster::ViewSource views_;
  std::vector<SnapshotPtr> committed_;
  std::vector<std::string> went_back_;
  std::map<SnapshotId, Instant> nameable_from_;
  std::map<SnapshotId, Instant> sure_until_;
};

void strike(Cluster& cluster) {
  Random& random = cluster.world.random();
  const auto some = [&] {
    const double ingest_share = random.uniform(-0.3, 1.2);
    const double query_share = random.uniform(-0.3, 1.2);
    Machines chosen;
    for (Machine* node : cluster.ingest) {
      if (random.chance(ingest_share)) chosen.push_back(node);
    }
    for (Machine* node : cluster.query) {
      if (random.chance(query_share)) chosen.push_back(node);
    }
    return chosen;
  };
  const Machines struck = some();
  switch (random.below(7)) {
    case 0:
      return cluster.part(struck);
    case 1:
      return cluster.cut(struck, some());
    case 2:
      for (Machine* node : struck) node->pause();
      return;
    case 3:
      for (Machine* node : struck) random.chance(0.5) ? node->kill() : node->cut_power();
      return;
    case 4:
      for (Machine* node : struck) node->kill(), node->start();
      return;
    case 5:
      for (Machine* node : struck) node->resume(), node->start();
      return;
    default:
      return cluster.heal();
  }
}

std::vector<std::string> run_under_faults(uint64_t seed, Bug bug) {
  constexpr std::array<size_t, 6> kQueryNodes{1, 2, 3, 4, 5, 12};
  Cluster cluster{seed, seed % 4 == 0 ? 5U : 3U, kQueryNodes[seed % kQueryNodes.size()], bug};
  World& world = cluster.world;
  if (seed % 3 == 0) world.network().set_weather({.most_delay = 40ms, .lost = 0.03, .straggling = 0.03});
  for (int fault = 0; fault < 40; ++fault) {
    world.run_for(world.between(0s, world.random().chance(0.5) ? 500ms : 8s));
    strike(cluster);
  }
  cluster.heal();
  const SnapshotId newest = cluster.newest();
  EXPECT_TRUE(world.run_until([&] { return cluster.highest_seen > newest; }, 90s)) << "seed " << seed;
  return cluster.violations();
}

TEST(Service, NoSnapshotGoesBackUnderFaults) {
  for (const uint64_t seed : seeds(24)) {
    EXPECT_THAT(run_under_faults(seed, Bug::kNone), testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(Service, PlantedBugsAreCaught) {
  for (const Bug bug : {Bug::kLeaseIgnored, Bug::kServedEarly}) {
    bool caught = false;
    for (uint64_t seed = 1; seed <= 10 && !caught; ++seed) caught = !run_under_faults(seed, bug).empty();
    EXPECT_TRUE(caught);
  }
}

class ServiceStory : public testing::TestWithParam<int> {
 protected:
  // Each story starts at another moment of the cycle of switches.
  ServiceStory() { cluster.world.run_for(15s + GetParam() * 430ms); }
  ~ServiceStory() override { EXPECT_THAT(cluster.violations(), testing::IsEmpty()); }

  bool moves_on() {
    const SnapshotId newest = cluster.newest();
    return cluster.world.run_until([&] { return cluster.highest_seen > newest; }, 25s);
  }

  Cluster cluster{1, 3, 3};
  Machines& ingest = cluster.ingest;
  Machines& query = cluster.query;
};
INSTANTIATE_TEST_SUITE_P(, ServiceStory, testing::Range(0, 7));

TEST_P(ServiceStory, CallsWaitOnlyForTheDoubtAboutTheInstant) {
  EXPECT_GT(cluster.sure_share(query, 12s), 0.998);
  EXPECT_TRUE(moves_on());
}

TEST_P(ServiceStory, NoCallWaitsForFrozenNodes) {
  ingest[0]->pause();
  query[0]->pause();
  EXPECT_GT(cluster.sure_share({query[1], query[2]}, 12s), 0.998);
  EXPECT_TRUE(moves_on());
}

TEST_P(ServiceStory, MostQueryNodesGoOnWithEveryIngestNodeDown) {
  for (Machine* node : ingest) node->cut_power();
  query[0]->cut_power();
  EXPECT_GT(cluster.sure_share({query[1], query[2]}, 12s), 0.97);
}

TEST_P(ServiceStory, ANodeThatIsCutOffLosesItsLease) {
  cluster.part({query[0]});
  cluster.world.run_for(snapshot::kLease + snapshot::kLongestDoubt);
  EXPECT_TRUE(Cluster::slot_of(*query[0]).has_lapsed(query[0]->now()));
  EXPECT_TRUE(moves_on());
}

TEST_P(ServiceStory, NeitherSideMovesOnWhileMostQueryNodesAreCutOffTogether) {
  cluster.part({query[0], query[1]});
  EXPECT_FALSE(moves_on());
  EXPECT_GT(cluster.sure_share(query, 1s), 0.998);
}

TEST_P(ServiceStory, QueryNodesThatAreLostInTurnStopVoting) {
  query[0]->cut_power();
  cluster.world.run_for(15s);
  query[1]->cut_power();
  EXPECT_TRUE(moves_on());
}

TEST_P(ServiceStory, TheLastQueryNodeStaysOnItsSnapshotUntilTheLostAreDrained) {
  query[0]->cut_power();
  query[1]->cut_power();
  EXPECT_GT(cluster.sure_share({query[2]}, 5s), 0.998);
  EXPECT_FALSE(moves_on());
  EXPECT_THAT(cluster.status().problem, testing::HasSubstr("silent: http://query-0000:1, http://query-0001:1"));
  cluster.drained = {query[0]->url(), query[1]->url()};
  EXPECT_TRUE(moves_on());
}

TEST(Service, TrafficGrowsInStepWithTheNodes) {
  const auto bytes_of_each = [](size_t nodes, bool with_ingest_nodes) {
    Cluster cluster{1, 3, nodes};
    EXPECT_TRUE(cluster.world.run_until([&] { return cluster.highest_seen > 1; }, 30s));
    for (Machine* node : with_ingest_nodes ? Machines{} : cluster.ingest) node->cut_power();
    cluster.world.run_for(1s);
    const uint64_t before = cluster.world.network().bytes();
    cluster.world.run_for(2s);
    EXPECT_FALSE(Cluster::slot_of(*cluster.query.back()).has_lapsed(cluster.query.back()->now()));
    return (cluster.world.network().bytes() - before) / nodes / 2;
  };
  for (const bool with_ingest_nodes : {true, false}) {
    const uint64_t few = bytes_of_each(50, with_ingest_nodes);
    const uint64_t many = bytes_of_each(1000, with_ingest_nodes);
    fmt::print("bytes a second for each node: {} of 50, {} of 1,000\n", few, many);
    EXPECT_LT(many, few * 1.2);
  }
}

}  // namespace
}  // namespace kestrel::simulation
