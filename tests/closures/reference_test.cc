// Every region's plan against the whole-map reference, on random maps with random closures, zones and timed rules.
// KESTREL_SEEDS says how many seeds each test takes, and KESTREL_FIRST_SEED where they start.
#include "closures/reference.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/random.h"
#include "closures/country.h"
#include "closures/missed_detours.h"

namespace kestrel::test {
namespace {

uint64_t setting(const char* name, uint64_t usual) {
  const char* const given = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return given == nullptr ? usual : std::stoull(given);
}
uint64_t seed_count(uint64_t usual) { return setting("KESTREL_SEEDS", usual); }
uint64_t first_seed() { return setting("KESTREL_FIRST_SEED", 1); }

bool is_liftable(map::TurnKey turn) { return (turn.from.value + turn.to.value) % 3 == 0; }

// Towns in a row, around the size of a network, with zones in them and a few bridges between neighbours.
class RandomCountry {
 public:
  explicit RandomCountry(uint64_t seed) : random_(seed), shuts_in_(seed % 2 == 0), map(draw()) {
    for (const std::vector<Spot>& bridge : bridges_) close_some_of(bridge);
    close_at_random(shuts_in_ ? pick({0.0, 0.002, 0.02}) : pick({0.0, 0.002, 0.02, 0.1, 0.3}));
    for (const double chance = pick({0.0, 0.0, 0.01, 0.1}); const SegmentId id : map.segments()) {
      for (const map::Turn& turn : map.turns(id)) {
        if (random_.chance(chance)) ruled_out.push_back({turn.to, id});
      }
    }
    std::ranges::sort(ruled_out);
    std::ranges::copy_if(ruled_out, std::back_inserter(liftable), is_liftable);
  }

  // Copies have the speed of their original.
  Planned::Speeds speeds() {
    Planned::Speeds speeds;
    const uint64_t key = random_();
    for (const double chance = pick({0.0, 0.05, 0.5}); const SegmentId id : map.segments()) {
      Random own{key, map.original_of(id).value};
      if (own.chance(chance)) speeds[id] = map::Speed::from_kmh(own.chance(0.7) ? own.uniform(0.5, 5) : 195);
    }
    return speeds;
  }

 private:
  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[random_.below(choices.size())];
  }
  int below(int count) { return static_cast<int>(random_.below(count)); }

  map::Map draw() {
    Drawing drawing;
    int last_east = 0, last_side = 0;
    for (int town = 0, towns = 2 + below(3); town < towns; ++town) {
      const int side = shuts_in_ ? 25 - 2 * town - below(3) : pick({4, 10, 14, 17, 19, 20, 22, 26}),
                west = last_east + 500;
      const double one_way = pick({0.0, 0.1, shuts_in_ ? 0.0 : 0.3}), missing = pick({0.0, 0.1});
      const int zone_from = west + 100 * pick({-1, shuts_in_ ? side : 3, side - 4, side, side});
      drawing.grid({west, 0}, side, side, [&](Spot spot) -> std::optional<Street> {
        if (random_.chance(missing)) return std::nullopt;
        return Street{random_.chance(one_way) ? pick({Flow::kForward, Flow::kBackward}) : Flow::kBothWays,
                      spot.first > zone_from || random_.chance(0.01)};
      });
      std::set<int> rows;
      for (int count = town == 0 ? 0 : pick({shuts_in_ ? 2 : 0, 1, 1, 2, 2, 3}); count > 0; --count) {
        rows.insert(below(pick({3, std::min(side, last_side)})));
      }
      for (const int row : rows) draw_bridge(drawing, last_east, west, row * 100);
      if (random_.chance(0.5)) draw_hamlet(drawing, west + 100 * below(side - 1));
      last_east = west + (side - 1) * 100;
      last_side = side;
    }
    const double banned = pick({0.0, 0.03}), no_u_turn = pick({0.0, 0.5});
    return std::move(drawing).finish(pick({60U, 700U, 2500U, 1'000'000U, 1'000'000U}),
                                     [&](const map::Segment& from, const map::Segment& to) -> std::optional<uint32_t> {
                                       if (random_.chance(is_u_turn(from, to) ? no_u_turn : banned))
                                         return std::nullopt;
                                       return is_u_turn(from, to) ? 20'000 : pick({0, 0, 2000, 5000});
                                     });
  }

