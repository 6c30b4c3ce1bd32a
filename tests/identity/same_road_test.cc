#include "map/identity/same_road.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <set>

#include "identity/extracts.h"
#include "support/maps.h"

namespace kestrel::map {
namespace {

using import::DrawnOsm;
using testing::ElementsAre;
using testing::IsEmpty;

// Takes up a way's id.
constexpr std::string_view kGone = "highway=footway";

std::set<SegmentId> successors(const Map& before, SegmentId id, const Map& after) {
  std::set<SegmentId> found;
  for (const Overlap& overlap : find_road(after, OsmRoad::of(before, before.segment(id).road))) {
    found.insert(before.segment(id).has(Segment::kReversed) ? overlap.backward : overlap.forward);
  }
  found.erase(SegmentId{});
  return found;
}

// The segments of `after` that a segment of `before` has become.
std::set<std::string> find(const DrawnOsm& before, std::string_view name, const DrawnOsm& after) {
  const Map old_map = test::map_of(before);
  const Map new_map = test::map_of(after);
  std::set<std::string> names;
  for (const SegmentId id : successors(old_map, test::segment_named(old_map, name), new_map)) {
    names.insert(test::name_of(new_map, id));
  }
  return names;
}

DrawnOsm town() { return DrawnOsm{{"A B C D", "E F G H"}}; }

TEST(SameRoad, FollowsACutAtANewJunctionAndTheJoinWhenItGoes) {
  const DrawnOsm whole = town().way("ABCD");
  const DrawnOsm cut = town().way("ABCD").way("BF");
  EXPECT_THAT(find(whole, "ABCD", cut), ElementsAre("AB", "BCD"));
  EXPECT_THAT(find(whole, "DCBA", cut), ElementsAre("BA", "DCB"));
  EXPECT_THAT(find(cut, "BA", whole), ElementsAre("DCBA"));
  EXPECT_THAT(find(cut, "BF", whole), IsEmpty());
}

TEST(SameRoad, FollowsTheLineWhereNodesAreNewOrGone) {
  const DrawnOsm whole = town().way("AD");
  const DrawnOsm cut = town().way("ABCD").way("BF").way("CG");
  EXPECT_THAT(find(whole, "AD", cut), ElementsAre("AB", "BC", "CD"));
  EXPECT_THAT(find(cut, "CB", whole), ElementsAre("DA"));
}

TEST(SameRoad, GivesTheSharesOfBothRoads) {
  const Map before = test::map_of(town().way("ABCD").way("CG"));
  const Map after = test::map_of(town().way("ABCD").way("BF"));
  const RoadId road = before.segment(test::segment_named(before, "ABC")).road;
  std::set<std::string> shares;
  for (const Overlap& overlap : find_road(after, OsmRoad::of(before, road))) {
    shares.insert(fmt::format("{} {:.2f} {:.2f}", test::name_of(after, overlap.forward), overlap.share_of_sought,
                              overlap.share_of_found));
  }
  EXPECT_THAT(shares, ElementsAre("AB 0.50 1.00", "BCD 0.50 0.50"));
}

TEST(SameRoad, KeepsTheDirectionOfDrivingWhenAWayIsReversed) {
  EXPECT_THAT(find(town().way("ABC"), "ABC", town().way("CBA")), ElementsAre("ABC"));
  EXPECT_THAT(find(town().way("ABC", "oneway=yes"), "ABC", town().way("CBA", "oneway=-1")), ElementsAre("ABC"));
  EXPECT_THAT(find(town().way("ABC", "oneway=yes"), "ABC", town().way("CBA", "oneway=yes")), IsEmpty());
}

TEST(SameRoad, FollowsAWayThatIsSplitIntoSeveralOrMerged) {
  const DrawnOsm split = town().way("AB").way("BC", "bridge=yes").way("CD");
  EXPECT_THAT(find(town().way("ABCD"), "ABCD", split), ElementsAre("AB", "BC", "CD"));
  // The bridge has neither the way nor a node of the old road.
  EXPECT_THAT(find(town().way("AD"), "AD", split), ElementsAre("AB", "BC", "CD"));
  EXPECT_THAT(find(split, "CD", town().way("ABCD")), ElementsAre("ABCD"));
}

TEST(SameRoad, DoesNotTakeAnotherRoadBetweenTheSameJunctions) {
  EXPECT_THAT(find(town().way("BC").way("BFGC"), "BC", town().way("BC", kGone).way("BFGC")), IsEmpty());
  // Not even the other half of a ring, which is the same way.
  const DrawnOsm ring = town().way("BCGFB").way("AB").way("GH");
  EXPECT_THAT(find(ring, "BCG", town().way("GFB").way("AB").way("GH")), IsEmpty());
}

TEST(SameRoad, DoesNotTakeTheRestOfAWayThatHasLostAPart) {
  EXPECT_THAT(find(town().way("ABCD").way("BF"), "AB", town().way("BCD").way("BF")), IsEmpty());
}

TEST(SameRoad, DoesNotTakeARoadAboveOrBelow) {
  const DrawnOsm tunnel{{"P Q R S", "E F G H"}};
  EXPECT_THAT(find(town().way("ABCD"), "ABCD", DrawnOsm{tunnel}.way("EF").way("PQRS", "tunnel=yes")), IsEmpty());
}

TEST(SameRoad, FollowsNodesThatMoveALittleButNotAWayThatMovesAway) {
  const auto moved = [](double north_m) {
    return DrawnOsm{{"A B C D"}, Plane{Coordinate::from_degrees(-8, 41)}.to_coordinate({0, north_m})}.way("ABCD");
  };
  EXPECT_THAT(find(moved(0), "ABCD", moved(15)), ElementsAre("ABCD"));
  EXPECT_THAT(find(moved(0), "ABCD", moved(100)), IsEmpty());
}

TEST(SameRoad, EveryRoadOfANastyMapFindsJustItself) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Map map = test::random_map(seed);
    for (const SegmentId id : map.segments()) {
      ASSERT_THAT(successors(map, id, map), ElementsAre(map.original_of(id))) << "seed " << seed;
    }
  }
}

