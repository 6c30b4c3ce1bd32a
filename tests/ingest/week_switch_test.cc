// The learned week through switches of maps with faults in them. All times are simulated.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "cluster/methods.h"
#include "ingest/history/week_offer.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/methods.h"
#include "snapshot/week/week_methods.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

constexpr float kPace = 2;

class WeekInSwitch : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    world_.run_for(20s);
    pb::OrderMapRequest request;
    request.set_stage(new_.id());
    call(snapshot::kOrderMap, request);
    world_.run_for(10s + world_.between(0s, 5s));
  }

  void call(const auto& method, const auto& request) {
    value_or_fail(cluster_.call(*cluster_.ingest[0], method, request));
  }

  // Each mark takes four bytes.
  void import_week(uint32_t marks = 1) {
    for (const RegionId region : old_.regions()) {
      history::Lesson lesson;
      for (uint32_t mark = 0; mark < marks; ++mark) lesson.source.marks.push_back(mix64(mark));
      for (uint32_t index = 0; index < old_.region(region).segments.size(); ++index)
        lesson.roads.push_back({index, {kPace}, 2});
      history::Table sums = history::Table::of(old_, region, lesson);
      sums.scale_roads([](uint32_t, float) { return 250.F; });
      pb::WeekOffer offer;
      offer.set_map(old_.id());
      offer.set_region(region.value);
      snapshot::Blobs blobs;
      *offer.mutable_week() = offer_of(WeekTable::of_files({lesson.source}, std::move(sums)), false, {}, blobs);
      for (const auto& [hash, blob] : blobs) {
        pb::PutWeekBlobRequest put;
        put.set_blob(*blob);
        call(snapshot::kPutWeekBlob, put);
      }
      call(snapshot::kOfferWeek, offer);
    }
    // Until the offers have lapsed, they would put a lost week back.
    world_.run_for(1min);
    expect_whole_week();
  }

  void order_map(const map::Map& map) {
    pb::OrderMapRequest request;
    &map == &new_ ? request.set_switch_to(map.id()) : request.set_roll_back(true);
    call(snapshot::kOrderMap, request);
  }

  bool comes_to(const map::Map& map, Duration within = 40s) {
    cluster_.place_both_maps(true);
    return world_.run_until([&] { return &cluster_.newest_map() == &map; }, within);
  }

  void expect_whole_week() {
    const auto fetch = [&](store::BlobHash hash) {
      pb::GetBlobRequest request;
      request.set_hash(hash);
      return cluster_.call(*cluster_.ingest[0], snapshot::kGetBlob, request).map([](const pb::GetBlobReply& reply) {
        return std::make_shared<const std::string>(reply.blob());
      });
    };
    const snapshot::SnapshotPtr newest = cluster_.newest();
    const map::Map& map = cluster_.newest_map();
    size_t learned = 0;
    for (const RegionId region : map.regions()) {
      const history::UsualRoads usual =
          value_or_fail(snapshot::load_usual(map, region, newest->seal(region).week().fit(), fetch)).means(map, region);
      learned += std::ranges::count_if(usual.roads, [](auto road) { return std::abs(road.pace - kPace) < 0.1; });
    }
    EXPECT_EQ(learned, map.segments().size());
  }

  const map::Map& old_ = SimulatedCluster::map();
  const map::Map& new_ = SimulatedCluster::next_map();
  SimulatedCluster cluster_{GetParam()};
  simulation::World& world_ = cluster_.world;
};

TEST_P(WeekInSwitch, ItOutlastsARollBackAtTheNewMapsFirstSnapshot) {
  cluster_.assign({cluster_.traffic[0]});
  import_week();
  order_map(new_);
  ASSERT_TRUE(comes_to(new_));
  order_map(old_);
  ASSERT_TRUE(comes_to(old_));
  expect_whole_week();
}

