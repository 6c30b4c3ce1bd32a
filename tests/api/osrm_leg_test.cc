#include <gmock/gmock.h>

#include "directions/leg.h"
#include "support/town.h"

namespace kestrel::directions {
namespace {

class OsrmLeg : public testing::Test {
 protected:
  // Each segment takes 1 s, whatever part of it is driven.
  void add_leg(const std::vector<std::string>& names, double from, double to) {
    v1::Leg& leg = *route.add_legs();
    leg.mutable_start()->set_offset(town.position(names.front(), from).offset);
    leg.mutable_end()->set_offset(town.position(names.back(), to).offset);
    leg.set_segment_count(names.size());
    for (const std::string& name : names) {
      route.add_segments(town.segment(name).value);
      route.add_segment_times_ms(1000);
    }
  }

  // The nodes of all legs as one, which must take as long as they do.
  std::string nodes() const {
    Leg whole;
    for (const Leg& leg : legs_of(town.map(), route)) extend(town.map(), whole, leg);
    std::string nodes(1, static_cast<char>(whole[0].pieces[0].from_node));
    int time_ms = 0;
    for (const Drive& drive : whole) {
      time_ms += static_cast<int>(drive.driving_ms + drive.turn_ms);
      for (const Piece& piece : drive.pieces) nodes += static_cast<char>(piece.to_node);
    }
    EXPECT_EQ(time_ms, 1000 * route.segments_size());
    return nodes;
  }

  // B and E are 4 m apart.
  test::Town town{R"(
    A-B-C
      |
    D-E-F)",
                  {.row_m = 2, .u_turn_ms = 0}};
  v1::RouteResponse route;
};

TEST_F(OsrmLeg, KeepsTheWaitAtTheJunctionWhereItStarts) {
  add_leg({"AB", "BC"}, 1, 0.5);
  EXPECT_EQ(nodes(), "BC");
}

TEST_F(OsrmLeg, APointThatIsPassedThroughRepeatsNoNode) {
  add_leg({"AB"}, 0.2, 0.5);
  add_leg({"AB", "BC"}, 0.5, 0.5);
  EXPECT_EQ(nodes(), "ABC");
}

TEST_F(OsrmLeg, ALegOfNoLengthAddsNoNode) {
  add_leg({"BA"}, 0, 0);
  add_leg({"BC"}, 0, 1);
  add_leg({"CB"}, 0, 0);
  add_leg({"CB"}, 0, 0.5);
  EXPECT_EQ(nodes(), "BCB");
}

TEST_F(OsrmLeg, NoNodeIsLeftOutWhereJunctionsCountAsOne) {
  add_leg({"AB"}, 0.5, 1);
  add_leg({"EF"}, 0, 0.5);
  EXPECT_EQ(nodes(), "ABEF");
}

}  // namespace
}  // namespace kestrel::directions