  void draw_bridge(Drawing& drawing, int west, int east, int north) {
    std::vector<Spot>& bridge = bridges_.emplace_back();
    for (int at = 0, parts = 1 + below(4); at <= parts; ++at)
      bridge.emplace_back(west + (east - west) * at / parts, north);
    drawing.road(bridge, {pick({Flow::kBothWays, Flow::kBothWays, Flow::kForward, Flow::kBackward})});
    if (bridge.size() > 2 && random_.chance(0.4)) drawing.road({bridge[1], {bridge[1].first, north + 40}});
  }

  // South of a town, with a public road and one or two of a zone. The public one counts as a bridge.
  void draw_hamlet(Drawing& drawing, int east) {
    drawing.grid({east, -600}, 2, 2);
    drawing.road(bridges_.emplace_back(std::vector<Spot>{{east, 0}, {east, -500}}));
    for (int road = 0, roads = pick({1, 1, 2}); road < roads; ++road) {
      drawing.road({{east + 100 * below(2), 0}, {east + 50, -200 - 50 * road}, {east + 100, -500}},
                   {pick({Flow::kBothWays, Flow::kBothWays, Flow::kForward, Flow::kBackward}), true});
    }
  }

  void close_some_of(const std::vector<Spot>& bridge) {
    const bool eastward = random_.chance(shuts_in_ ? 0.1 : 0.4), westward = random_.chance(shuts_in_ ? 0.95 : 0.4);
    const size_t first = random_.chance(0.5) ? 0 : random_.below(bridge.size() - 1);
    for (size_t at = first, end = random_.chance(0.7) ? bridge.size() - 1 : first + 1; at < end; ++at) {
      const Coordinate west = Drawing::place_of(bridge[at]), east = Drawing::place_of(bridge[at + 1]);
      for (const SegmentId id : map.segments()) {
        const std::pair ends{map.junction(map.segment(id).tail), map.junction(map.segment(id).head)};
        if ((eastward && ends == std::pair{west, east}) || (westward && ends == std::pair{east, west}))
          closed.push_back(id);
      }
    }
  }

  void close_at_random(double chance) {
    const uint64_t key = random_();
    const Coordinate middle = map.junction(JunctionId{random_.below(map.junctions().size())});
    const double radius_m = pick({0, 0, 0, 300, 1000});
    for (const SegmentId id : map.segments()) {
      const bool is_near = distance_m(middle, map.junction(map.segment(id).tail)) < radius_m;
      if (is_near || Random{key, map.original_of(id).value}.chance(chance)) closed.push_back(id);
    }
  }

  Random random_;
  // Towns grow smaller to the east, and most bridges are closed westward.
  const bool shuts_in_;
  std::vector<std::vector<Spot>> bridges_;

