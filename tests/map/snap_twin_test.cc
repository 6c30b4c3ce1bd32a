// The index against a search of every road, on random maps at awkward places, on every vector width.
#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <set>

#include "base/random.h"
#include "map/barriers.h"
#include "map/geometry.h"
#include "map/placing/islands.h"
#include "map/placing/snap_junction.h"
#include "map/placing/snap_rule.h"
#include "map/placing/snapper.h"
#include "support/maps.h"

namespace kestrel::map {
namespace {

// Long lines are indexed in pieces whose ends are rounded to a centimetre.
constexpr double kToleranceM = 0.05;

constexpr SnapRule kWithoutJunctions{.moving = kSnapRule.moving, .standing = kSnapRule.standing};

struct Foot {
  double distance_m = 0;
  double heading = 0;
};

// The nearest place on each straight step of a segment.
std::vector<Foot> feet_on(const Map& map, SegmentId id, Coordinate place) {
  const Plane plane{place};
  const SegmentPoints points{map, id};
  std::vector<Foot> feet;
  for (size_t index = 1; index < points.size(); ++index) {
    const Metres start = plane.to_metres(points[index - 1]);
    const Metres end = plane.to_metres(points[index]);
    const Metres step{end.east - start.east, end.north - start.north};
    const double ahead = -(start.east * step.east + start.north * step.north);
    const double share = std::clamp(ahead / (step.east * step.east + step.north * step.north), 0.0, 1.0);
    feet.push_back({std::hypot(start.east + share * step.east, start.north + share * step.north),
                    std::atan2(step.east, step.north) / kRadiansPerDegree});
  }
  return feet;
}

double distance_to(const Map& map, SegmentId id, Coordinate place) {
  return std::ranges::min(feet_on(map, id, place), {}, &Foot::distance_m).distance_m;
}

double score_of(const Map& map, SegmentId id, const Pin& pin) {
  const Segment& segment = map.segment(id);
  const RoadPenalties& penalties = pin.heading ? pin.rule->moving : pin.rule->standing;
  const bool trunk = segment.road_class == RoadClass::kTrunk;
  double penalty_m = std::max({
      segment.road_class == RoadClass::kFerry ? penalties.ferry_m : 0,
      segment.road_class == RoadClass::kMotorway ? penalties.motorway_m : 0,
      segment.has(Segment::kNoStopping) || (trunk && segment.has(Segment::kBridge)) ? penalties.expressway_m : 0,
      segment.has(Segment::kBridge) || (trunk && segment.has(Segment::kLink)) ? penalties.bridge_m : 0,
  });
  if (segment.has(Segment::kIsland)) penalty_m += kIslandM;
  if (segment.has(Segment::kTunnel)) penalty_m += penalties.tunnel_m;
  double best = INFINITY;
  for (const Foot foot : feet_on(map, id, pin.place)) {
    const double turned = pin.heading ? 1 - std::cos((*pin.heading - foot.heading) * kRadiansPerDegree) : 0;
    if (foot.distance_m <= pin.radius_m) best = std::min(best, foot.distance_m + penalty_m + kCrosswiseM * turned);
  }
  return best;
}

std::vector<SegmentId> originals_of(const Map& map) {
  std::vector<SegmentId> originals;
  for (const SegmentId id : map.segments()) {
    if (!map.segment(id).has(Segment::kCopy)) originals.push_back(id);
  }
  return originals;
}

// For a pin on an island, as snap_rule.md has it.
constexpr RoadPenalties kFromIsland{
    .ferry_m = 500, .motorway_m = 500, .expressway_m = 500, .bridge_m = 20, .tunnel_m = 500};
constexpr SnapRule kFromIslandWithoutJunctions{.standing = kFromIsland};
constexpr SnapRule kFromIslandRule{.standing = kFromIsland, .junction_m = kSnapRule.junction_m};

bool has_entrances(const Segment& segment) {
  return !segment.has(Segment::kNoStopping) && !segment.has(Segment::kTunnel) &&
         segment.road_class != RoadClass::kMotorway && segment.road_class != RoadClass::kFerry;
}

// By how much the nearest street of an island is nearer than the place that wins; 0 if that is on a street.
double lead_of_island_m(const Map& map, std::span<const SegmentId> originals, const Pin& pin) {
  const SegmentId best = std::ranges::min(originals, {}, [&](SegmentId id) { return score_of(map, id, pin); });
  if (has_entrances(map.segment(best)) || !std::isfinite(score_of(map, best, pin))) return 0;
  const auto angle_m = [&](Foot foot) {
    return pin.heading ? kCrosswiseM * (1 - std::cos((*pin.heading - foot.heading) * kRadiansPerDegree)) : 0;
  };
  const Foot won = std::ranges::min(feet_on(map, best, pin.place), {}, [&](Foot foot) {
    return foot.distance_m <= pin.radius_m ? foot.distance_m + angle_m(foot) : INFINITY;
  });
  double island_m = INFINITY;
  for (const SegmentId id : originals) {
    const SegmentId back = opposite_of(map, id);
    if (has_entrances(map.segment(id)) && map.segment(id).has(Segment::kIsland) &&
        (!back.valid() || map.segment(back).has(Segment::kIsland)))
      island_m = std::min(island_m, distance_to(map, id, pin.place));
  }
  return won.distance_m - island_m;
}

// The product's own verdict, which APinGoesToTheLeastScore checks.
bool is_on_island(const Map& map, const Pin& pin) {
  const PinScores scores{map, pin};
  Snap placed;
  Snapper snapper{map, pin, scores, placed};
  snapper.search_all();
  return placed.placed() && has_left_island(map, pin, scores, snapper.best());
}

struct Site {
  const char* name;
  double lon;
  double lat;
};

class SnapTwin : public testing::TestWithParam<Site> {
 protected:
  Coordinate random_place() {
    const double spread_m = random_.chance(0.9) ? 800 : 3000;
    return Plane{centre_}.to_coordinate({random_.uniform(-spread_m, spread_m), random_.uniform(-spread_m, spread_m)});
  }

