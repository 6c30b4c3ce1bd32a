// Whether a closure holds follows from the calendar as it stands, whatever it has said before.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/calendar.h"

namespace kestrel::ingest {
namespace {

struct Closure {
  size_t block = 0;
  int64_t start_unix_ms = 0;
  int64_t end_unix_ms = 0;
  bool is_removed = false;
};

Closure set_closure(SimulatedCluster& cluster, size_t block) {
  const map::Map& map = SimulatedCluster::map();
  // Starts, ends and steps are whole hours, and the test is far shorter, so no look falls near a start or an end.
  const auto hours_s = [&](int least) { return 3600 * (least + to_ms(cluster.world.between(0ms, 3ms))); };
  const int64_t wait_s = hours_s(0);
  const int64_t now_ms = cluster.ingest[0]->unix_ms();
  v1::SetOverrideRequest request;
  request.set_name(fmt::format("works-{}", block));
  request.set_duration_s(hours_s(1));
  if (wait_s > 0) request.set_start_unix_ms(now_ms + wait_s * 1000);
  request.set_close(true);
  request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(block)).road).osm_way);
  value_or_fail(cluster.call(*cluster.ingest[0], client::kSetOverride, request));
  return {block, request.start_unix_ms(), now_ms + (wait_s + request.duration_s()) * 1000};
}

void remove_closure(SimulatedCluster& cluster, Closure& closure) {
  v1::RemoveOverrideRequest removal;
  removal.set_name(fmt::format("works-{}", closure.block));
  value_or_fail(cluster.call(*cluster.ingest[0], client::kRemoveOverride, removal));
  closure.is_removed = true;
}

TEST(CalendarSteps, StartAndEndNoClosureForGood) {
  for (const uint64_t seed : simulation::seeds(4)) {
    SCOPED_TRACE(fmt::format("KESTREL_SEEDS={}", seed));
    SimulatedCluster cluster{seed};
    simulation::World& world = cluster.world;
    world.run_for(25s);
    std::vector<Closure> closures;
    for (const size_t block : {1, 4, 7, 10, 13}) closures.push_back(set_closure(cluster, block));
    world.run_for(10s);
    Duration ahead{0};
    for (int step = 0; step < 8; ++step) {
      const Duration next = step % 2 == 1 ? 0h : 1h * to_ms(world.between(1ms, 8ms));
      for (simulation::Machine* node : cluster.ingest) node->step_calendar(next - ahead);
      ahead = next;
      world.run_for(25s);
      for (const Closure& closure : closures) {
        const int64_t now_ms = cluster.ingest[0]->unix_ms();
        const bool holds = !closure.is_removed && closure.start_unix_ms <= now_ms && now_ms < closure.end_unix_ms;
        EXPECT_EQ(cluster.speed(SimulatedCluster::street(closure.block)).is_closed(), holds)
            << "block " << closure.block << " at step " << step;
      }
      if (step == 4) remove_closure(cluster, closures[seed % closures.size()]);
    }
  }
}

TEST(CalendarSteps, RightClocksMakeNoneThoughTheDelaysOfEachWayDiffer) {
  std::vector<std::string> urls{"http://a:1", "http://b:1", "http://c:1"};
  simulation::World world{1};
  world.network().set_weather({.most_delay = 400ms});
  const auto boot = [&](simulation::Machine& machine) {
    return std::make_shared<snapshot::Calendar>(machine, machine.router(), machine.url(), [&] { return urls; });
  };
  std::vector<simulation::Machine*> nodes;
  nodes.reserve(urls.size());
  for (const std::string& url : urls) nodes.push_back(&world.add_machine(url, boot));
  for (int look = 0; look < 20; ++look) {
    world.run_for(3s);
    for (const simulation::Machine* node : nodes) {
      ASSERT_TRUE(node->program<snapshot::Calendar>()->check_agreed());
      EXPECT_LE(std::abs(node->program<snapshot::Calendar>()->unix_ms() - node->unix_ms()), 2);
    }
  }
}

}  // namespace
}  // namespace kestrel::ingest