TEST_P(WeekInSwitch, ItOutlastsAForcedSwitchUnderALeaderThatLacksTheServedMap) {
  cluster_.assign({cluster_.traffic[0]});
  import_week();
  pb::OrderMapRequest request;
  request.set_switch_to(new_.id());
  request.set_force(true);
  call(snapshot::kOrderMap, request);
  world_.run_for(10s);
  for (simulation::Machine* node : std::span{cluster_.ingest}.subspan(1)) {
    cluster_.wrong_maps.emplace(node->url(), new_);
    node->kill();
    node->start();
    world_.run_for(25s);
  }
  cluster_.ingest[0]->kill();
  comes_to(new_);
  cluster_.ingest[0]->start();
  world_.run_for(5s);
  ASSERT_TRUE(comes_to(new_, 90s));
  expect_whole_week();
}

TEST_P(WeekInSwitch, ItOutlastsANewOwnerOfTheNextMap) {
  cluster_.assign({cluster_.traffic[0]});
  import_week();
  order_map(new_);
  cluster_.place_both_maps(false);
  world_.run_for(20s);
  cluster_.assign({cluster_.traffic[1]});
  cluster_.traffic[0]->kill();
  world_.run_for(20s);
  ASSERT_TRUE(comes_to(new_));
  expect_whole_week();
}

TEST_P(WeekInSwitch, ItOutlastsThePublisherAndEveryTrafficNodeWhereverTheyDie) {
  import_week();
  order_map(new_);
  cluster_.place_both_maps(true);
  world_.run_for(world_.between(0s, 15s));
  simulation::Machine& publisher = cluster_.publisher();
  publisher.cut_power();
  for (simulation::Machine* machine : cluster_.traffic) machine->kill();
  ASSERT_TRUE(comes_to(new_, 1min));
  publisher.start();
  world_.run_for(20s);
  expect_whole_week();
}

TEST_P(WeekInSwitch, ASwitchWaitsForItOnSlowLinksWhileTheOldMapIsPublished) {
  import_week(100'000);
  world_.network().set_bytes_per_s(50'000);
  order_map(new_);
  EXPECT_FALSE(comes_to(new_, 15s));
  const SnapshotId meanwhile = cluster_.newest()->id();
  EXPECT_FALSE(comes_to(new_, 15s));
  EXPECT_GT(cluster_.newest()->id(), meanwhile);
  const cluster::pb::Status status = value_or_fail(cluster_.call(cluster_.publisher(), cluster::kStatus, {}));
  EXPECT_THAT(status.DebugString(), testing::HasSubstr("of the next map lacks its week"));
  world_.network().set_bytes_per_s(1e9);
  ASSERT_TRUE(comes_to(new_, 2min));
  expect_whole_week();
}

TEST_P(WeekInSwitch, ARollBackEndsThoughCarryingItTakesLongerThanProbesAreKept) {
  cluster_.assign(cluster_.traffic);
  import_week();
  order_map(new_);
  ASSERT_TRUE(comes_to(new_));
  world_.run_for(20s);
  for (const simulation::Machine* owner : cluster_.traffic) cluster_.jobs[owner].starting_delay = 150s;
  order_map(old_);
  ASSERT_FALSE(comes_to(old_, 150s));
  ASSERT_TRUE(comes_to(old_, 1min));
  expect_whole_week();
}

TEST_P(WeekInSwitch, ItIsNotStoredAgainInEveryRound) {
  constexpr uint32_t kMarks = 100'000;
  cluster_.assign({cluster_.traffic[0]});
  import_week(kMarks);
  order_map(new_);
  cluster_.place_both_maps(false);
  world_.run_for(20s);
  const uint64_t before = world_.network().bytes_from(*cluster_.traffic[0]);
  world_.run_for(16 * 5s);
  const uint64_t sent = world_.network().bytes_from(*cluster_.traffic[0]) - before;
  EXPECT_LT(sent / (sizeof kMarks * kMarks * new_.regions().size()), 8);
  ASSERT_TRUE(comes_to(new_));
  expect_whole_week();
}

INSTANTIATE_TEST_SUITE_P(Seeds, WeekInSwitch, testing::ValuesIn(simulation::seeds(3)));

}  // namespace
}  // namespace kestrel::ingest
