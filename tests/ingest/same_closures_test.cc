// All metrics of a snapshot have the same closures, however late its regions' owners are, and none lacks one unmarked.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "query/reply/citation.h"
#include "snapshot/methods.h"
#include "snapshot/overrides/overdue.h"
#include "snapshot/weights/metric_recipe.h"

namespace kestrel::ingest {
namespace {

using Blocks = std::set<size_t>;

// They lie in several regions.
constexpr std::array<size_t, 4> kBlocks{0, 3, 8, 14};
constexpr Duration kPutOffBy = 5h;

// The blocks that a departure at that time finds closed, by both its barriers and its speeds.
Blocks closed_in_slot(SimulatedCluster& cluster, const snapshot::Snapshot& snapshot, int64_t unix_ms) {
  const snapshot::BlobSource blobs = [&](store::BlobHash hash) -> Result<store::Bytes> {
    snapshot::pb::GetBlobRequest request;
    request.set_hash(hash);
    return std::make_shared<const std::string>(
        value_or_fail(cluster.call(*cluster.query, snapshot::kGetBlob, request)).blob());
  };
  const map::Map& map = SimulatedCluster::map();
  const map::MapBarriers no_barriers;
  const MetricId metric{.slot = TimeSlot{unix_ms / to_ms(30min) * to_ms(30min)}};
  const snapshot::MetricRecipe recipe{map, snapshot.manifest, no_barriers, blobs, metric};
  Blocks closed;
  for (const size_t block : kBlocks) {
    const SegmentId street = SimulatedCluster::street(block);
    const IdRange<SegmentId> region = map.region(map.region_of(street)).segments;
    const snapshot::RegionSpeeds live{std::vector(region.size(), map::Speed::from_kmh(36)),
                                      std::vector<map::Wait>(region.size())};
    const bool is_barred = std::ranges::count(value_or_fail(recipe.barred(map.region_of(street))).closed, street) > 0;
    EXPECT_EQ(value_or_fail(recipe.speeds(map.region_of(street), live)).speeds[region.index_of(street)].is_closed(),
              is_barred);
    if (is_barred) closed.insert(block);
  }
  return closed;
}

Result<> close(SimulatedCluster& cluster, const std::string& name, const Blocks& blocks, int64_t start_unix_ms = 0) {
  const map::Map& map = SimulatedCluster::map();
  v1::SetOverrideRequest closure;
  closure.set_name(name);
  closure.set_duration_s(24 * 3600);
  closure.set_start_unix_ms(start_unix_ms);
  closure.set_close(true);
  for (const size_t block : blocks)
    closure.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(block)).road).osm_way);
  return cluster.call(*cluster.ingest[0], client::kSetOverride, closure).map([](const auto&) {});
}

bool is_marked_for_override(const snapshot::Snapshot& snapshot, size_t block, Instant now,
                            std::optional<TimeSlot> slot = {}) {
  const RegionId region = SimulatedCluster::map().region_of(SimulatedCluster::street(block));
  v1::Snapshot citation;
  query::cite(snapshot, {.regions = {&region, 1}, .slot = slot}, now, snapshot::kDegradedAfter, citation);
  return citation.degraded_reason().starts_with("an override");
}

// Makes random changes to one closure, and judges each snapshot by what it has been told and by the live speeds.
class Operator {
 public:
  explicit Operator(SimulatedCluster& cluster) : cluster_(cluster) {}

  void change() {
    simulation::World& world = cluster_.world;
    Blocks blocks;
    for (const size_t block : kBlocks) {
      if (world.between(0s, 10s) < 6s) blocks.insert(block);
    }
    is_put_off_ = !blocks.empty() && world.between(0s, 10s) < 2s;
    if (is_put_off_) may_be_foreseen_ = true;
    if (blocks.empty()) {
      v1::RemoveOverrideRequest removal;
      removal.set_name("works");
      value_or_fail(cluster_.call(*cluster_.ingest[0], client::kRemoveOverride, removal));
    } else {
      value_or_fail(close(cluster_, "works", blocks, is_put_off_ ? cluster_.query->unix_ms() + to_ms(kPutOffBy) : 0));
    }
    std::erase_if(kept_closed_, [&](size_t block) { return !blocks.contains(block); });
    ordered_ = blocks;
    confirmed_ = world.now();
  }

