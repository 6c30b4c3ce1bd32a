// Changes that arrive late, twice or with a wrong version.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/orders.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/map_history.h"
#include "snapshot/methods.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;
using snapshot::pb::OrderMapRequest;
using testing::HasSubstr;
using testing::IsEmpty;

class LateChanges : public testing::Test {
 protected:
  void SetUp() override { world_.run_for(20s); }

  uint64_t draw(size_t node) { return value_or_fail(call(node, client::kDrawVersion, {})).version(); }
  static v1::SetOverrideRequest closure(const std::string& name, uint64_t version = 0) {
    const map::Map& map = SimulatedCluster::map();
    v1::SetOverrideRequest request;
    request.set_name(name);
    request.set_version(version);
    request.set_duration_s(6 * 3600);
    request.set_close(true);
    request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(3)).road).osm_way);
    return request;
  }
  static v1::RemoveOverrideRequest removal(const std::string& name, uint64_t version = 0) {
    v1::RemoveOverrideRequest request;
    request.set_name(name);
    request.set_version(version);
    return request;
  }
  template <typename In, typename Out>
  Result<Out> call(size_t node, const net::Method<In, Out>& method, const In& request) {
    return cluster_.call(*cluster_.ingest[node], method, request);
  }
  snapshot::pb::OverrideTable table() const { return cluster_.newest()->manifest.overrides(); }
  bool is_closed() { return cluster_.speed(SimulatedCluster::street(3)).is_closed(); }
  void cut_off(size_t node) {
    for (Machine* other : cluster_.ingest) {
      if (other == cluster_.ingest[node]) continue;
      world_.network().cut(*cluster_.ingest[node], *other);
      world_.network().cut(*other, *cluster_.ingest[node]);
    }
  }

  SimulatedCluster cluster_{1};
  simulation::World& world_ = cluster_.world;
};

TEST_F(LateChanges, OneThatWasGivenEarlierLosesThoughItArrivesLater) {
  const uint64_t early = draw(0);
  ASSERT_TRUE(call(1, client::kSetOverride, closure("works")));
  ASSERT_TRUE(call(0, client::kRemoveOverride, removal("works", early)));
  world_.run_for(15s);
  EXPECT_TRUE(is_closed());
}

TEST_F(LateChanges, ANodeThatHasMissedOneGivesNoListWithoutIt) {
  const auto lacks_closure = [&] {
    const Result<v1::ListOverridesResponse> list = call(2, client::kListOverrides, {});
    return list && list->overrides().empty();
  };
  ASSERT_TRUE(lacks_closure());
  cut_off(2);
  world_.network().cut(*cluster_.query, *cluster_.ingest[2]);
  ASSERT_TRUE(call(0, client::kSetOverride, closure("works")));
  world_.run_for(15s);
  EXPECT_FALSE(lacks_closure());
  world_.network().mend_all();
  EXPECT_FALSE(lacks_closure());
  EXPECT_EQ(value_or_fail(call(2, client::kListOverrides, {})).overrides_size(), 1);
}

TEST_F(LateChanges, ANodeThatIsCutOffDoesNotTakeItsSilenceForAStall) {
  v1::PushProbesRequest batch;
  v1::Probe& probe = *batch.add_probes();
  probe.set_driver("one");
  probe.set_unix_ms(cluster_.ingest[2]->unix_ms());
  probe.set_lon(10.001);
  probe.set_lat(45);
  v1::CheckReceiptRequest receipt;
  receipt.set_receipt(value_or_fail(call(2, client::kPushProbes, batch)).receipt());
  world_.run_for(15s);
  ASSERT_TRUE(value_or_fail(call(2, client::kCheckReceipt, receipt)).not_in_service());
  cut_off(2);
  world_.run_for(2s);
  EXPECT_FALSE(call(2, client::kCheckReceipt, receipt));
}

TEST_F(LateChanges, ARepeatDoesNotMakeAnOverrideLastLonger) {
  const v1::SetOverrideRequest request = closure("works", draw(0));
  const int64_t end = value_or_fail(call(0, client::kSetOverride, request)).override().expires_unix_ms();
  world_.run_for(1min);
  EXPECT_EQ(value_or_fail(call(1, client::kSetOverride, request)).override().expires_unix_ms(), end);
  world_.run_for(15s);
  EXPECT_EQ(table().overrides(0).about().expires_unix_ms(), end);
}

