#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "import/drawn_osm.h"
#include "map/hours/shut_ways.h"
#include "map/hours/timed_rules.h"
#include "support/known_bug.h"
#include "support/maps.h"

namespace kestrel::import {
namespace {

const std::string kMonday = "2027-01-04 12:00";

// C and D can be reached only by the short way over X or the long way over P and Q.
Streets two_entrances(std::string_view short_tags, std::string_view gate_tags, std::string_view long_tags) {
  DrawnOsm osm{{"W A B X C D",  //
                "V U        ", "", "", "    P   Q  "}};
  osm.way("WA").way("AU").way("UV").way("VW").way("AB").way("CD");
  return osm.way("BX", short_tags).way("XC", short_tags).node('X', gate_tags).way("BPQC", long_tags).import();
}

TEST(ShutEntrances, AreUsedOnlyWhileNoOtherIsOpen) {
  const char* long_tags = "access:conditional=destination @ Tu,We";
  for (const Streets& streets : {two_entrances("", "barrier=gate,opening_hours=Tu", long_tags),
                                 two_entrances("access:conditional=destination @ Mo,We", "", long_tags)}) {
    EXPECT_EQ(streets.at(kMonday).route('A', 'D'), "ABCD");
    EXPECT_EQ(streets.at(kMonday).route('D', 'A'), "DCBA");
    for (const char* day : {"2027-01-05 12:00", "2027-01-06 12:00"}) {
      EXPECT_NE(streets.at(day).route('A', 'D'), "") << day;
      EXPECT_NE(streets.at(day).route('D', 'A'), "") << day;
    }
  }
}

// The long way has hours too, which do not hold. It is the road to it, the way itself, or a turn on it that is closed.
TEST(ShutEntrances, AreUsedWhileTheOtherIsClosed) {
  const std::string limited = "access:conditional=destination @ We", closed = "vehicle:conditional=no @ Mo";
  for (const int kind : {0, 1, 2}) {
    DrawnOsm osm{{"W A B X C D", "V U        ", "", "", "    P R Q  "}};
    osm.way("WA").way("AU").way("UV").way("VW").way("AB").way("CD").way("BX").way("XC");
    osm.node('X', "barrier=gate,opening_hours=Su").way("BP", kind == 0 ? closed : "").way("PR", limited);
    osm.way("RQC", kind == 1 ? closed : "");
    if (kind == 2) {
      osm.restriction("restriction:conditional=no_straight_on @ Mo", {"PR", "R", "RQC"});
      osm.restriction("restriction:conditional=no_straight_on @ Mo", {"RQC", "R", "PR"});
    }
    const Streets streets = osm.import();
    EXPECT_EQ(streets.at(kMonday).route('A', 'D'), "ABXCD") << kind;
    EXPECT_EQ(streets.at(kMonday).route('D', 'A'), "DCXBA") << kind;
    EXPECT_EQ(streets.at("2027-01-05 12:00").route('A', 'D'), "ABPRCD") << kind;
    EXPECT_EQ(streets.at("2027-01-05 12:00").route('D', 'A'), "DCRPBA") << kind;
  }
}

// All that lies east of A is behind a shut gate, so no way from B to D touches the main network.
TEST(ShutEntrances, AreAvoidedBehindAnotherThatIsShut) {
  for (const bool is_gate : {false, true}) {
    DrawnOsm osm{{"E F W A G S B X C D", "H I V U            ", "", "", "            P   Q  "}};
    osm.way("EFWA").way("HIVU").way("EH").way("FI").way("WV").way("AU");
    osm.way("AG").way("GS").way("SB").way("BPQC").way("CD").node('G', "barrier=gate,opening_hours=Su");
    const char* road = is_gate ? "" : "access:conditional=destination @ Mo";
    osm.way("BX", road).way("XC", road).node('X', is_gate ? "barrier=gate,opening_hours=Tu" : "");
    const Streets streets = osm.import();
    EXPECT_EQ(streets.planned_at(kMonday).route('S', 'D'), "SBCD") << is_gate;
    EXPECT_EQ(streets.planned_at(kMonday).route('S', 'X'), "SBX") << is_gate;
    EXPECT_EQ(streets.at("2027-01-05 12:00").route('S', 'D'), "SBXCD") << is_gate;
  }
}

// For each road that can be reached from an original segment, by its ends: whether the shortest way passes a shut road.
std::map<std::string, bool> drive(const Streets& streets, const std::string& start, const std::set<std::string>& shut,
                                  bool may_pass) {
  std::map<std::string, bool> reached;
  std::set<std::tuple<uint32_t, bool, SegmentId>> queue{{0, false, streets.find(start)}};
  for (std::set<SegmentId> settled; !queue.empty();) {
    const auto [cm, passed, id] = queue.extract(queue.begin()).value();
    const std::string ends{streets.tail(id), streets.head(id)};
    if (!settled.insert(id).second || (shut.contains(ends) && !may_pass)) continue;
    reached.emplace(ends, passed);
    for (const map::Turn& turn : streets.network.turns_of(id)) {
      queue.emplace(cm + streets.network.segments[id].length_cm, passed || shut.contains(ends), turn.to);
    }
  }
  return reached;
}

// Blocks of which some are one-way or private, and some are for destination traffic on Mondays or on another day.
struct RandomTown {
  explicit RandomTown(uint64_t seed) {
    Random random{seed};
    const std::vector<std::string> rows{"A B C D E", "F G H I J", "K L M N O", "P Q R S T"};
    DrawnOsm timed{rows};
    DrawnOsm untimed{rows};
    const auto add = [&](char from, char to) {
      constexpr std::array kDays{"Mo", "Mo,Tu", "Mo,We", "Tu", "We", "Th"};
      constexpr std::array kKinds{"oneway=yes",     "oneway=-1",      "", "", "", "", "", "",
                                  "access=private", "highway=service"};
      const std::string way{from, to};
      const std::string kind = kKinds[random.below(seed % 2 == 1 ? kKinds.size() : 8)];
      const std::string days = random.below(6) <= seed % 3 ? kDays[random.below(kDays.size())] : "";
      const bool is_timed = !days.empty() && kind != "access=private";
      timed.way(way, is_timed ? kind + ",access:conditional=destination @ " + days : kind);
      untimed.way(way, kind);
      if (is_timed && days.starts_with("Mo")) shut.insert({way, {to, from}});
    };
    for (char node = 'A'; node <= 'T'; ++node) {
      if ((node - 'A') % 5 != 4) add(node, static_cast<char>(node + 1));
      if (node < 'P') add(node, static_cast<char>(node + 5));
    }
    with_hours = timed.import({.time_zone = "UTC"});
    on_monday = with_hours.planned_at(kMonday);
    without_hours = untimed.import();
  }