  void judge() {
    const snapshot::SnapshotPtr newest = cluster_.newest();
    const int64_t unix_ms = cluster_.query->unix_ms();
    Blocks live;
    for (const size_t block : kBlocks) {
      if (cluster_.speed(SimulatedCluster::street(block)).is_closed()) live.insert(block);
    }
    if (cluster_.newest() != newest) return;
    const Blocks soon = closed_in_slot(cluster_, *newest, unix_ms + to_ms(1h));
    // Departures have a closure that was set ahead of time, also while it is being brought forward.
    if (may_be_foreseen_) {
      EXPECT_THAT(soon, testing::IsSupersetOf(live));
    } else {
      EXPECT_EQ(soon, live);
    }
    const bool is_due = cluster_.world.now() > confirmed_ + 10s;
    if (is_due && !is_put_off_ && live == ordered_) may_be_foreseen_ = false;

    const Blocks late = closed_in_slot(cluster_, *newest, unix_ms + to_ms(kPutOffBy + 1h));
    EXPECT_THAT(late, testing::IsSupersetOf(kept_closed_)) << "a road opened while its closure was replaced";
    if (!is_due) return;
    for (const size_t block : ordered_) {
      if (late.contains(block)) kept_closed_.insert(block);
      if (is_put_off_ || live.contains(block)) continue;
      ++lacked;
      EXPECT_TRUE(is_marked_for_override(*newest, block, cluster_.query->now()));
      EXPECT_TRUE(is_marked_for_override(*newest, block, cluster_.query->now(), TimeSlot{0}));
    }
  }

  // How often a confirmed closure was missing after its time.
  int lacked = 0;

 private:
  SimulatedCluster& cluster_;
  Blocks ordered_;
  // The blocks that departures have had closed, and that every order since has closed too.
  Blocks kept_closed_;
  Instant confirmed_;
  bool is_put_off_ = false;
  bool may_be_foreseen_ = false;
};

TEST(SameClosures, HoldForEveryMetricWhileOwnersAreLate) {
  int lacked = 0;
  for (const uint64_t seed : simulation::seeds(6)) {
    SCOPED_TRACE(fmt::format("KESTREL_SEEDS={}", seed));
    SimulatedCluster cluster{seed};
    simulation::World& world = cluster.world;
    cluster.assign(cluster.traffic);
    world.run_for(30s);
    Operator who{cluster};
    for (int change = 0; change < 12 && !HasFailure(); ++change) {
      for (const simulation::Machine* owner : cluster.traffic)
        cluster.jobs[owner].delay = world.between(0s, 10s) < 5s ? 0s : world.between(1s, 25s);
      who.change();
      for (const Instant next = world.now() + world.between(1s, 25s); world.now() < next; world.run_for(1s))
        who.judge();
    }
    lacked += who.lacked;
  }
  EXPECT_GT(lacked, 0);
}

TEST(SameClosures, ASnapshotThatStaysInServiceIsMarkedWhereALaterOneHasAClosure) {
  SimulatedCluster cluster{1};
  cluster.world.run_for(30s);
  const snapshot::SnapshotPtr served = cluster.newest();
  value_or_fail(close(cluster, "works", {3}));
  cluster.world.run_for(8s);
  EXPECT_FALSE(is_marked_for_override(*served, 3, cluster.query->now()));
  cluster.world.run_for(3s);
  EXPECT_TRUE(is_marked_for_override(*served, 3, cluster.query->now()));
  EXPECT_FALSE(is_marked_for_override(*cluster.newest(), 3, cluster.query->now()));
}

TEST(SameClosures, OneThatIsMissedMarksOnlyItsOwnRegions) {
  const auto snapshot_at = [](int64_t unix_ms, Instant then) {
    snapshot::Snapshot snapshot;
    for (int region = 0; region < 2; ++region) {
      snapshot.manifest.add_seals()->set_made_unix_ms(unix_ms);
      snapshot.freshness.add({.complete_as_of = then});
    }
    snapshot.index_places();
    return snapshot;
  };
  const auto served = std::make_shared<const snapshot::Snapshot>(snapshot_at(1'000, Instant{1s}));
  snapshot::Snapshot newest = snapshot_at(6'000, Instant{6s});
  snapshot::pb::Override& closure = *newest.manifest.mutable_overrides()->add_overrides();
  closure.mutable_about()->set_action("close");
  closure.mutable_about()->set_set_unix_ms(3'000);
  closure.set_blob(1);
  closure.add_regions(1);
  snapshot::note_missed_closures(newest, {served});
  EXPECT_FALSE(served->is_overdue(RegionId{1}, Instant{12s}));
  EXPECT_TRUE(served->is_overdue(RegionId{1}, Instant{14s}));
  EXPECT_FALSE(served->is_overdue(RegionId{0}, Instant{14s}));
}

TEST(SameClosures, OneThatWasSetAheadStartsOnTimeAtTheLongestPeriod) {
  for (const uint64_t seed : simulation::seeds(4)) {
    SimulatedCluster cluster{seed, 3, timers::kMaxSnapshotPeriod};
    cluster.world.run_for(40s);
    const Duration lead = cluster.world.between(20s, 35s);
    value_or_fail(close(cluster, "works", {3}, cluster.query->unix_ms() + to_ms(lead)));
    cluster.world.run_for(lead + 4s);
    EXPECT_TRUE(cluster.speed(SimulatedCluster::street(3)).is_closed()) << "KESTREL_SEEDS=" << seed;
  }
}

}  // namespace
}  // namespace kestrel::ingest
