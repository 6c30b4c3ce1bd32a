// Under a steady load the plan stops changing, and has only the copies that pay. All times are simulated.
#include <gmock/gmock.h>

#include <numeric>

#include "cluster/control/copies/team_cost.h"
#include "cluster/control/copy_budget.h"
#include "cluster/simulated_cluster.h"

namespace kestrel::cluster {
namespace {

size_t holdings(const SimulatedCluster& cluster) {
  size_t held = 0;
  for (const pb::RegionPlacement& region : cluster.view().layout().regions()) held += region.holders_size();
  return held;
}

Shape continent(int nodes, uint64_t max_segments, Duration loading_a_segment) {
  return {.traffic = 3,
          .query = nodes,
          .regions = 30,
          .max_segments = max_segments,
          .largest_metro = 90'000'000,
          .largest_region = 5'000'000,
          .zones = "abc",
          .loading_a_segment = loading_a_segment};
}

// A few regions are far busier than the rest.
std::vector<double> random_loads(Random& random, double total) {
  std::vector<double> loads(30);
  const double skew = random.uniform(0.2, 1.5);
  for (double& load : loads) load = std::pow(random.uniform(0.01, 1), -skew);
  const double sum = std::reduce(loads.begin(), loads.end());
  for (double& load : loads) load *= total / sum;
  return loads;
}

TEST(RestingPlan, StopsChangingUnderAnySteadyLoad) {
  for (const uint64_t seed : simulation::seeds(2)) {
    SCOPED_TRACE(seed);
    Random random{seed};
    const int nodes = 9 + 3 * static_cast<int>(random.below(3));
    const auto max_segments = static_cast<uint64_t>(random.uniform(1.3, 2.2) * 130e6 * 3 / nodes);
    SimulatedCluster cluster{seed, continent(nodes, max_segments, random.below(3) * 1us)};
    cluster.spread_call = random.below(3) * 100us;
    cluster.world.run_for(2min);
    // The first load leaves copies behind.
    cluster.offer_loads(random_loads(random, random.uniform(0.2, 0.8) * 4 * nodes));
    cluster.world.run_for(30s);
    const double busyness = random.uniform(0.1, 1.2);
    cluster.offer_loads(random_loads(random, busyness * 4 * nodes));
    const uint64_t before = cluster.moves;
    const auto changes_in = [&](Duration time) {
      const std::pair plan{cluster.moves, holdings(cluster)};
      return cluster.world.run_until([&] { return std::pair{cluster.moves, holdings(cluster)} != plan; }, time);
    };
    cluster.world.run_for(2min);
    const uint64_t moves = cluster.moves;
    // Copies that no longer pay go, and their room may then be used.
    cluster.world.run_for(kUnpaidFor + 1min);
    EXPECT_LE(cluster.moves - moves, nodes / 3) << "one for each member of a team";
    EXPECT_FALSE(changes_in(3min));
    EXPECT_TRUE(cluster.is_whole());
    EXPECT_EQ(cluster.misrouted, 0);
    fmt::print(
        "{} nodes, {:.0f}% busy: {} regions held, {} loads and {} late, and the busiest has {:.2f} of the mean\n",
        nodes, 100 * busyness, holdings(cluster), moves - before, cluster.moves - moves, cluster.imbalance());
  }
}

TEST(RestingPlan, CopiesForSecondHopsOnlyWhatRepaysThat) {
  for (const Duration call : {Duration{0us}, Duration{50us}, Duration{1000us}}) {
    SCOPED_TRACE(to_seconds(call));
    SimulatedCluster cluster{1, continent(9, 90'000'000, 0s)};
    cluster.spread_call = call;
    cluster.world.run_for(20s);
    std::vector<double> loads(30, 0.03);
    loads[29] = 2.7;
    cluster.offer_loads(loads);
    cluster.world.run_for(90s);
    // No member is crowded. Only short calls that land on any node are many enough for their hops to count.
    EXPECT_EQ(cluster.view().replicas(RegionId{29}).size(), call == 50us ? 9 : 3);
    EXPECT_EQ(holdings(cluster), call == 50us ? 96 : 90);
  }
}

TEST(RestingPlan, NodesThatStartOneByOneHoldRunsOfRegionsAndGetThemBackAfterARestart) {
  SimulatedCluster cluster{1, continent(9, 84'000'000, 1us)};
  const auto name = [](int node) { return fmt::format("query-{}", node); };
  const auto runs = [&] {
    int count = 0;
    for (int node = 0; node < 9; ++node) {
      const std::vector<RegionId> held = cluster.view().regions_of(name(node));
      for (size_t i = 0; i < held.size(); ++i) count += i == 0 || held[i].value != held[i - 1].value + 1;
    }
    return count;
  };
  for (int node = 1; node < 9; ++node) cluster.machine(name(node)).cut_power();
  for (int node = 1; node < 9; ++node, cluster.world.run_for(300ms)) cluster.machine(name(node)).start();
  cluster.world.run_for(1min);
  EXPECT_EQ(holdings(cluster), 90);
  EXPECT_LE(runs(), 9 + 3);
  cluster.machine(name(4)).cut_power();
  cluster.world.run_for(1min);
  cluster.machine(name(4)).start();
  cluster.world.run_for(1min);
  EXPECT_EQ(holdings(cluster), 90);
  EXPECT_LE(runs(), 9 + 6);
}

// The busiest members are those of the set that has most load for its threads, in regions that only it holds.
TEST(TeamCost, LevelsAsFarAsAnyCallersCould) {
  for (const uint64_t seed : simulation::seeds(200)) {
    Random random{seed};
    const size_t members = 2 + random.below(6);
    std::vector<double> threads(members);
    for (double& own : threads) own = static_cast<double>(2 + random.below(7));
    const Demand demand{random_loads(random, 0.5 * std::reduce(threads.begin(), threads.end()))};
    TeamHoldings held(demand.loads.size());
    for (std::vector<size_t>& holders : held) {
      const size_t first = random.below(members);
      for (size_t member = 0; member < members; ++member) {
        if (member == first || random.below(12) == 0) holders.push_back(member);
      }
    }
    double busiest = 0;
    for (size_t set = 1; set < size_t{1} << members; ++set) {
      const auto is_in = [&](size_t member) { return (set >> member & 1) != 0; };
      double load = 0, width = 0;
      for (size_t region = 0; region < held.size(); ++region)
        load += std::ranges::all_of(held[region], is_in) ? demand.loads[region] : 0;
      for (size_t member = 0; member < members; ++member) width += is_in(member) ? threads[member] : 0;
      busiest = std::max(busiest, load / width);
    }
    EXPECT_NEAR(std::ranges::max(TeamCost{demand, threads}.busyness(held)), busiest, 0.005) << "seed " << seed;
  }
}

}  // namespace
}  // namespace kestrel::cluster