// The slow twin. It knows that a revision only puts single new nodes between old ones, and needs no geometry.
class Lineage {
 public:
  Lineage(const Map& before, const Map& after) : before_(before) {
    const int64_t last_old_node = std::ranges::max(before.arrays().point_nodes);
    std::multimap<int64_t, int64_t> next_nodes;
    for_each_step(after, [&](Step step, SegmentId id) {
      segments_.emplace(step, id);
      if (step.first > last_old_node) next_nodes.insert(step);
    });
    for_each_step(after, [&](Step step, SegmentId id) {
      for (auto [next, end] = next_nodes.equal_range(step.second); next != end; ++next) {
        const SegmentId onward = segments_.find(*next)->second;
        for (const SegmentId half : {id, onward}) segments_.emplace(Step{step.first, next->second}, half);
      }
    });
  }

  std::set<SegmentId> successors(SegmentId old) const {
    std::set<SegmentId> found;
    for (const Step& step : steps_of(before_, old)) {
      for (auto [next, end] = segments_.equal_range(step); next != end; ++next) found.insert(next->second);
    }
    return found;
  }

 private:
  using Step = std::pair<int64_t, int64_t>;

  static std::vector<Step> steps_of(const Map& map, SegmentId id) {
    const std::span<const int64_t> nodes = map.point_nodes(map.segment(id).road);
    const bool reversed = map.segment(id).has(Segment::kReversed);
    std::vector<Step> steps;
    for (size_t i = 1; i < nodes.size(); ++i)
      steps.emplace_back(nodes[reversed ? i : i - 1], nodes[reversed ? i - 1 : i]);
    return steps;
  }

  static void for_each_step(const Map& map, const auto& visit) {
    for (const SegmentId id : map.segments()) {
      for (const Step& step : steps_of(map, id)) visit(step, map.original_of(id));
    }
  }

  const Map& before_;
  std::multimap<Step, SegmentId> segments_;
};

struct Score {
  int segments = 0;
  // Segments of the old map.
  int still_there = 0;
  int found = 0;
  int with_a_part_missed = 0;
  int with_a_wrong_part = 0;
};

Score score(const test::TwoWeeks& maps) {
  const Lineage lineage{maps.before, maps.after};
  Score score;
  for (const SegmentId id : maps.before.segments()) {
    const std::set<SegmentId> expected = lineage.successors(id);
    const std::set<SegmentId> found = successors(maps.before, id, maps.after);
    ++score.segments;
    score.still_there += int{!expected.empty()};
    score.found += int{!found.empty()};
    score.with_a_part_missed += int{!std::ranges::includes(found, expected)};
    score.with_a_wrong_part += int{!std::ranges::includes(expected, found)};
  }
  return score;
}

TEST(SameRoad, AgreesWithTheEditsOfARevisedCountry) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const Score result = score(test::revised_country(seed));
    EXPECT_LT(result.still_there, result.segments) << "seed " << seed;
    EXPECT_EQ(result.with_a_wrong_part, 0) << "seed " << seed;
    EXPECT_LE(result.with_a_part_missed, result.segments / 1000) << "seed " << seed;
  }
}

// Scores the OSM file that KESTREL_EXTRACT names.
TEST(SameRoad, DISABLED_AgreesWithTheEditsOfARevisedExtract) {
  const char* extract = std::getenv("KESTREL_EXTRACT");
  ASSERT_NE(extract, nullptr);
  for (const double share : {0.02, 0.2}) {
    const Score result = score(test::revised(extract, {.share = share}));
    fmt::print("{} of ways edited: {} segments, {} still there, {} found, {} with a part missed, {} with a wrong one\n",
               share, result.segments, result.still_there, result.found, result.with_a_part_missed,
               result.with_a_wrong_part);
    EXPECT_EQ(result.with_a_wrong_part, 0);
  }
}

}  // namespace
}  // namespace kestrel::map
