#include "traffic/match/trip_meter.h"

#include <gtest/gtest.h>

#include "support/town.h"

namespace kestrel::traffic {
namespace {

class TripMeterTest : public testing::Test {
 protected:
  // Ten seconds along one segment, which is 100 m long.
  void drive(std::string_view segment, float from_m, float to_m) {
    const match::PieceId piece = graph_.spot_at({town_.segment(segment), 0}).piece;
    Leg leg{{.path = {{piece, from_m}, {piece, to_m}, {}, to_m - from_m},
             .elapsed_s = 10,
             .from_m_s = -1,
             .to_m_s = -1,
             .error_m = 5,
             .jitter_m = 5}};
    leg.lately_m_s = 9;
    leg.last_end = std::exchange(last_end_, leg.path.to);
    meter_.add(graph_, leg, {}, passages_);
  }
  const std::vector<Passage>& passages() const { return passages_; }

 private:
  test::Town town_{"A-B-C"};
  PieceGraph graph_{town_.map(), RegionId{0}};
  TripMeter meter_;
  Spot last_end_;
  std::vector<Passage> passages_;
};

TEST_F(TripMeterTest, KeepsAPassageWhoseEndFallsBetweenTwoLegs) {
  drive("AB", 10, 96);
  drive("BC", 1, 90);
  ASSERT_EQ(passages().size(), 1);
  EXPECT_TRUE(passages()[0].left);
  EXPECT_NEAR(passages()[0].driven_m, 90, 0.1);
  EXPECT_NEAR(passages()[0].moving_s, 10, 0.5);
}

TEST_F(TripMeterTest, DropsAPassageIfTheCarWasFarFromItsEnd) {
  drive("AB", 10, 60);
  drive("BC", 1, 90);
  EXPECT_TRUE(passages().empty());
}

TEST_F(TripMeterTest, DropsAPassageIfTheCarWasGoingTheOtherWay) {
  drive("AB", 10, 96);
  drive("BA", 1, 90);
  EXPECT_TRUE(passages().empty());
}

}  // namespace
}  // namespace kestrel::traffic
