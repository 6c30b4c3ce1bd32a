// Closures that cut off islands, zones and towns. A block takes 10 s, and turning round 20 s.
#include <gmock/gmock.h>

#include "closures/country.h"
#include "map/spare_turns.h"
#include "snapshot/barriers.pb.h"
#include "snapshot/packed_bytes.h"

namespace kestrel::test {
namespace {

using testing::Optional;

constexpr Street kOneWay{.flow = Flow::kForward};
constexpr Street kZone{.is_zone = true};
constexpr Street kOneWayZone{.flow = Flow::kForward, .is_zone = true};

std::vector<SegmentId> operator+(std::vector<SegmentId> first, const std::vector<SegmentId>& second) {
  std::ranges::copy(second, std::back_inserter(first));
  return first;
}

std::vector<SegmentId> both_ways(const map::Map& map, const std::vector<Spot>& spots) {
  return along(map, spots) + along(map, {spots.rbegin(), spots.rend()});
}

bool is_cut_off(const Planned& planned, const std::vector<Spot>& spots) {
  return planned.barriers.is_cut_off(planned.map, along(planned.map, spots).front());
}

TEST(Islands, TheLargestPieceStaysANetwork) {
  for (const int east_side : {14, 13}) {
    Drawing drawing;
    drawing.grid({-9000, 0}, 30, 30);
    drawing.grid({0, 0}, 14, 14);
    drawing.grid({2000, 0}, east_side, east_side);
    drawing.road({{1300, 0}, {2000, 0}});
    const map::Map map = std::move(drawing).finish(900);
    const Planned planned{map, both_ways(map, {{1300, 0}, {2000, 0}})};
    EXPECT_THAT(planned.seconds({{100, 500}, {200, 500}}, {{600, 500}, {700, 500}}), Optional(40));
    EXPECT_FALSE(is_cut_off(planned, {{600, 500}, {700, 500}}));
    // A smaller piece is like any few streets that are shut in.
    EXPECT_EQ(is_cut_off(planned, {{2600, 500}, {2700, 500}}), east_side == 13);
    EXPECT_FALSE(planned.seconds({{2100, 0}, {2000, 0}}, {{100, 0}, {0, 0}}));
  }
}

// Each half of the zone has its own entrance. A one-way lane passes a third.
class LargeZone : public testing::Test {
 protected:
  static map::Map draw() {
    Drawing drawing;
    drawing.grid({-3000, 0}, 30, 30);
    for (const int west : {0, 1000}) drawing.grid({west, 0}, 10, 20, [](Spot) { return kZone; });
    drawing.road({{900, 1000}, {1000, 1000}}, kZone);
    drawing.road({{-100, 500}, {0, 500}}, kZone);
    drawing.road({{-100, 0}, {-100, -200}, {1500, -200}});
    drawing.road({{1500, -200}, {1500, 0}}, kZone);
    drawing.road({{-100, 1500}, {-60, 1500}, {-60, 1700}, {-100, 1700}}, kOneWay);
    drawing.road({{-60, 1500}, {0, 1500}}, kZone);
    return std::move(drawing).finish();
  }

