#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "import/drawn_osm.h"

namespace kestrel::import {
namespace {

// Every block is a way of its own, named in alphabetical order.
DrawnOsm blocks(const std::function<std::string_view()>& tags = [] { return ""; }) {
  DrawnOsm osm{{"A B C D",  //
                "E F G H",  //
                "I J K L"}};
  for (char node = 'A'; node <= 'L'; ++node) {
    if ((node - 'A') % 4 != 3) osm.way(std::string{node, static_cast<char>(node + 1)}, tags());
    if (node < 'I') osm.way(std::string{node, static_cast<char>(node + 4)}, tags());
  }
  return osm;
}

TEST(Restrictions, BanOneTurnFromOneSide) {
  const Streets streets = blocks().restriction("restriction=no_left_turn", {"EF", "F", "BF"}).import();
  EXPECT_FALSE(streets.allow("EFB"));
  for (const char* other : {"EFG", "EFJ", "EFE", "BFE", "JFB"}) EXPECT_TRUE(streets.allow(other)) << other;
  EXPECT_EQ(streets.report.restrictions, 1);
  EXPECT_EQ(streets.copies(), 0);
}

TEST(Restrictions, LeaveOnlyOneTurn) {
  const Streets streets = blocks().restriction("restriction=only_straight_on", {"EF", "F", "FG"}).import();
  EXPECT_TRUE(streets.allow("EFG"));
  for (const char* other : {"EFB", "EFJ", "EFE"}) EXPECT_FALSE(streets.allow(other)) << other;
}

TEST(Restrictions, HoldForCarsUnlessExcepted) {
  const auto bans = [](std::string_view tags) {
    return !blocks().restriction(tags, {"EF", "F", "BF"}).import().allow("EFB");
  };
  EXPECT_TRUE(bans("restriction:motorcar=no_left_turn"));
  EXPECT_TRUE(bans("restriction=no_left_turn,except=psv;bicycle"));
  EXPECT_FALSE(bans("restriction=no_left_turn,except=psv; motorcar"));
  EXPECT_FALSE(bans("restriction:hgv=no_left_turn"));
  EXPECT_FALSE(bans("restriction:conditional=no_left_turn @ (07:00-09:00)"));
  EXPECT_FALSE(bans("restriction=no_left_turn_on_red"));
}

TEST(Restrictions, AreReadPartByPart) {
  const auto bans = [](std::string_view tags) {
    return !blocks().restriction(tags, {"EF", "F", "FJ"}).import().at("2027-01-04 12:00").allow("EFJ");
  };
  EXPECT_TRUE(bans("restriction=no_right_turn_on_red,restriction:conditional=no_right_turn @ Mo"));
  EXPECT_FALSE(bans("restriction=no_right_turn_on_red,restriction:conditional=no_right_turn @ Tu"));
  EXPECT_TRUE(bans("restriction=give_way,restriction:conditional=no_right_turn @ Mo"));
  EXPECT_TRUE(bans("restriction=no_right_turn;no_right_turn_on_red"));
  EXPECT_TRUE(bans("type=restriction:vehicle,restriction=no_right_turn"));
  EXPECT_FALSE(bans("restriction=no_right_turn,except=psv, motorcar"));
}

TEST(Restrictions, OnWaysThatRunThroughTheViaGoByTheNamedTurn) {
  DrawnOsm osm{{"  N  ", "W X E", "  S  "}};
  osm.way("WXE").way("NX").way("XS").restriction("restriction=no_left_turn", {"WXE", "X", "NX"});
  const Streets streets = osm.restriction("restriction=no_u_turn", {"WXE", "X", "WXE"}).import();
  EXPECT_FALSE(streets.allow("WXN"));
  EXPECT_TRUE(streets.allow("EXN"));
  EXPECT_FALSE(streets.allow("WXW"));
  EXPECT_TRUE(streets.allow("WXE"));
}

TEST(Restrictions, OnAOneWayThatRunsThroughTheViaSpareTheOtherHalf) {
  DrawnOsm osm{{"  N  ", "W X E", "  S  "}};
  osm.way("WX").way("XE").way("NXS", "oneway=yes");
  osm.restriction("restriction=no_left_turn", {"WX", "X", "NXS"});
  osm.restriction("restriction=no_u_turn", {"NXS", "X", "NXS"});
  const Streets streets = osm.restriction("restriction=no_left_turn", {"XE", "X", "NXS"}).import();
  EXPECT_TRUE(streets.allow("WXS"));
  EXPECT_TRUE(streets.allow("NXS"));
  EXPECT_FALSE(streets.allow("EXS"));
  EXPECT_EQ(streets.skipped("restrictions whose members cannot be driven in turn"), 2);
}

TEST(Restrictions, OnWaysThatEndAtTheViaGoByTheMembersWhateverTheTurnIsCalled) {
  EXPECT_FALSE(blocks().restriction("restriction=no_right_turn", {"EF", "F", "BF"}).import().allow("EFB"));
}

TEST(Restrictions, ViaWaysBindOnlyCarsThatCameAllTheWay) {
  const Streets streets = blocks().restriction("restriction=no_u_turn", {"BF", "FG", "CG"}).import();
  EXPECT_FALSE(streets.allow("BFGC"));
  for (const char* other : {"FGC", "EFGC", "BFGH", "CGFB"}) EXPECT_TRUE(streets.allow(other)) << other;
  EXPECT_EQ(streets.copies(), 1);
  EXPECT_TRUE(streets.network.segments[streets.find("FG").next()].has(map::Segment::kCopy));
}

TEST(Restrictions, ViaWaysBindACarThatStartsOnThemAndCanHaveComeNoOtherWay) {
  DrawnOsm osm{{"G A B C E H", "    F D    "}};
  osm.way("AB", "oneway=yes")
      .way("BC", "oneway=yes")
      .way("BF", "oneway=yes")
      .way("CD")
      .way("CE")
      .way("ED")
      .way("DF")
      .way("FA")
      .way("AG")
      .way("EH");
  const Streets streets = osm.restriction("restriction=no_right_turn", {"AB", "BC", "CD"}).import();
  EXPECT_EQ(streets.report.restrictions, 1);
  EXPECT_TRUE(streets.has("BC"));
  EXPECT_FALSE(streets.allow("ABCD"));
  EXPECT_FALSE(streets.allow("BCD"));
  EXPECT_TRUE(streets.allow("BCE"));
}

TEST(Restrictions, ViaWaysMayBeListedInAnyOrder) {
  EXPECT_FALSE(blocks().restriction("restriction=no_left_turn", {"AE", "FG", "EF", "CG"}).import().allow("AEFGC"));
}

TEST(Restrictions, AnOnlyViaWaysLeadsAllTheWay) {
  const Streets streets = blocks().restriction("restriction=only_left_turn", {"EF", "FG", "CG"}).import();
  EXPECT_TRUE(streets.allow("EFGC"));
  EXPECT_FALSE(streets.allow("EFB"));
  EXPECT_FALSE(streets.allow("EFGH"));
  EXPECT_TRUE(streets.allow("BFGH"));
}

TEST(Restrictions, ThatDoNotFitAreReportedAndBanNothing) {
  DrawnOsm osm = blocks();
  osm.restriction("restriction=only_left_turn", {"EF", "F", "XY"});
  osm.restriction("restriction=only_left_turn", {"EF", "F", "KL"});
  osm.restriction("restriction=only_left_turn", {"EF", "BF"});
  const Streets streets = osm.restriction("restriction=yield", {"EF", "F", "FG"}).import();
  EXPECT_TRUE(streets.allow("EFG"));
  EXPECT_EQ(streets.report.restrictions, 0);
  EXPECT_EQ(streets.report.skipped.size(), 4) << streets.report.text();
}

// A drive through `blocks()` that passes no junction twice.
std::string random_drive(size_t junctions, Random& random) {
  std::string drive{static_cast<char>('A' + random.below(12))};
  for (int tries = 0; drive.size() < junctions && tries < 100; ++tries) {
    const int from = drive.back() - 'A';
    const int to = static_cast<int>(random.below(12));
    const bool adjacent = std::abs(from % 4 - to % 4) + std::abs(from / 4 - to / 4) == 1;
    if (adjacent && drive.find('A' + to) == std::string::npos) drive.push_back('A' + to);
  }
  return drive;
}

std::vector<std::string> members_along(const std::string& drive) {
  std::vector<std::string> members;
  for (size_t i = 1; i < drive.size(); ++i) {
    members.push_back({std::min(drive[i - 1], drive[i]), std::max(drive[i - 1], drive[i])});
  }
  if (members.size() == 2) members.insert(members.begin() + 1, drive.substr(1, 1));
  return members;
}

TEST(Restrictions, ThatOverlapBanExactlyTheirPaths) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Random random{seed};
    DrawnOsm osm = blocks();
    std::vector<std::string> banned;
    while (banned.size() < 25) {
      const std::string drive = random_drive(3 + random.below(4), random);
      if (drive.size() >= 3) osm.restriction("restriction=no_entry", members_along(banned.emplace_back(drive)));
    }
    const Streets streets = osm.import();
    for (int trial = 0; trial < 500; ++trial) {
      const std::string drive = random_drive(2 + random.below(8), random);
      const auto breaks = [&](const std::string& ban) { return drive.find(ban) != std::string::npos; };
      ASSERT_EQ(streets.allow(drive), std::ranges::none_of(banned, breaks)) << drive << ", seed " << seed;
    }
  }
}