TEST_F(LateChanges, NorDoesOneThatComesBeforeTheNextSnapshot) {
  for (size_t pair = 0; pair < 6; ++pair) {
    const size_t first = pair % 3;
    const size_t second = (first + 1 + pair / 3) % 3;
    ASSERT_TRUE(world_.run_until([&, last = cluster_.newest()] { return cluster_.newest() != last; }, 10s));
    v1::SetOverrideRequest request = closure("works", draw(first));
    request.set_speed_kmh(10);  // A closure would bring the next snapshot forward.
    const int64_t end = value_or_fail(call(first, client::kSetOverride, request)).override().expires_unix_ms();
    world_.run_for(1s);
    EXPECT_EQ(value_or_fail(call(second, client::kSetOverride, request)).override().expires_unix_ms(), end);
    world_.run_for(10s);
    EXPECT_EQ(table().overrides(0).about().expires_unix_ms(), end);
  }
}

TEST_F(LateChanges, CopiesThatAreOnTheirWayAtOnceAllGetTheTimesThatCount) {
  for (size_t round = 0; round < 36; ++round) {
    v1::SetOverrideRequest request = closure("works", draw(round % 3));
    request.set_speed_kmh(10);
    std::vector<int64_t> ends;
    const auto note = [&](const Result<v1::SetOverrideResponse>& reply) {
      ends.push_back(value_or_fail(reply).override().expires_unix_ms());
    };
    for (size_t copy = 0; copy < 3; ++copy, world_.run_for(2ms * (round / 3))) {
      net::call(*cluster_.query, cluster_.ingest[(round + copy * (round % 2)) % 3]->url(), client::kSetOverride,
                request, 10s, note);
    }
    world_.run_for(11s);
    ASSERT_THAT(ends, testing::Each(table().overrides(0).about().expires_unix_ms())) << round;
  }
}

// The first node stops at each moment of its call in turn, and goes on before or after the next snapshot.
TEST_F(LateChanges, ACopyThatWasHeldUpDoesNotChangeTheTimesOfOneThatOvertookIt) {
  for (size_t round = 0; round < 60; ++round) {
    const size_t first = (std::ranges::find(cluster_.ingest, &cluster_.publisher()) - cluster_.ingest.begin() + 1) % 3;
    v1::SetOverrideRequest request = closure("works", draw(first));
    request.set_speed_kmh(10);
    std::optional<Result<v1::SetOverrideResponse>> late;
    net::call(*cluster_.query, cluster_.ingest[first]->url(), client::kSetOverride, request, 20s,
              [&](const auto& reply) { late = reply; });
    world_.run_for(1ms * round);
    cluster_.ingest[first]->pause();
    const auto reply = value_or_fail(call((first + 1 + round % 2) % 3, client::kSetOverride, request));
    cluster_.ingest[first]->resume();
    world_.run_for(12s);
    const int64_t end = table().overrides(0).about().expires_unix_ms();
    ASSERT_EQ(reply.override().expires_unix_ms(), end) << round;
    ASSERT_TRUE(late && (!*late || (*late)->override().expires_unix_ms() == end)) << round;
  }
}

TEST_F(LateChanges, AVersionThatWasNotDrawnForTheChangeIsRefused) {
  const uint64_t version = draw(0);
  EXPECT_THAT(call(1, client::kSetOverride, closure("works", version + 1)).error().message, HasSubstr("never drawn"));
  ASSERT_TRUE(call(1, client::kSetOverride, closure("works", version)));
  EXPECT_THAT(call(2, client::kRemoveOverride, removal("works", version)).error().message, HasSubstr("another change"));
}

