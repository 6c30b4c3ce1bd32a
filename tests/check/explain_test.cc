#include "tools/check/explain.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "support/maps.h"
#include "support/town.h"
#include "tools/check/placing.h"

namespace kestrel::check {
namespace {

v1::Point point_at(Coordinate place) {
  v1::Point point;
  point.set_lon(place.lon());
  point.set_lat(place.lat());
  return point;
}

TEST(Explain, ShowsEachRoadWithItsSpeedAndTime) {
  const test::Town town{"A-1-B-C-2-D"};
  snapshot::Archived archived{{town.map(), snapshot::AllSpeeds(6, map::Speed::from_kmh(36))}};
  archived.speeds[town.segment("BC")] = map::Speed::from_kmh(6);

  const auto explanation = explain(archived, point_at(town.place('1')), point_at(town.place('2'))).value();

  EXPECT_NEAR(explanation.duration_ms(), 80'000, 5);
  ASSERT_EQ(explanation.steps_size(), 3);
  EXPECT_THAT(explanation_text(explanation), testing::ContainsRegex("60.000 +100.0 +6 +36 "));
}

TEST(Explain, NamesCannotCommandTheTerminal) {
  pb::Explanation explanation;
  explanation.add_overrides("a\x1b[2J\nb");
  explanation.add_steps()->set_name("Stra\u00dfe\u009b1m");
  EXPECT_THAT(explanation_text(explanation), testing::HasSubstr("a\\x1b[2J\\x0ab\n"));
  EXPECT_THAT(explanation_text(explanation), testing::EndsWith("Stra\u00dfe\\x9b1m\n"));
}

TEST(Explain, ItsStepsAddUpToTheAnswer) {
  int answers = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Random random{seed};
    snapshot::Archived archived{test::random_map(seed)};
    const map::Map& map = archived.map;
    while (archived.speeds.size() < map.segments().size()) {
      archived.speeds.push_back(random.chance(0.05) ? map::Speed::closed()
                                                    : map::Speed::from_kmh(random.uniform(1, 99)));
    }
    const Arrivals arrivals{map};
    const auto any_point = [&] {
      const Plane plane{map.junction(map.junctions()[random.below(map.junctions().size())])};
      return point_at(plane.to_coordinate({random.uniform(-40, 40), random.uniform(-40, 40)}));
    };
    for (int trip = 0; trip < 30; ++trip) {
      const v1::Point from = any_point();
      const v1::Point to = any_point();
      const int64_t time_ms =
          Dijkstra{arrivals}.time_ms([&](SegmentId id) { return map.weight(id, archived.speeds[id]); },
                                     departures_at(map, from), arrivals_at(map, to));
      const Result<pb::Explanation> explanation = explain(archived, from, to);
      EXPECT_EQ(explanation ? explanation->duration_ms() : kNoAnswer, time_ms) << "seed " << seed;
      answers += explanation ? 1 : 0;
    }
  }
  EXPECT_GT(answers, 300);
}

}  // namespace
}  // namespace kestrel::check
