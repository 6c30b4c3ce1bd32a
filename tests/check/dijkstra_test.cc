#include "tools/check/dijkstra.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "support/maps.h"
#include "support/town.h"

namespace kestrel::check {
namespace {

class DijkstraTest : public testing::Test {
 protected:
  int64_t seconds(std::string_view from, double from_share, std::string_view to, double to_share) {
    const Weights weights = [&](SegmentId id) {
      return town_.map().weight(id, town_.name(id) == closed_ ? map::Speed::closed() : map::Speed::from_kmh(36));
    };
    const int64_t ms = dijkstra_.time_ms(weights, {town_.position(from, from_share)}, {town_.position(to, to_share)});
    return ms == kNoAnswer ? kNoAnswer : (ms + 500) / 1000;
  }

  // Each side takes 10 s.
  test::Town town_{R"(
    A>B>C
    ^ v v
    D<E<F   G-H)"};
  Arrivals arrivals_{town_.map()};
  Dijkstra dijkstra_{arrivals_};
  std::string closed_;
};

TEST_F(DijkstraTest, CountsPartsOfTheEndSegments) {
  EXPECT_EQ(seconds("AB", 0.2, "AB", 0.9), 7);
  EXPECT_EQ(seconds("AB", 0.2, "CF", 0.5), 23);
}

TEST_F(DijkstraTest, ATargetJustBehindNeedsALoop) { EXPECT_EQ(seconds("AB", 0.6, "AB", 0.5), 39); }

TEST_F(DijkstraTest, AClosedSegmentCanBeLeftButNotEntered) {
  closed_ = "BE";
  EXPECT_EQ(seconds("AB", 0.6, "AB", 0.5), 59);
  EXPECT_EQ(seconds("BE", 0.5, "ED", 0.5), 10);
  EXPECT_EQ(seconds("AB", 0.5, "BE", 0.5), kNoAnswer);
}

TEST_F(DijkstraTest, AnIslandHasNoAnswer) { EXPECT_EQ(seconds("AB", 0.5, "GH", 0.5), kNoAnswer); }

TEST_F(DijkstraTest, GivesTheShortestAndTheLongestOfEquallyFastPaths) {
  // The way by C takes as long as that straight down to E.
  const Weights weights = [&](SegmentId id) { return map::Weight{town_.name(id) == "BE" ? 30'000U : 10'000U}; };
  const std::vector<Positions> from(2, {town_.position("AB", 0)}), to(2, {town_.position("ED", 1)});
  const auto length_cm = [&](std::initializer_list<const char*> names) {
    int64_t sum = 0;
    for (const char* name : names) sum += town_.map().segment(town_.segment(name)).length_cm;
    return sum;
  };
  // With fewer targets than sources it searches backwards.
  for (const size_t targets : {1, 2}) {
    const Lengths lengths = dijkstra_.fastest(weights, from, std::span{to}.first(targets)).front().lengths;
    EXPECT_EQ(lengths.least_cm, length_cm({"AB", "BE", "ED"}));
    EXPECT_EQ(lengths.most_cm, length_cm({"AB", "BC", "CF", "FE", "ED"}));
  }
}

TEST(Dijkstra, DoesNotSearchTheWholeMapForAnEndThatIsCutOff) {
  const map::Map map = test::make_map(test::grid_network(200, 200), {});
  const SegmentId closed{map.segments().size() / 2};
  std::set<SegmentId> seen;
  const Weights weights = [&](SegmentId id) {
    seen.insert(id);
    return map.weight(id, id == closed ? map::Speed::closed() : map::Speed::from_kmh(36));
  };
  const Arrivals arrivals{map};
  EXPECT_EQ(Dijkstra{arrivals}.time_ms(weights, {{SegmentId{0}}}, {{closed, 1}}), kNoAnswer);
  EXPECT_LT(seen.size(), map.segments().size() / 2);
}

TEST(Dijkstra, SearchesBackwardsAndToManyAsItDoesPairByPair) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    const Weights weights = [&](SegmentId id) {
      const uint64_t drawn = mix64(seed << 32 | id.value);
      return map.weight(id, drawn % 10 == 0 ? map::Speed::closed() : map::Speed{static_cast<uint8_t>(drawn >> 8)});
    };
    Random random{seed};
    std::vector<Positions> points(12);
    for (Positions& point : points) {
      point.resize(random.below(3));
      for (map::Position& place : point)
        place = {SegmentId{random.below(map.segments().size())}, static_cast<uint16_t>(random())};
    }
    const Arrivals arrivals{map};
    Dijkstra dijkstra{arrivals};
    const std::span<const Positions> few = std::span{points}.first(4);
    const std::vector<int64_t> forwards = dijkstra.matrix(weights, few, points);
    const std::vector<int64_t> backwards = dijkstra.matrix(weights, points, few);
    for (size_t i = 0; i < few.size(); ++i) {
      for (size_t j = 0; j < points.size(); ++j) {
        ASSERT_EQ(forwards[i * points.size() + j], dijkstra.time_ms(weights, few[i], points[j])) << "seed " << seed;
        ASSERT_EQ(backwards[j * few.size() + i], dijkstra.time_ms(weights, points[j], few[i])) << "seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::check