  std::vector<Pin> random_pins() {
    std::vector<Pin> pins(600);
    for (Pin& pin : pins) {
      pin.place =
          random_.chance(0.1) ? map_.junction(JunctionId{random_.below(map_.junctions().size())}) : random_place();
      if (random_.chance(0.5)) pin.heading = random_.uniform(0, 360);
      if (random_.chance(0.3)) pin.radius_m = random_.uniform(1, 100);
      if (random_.chance(0.2)) {
        pin.place = Plane{centre_}.to_coordinate({random_.uniform(-9000, 9000), random_.uniform(-9000, 9000)});
        pin.radius_m = Pin::kMaxRadiusM;
      }
    }
    return pins;
  }

  Random random_{7};
  Coordinate centre_ = Coordinate::from_degrees(GetParam().lon, GetParam().lat);
  Map map_ = test::make_map(test::random_network(std::lround(GetParam().lat), 300, centre_), {.region_segments = 150});
  std::vector<SegmentId> originals_ = originals_of(map_);
};

// Counts the pins that are taken to be on an island.
void expect_least_scores(const Map& map, const std::vector<Pin>& pins, int& on_islands) {
  const std::vector<SegmentId> originals = originals_of(map);
  for (Pin pin : pins) {
    pin.rule = &kWithoutJunctions;
    SCOPED_TRACE(fmt::format("pin at {},{}", pin.place.lon(), pin.place.lat()));
    const Snap placed = snap(map, pin);
    const double lead_m = lead_of_island_m(map, originals, pin);
    if (std::abs(lead_m - 25) < kToleranceM) continue;
    if (lead_m > 25) {
      ++on_islands;
      pin.heading.reset();
      pin.rule = &kFromIslandWithoutJunctions;
    }
    double best = INFINITY;
    for (const SegmentId id : originals) best = std::min(best, score_of(map, id, pin));
    ASSERT_EQ(placed.placed(), std::isfinite(best));
    if (!placed.placed()) continue;
    double chosen = INFINITY;
    for (const Position position : placed.positions()) {
      EXPECT_FALSE(map.segment(position.segment).has(Segment::kCopy));
      EXPECT_LE(score_of(map, position.segment, pin), best + kBothWaysM + kToleranceM);
      chosen = std::min(chosen, score_of(map, position.segment, pin));
    }
    EXPECT_NEAR(chosen, best, kToleranceM);
    EXPECT_LT(distance_m(pose_at(map, placed.positions()[0]).place, placed.place), kToleranceM);
    const Metres away = Plane{pin.place}.to_metres(placed.place);
    EXPECT_NEAR(std::hypot(away.east, away.north), placed.distance_m, kToleranceM);
  }
}

TEST_P(SnapTwin, APinGoesToTheLeastScore) {
  int on_islands = 0;
  expect_least_scores(map_, random_pins(), on_islands);
}

TEST(SnapTwinOnIslands, APinGoesToAStreetRatherThanToAMotorway) {
  int on_islands = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random{seed};
    const Map map = test::make_map(test::random_network(seed, 150));
    std::vector<Pin> pins;
    for (const SegmentId id : originals_of(map)) {
      if (!map.segment(id).has(Segment::kIsland)) continue;
      const Pose pose = pose_at(map, {id, static_cast<uint16_t>(random.below(65536))});
      pins.push_back({.place = Plane{pose.place}.to_coordinate({5 * random.normal(), 5 * random.normal()})});
      if (random.chance(0.7)) pins.back().heading = pose.heading;
    }
    expect_least_scores(map, pins, on_islands);
  }
  EXPECT_GT(on_islands, 20);
}

TEST_P(SnapTwin, APlaceNearTheEndOfItsRoadBecomesThatJunction) {
  int moved = 0;
  for (Pin pin : random_pins()) {
    pin.place = Plane{pin.place}.to_coordinate({random_.uniform(-6, 6), random_.uniform(-6, 6)});
    const Snap placed = snap(map_, pin);
    pin.rule = &kWithoutJunctions;
    const Snap on_road = snap(map_, pin);
    ASSERT_EQ(placed.placed(), on_road.placed());
    if (!placed.placed()) continue;
    const Position first = on_road.positions()[0];
    const Segment& road = map_.segment(first.segment);
    const double along_m = part_cm(road, first.offset) / 100.0;
    const double to_end_m = std::min(along_m, road.length_cm / 100.0 - along_m);
    const Coordinate end = map_.junction(along_m == to_end_m ? road.tail : road.head);
    if (std::abs(to_end_m - kSnapRule.junction_m) < kToleranceM) continue;
    if (to_end_m > kSnapRule.junction_m || distance_m(pin.place, end) > pin.radius_m) {
      EXPECT_TRUE(std::ranges::equal(placed.positions(), on_road.positions()));
      continue;
    }
    ++moved;
    EXPECT_EQ(placed.place, end);
    for (const Position position : placed.positions()) {
      EXPECT_THAT(position.offset, testing::AnyOf(0, Position::kEnd));
      EXPECT_LT(distance_m(pose_at(map_, position).place, end), 3 * kSnapRule.junction_m);
    }
  }
  EXPECT_GT(moved, 30);
}

TEST_P(SnapTwin, NeitherTheBatchNorTheVectorWidthChangesAPin) {
  const std::vector<Pin> pins = random_pins();
  std::vector<Snap> batch(pins.size());
  snap(map_, pins, batch);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (size_t index = 0; index < pins.size(); ++index) {
      const Snap alone = snap(map_, pins[index]);
      EXPECT_TRUE(std::ranges::equal(alone.positions(), batch[index].positions())) << hwy::TargetName(target);
      EXPECT_EQ(alone.distance_m, batch[index].distance_m) << hwy::TargetName(target);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST_P(SnapTwin, ABatchGivesToTheBitWhatEachPinsWholeSearchDoes) {
  std::vector<Pin> pins(20'000, {.rule = &kWithoutJunctions});
  for (Pin& pin : pins) {
    const Pose pose =
        pose_at(map_, {originals_[random_.below(originals_.size())], static_cast<uint16_t>(random_.below(65536))});
    const double error_m = random_.chance(0.1) ? 0 : 15;
    pin.place =
        Plane{pose.place}.to_coordinate({random_.uniform(-error_m, error_m), random_.uniform(-error_m, error_m)});
    if (random_.chance(0.7)) pin.heading = pose.heading + random_.uniform(-100, 100);
    pin.curb = random_.chance(0.1);
  }
  std::vector<Snap> batch(pins.size());
  snap(map_, pins, batch);
  for (size_t index = 0; index < pins.size(); ++index) {
    Snap whole;
    Pin pin = pins[index];
    if (is_on_island(map_, pin)) pin = {.place = pin.place, .curb = pin.curb, .rule = &kFromIslandWithoutJunctions};
    Snapper{map_, pin, PinScores{map_, pin}, whole}.search_all();
    ASSERT_TRUE(std::ranges::equal(whole.positions(), batch[index].positions())) << index;
    ASSERT_EQ(whole.place, batch[index].place) << index;
    ASSERT_EQ(whole.distance_m, batch[index].distance_m) << index;
  }
}

TEST_P(SnapTwin, RoadsNearAreTheNearest) {
  for (int trial = 0; trial < 300; ++trial) {
    const Coordinate place = random_place();
    const double radius_m = random_.uniform(5, 300);
    std::map<RoadId, double> distances;
    for (const SegmentId id : originals_) distances[map_.segment(id).road] = distance_to(map_, id, place);
    std::vector<NearRoad> slots(1 + random_.below(12));
    const std::span<NearRoad> found = roads_near(map_, place, radius_m, slots);
    EXPECT_TRUE(std::ranges::is_sorted(found, {}, &NearRoad::distance_m));
    for (const NearRoad& road : found) {
      const Position position = road.forward.valid() ? road.forward_position() : road.backward_position();
      EXPECT_NEAR(road.distance_m, distances.at(map_.segment(position.segment).road), kToleranceM);
      EXPECT_NEAR(road.distance_m, distance_m(place, pose_at(map_, position).place), 2 * kToleranceM);
      EXPECT_EQ(opposite_of(map_, position.segment), road.forward.valid() ? road.backward : SegmentId{});
      EXPECT_NEAR(std::hypot(road.east, road.north), 1, 1e-5);
      distances.erase(map_.segment(position.segment).road);
    }
    const double covered_m = found.size() == slots.size() ? found.back().distance_m : radius_m;
    for (const auto& [road, away_m] : distances) EXPECT_GT(away_m, covered_m - kToleranceM) << "trial " << trial;
  }
}

TEST_P(SnapTwin, ADriverAtAPlainCrossingGetsWhatTheWholeRuleGives) {
  const MapBarriers none;
  for (const Map& map : {map_, test::make_map(test::grid_network(10, 10))}) {
    for (int round = 0; round < 20'000; ++round) {
      const auto near_end = static_cast<uint16_t>(random_.below(8000) - 4000);
      const Pose pose = pose_at(map, {SegmentId{random_.below(map.segments().size())}, near_end});
      Pin pin{.place = Plane{pose.place}.to_coordinate({random_.uniform(-4, 4), random_.uniform(-4, 4)}),
              .heading = pose.heading + 30 * random_.normal(),
              .radius_m = random_.chance(0.1) ? 5 : Pin::kDefaultRadiusM,
              .rule = &kWithoutJunctions,
              .starts_under = &none};
      Snap expected = snap(map, pin);
      pin.rule = &kSnapRule;
      const Snap placed = snap(map, pin);
      if (is_on_island(map, pin)) {
        pin.heading.reset();
        pin.rule = &kFromIslandRule;
      }
      if (expected.placed()) move_to_junction(map, pin, {map, pin}, expected);
      ASSERT_TRUE(std::ranges::equal(placed.positions(), expected.positions())) << round;
      ASSERT_EQ(std::tie(placed.place, placed.distance_m), std::tie(expected.place, expected.distance_m)) << round;
      for (const SegmentId id : expected.asked_about) ASSERT_TRUE(placed.asked_about.contains(id)) << round;
    }
  }
}

TEST_P(SnapTwin, ABoxHoldsTheRoadsThatReachIntoIt) {
  for (int trial = 0; trial < 100; ++trial) {
    const Coordinate middle = random_place();
    const double half_m = random_.uniform(1, 400);
    const std::vector<SegmentId> found = segments_in_box(map_, Plane{middle}.to_coordinate({-half_m, -half_m}),
                                                         Plane{middle}.to_coordinate({half_m, half_m}));
    for (const SegmentId id : originals_) {
      const double away_m = distance_to(map_, id, middle);
      const bool held = std::ranges::binary_search(found, id);
      EXPECT_TRUE(held ? away_m < half_m * std::numbers::sqrt2 + kToleranceM : away_m > half_m - kToleranceM);
    }
  }
  EXPECT_EQ(segments_in_box(map_, Coordinate::from_degrees(-180, -90), Coordinate::from_degrees(180, 90)), originals_);
}

TEST_P(SnapTwin, TheRegionGridNamesEveryRegionNearby) {
  const RegionGrid grid = RegionGrid::from_bytes(map_.region_grid().to_bytes()).value();
  for (int trial = 0; trial < 300; ++trial) {
    const Coordinate place = random_place();
    std::set<RegionId> wanted;
    for (const SegmentId id : originals_) {
      if (distance_to(map_, id, place) < RegionGrid::kMarginM) wanted.insert(map_.region_of(id));
    }
    EXPECT_THAT((std::vector(grid.near(place).begin(), grid.near(place).end())), testing::IsSupersetOf(wanted));
  }
  EXPECT_FALSE(grid.at(Plane{centre_}.to_coordinate({0, 5000})).valid());
}

TEST_P(SnapTwin, ArrivalsAddEveryCopy) {
  for (const SegmentId id : map_.segments()) {
    std::vector<Position> arrivals;
    append_arrivals(map_, {.count = 1, .slots = {{{map_.original_of(id), 123}}}}, arrivals);
    EXPECT_THAT(arrivals, testing::Contains(Position{id, 123}));
    for (const Position arrival : arrivals) EXPECT_EQ(map_.original_of(arrival.segment), map_.original_of(id));
  }
}

INSTANTIATE_TEST_SUITE_P(Sites, SnapTwin,
                         testing::Values(Site{"Porto", -8.6, 41.1}, Site{"NullIsland", 0, 0}, Site{"Fiji", 180, -16.8},
                                         Site{"Svalbard", 15.6, 78.2}, Site{"Ushuaia", -68.3, -54.8}),
                         [](const auto& site) { return site.param.name; });

}  // namespace
}  // namespace kestrel::map