  const map::Map map = draw();
};

TEST_F(LargeZone, IsStillEnteredWhenAClosurePartsIt) {
  const Planned planned{map, both_ways(map, {{900, 1000}, {1000, 1000}})};
  EXPECT_FALSE(is_cut_off(planned, {{700, 500}, {800, 500}}));
  EXPECT_THAT(planned.seconds({{-600, 500}, {-500, 500}}, {{700, 500}, {800, 500}}), Optional(120));
}

TEST_F(LargeZone, IsNoWayOutForADriverBesideIt) {
  const Planned planned{map, along(map, {{-100, 1500}, {-60, 1500}, {-60, 1700}, {-100, 1700}})};
  EXPECT_TRUE(planned.seconds({{-100, 1500}, {-60, 1500}}, {{-500, 500}, {-600, 500}}));
}

// Its only road is public, and closed on the way back. The way in is open, but leads to nothing except the zone's
// copies.
TEST(LargeZoneBehindAPublicRoad, IsReachedWhileOnlyTheWayBackIsClosed) {
  const std::vector<Spot> road_back{{0, 1000}, {-500, 1000}};
  Drawing drawing;
  drawing.grid({-3000, 0}, 26, 26);
  drawing.grid({0, 0}, 20, 20, [](Spot) { return kZone; });
  drawing.road(road_back);
  const auto is_reached = [&](uint32_t region_segments) {
    const map::Map map = Drawing{drawing}.finish(region_segments);
    const Planned planned{map, along(map, road_back)};
    return planned.seconds({{-1000, 1000}, {-900, 1000}}, {{900, 1000}, {1000, 1000}}).has_value();
  };
  EXPECT_TRUE(is_reached(1'000'000));
  EXPECT_TRUE(is_reached(700));
}

TEST(LongClosures, WaysOutKeepTheirLength) {
  Drawing drawing;
  std::vector<Spot> road;
  for (int east = 0; east <= 20'000; east += 1000) road.emplace_back(east, 0);
  drawing.road(road);
  drawing.road({{0, 0}, {0, 1000}, {20'000, 1000}, {20'000, 0}});
  const map::Map map = std::move(drawing).finish(1000, [](const map::Segment& from, const map::Segment& to) {
    return is_u_turn(from, to) && from.length_cm < 200'000 ? std::nullopt : std::optional{0U};
  });
  const Planned planned{map, both_ways(map, road)};
  const auto way_out_m = [&](Spot from, Spot to) {
    return planned.barriers.way_out_cm(map, along(map, {from, to}).front()).value_or(0) / 100.0;
  };
  EXPECT_NEAR(way_out_m({4000, 0}, {3000, 0}), 3000, 20);
  EXPECT_NEAR(way_out_m({3000, 0}, {4000, 0}), 16'000, 60);
}

TEST(LongClosures, APlanOfAnEarlierReleaseKeepsItsCappedLengths) {
  const map::Map map = make_map(grid_network(3, 3));
  snapshot::pb::Barriers stored;
  for (const int step : {1, 1, 1}) stored.add_stuck_steps(step);
  stored.set_ways_out("\xff\x07\xff");
  const auto decoded = [&] {
    const std::string bytes = stored.SerializeAsString();
    return snapshot::decode_barriers(
        map, snapshot::pack_bytes("KBA1", {reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()}));
  };
  using Stuck = map::Barriers::Stuck;
  EXPECT_EQ(value_or_fail(decoded())->stuck,
            (std::vector<Stuck>{{SegmentId{1}, 255}, {SegmentId{2}, 7}, {SegmentId{3}, 255}}));
  stored.add_ways_out_beyond(1);
  EXPECT_FALSE(decoded());
}

// A hamlet east of a town, with a public road to it, and a way round on a destination-only road.
class Hamlet : public testing::Test {
 protected:
  Hamlet() {
    drawing.grid({-2000, 0}, 21, 20);
    drawing.grid({1000, 0}, 3, 3);
    drawing.road(public_road);
  }

  Drawing drawing;
  const std::vector<Spot> public_road{{0, 0}, {1000, 0}};
  const std::vector<Spot> in_town{{-100, 200}, {0, 200}}, in_hamlet{{1000, 200}, {1100, 200}};
};

TEST_F(Hamlet, IsReachedAndLeftByTheZoneOnlyWhileItsPublicRoadIsClosed) {
  drawing.road({{0, 200}, {500, 200}, {1000, 200}}, kZone);
  for (const uint32_t region_segments : {1'000'000, 20}) {
    const map::Map map = Drawing{drawing}.finish(region_segments);
    EXPECT_THAT(Planned(map, {}).seconds(in_town, in_hamlet), Optional(140));
    const Planned planned{map, both_ways(map, public_road)};
    EXPECT_FALSE(is_cut_off(planned, in_hamlet));
    EXPECT_THAT(planned.seconds(in_town, in_hamlet), Optional(100));
    EXPECT_THAT(planned.seconds({in_hamlet[1], in_hamlet[0]}, {in_town[1], in_town[0]}), Optional(100));
  }
}

// The closure parts the town. Its north may have a long way round.
TEST_F(Hamlet, IsNoWayThroughForOthers) {
  drawing.road({{0, 200}, {1000, 200}}, kZone);
  drawing.road({{0, 1900}, {1100, 1900}, {1100, 200}}, kZone);
  for (const bool has_way_round : {false, true}) {
    Drawing whole = drawing;
    whole.grid({-2000, 2000}, 21, 20);
    whole.road({{0, 1900}, {0, 2000}});
    if (has_way_round) whole.road({{-2000, 0}, {-9000, 0}, {-2000, 1900}});
    const map::Map map = std::move(whole).finish();
    std::vector<SegmentId> closed;
    for (int east = -2000; east <= 0; east += 100) closed = closed + both_ways(map, {{east, 1500}, {east, 1600}});
    const std::vector<Spot> in_north{{0, 1900}, {-100, 1900}};
    const Planned planned{map, closed + both_ways(map, public_road)};
    EXPECT_FALSE(is_cut_off(planned, in_hamlet));
    // Without a way round, the north is itself among the streets that only the zones lead to.
    EXPECT_THAT(planned.seconds(in_town, in_north),
                Optional(has_way_round ? *Planned(map, closed).seconds(in_town, in_north) : 390));
    EXPECT_EQ(planned.seconds(in_town, in_north) > 1000, has_way_round);
  }
}

// The closure is only northward. The north is entered by the hamlet only if it has no other way in.
TEST_F(Hamlet, IsNoWayThroughForOthersRoundAOneWayClosure) {
  drawing.road({{0, 200}, {1000, 200}}, kZone);
  drawing.road({{0, 1900}, {1100, 1900}, {1100, 200}}, kZone);
  for (const auto& [is_north_large, has_way_round] :
       {std::pair{false, false}, {false, true}, {true, false}, {true, true}}) {
    SCOPED_TRACE(fmt::format("a large north: {}, a way round: {}", is_north_large, has_way_round));
    Drawing whole = drawing;
    if (is_north_large) whole.grid({-2000, 2000}, 21, 20);
    if (is_north_large) whole.road({{0, 1900}, {0, 2000}});
    if (has_way_round) whole.road({{-2000, 0}, {-9000, 0}, {-2000, 1900}});
    const map::Map map = std::move(whole).finish();
    std::vector<SegmentId> closed;
    for (int east = -2000; east <= 0; east += 100) closed = closed + along(map, {{east, 1500}, {east, 1600}});
    const std::vector<Spot> in_north{{0, 1900}, {-100, 1900}};
    const Planned planned{map, closed + both_ways(map, public_road)};
    EXPECT_FALSE(is_cut_off(planned, in_hamlet));
    const SegmentId start = along(map, in_town).front(), end = along(map, in_north).front();
    const auto by_any = planned.times_from(start),
               by_streets = planned.times_from(start, [&](SegmentId id) { return !map::is_zoned(map, id); });
    for (const SegmentId id : map.segments()) ASSERT_TRUE(by_streets[id] == -1 || by_any[id] == by_streets[id]);
    if (has_way_round) {
      EXPECT_EQ(by_any[end], by_streets[end]);
    } else {
      EXPECT_THAT(planned.seconds(in_town, in_north), Optional(390));
    }
  }
}

TEST_F(Hamlet, IsReachedByAZoneWithSeveralGates) {
  drawing.road({{0, 200}, {500, 200}, {1000, 200}}, kZone);
  drawing.road({{0, 400}, {500, 200}}, kZone);
  const map::Map map = std::move(drawing).finish();
  const Planned planned{map, both_ways(map, public_road)};
  EXPECT_FALSE(is_cut_off(planned, in_hamlet));
  EXPECT_THAT(planned.seconds(in_town, in_hamlet), Optional(100));
  EXPECT_THAT(planned.seconds({in_hamlet[1], in_hamlet[0]}, {in_town[1], in_town[0]}), Optional(100));
  EXPECT_FALSE(planned.allows(along(map, {{1100, 0}, {1000, 0}})[0], along(map, {{1000, 0}, {0, 0}})[0]));
}

TEST_F(Hamlet, TakesAPrivateRoadOnlyIfNoOtherZoneIsLeft) {
  const std::vector<Spot> round{{0, 500}, {1000, 500}, {1000, 200}};
  drawing.road({{0, 200}, {500, 200}, {1000, 200}}, {.is_zone = true, .is_private = true});
  drawing.road(round, kZone);
  const map::Map map = std::move(drawing).finish();
  const std::vector<SegmentId> closed = both_ways(map, public_road);
  for (const auto& [planned, seconds] :
       {std::pair{Planned{map, closed}, 160}, {Planned{map, closed + both_ways(map, round)}, 100}}) {
    EXPECT_THAT(planned.seconds(in_town, in_hamlet), Optional(seconds));
    EXPECT_THAT(planned.seconds({in_hamlet[1], in_hamlet[0]}, {in_town[1], in_town[0]}), Optional(seconds));
  }
}

TEST_F(Hamlet, TakesTheZoneWhenItsPublicRoadIsClosedOneWay) {
  drawing.road({{0, 200}, {500, 200}, {1000, 200}}, kZone);
  const map::Map map = std::move(drawing).finish();
  EXPECT_THAT(Planned(map, along(map, public_road)).seconds(in_town, in_hamlet), Optional(100));
  const Planned planned{map, along(map, {public_road[1], public_road[0]})};
  EXPECT_THAT(planned.seconds({in_hamlet[1], in_hamlet[0]}, {in_town[1], in_town[0]}), Optional(100));
  EXPECT_THAT(planned.seconds(in_town, in_hamlet), Optional(140));
}

TEST_F(Hamlet, LetsOutALaneThatNeverHadAWayIn) {
  drawing.road({{0, 200}, {500, 200}, {1000, 200}}, kZone);
  drawing.road({{0, 400}, {500, 200}}, kZone);
  const std::vector<Spot> lane{{1500, 0}, {1200, 0}};
  drawing.road(lane, kOneWay);
  const map::Map map = std::move(drawing).finish();
  const Planned planned{map, both_ways(map, public_road)};
  EXPECT_FALSE(planned.seconds(in_town, lane));
  EXPECT_TRUE(planned.seconds(lane, in_town));
}

// All roads across the town are jammed, so the way between the zone's gates would be quickest by the hamlet.
TEST_F(Hamlet, IsReachedAndLeftByAZoneThatNoJamMakesAWayThrough) {
  drawing.road({{0, 200}, {500, 200}, {1000, 200}}, kZone);
  drawing.road({{0, 400}, {500, 200}}, kZone);
  const map::Map map = std::move(drawing).finish();
  Planned::Speeds jam;
  for (int east = -2000; east <= 0; east += 100) {
    for (const SegmentId id : both_ways(map, {{east, 300}, {east, 400}})) jam[id] = map::Speed::from_kmh(1);
  }
  const Planned planned{map, both_ways(map, public_road), jam};
  EXPECT_THAT(planned.seconds(in_town, {{0, 400}, {0, 500}}), Optional(370));
  EXPECT_THAT(planned.seconds({in_hamlet[1], in_hamlet[0]}, {in_town[1], in_town[0]}), Optional(100));
  EXPECT_FALSE(is_cut_off(planned, in_hamlet));
  EXPECT_THAT(planned.seconds(in_town, in_hamlet), Optional(100));
}

class HamletBehindTwoGates : public Hamlet {
 protected:
  HamletBehindTwoGates() {
    drawing.road({{0, 200}, {500, 200}, {1000, 200}}, kZone);
    drawing.road({{0, 400}, {500, 200}}, kZone);
  }
  bool is_reached(const Planned& planned) const {
    return !is_cut_off(planned, in_hamlet) && planned.seconds(in_town, in_hamlet) == 100;
  }
};

TEST_F(HamletBehindTwoGates, IsReachedAcrossARegionsBorder) {
  const map::Map whole = Drawing{drawing}.finish(), parted = std::move(drawing).finish(20);
  ASSERT_NE(parted.region_of(along(parted, in_town).front()), parted.region_of(along(parted, in_hamlet).front()));
  EXPECT_TRUE(is_reached({whole, both_ways(whole, public_road)}));
  EXPECT_TRUE(is_reached({parted, both_ways(parted, public_road)}));
}

TEST_F(HamletBehindTwoGates, IsReachedThoughAnotherTownOfItsRegionIsShutIn) {
  const std::vector<Spot> bridge_out{{-2500, 1000}, {-2000, 1000}};
  drawing.grid({-4200, 0}, 18, 18);
  drawing.road(bridge_out);
  const map::Map map = std::move(drawing).finish();
  EXPECT_TRUE(is_reached({map, both_ways(map, public_road) + both_ways(map, bridge_out)}));
  const Planned planned{map, both_ways(map, public_road) + along(map, bridge_out)};
  EXPECT_TRUE(is_reached(planned));
  EXPECT_FALSE(planned.seconds({{-3000, 1000}, {-2900, 1000}}, in_hamlet));
}

// The hamlet's town has 1,598 segments, and the mainland 2,400.
TEST_F(HamletBehindTwoGates, IsReachedThoughItsOwnTownIsShutIn) {
  const std::vector<Spot> bridge_out{{-2000, 1000}, {-2500, 1000}};
  drawing.grid({-4900, 0}, 25, 25);
  drawing.road(bridge_out);
  const map::Map map = std::move(drawing).finish();
  const Planned planned{map, both_ways(map, public_road) + along(map, bridge_out)};
  EXPECT_TRUE(is_reached(planned));
  EXPECT_FALSE(planned.seconds(in_hamlet, {{-2900, 1000}, {-3000, 1000}}));
}

// The estates have 1,740 and 21,840, and as many copies.
TEST_F(HamletBehindTwoGates, IsReachedHoweverLargeItsZoneIs) {
  const auto is_reached_beside_estate = [&](int side) {
    Drawing whole = drawing;
    whole.grid({500, 500}, side, side, [](Spot) { return kOneWayZone; });
    whole.road({{500, 200}, {500, 500}}, kOneWayZone);
    whole.road({{400 + 100 * side, 400 + 100 * side}, {0, 20'000}, {0, 1900}}, kOneWayZone);
    const map::Map map = std::move(whole).finish();
    return is_reached({map, both_ways(map, public_road)});
  };
  EXPECT_TRUE(is_reached_beside_estate(30));
  EXPECT_TRUE(is_reached_beside_estate(105));
}

// An estate of 1,520 segments beside the way round makes the zone a network of its own.
class HamletBehindLargeZone : public Hamlet {
 protected:
  HamletBehindLargeZone() {
    drawing.road({{0, 200}, {500, 200}, {1000, 200}}, kZone);
    drawing.road({{500, 200}, {500, 500}}, kZone);
    drawing.grid({500, 500}, 20, 20, [](Spot) { return kZone; });
  }
};

TEST_F(HamletBehindLargeZone, IsReachedAndLeft) {
  const map::Map map = std::move(drawing).finish();
  const Planned planned{map, both_ways(map, public_road)};
  EXPECT_FALSE(is_cut_off(planned, in_hamlet));
  EXPECT_THAT(planned.seconds(in_town, in_hamlet), Optional(100));
  EXPECT_THAT(planned.seconds({in_hamlet[1], in_hamlet[0]}, {in_town[1], in_town[0]}), Optional(100));
}

TEST_F(HamletBehindLargeZone, HasItsPickupsMovedWhileItIsOnlyLeft) {
  const map::Map map = std::move(drawing).finish();
  const Planned planned{map, both_ways(map, public_road) + along(map, {{0, 200}, {500, 200}})};
  EXPECT_THAT(planned.seconds({in_hamlet[1], in_hamlet[0]}, {in_town[1], in_town[0]}), Optional(100));
  EXPECT_FALSE(planned.seconds(in_town, in_hamlet));
  EXPECT_TRUE(is_cut_off(planned, in_hamlet));
}

TEST_F(HamletBehindLargeZone, IsReachedWhenOnlyItsWayInIsClosed) {
  const map::Map map = std::move(drawing).finish();
  const Planned planned{map, along(map, public_road)};
  EXPECT_FALSE(is_cut_off(planned, in_hamlet));
  EXPECT_THAT(planned.seconds(in_town, in_hamlet), Optional(100));
}

// The hamlet has a small zone of its own, which cars from the large one could get to.
TEST_F(HamletBehindLargeZone, HasItsPickupsMovedWhenBothItsWaysInAreClosed) {
  const std::vector<Spot> yard{{1200, 0}, {1300, 0}}, in_estate{{600, 600}, {700, 600}};
  drawing.road(yard, kZone);
  for (const uint32_t region_segments : {1'000'000, 700, 20}) {
    const map::Map map = Drawing{drawing}.finish(region_segments);
    const Planned planned{map, along(map, public_road) + along(map, {{0, 200}, {500, 200}})};
    EXPECT_FALSE(planned.seconds(in_town, in_hamlet));
    EXPECT_TRUE(is_cut_off(planned, in_hamlet)) << region_segments;
    EXPECT_TRUE(is_cut_off(planned, yard)) << region_segments;
    // Trips within the estate go on.
    EXPECT_FALSE(is_cut_off(planned, in_estate)) << region_segments;
  }
}

// A mainland that ends 500 m west of a town of 1,520 segments.
class ShutInTown : public testing::Test {
 protected:
  ShutInTown() {
    drawing.grid({-4000, 0}, 36, 36);
    drawing.grid({0, 0}, 20, 20);
  }
  static bool is_let_out(const Planned& planned) {
    return planned.seconds({{1000, 1000}, {900, 1000}}, {{-900, 1000}, {-1000, 1000}}).has_value();
  }
  static Planned::Speeds jam(const std::vector<SegmentId>& segments) {
    Planned::Speeds speeds;
    for (const SegmentId id : segments) speeds[id] = map::Speed::from_kmh(1);
    return speeds;
  }

  Drawing drawing;
  const std::vector<Spot> bridge_out{{0, 1000}, {-500, 1000}};
  const std::vector<Spot> bridge_in{{-500, 1100}, {0, 1100}};
};

TEST_F(ShutInTown, IsEnteredButNotLeftAtAnySizeOfRegion) {
  drawing.road(bridge_out);
  for (const uint32_t region_segments : {1'000'000, 5500, 1600, 300}) {
    SCOPED_TRACE(region_segments);
    const map::Map map = Drawing{drawing}.finish(region_segments);
    const Planned planned{map, along(map, bridge_out)};
    EXPECT_FALSE(is_let_out(planned));
    EXPECT_THAT(planned.seconds({{-1000, 1000}, {-900, 1000}}, {{900, 1000}, {1000, 1000}}), Optional(180));
    EXPECT_THAT(planned.seconds(bridge_out, {{-900, 1000}, {-1000, 1000}}), Optional(40));
  }
}

TEST_F(ShutInTown, LetsOutOnlyTheDriversWhoAreOnItsLongClosedRoad) {
  const std::vector<Spot> road{{0, 1000}, {-100, 1000}, {-300, 1000}, {-500, 1000}}, side{{-100, 1050}, {-100, 1000}};
  const std::vector<Spot> on_mainland{{-900, 1000}, {-1000, 1000}};
  drawing.road(road);
  drawing.road(side);
  const map::Map map = std::move(drawing).finish();
  const Planned planned{map, both_ways(map, road)};
  EXPECT_FALSE(is_let_out(planned));
  EXPECT_FALSE(planned.seconds(side, on_mainland));
  EXPECT_THAT(planned.seconds(road, on_mainland), Optional(80));
}

TEST_F(ShutInTown, KeepsADriverWhoLeavesOneClosureFromEnteringTheNext) {
  drawing.road({{0, 1000}, {-100, 1000}, {-300, 1000}, {-500, 1000}}, kOneWay);
  drawing.road(bridge_in, kOneWay);
  const map::Map map = std::move(drawing).finish();
  const Planned planned{map, along(map, {{0, 1000}, {-100, 1000}}) + along(map, {{-300, 1000}, {-500, 1000}})};
  EXPECT_FALSE(planned.seconds({{0, 1000}, {-100, 1000}}, {{-900, 1000}, {-1000, 1000}}));
}

TEST_F(ShutInTown, IsNoWayRoundAJamAndHasNoneOutside) {
  drawing.road(bridge_out, kOneWay);
  drawing.road(bridge_in, kOneWay);
  const map::Map map = std::move(drawing).finish();
  std::vector<SegmentId> across;
  for (int east = -4000; east <= -500; east += 100) across = across + along(map, {{east, 1100}, {east, 1000}});
  for (int east = 0; east <= 1900; east += 100) across = across + along(map, {{east, 1000}, {east, 1100}});
  const Planned planned{map, along(map, bridge_out), jam(across)};
  EXPECT_THAT(planned.seconds({{-600, 1100}, {-500, 1100}}, {{-500, 1000}, {-600, 1000}}), Optional(testing::Ge(359)));
  EXPECT_THAT(planned.seconds({{100, 1000}, {0, 1000}}, {{0, 1100}, {100, 1100}}), Optional(testing::Ge(359)));
}

// The zone would be a way round the jam on the mainland.
TEST_F(ShutInTown, IsLeftByAZoneThatNobodyElseCanTake) {
  drawing.road(bridge_out, kOneWay);
  drawing.road(bridge_in, kOneWay);
  drawing.road({{0, 900}, {-500, 900}}, kOneWayZone);
  const map::Map map = std::move(drawing).finish(300);
  std::vector<SegmentId> across;
  for (int east = -4000; east <= -500; east += 100) across = across + along(map, {{east, 1100}, {east, 1000}});
  const Planned planned{map, along(map, bridge_out), jam(across)};
  EXPECT_TRUE(is_let_out(planned));
  EXPECT_THAT(planned.seconds({{-600, 1100}, {-500, 1100}}, {{100, 1100}, {200, 1100}}), Optional(60));
  EXPECT_THAT(planned.seconds({{-600, 1100}, {-500, 1100}}, {{-500, 900}, {-600, 900}}), Optional(testing::Ge(359)));
}

TEST_F(ShutInTown, ThatIsAZoneIsNotLetOutEither) {
  drawing.grid({0, 2500}, 20, 20, [](Spot) { return kZone; });
  drawing.road({{-500, 2500}, {0, 2500}}, kZone);
  drawing.road({{-500, 3000}, {0, 3000}}, kZone);
  const map::Map map = std::move(drawing).finish();
  const Planned planned{map, along(map, {{0, 2500}, {-500, 2500}}) + along(map, {{0, 3000}, {-500, 3000}})};
  EXPECT_FALSE(planned.seconds({{1000, 3000}, {900, 3000}}, {{-900, 1000}, {-1000, 1000}}));
}

}  // namespace
}  // namespace kestrel::test
