#include "traffic/estimate/held_jams.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

TEST(HeldJams, ARestoredJamKeepsItsAgeWhileItOnlyFades) {
  Street street{kMain};
  const map::Map& map = street.town().map();
  const size_t segments = map.region(RegionId{0}).segments.size();
  Places places{map, RegionId{0}};
  HeldJams held{map, RegionId{0}, places};
  Estimate estimate;
  estimate.speeds.assign(segments, map::Speed::from_kmh(3));
  estimate.waits.resize(segments);
  estimate.evidence.resize(segments);
  estimate.evidence[0] = kJamEvidence;
  places.note_jams({{held.square_of(0), 40}});
  held.restore(estimate, 1000);

  held.apply(std::array{Jams::Jammed{.index = 0}}, 1005, estimate);

  EXPECT_THAT(held.ages_s(1005), testing::Contains(testing::Pair(held.square_of(0), 45)));
}

}  // namespace
}  // namespace kestrel::traffic