// The way round by P and Q is about two minutes longer than the shortcut from B to C.
DrawnOsm shortcut(std::string_view tags) {
  return DrawnOsm{{"A B X Y C D",  //
                   "    Z      ",  //
                   "", "", "  P     Q  "}}
      .way("AB")
      .way("BPQC")
      .way("CD")
      .way("BX", tags)
      .way("XY", tags)
      .way("YC", tags);
}

TEST(RatRuns, LocalRoadsCarryNoThroughTrafficButCanBeReachedAndLeft) {
  EXPECT_EQ(shortcut("").import().route('A', 'D'), "ABXYCD");
  for (const char* tags : {"access=destination", "highway=service", "access=private"}) {
    const Streets streets = shortcut(tags).import();
    EXPECT_EQ(streets.route('A', 'D'), "ABCD");
    EXPECT_EQ(streets.route('A', 'Y'), "ABXY");
    EXPECT_EQ(streets.route('X', 'D'), "XYCD");
    EXPECT_EQ(streets.turning_s("ABXY"), 0);
  }
}

TEST(RatRuns, AServiceRoadThatSavesMinutesIsAThroughRoadUnlessItsTagsSayOtherwise) {
  const auto route_with = [](std::string_view tags) {
    std::vector<std::string> rows(20);
    rows.front() = "A B C D";
    rows.back() = "  P Q  ";
    return DrawnOsm{rows}.way("AB").way("BPQ").way("QC").way("CD").way("BC", tags).import().route('A', 'D');
  };
  EXPECT_EQ(route_with("highway=service"), "ABCD");
  EXPECT_EQ(route_with("highway=service,service=driveway"), "ABCD");
  EXPECT_EQ(route_with("highway=service,service=parking_aisle"), "ABQCD");
  EXPECT_EQ(route_with("highway=service,access=destination"), "ABQCD");
}

