// Whatever nodes report, the leader goes on, and places regions only on nodes of the right role.
#include <gtest/gtest.h>

#include "base/random.h"
#include "cluster/control/controller.h"
#include "simulation/world/world.h"

namespace kestrel::cluster {
namespace {

class Leader {
 public:
  Leader() {
    for (const auto& [role, count] : {std::pair{pb::INGEST, 3}, {pb::TRAFFIC, 2}, {pb::QUERY, 5}}) {
      for (int i = 0; i < count; ++i) {
        pb::HeartbeatRequest& heartbeat = nodes.emplace_back();
        pb::Node& node = *heartbeat.mutable_node();
        node.set_name(fmt::format("{}-{}", pb::Role_Name(role), i));
        node.set_url("http://" + node.name() + ":1");
        node.set_role(role);
        node.set_threads(2);
        heartbeat.set_map(options_.map_id);
      }
    }
  }

  void run_for(Duration length) {
    for (const Instant end = now_ + length; now_ < end; now_ += timers::kLeaderTick) {
      for (pb::HeartbeatRequest& heartbeat : nodes) {
        heartbeat.set_sequence(heartbeat.sequence() + 1);
        std::ignore = roster_.hear(heartbeat, now_);
      }
      controller.tick(1, now_);
      std::ignore = controller.status(now_);
    }
  }

  // Each node reports the regions that it was given.
  void obey() {
    for (pb::HeartbeatRequest& heartbeat : nodes) {
      heartbeat.mutable_report()->clear_regions();
      for (const RegionId region : controller.view().regions_of(heartbeat.node().name())) {
        heartbeat.mutable_report()->add_regions()->set_region(region.value);
      }
    }
  }

  bool has_only_query_holders() const {
    const pb::Layout& layout = controller.view().layout();
    return std::ranges::all_of(layout.regions(), [&](const pb::RegionPlacement& region) {
      return std::ranges::all_of(region.holders(), [&](int node) { return layout.nodes(node).role() == pb::QUERY; });
    });
  }

 private:
  simulation::World world_{1};
  simulation::SimulatedLog log_{world_};
  const DirectoryOptions options_{.map_id = "00000000000000a1", .region_segments = {900, 500, 400, 300, 200, 100}};
  KnownNodes roster_{options_.map_id, options_.region_segments};
  Instant now_{1h};

 public:
  std::vector<pb::HeartbeatRequest> nodes;
  Controller controller{options_, roster_, {}, now_};
};

TEST(OddReports, AQueryNodeComesBackAtOnceInAnotherRole) {
  for (const pb::Role role : {pb::TRAFFIC, pb::INGEST}) {
    Leader leader;
    for (int i = 0; i < 3; ++i) leader.run_for(3s), leader.obey();
    pb::HeartbeatRequest& last = leader.nodes.back();
    ASSERT_FALSE(last.report().regions().empty());
    last.mutable_node()->set_role(role);
    last.clear_report();
    leader.run_for(1s);
    EXPECT_TRUE(leader.has_only_query_holders());
    EXPECT_EQ(leader.controller.view().find(last.node().name())->role(), role);
  }
}

void spoil(pb::HeartbeatRequest& heartbeat, Random& random) {
  const auto number = [&] { return std::array<uint64_t, 6>{0, 1, 5, 1000, UINT32_MAX, UINT64_MAX}[random.below(6)]; };
  const auto map = [&] { return std::array{"", "00000000000000a1", "00000000000000b2", "no map"}[random.below(4)]; };
  pb::Node& node = *heartbeat.mutable_node();
  pb::Report& report = *heartbeat.mutable_report();
  const std::vector<std::function<void()>> changes{
      [&] { node.set_role(static_cast<pb::Role>(random.below(5))); },
      [&] { node.set_threads(number()); },
      [&] { node.set_max_segments(number()); },
      [&] { node.set_team(number()); },
      [&] { node.set_machine(map()); },
      [&] { node.set_url(fmt::format("http://other-{}:1", random.below(3))); },
      [&] { node.set_name(fmt::format("other-{}", random.below(3))); },
      [&] { heartbeat.set_map(map()); },
      [&] { report.add_maps_held(map()); },
      [&] { report.clear_maps_held(); },
      [&] { report.set_stopping(!report.stopping()); },
      [&] { report.set_snapshot(number()), report.set_in_service(number()); },
      [&] { report.add_drained(node.name()); },
      [&] {
        pb::RegionReport& region = *report.add_regions();
        region.set_region(number());
        region.set_map(random.chance(0.5) ? 0 : key_of_map(map()).value);
        region.set_load(std::array{-1.0F, 0.5F, 3e38F, NAN}[random.below(4)]);
        region.set_backlog(number());
      },
      [&] {
        pb::Maps& maps = *report.mutable_maps();
        maps.set_as_of(heartbeat.sequence());
        maps.set_committed(map());
        maps.set_wanted(map());
        maps.set_switched_at(number());
      },
      [&] {
        pb::MapShape& shape = *report.add_shapes();
        shape.set_map(map());
        for (uint64_t regions = random.below(9); regions > 0; --regions) shape.add_region_segments(number());
      }};
  changes[random.below(changes.size())]();
}

TEST(OddReports, NoneEndsTheLeader) {
  for (const uint64_t seed : simulation::seeds(40)) {
    Random random{seed};
    Leader leader;
    for (int step = 0; step < 100; ++step) {
      if (random.chance(0.5)) leader.obey();
      spoil(leader.nodes[random.below(leader.nodes.size())], random);
      leader.run_for(random.chance(0.8) ? 200ms : 3s);
      ASSERT_TRUE(leader.has_only_query_holders()) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace kestrel::cluster
