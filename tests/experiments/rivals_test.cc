// The overlay's rivals against Dijkstra, on seeded random maps.
#include <gtest/gtest.h>

#include "base/random.h"
#include "experiments/cch/cch.h"
#include "experiments/crp/crp.h"
#include "overlay/dijkstra.h"
#include "support/maps.h"

namespace kestrel::experiments {
namespace {

using Positions = std::vector<map::Position>;

test::Weights random_weights(const map::Map& map, Random& random) {
  const uint32_t most_ms = random.chance(0.3) ? 2 : 300'000;
  const double closed_share = random.chance(0.5) ? 0 : 0.1;
  test::Weights weights(map.segments().size());
  for (map::Weight& weight : weights) {
    weight.bits = (1 + random.below(most_ms)) | (random.chance(closed_share) ? map::Weight::kClosedBit : 0);
  }
  return weights;
}

// Up to three positions each. Half the time they crowd on a few segments, so that sources and targets share some.
std::vector<Positions> random_points(const map::Map& map, size_t count, Random& random) {
  const size_t segments = map.segments().size();
  const size_t first = random.below(segments), spread = random.chance(0.5) ? 6 : segments;
  std::vector<Positions> points(count);
  for (Positions& point : points) {
    point.resize(random.below(4));
    for (map::Position& at : point) {
      at = {SegmentId{(first + random.below(spread)) % segments}, static_cast<uint16_t>(random.below(65536))};
    }
  }
  return points;
}

void check_call(Rival& rival, const map::Map& map, const test::Weights& weights, std::span<const Positions> points) {
  std::vector<End> ends;
  std::vector<uint32_t> expected;
  for (const Positions& point : points) {
    End& end = ends.emplace_back(End{point});
    if (!point.empty()) end.place = map.junction(map.segment(point.front().segment).tail);
    expected.push_back(test::Dijkstra{map, weights, point}.time_to(points.back()));
  }
  expected.pop_back();
  ASSERT_EQ(rival.times_to(std::span{ends}.first(expected.size()), ends.back()), expected);
}

void check_on_random_maps(const std::function<std::unique_ptr<Rival>(const map::Map&)>& make) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const map::Map map = seed % 20 == 0 ? test::make_map(test::grid_network(24, 24)) : test::random_map(seed, 400);
    if (map.segments().empty()) continue;
    const std::unique_ptr<Rival> rival = make(map);
    Random random{seed};
    for (int snapshot = 0; snapshot < 2; ++snapshot) {
      const test::Weights weights = random_weights(map, random);
      rival->customize(std::span{weights});
      for (int call = 0; call < 20; ++call) {
        ASSERT_NO_FATAL_FAILURE(check_call(*rival, map, weights, random_points(map, call % 2 == 0 ? 2 : 9, random)));
      }
    }
  }
}

TEST(Rivals, ContractionHierarchyEqualsDijkstra) { check_on_random_maps(make_cch); }

TEST(Rivals, MultilevelOverlayEqualsDijkstra) {
  check_on_random_maps([](const map::Map& map) { return make_crp(map, std::array{4U, 32U, 128U}); });
}

}  // namespace
}  // namespace kestrel::experiments