TEST(RatRuns, AStreetBehindLocalRoadsIsReachedThroughThem) {
  const Streets streets = shortcut("highway=service").way("XZ").import();
  EXPECT_EQ(streets.route('A', 'Z'), "ABXZ");
  EXPECT_EQ(streets.route('Z', 'D'), "ZXYCD");
  EXPECT_EQ(streets.route('A', 'D'), "ABCD");
}

TEST(RatRuns, AreBlockedOnASmallIslandToo) {
  for (const char* tags : {"access=destination", "highway=service"}) {
    std::vector<std::string> objects = shortcut(tags).objects();
    for (int node = 1000; node < 2000; ++node) {
      objects.push_back(fmt::format("<node id='{}' lon='{}' lat='40'/>", node, node / 1e3));
      objects.push_back(fmt::format("<way id='{0}'><nd ref='{0}'/><nd ref='{1}'/><tag k='highway' v='primary'/></way>",
                                    node, node + 1));
    }
    Streets streets = import_bytes(DrawnOsm::xml(objects));
    EXPECT_FALSE(streets.allow("ABXYCD")) << tags;
    EXPECT_TRUE(streets.allow("ABXY")) << tags;
  }
}

TEST(PrivateRoads, AreNoShortcutToACarParkOrToADestinationOnlyStreet) {
  for (const char* tags : {"highway=service", "access=destination"}) {
    DrawnOsm osm{{"A B X Y C D", "", "", "", "  P     Q  "}};
    const Streets streets =
        osm.way("AB").way("BPQC").way("CD").way("BX", "access=private").way("XY", tags).way("YC", tags).import();
    EXPECT_FALSE(streets.allow("ABXY")) << tags;
    EXPECT_EQ(streets.route('A', 'Y'), "ABCY") << tags;
    EXPECT_EQ(streets.route('A', 'X'), "ABX") << tags;
  }
}