 public:
  const map::Map map;
  std::vector<SegmentId> closed;
  std::vector<map::TurnKey> ruled_out;
  std::vector<map::TurnKey> liftable;
};

void expect_same(const map::Barriers& planned, const map::Barriers& reference) {
  EXPECT_TRUE(planned.stuck == reference.stuck) << planned.stuck.size() << " against " << reference.stuck.size();
  EXPECT_TRUE(planned.banned == reference.banned) << planned.banned.size() << " against " << reference.banned.size();
  EXPECT_TRUE(planned.added == reference.added) << planned.added.size() << " against " << reference.added.size();
  EXPECT_TRUE(planned.cut_off == reference.cut_off)
      << planned.cut_off.size() << " against " << reference.cut_off.size();
}

// Whoever could get to a network before still can, by the turns that are allowed.
void expect_all_get_out(const Planned& planned, const Reference& reference) {
  const Graph allowed =
      reference.graph_of([&](uint32_t from, uint32_t to) { return planned.allows(SegmentId{from}, SegmentId{to}); });
  Flags out(allowed.size());
  for (uint32_t id = 0; id < out.size(); ++id) out[id] = reference.leaves(id);
  const Graph any = reference.graph_of([](uint32_t, uint32_t) { return true; });
  const Flags could = flood(reversed(any), out), can = flood(reversed(allowed), out);
  for (const SegmentId id : planned.map.segments()) {
    const bool starts_trips = planned.map.original_of(id) == id && reference.usually_leaves(id.value);
    ASSERT_TRUE(!starts_trips || !could[id.value] || can[id.value]) << "segment " << id.value;
  }
}

// A turn that is not open is made 1 ms quicker, so that a tie shows too.
void expect_no_use_of_closed_roads(const Planned& planned, const Reference& reference, SegmentId start) {
  const auto is_open = [&](map::TurnKey turn) { return reference.is_open(turn.from.value, turn.to.value); };
  const auto by_open_roads =
      planned.times_from(start, [&](map::TurnKey turn) { return is_open(turn) ? std::optional{0} : std::nullopt; });
  const auto by_any = planned.times_from(
      start, [&](map::TurnKey turn) { return !is_open(turn) && !reference.is_stuck(turn.from.value) ? -1 : 0; });
  for (const SegmentId id : planned.map.segments()) {
    ASSERT_TRUE(by_open_roads[id] == -1 || by_any[id] == by_open_roads[id]) << start.value << " to " << id.value;
  }
}

// Each detour is a turn that a car may make at need. None is on a fastest way between ordinary streets, or ties with
// one.
void expect_no_passages(const Planned& planned, const Reference& without, const std::vector<map::TurnKey>& ruled_out,
                        uint64_t seed) {
  const map::Map& map = planned.map;
  const std::set<map::TurnKey> detours{planned.detours.begin(), planned.detours.end()};
  std::set<SegmentId> starts;
  for (const map::TurnKey turn : detours) {
    ASSERT_TRUE(is_liftable(turn) || !std::ranges::binary_search(ruled_out, turn));
    ASSERT_FALSE(planned.weights[turn.to].closed());
    const Coordinate place = map.junction(map.segment(turn.to).tail);
    for (const SegmentId id : map.segments()) {
      const bool is_near = distance_m(place, map.junction(map.segment(id).head)) < 600;
      if (without.is_ordinary(id.value) && Random{seed, id.value}.chance(is_near ? 0.2 : 0.002)) starts.insert(id);
    }
  }
  for (const SegmentId start : starts) {
    const auto by_streets = planned.times_from(
        start, [&](map::TurnKey turn) { return detours.contains(turn) ? std::nullopt : std::optional{0}; });
    const auto by_any = planned.times_from(start, [&](map::TurnKey turn) { return detours.contains(turn) ? -1 : 0; });
    for (const SegmentId id : map.segments()) {
      ASSERT_TRUE(!without.is_ordinary(id.value) || by_any[id] == by_streets[id]) << start.value << " to " << id.value;
    }
  }
}

TEST(Reference, AgreesOnCountries) {
  size_t exits = 0, added = 0, detours = 0, shut_detours = 0;
  std::vector<uint64_t> seeds(seed_count(150));
  std::iota(seeds.begin(), seeds.end(), first_seed());
  seeds.push_back(459);    // A zone's road is reached only by way of shut-in streets.
  seeds.push_back(492);    // An exit ends in a zone that leads back into the town.
  seeds.push_back(7024);   // An exit ends at another region's junction, which has a banned turn.
  seeds.push_back(7116);   // A detour joins two large zones, of which one is let out.
  seeds.push_back(40583);  // A way out lets through traffic get to a way in that was opened before it.
  seeds.push_back(40954);  // An exit ends on roads that only the drivers who start there get to.
  for (const uint64_t seed : seeds) {
    if (HasFailure()) break;
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomCountry country{seed};
    const map::Map& map = country.map;
    const Planned planned{map, country.closed, country.speeds(), country.ruled_out, country.liftable};
    const Reference reference{map, country.closed, country.ruled_out, planned.detours};
    if (!planned.detours.empty()) {
      expect_no_passages(planned, {map, country.closed, country.ruled_out}, country.ruled_out, seed);
    }
    if (map.regions().size() == 1 && planned.exits.empty()) {
      EXPECT_THAT((MissedDetours{planned, country.closed, country.ruled_out, country.liftable}.find()),
                  testing::IsEmpty());
    }
    detours += planned.detours.size();
    shut_detours += planned.shut_detours;
    expect_same(planned.without_exits, reference.barriers());
    expect_all_get_out(planned, reference);
    added += planned.without_exits.added.size();
    exits += planned.exits.size();
    for (const map::ShutInTown::Exit& exit : planned.exits) {
      const Coordinate gate = map.junction(map.segment(exit.front()).head);
      for (const SegmentId id : map.segments()) {
        const bool is_near = distance_m(gate, map.junction(map.segment(id).head)) < 600;
        if (reference.is_stuck(id.value) || !Random{seed, id.value}.chance(is_near ? 0.5 : 0.01)) continue;
        ASSERT_NO_FATAL_FAILURE(expect_no_use_of_closed_roads(planned, reference, id));
      }
    }
  }
  EXPECT_GT(exits, 0);
  EXPECT_GT(added, 0);
  EXPECT_GT(detours, 0);
  EXPECT_GT(shut_detours, 0);
  fmt::print("{} exits and {} detours were opened, {} detours stayed shut, and {} turns were added\n", exits, detours,
             shut_detours, added);
}

TEST(Reference, FindsNoDetourMissedInRareCountries) {
  const auto missed_in = [](uint64_t seed) {
    RandomCountry country{seed};
    const Planned planned{country.map, country.closed, country.speeds(), country.ruled_out, country.liftable};
    return MissedDetours{planned, country.closed, country.ruled_out, country.liftable}.find();
  };
  for (const uint64_t seed : {559, 814, 943, 1045, 1081, 5123, 5405, 5931, 7888, 20198, 20933})
    EXPECT_THAT(missed_in(seed), testing::IsEmpty()) << seed;
}

TEST(Reference, FindsNoDriverTrappedOnTheOpenSideOfABridgeBetweenLargeZones) {
  RandomCountry country{7116};
  const map::Map& map = country.map;
  const Planned planned{map, country.closed, country.speeds(), country.ruled_out, country.liftable};
  const Reference reference{map, country.closed, country.ruled_out, planned.detours};
  const Graph allowed =
      reference.graph_of([&](uint32_t from, uint32_t to) { return planned.allows(SegmentId{from}, SegmentId{to}); });
  Flags out(allowed.size());
  for (uint32_t id = 0; id < out.size(); ++id) out[id] = reference.leaves(id);
  const Flags can = flood(reversed(allowed), out);
  int trapped = 0;
  for (const SegmentId id : map.segments())
    trapped += !planned.weights[id].closed() && reference.usually_leaves(id.value) && !can[id.value];
  EXPECT_EQ(trapped, 0);
}

TEST(Reference, AgreesOnNastyTowns) {
  for (uint64_t seed = first_seed(); seed < first_seed() + seed_count(300) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const map::Map map = random_map(seed, seed % 4 == 0 ? 700 : 100);
    Random random{seed};
    std::vector<SegmentId> closed;
    std::vector<map::TurnKey> ruled_out;
    for (const SegmentId id : map.segments()) {
      if (Random{seed, map.original_of(id).value}.chance(0.03 * (seed % 11))) closed.push_back(id);
      for (const map::Turn& turn : map.turns(id)) {
        if (random.chance(0.05 * (seed % 3))) ruled_out.push_back({turn.to, id});
      }
    }
    std::ranges::sort(ruled_out);
    const Reference reference{map, closed, ruled_out};
    const Planned planned{map, closed, {}, ruled_out};
    expect_same(planned.without_exits, reference.barriers());
    expect_all_get_out(planned, reference);
  }
}

}  // namespace
}  // namespace kestrel::test