// The node is cut off at each moment of the call in turn, and so at times with the change in its own log alone.
TEST_F(LateChanges, ARemovedOverrideStaysRemovedAfterItsNameIsForgotten) {
  for (Duration moment = 0ms; moment < 500ms; moment += 50ms) {
    const v1::SetOverrideRequest request = closure("works", draw(0));
    cluster_.disks[1].stall(moment + 100ms);
    cluster_.disks[2].stall(moment + 100ms);
    net::call(*cluster_.query, cluster_.ingest[0]->url(), client::kSetOverride, request, 10s, [](const auto&) {});
    world_.run_for(moment);
    cut_off(0);
    world_.run_for(10s);
    ASSERT_TRUE(call(1, client::kRemoveOverride, removal("works")));
    // While a node is away, it takes that many later names to have one forgotten.
    for (size_t other = 0; other < kSparedNames; ++other) {
      net::call(*cluster_.query, cluster_.ingest[1]->url(), client::kRemoveOverride, removal(std::to_string(other)),
                10s, [](const auto&) {});
    }
    world_.run_for(4min);
    ASSERT_EQ(snapshot::find_override(table(), "works"), nullptr);

    world_.network().mend_all();
    world_.run_for(20s);
    EXPECT_THAT(call(2, client::kSetOverride, request).error().message, HasSubstr("too long ago"));
    world_.run_for(10s);
    ASSERT_EQ(snapshot::find_override(table(), "works"), nullptr);
  }
  world_.run_for(4min);
  EXPECT_THAT(table().overrides(), IsEmpty());
}

TEST_F(LateChanges, ThoseThatAVolumesSnapshotLacksComeBackAfterALongTime) {
  for (const char* name : {"removed before", "removed after"})
    ASSERT_TRUE(call(0, client::kSetOverride, closure(name)));
  world_.run_for(10s);
  cluster_.ingest[2]->cut_power();
  const simulation::FaultyDisk::Contents volume = cluster_.disks[1].contents();
  world_.run_for(10s);
  ASSERT_TRUE(call(0, client::kRemoveOverride, removal("removed before")));
  for (const char* name : {"works", "set before"}) ASSERT_TRUE(call(0, client::kSetOverride, closure(name)));
  world_.run_for(10min);

  cluster_.history.allow_fork();
  for (const size_t node : {0, 1}) cluster_.ingest[node]->cut_power();
  cluster_.disks[1].contents() = volume;
  for (const size_t node : {1, 2}) cluster_.ingest[node]->start();
  world_.run_for(30s);
  for (const char* name : {"removed after", "set before"}) ASSERT_TRUE(call(1, client::kRemoveOverride, removal(name)));
  world_.run_for(10min);

  cluster_.ingest[0]->start();
  world_.run_for(5min);
  ASSERT_EQ(table().overrides_size(), 1);
  EXPECT_EQ(table().overrides(0).about().name(), "works");
  EXPECT_TRUE(is_closed());
}

TEST_F(LateChanges, AndThoughEachSideHasForgottenTheirNames) {
  const auto forget_names = [&](std::string_view side) {
    for (size_t other = 0; other <= kSparedNames; ++other) {
      net::call(*cluster_.query, cluster_.ingest[1]->url(), client::kRemoveOverride,
                removal(fmt::format("{} {}", side, other)), 10s, [](const auto&) {});
    }
    world_.run_for(5min);
  };
  for (const char* name : {"removed before", "removed after", "set again"})
    ASSERT_TRUE(call(0, client::kSetOverride, closure(name)));
  world_.run_for(10s);
  cluster_.ingest[2]->cut_power();
  const simulation::FaultyDisk::Contents volume = cluster_.disks[1].contents();
  world_.run_for(10s);
  for (const char* name : {"removed before", "set again"}) ASSERT_TRUE(call(0, client::kRemoveOverride, removal(name)));
  for (const char* name : {"works", "set before"}) ASSERT_TRUE(call(0, client::kSetOverride, closure(name)));
  forget_names("lost");
  ASSERT_EQ(snapshot::find_override(table(), "removed before"), nullptr);

  cluster_.history.allow_fork();
  for (const size_t node : {0, 1}) cluster_.ingest[node]->cut_power();
  cluster_.disks[1].contents() = volume;
  for (const size_t node : {1, 2}) cluster_.ingest[node]->start();
  world_.run_for(30s);
  for (const char* name : {"removed after", "set before"}) ASSERT_TRUE(call(1, client::kRemoveOverride, removal(name)));
  ASSERT_TRUE(call(1, client::kSetOverride, closure("set again")));
  forget_names("other");
  ASSERT_EQ(snapshot::find_override(table(), "set before"), nullptr);

  cluster_.ingest[0]->start();
  world_.run_for(5min);
  const snapshot::pb::OverrideTable merged = table();
  std::vector<std::string> names;
  for (const auto& entry : merged.overrides()) names.push_back(entry.about().name());
  EXPECT_THAT(names, testing::ElementsAre("works", "set again"));
}