TEST(PrivateRoads, AreNoShortcutEvenFromAStreetThatLeadsNowhereElse) {
  DrawnOsm osm{{"A B X Y C D", "", "", "", "  P     Q  "}};
  osm.way("AB").way("BPQC").way("CD").way("BX", "oneway=yes").way("XY", "access=private,oneway=yes");
  const Streets streets = osm.way("YC", "oneway=yes").import();
  EXPECT_EQ(streets.route('A', 'D'), "ABCD");
  EXPECT_EQ(streets.route('A', 'Y'), "ABXY");
  EXPECT_TRUE(streets.allow("BXYCD"));
}

TEST(Gates, LetTripsInAndOutButNoneThrough) {
  for (const char* tags :
       {"barrier=gate,access=private", "barrier=lift_gate,motor_vehicle=destination", "barrier=gate,locked=yes"}) {
    EXPECT_EQ(shortcut("").node('X', tags).import().route('A', 'D'), "ABCD") << tags;
    const Streets estate = shortcut("").node('X', tags).node('Y', tags).way("XZ").way("ZY").import();
    EXPECT_EQ(estate.route('A', 'D'), "ABCD") << tags;
    EXPECT_EQ(estate.route('A', 'Z'), "ABXZ") << tags;
    EXPECT_EQ(estate.route('Z', 'D'), "ZYCD") << tags;
  }
}

TEST(RatRuns, AreNotOpenedByARestrictionViaThePublicStreetBeyond) {
  const auto town = [](std::string_view tags) {
    DrawnOsm osm{{"A B X Y C D E", "          F", "", "", "  P     Q  "}};
    return osm.way("AB").way("BPQC").way("CD").way("DE").way("DF").way("BX", tags).way("XY", tags).way("YC", tags);
  };
  for (const char* tags : {"access=private", "access=destination", "highway=service,service=parking_aisle",
                           "access:conditional=destination @ Mo"}) {
    const Streets streets =
        town(tags).restriction("restriction=no_right_turn", {"YC", "CD", "DF"}).import().at("2027-01-04 12:00");
    EXPECT_FALSE(streets.allow("ABXYCD")) << tags;
    EXPECT_EQ(streets.route('A', 'Y'), "ABXY") << tags;
    EXPECT_TRUE(streets.allow("XYCDE")) << tags;
    EXPECT_FALSE(streets.allow("XYCDF")) << tags;
  }
  DrawnOsm gated = town("").node('Y', "barrier=gate,locked=yes");
  EXPECT_FALSE(gated.restriction("restriction=no_right_turn", {"BX", "XY", "YC", "CD", "DF"}).import().allow("ABXYCD"));
}

TEST(RatRuns, ADrivewayNeedsNoCopies) {
  EXPECT_EQ(DrawnOsm({"A B C", "  D"}).way("ABC").way("BD", "highway=service").import().copies(), 0);
}

TEST(RatRuns, BlockingThemCutsNoPlaceOff) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const auto town = [seed](std::array<std::string_view, 6> kinds) {
      Random random{seed};
      DrawnOsm osm = blocks([&] { return kinds[random.below(kinds.size())]; });
      return osm.restriction("restriction=no_entry", {"BF", "FG", "CG"}).import();
    };
    const Streets open = town({"", "", "oneway=yes", "oneway=-1", "", "oneway=yes"});
    const Streets local = town({"", "", "oneway=yes", "oneway=-1", "highway=service", "highway=service,oneway=yes"});
    const Streets limited = town({"", "access=private", "oneway=yes", "oneway=-1",
                                  "access:conditional=destination @ Mo", "highway=service,oneway=yes"})
                                .at("2027-01-04 12:00");
    const Streets timed = town({"", "access:conditional=private @ Tu", "oneway=yes,access=destination", "oneway=-1",
                                "access:conditional=destination @ Mo", "oneway=yes"})
                              .at("2027-01-04 12:00");
    for (char from = 'A'; from <= 'L'; ++from) {
      for (char to = 'A'; to <= 'L'; ++to) {
        if (open.route(from, to).empty()) continue;
        ASSERT_NE(local.route(from, to), "") << from << to << ", seed " << seed;
        if (open.route(to, from).empty()) continue;
        ASSERT_NE(limited.route(from, to), "") << from << to << ", seed " << seed;
        ASSERT_NE(timed.route(from, to), "") << from << to << ", seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::import
