#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "map/geometry.h"
#include "support/maps.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {
namespace {

constexpr int64_t kStartMs = 1'800'000'000'000;
constexpr int kEveryS = 4;

// Cars that turn at random on a grid of 100 m blocks, and crawl in half of it after a minute.
class Cars {
 public:
  explicit Cars(const map::Map& map) : map_(map), positions_(1500) {
    for (map::Position& position : positions_) position = {SegmentId{random_.below(map.segments().size())}, 0};
  }

  std::vector<Fix> drive_until(int second) {
    std::vector<Fix> fixes;
    for (map::Position& position : positions_) {
      const float m_s = second > 60 && position.segment.value < map_.segments().size() / 2 ? 1 : 10;
      const int offset = position.offset + static_cast<int>(m_s * kEveryS * map::Position::kEnd / 100);
      if (offset > map::Position::kEnd) {
        const auto turns = map_.turns(position.segment);
        position.segment = turns[random_.below(turns.size())].to;
      }
      position.offset = static_cast<uint16_t>(offset);
      const map::Pose pose = map::pose_at(map_, position);
      fixes.push_back(
          {fixes.size() + 1, kStartMs + int64_t{1000} * second, pose.place, static_cast<float>(pose.heading), m_s, 5});
    }
    return fixes;
  }

 private:
  const map::Map& map_;
  Random random_{1};
  std::vector<map::Position> positions_;
};

TEST(Threads, ATownWithJamsGivesTheSameEstimatesHoweverItsWorkIsShared) {
  const map::Map map = test::make_map(test::grid_network(20, 20));
  Cars cars{map};
  RegionTraffic alone{map, RegionId{0}, {}};
  RegionTraffic shared{map, RegionId{0}, {.threads = 5, .plain_threads = true}};
  Estimate expected;
  for (int second = kEveryS; second <= 160; second += kEveryS) {
    const std::vector<Fix> fixes = cars.drive_until(second);
    for (RegionTraffic* traffic : {&alone, &shared}) {
      traffic->add(fixes, fixes[0].unix_ms);
      traffic->advance(fixes[0].unix_ms);
    }
    expected = alone.estimate();
    const Estimate got = shared.estimate();
    ASSERT_TRUE(got.speeds == expected.speeds && got.waits == expected.waits && got.evidence == expected.evidence &&
                got.spells == expected.spells && got.gates == expected.gates && got.places == expected.places)
        << "second " << second;
  }
  EXPECT_GT(std::ranges::count(expected.evidence, kJamEvidence), 100);
}

}  // namespace
}  // namespace kestrel::traffic