  std::set<std::string> shut;
  Streets with_hours;
  Streets on_monday;
  Streets without_hours;
};

TEST(ShutEntrances, CutNoPlaceOffAndAreAvoidedWhereOpenRoadsLeadThereAndBack) {
  int trips = 0;
  int through_shut_roads = 0;
  for (uint64_t seed = 0; seed < 120; ++seed) {
    const RandomTown town{seed};
    std::map<std::string, std::map<std::string, bool>> by_any_road;
    std::map<std::string, std::map<std::string, bool>> by_open_roads;
    for (const SegmentId id : town.without_hours.network.segments.ids()) {
      const std::string start{town.without_hours.tail(id), town.without_hours.head(id)};
      by_any_road[start] = drive(town.without_hours, start, town.shut, true);
      by_open_roads[start] = drive(town.without_hours, start, town.shut, false);
    }
    for (const auto& [start, ends] : by_any_road) {
      const std::map<std::string, bool> driven = drive(town.on_monday, start, town.shut, true);
      for (const auto& [end, ignored] : ends) {
        if (!by_any_road[end].contains(start)) continue;
        ASSERT_TRUE(driven.contains(end)) << start << " to " << end << ", seed " << seed;
        if (!by_open_roads[start].contains(end) || !by_open_roads[end].contains(start)) continue;
        ++trips;
        through_shut_roads += driven.at(end) ? 1 : 0;
      }
    }
  }
  fmt::print("{} of {} trips pass a shut road\n", through_shut_roads, trips);
  EXPECT_LT(through_shut_roads, trips / 200);
  test::expect_known_bug("use-shut-gate-beats-open-one", through_shut_roads == 0);
}

// Each drive takes random turns, also those that only a closure would allow. Every block is a way of its own.
TEST(ShutEntrances, ADriveListsExactlyTheShutWaysThatItEnters) {
  size_t listed = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const RandomTown town{seed};
    const map::Map map = test::make_map(town.with_hours.network, {.region_segments = 30});
    const auto way_of = [&](SegmentId id) { return map.road(map.segment(id).road).osm_way; };
    const auto is_shut = [&](SegmentId id) {
      const std::span<const int64_t> nodes = map.point_nodes(map.segment(id).road);
      return town.shut.contains({static_cast<char>(nodes.front()), static_cast<char>(nodes.back())});
    };
    const auto at = [](const std::string& time) {
      return [=](RegionId) { return map::RulesTime{1000 * seconds_at(time)}; };
    };
    Random random{seed};
    for (int trip = 0; trip < 200; ++trip) {
      std::vector<SegmentId> path{map.original_of(SegmentId{random.below(map.segments().size())})};
      std::vector<int64_t> entered;
      while (path.size() < 12 && !map.turns(path.back()).empty()) {
        const SegmentId from = path.back();
        const SegmentId to = path.emplace_back(map.turns(from)[random.below(map.turns(from).size())].to);
        if (is_shut(to) && (way_of(to) != way_of(from) || path.size() == 2)) entered.push_back(way_of(to));
      }
      ASSERT_EQ(map::shut_ways_on(map, path, at(kMonday)), entered) << "seed " << seed << ", trip " << trip;
      ASSERT_TRUE(map::shut_ways_on(map, path, at("2027-01-08 12:00")).empty()) << "seed " << seed;
      listed += entered.size();
    }
  }
  EXPECT_GT(listed, 1000);
}

// Open streets wind from S to T, and each has a shut gate to the main road close by. Trips out must take the one and
// trips in the other, so the graph has a path by both. Answers are its shortest paths, and that one beats the streets.
TEST(ShutEntrances, TheWayOutAndTheWayInTogetherMakeAShortCut) {
  DrawnOsm osm{{"E F I J K", "W A B C D", "  G   H  ", "  S   T  ", "", "", "", "", "", "", "", "", "  P   Q  "}};
  osm.way("EFIJK").way("WABCD").way("EW").way("FA").way("IB").way("JC").way("KD");
  osm.way("AG").way("GS").way("CH").way("HT").way("SPQT");
  for (const char gate : {'G', 'H'}) osm.node(gate, "barrier=gate,opening_hours=Su");
  const Streets streets = osm.import().planned_at(kMonday);
  EXPECT_EQ(streets.route('S', 'C'), "SGABC");
  EXPECT_EQ(streets.route('B', 'T'), "BCHT");
  test::expect_known_bug("use-shut-gate-beats-open-one", streets.route('S', 'T') == "ST");
}

}  // namespace
}  // namespace kestrel::import