// Its version is about to be given up, because a name with a later one is being forgotten.
TEST_F(LateChanges, AnOldOneTakesEffectIfItIsAcknowledged) {
  std::vector<uint64_t> versions(60);
  std::ranges::generate(versions, [&] { return draw(0); });
  ASSERT_TRUE(call(1, client::kRemoveOverride, removal("other")));
  world_.run_for(175s);
  std::vector<std::string> acknowledged;
  for (const uint64_t version : versions) {
    const std::string name = std::to_string(version);
    if (call(version % 3, client::kSetOverride, closure(name, version))) acknowledged.push_back(name);
    world_.run_for(700ms);
  }
  world_.run_for(20s);
  EXPECT_THAT(acknowledged.size(), testing::AllOf(testing::Gt(0), testing::Lt(versions.size())));
  for (const std::string& name : acknowledged) EXPECT_NE(snapshot::find_override(table(), name), nullptr);
}

TEST_F(LateChanges, AnAcknowledgedOneTakesEffectAfterALongOutage) {
  const uint64_t early = draw(0);
  ASSERT_TRUE(call(1, client::kRemoveOverride, removal("other")));
  world_.run_for(10s);
  ASSERT_TRUE(call(2, client::kSetOverride, closure("works", early)));
  for (Machine* machine : cluster_.ingest) machine->cut_power();
  world_.run_for(30min);
  for (Machine* machine : cluster_.ingest) machine->start();
  world_.run_for(2min);
  EXPECT_TRUE(is_closed());
}

// The command takes the map from a status, which a node that is cut off gives from an old snapshot.
TEST_F(LateChanges, ASwitchToAMapThatIsNoLongerTheStagedOneIsRefused) {
  OrderMapRequest staging;
  staging.set_stage(SimulatedCluster::next_map().id());
  ASSERT_TRUE(call(0, snapshot::kOrderMap, staging));
  world_.run_for(10s);
  OrderMapRequest stale;
  stale.set_switch_to(SimulatedCluster::map().id());
  EXPECT_FALSE(call(1, snapshot::kOrderMap, stale));

  OrderMapRequest request;
  request.set_switch_to(staging.stage());
  request.set_version(draw(0));
  ASSERT_TRUE(call(0, snapshot::kOrderMap, request));
  cluster_.place_both_maps(true);
  ASSERT_TRUE(world_.run_until([&] { return cluster_.newest_map().id() == staging.stage(); }, 1min));
  EXPECT_FALSE(call(1, snapshot::kOrderMap, stale));
  staging.set_stage(SimulatedCluster::shorter_map().id());
  ASSERT_TRUE(call(0, snapshot::kOrderMap, staging));
  EXPECT_TRUE(call(2, snapshot::kOrderMap, request)) << "a repeat under its version";
  world_.run_for(15s);
  EXPECT_EQ(cluster_.newest_map().id(), request.switch_to());
}

TEST_F(LateChanges, ALateSwitchDoesNotUndoARollBack) {
  const std::string first = SimulatedCluster::map().id();
  OrderMapRequest request;
  request.set_stage(SimulatedCluster::next_map().id());
  ASSERT_TRUE(call(0, snapshot::kOrderMap, request));
  world_.run_for(10s);
  request.set_switch_to(SimulatedCluster::next_map().id());
  ASSERT_TRUE(call(0, snapshot::kOrderMap, request));
  cluster_.place_both_maps(true);
  ASSERT_TRUE(world_.run_until([&] { return cluster_.newest_map().id() != first; }, 1min));
  cluster_.place_both_maps(false);
  request.set_stage(SimulatedCluster::shorter_map().id());
  ASSERT_TRUE(call(0, snapshot::kOrderMap, request));
  world_.run_for(10s);

  request.set_switch_to(SimulatedCluster::shorter_map().id());
  request.set_version(draw(0));
  OrderMapRequest back;
  back.set_roll_back(true);
  ASSERT_TRUE(call(1, snapshot::kOrderMap, back));
  ASSERT_TRUE(call(0, snapshot::kOrderMap, request));
  world_.run_for(15s);
  EXPECT_EQ(snapshot::next_map(cluster_.newest()->manifest), first);
}

}  // namespace
}  // namespace kestrel::ingest
