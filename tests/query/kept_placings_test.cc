// The twin is placing with nothing kept.
#include "query/kept_placings.h"

#include <future>

#include "base/random.h"
#include "query/closures.h"
#include "support/maps.h"

namespace kestrel::query {
namespace {

// Each of a few places has several pins, which differ in one way.
std::vector<map::Pin> pins_on(const map::Map& map, Random& random) {
  std::vector<map::Pin> pins;
  for (int place = 0; place < 200; ++place) {
    const auto offset = static_cast<uint16_t>(random.below(random.chance(0.5) ? 65536 : 1000));
    const map::Position at{SegmentId{random.below(map.segments().size())}, offset};
    map::Pin pin{Plane{map::place_at(map, at)}.to_coordinate({3 * random.normal(), 3 * random.normal()})};
    pins.push_back(pin);
    pins.emplace_back(pin).curb = true;
    pins.emplace_back(pin).radius_m = 2;
    pins.emplace_back(pin).rule = &map::kFirstSnapRule;
    pins.emplace_back(pin).heading = random.uniform(0, 360);
    pins.emplace_back(pin).road = at;
  }
  return pins;
}

// Returns the share of pins that were found.
double place_again_and_again(KeptPlacings& kept, uint64_t map_seed, uint64_t seed) {
  constexpr size_t kCalls = 400, kPins = 80;
  const map::Map map = test::random_map(map_seed, 150);
  Random random{map_seed};
  const std::vector<map::Pin> pool = pins_on(map, random);
  std::vector<SegmentId> closed;
  for (const SegmentId id : map.segments()) {
    if (Random{map_seed, map.original_of(id).value}.chance(0.1)) closed.push_back(id);
  }
  const Closures none{map, {}}, some{map, closed};
  const std::array<const map::MapBarriers*, 3> barriers{nullptr, &none.costs().barriers, &some.costs().barriers};
  random = Random{seed};
  KeptPlacings::Luck luck;
  size_t found = 0;
  for (size_t call = 0; call < kCalls; ++call) {
    std::array<map::Pin, kPins> pins;
    std::array<map::Snap, kPins> snaps;
    std::array<map::Snapping, kPins> all;
    for (size_t i = 0; i < kPins; ++i) {
      pins[i] = pool[random.below(pool.size())];
      pins[i].starts_under = barriers[random.below(barriers.size())];
      all[i] = {&pins[i], &snaps[i]};
    }
    found += kept.snap_each(map, all, luck);
    for (size_t i = 0; i < kPins; ++i) {
      const map::Snap twin = map::snap(map, pins[i]);
      EXPECT_TRUE(std::ranges::equal(snaps[i].positions(), twin.positions())) << map_seed << ", " << call;
      EXPECT_TRUE(!twin.placed() || (snaps[i].place == twin.place && snaps[i].distance_m == twin.distance_m));
    }
  }
  return static_cast<double>(found) / (kCalls * kPins);
}

TEST(KeptPlacings, ChangeNoPlacingWhateverTheMapTheRoleAndTheClosures) {
  KeptPlacings kept{16};
  for (uint64_t seed = 1; seed <= 6; ++seed) EXPECT_GT(place_again_and_again(kept, seed, seed), 0.4) << seed;
}

TEST(KeptPlacings, CallsKeepToTheSampleUntilAnotherThreadHasTakenTheTablesPages) {
  KeptPlacings kept{16};
  for (int times = 0; times < 2; ++times) kept.take_pages_if_wanted();
  EXPECT_LT(place_again_and_again(kept, 1, 1), 0.1);
  kept.take_pages_if_wanted();
  EXPECT_GT(place_again_and_again(kept, 1, 2), 0.4);
}

TEST(KeptPlacings, ChangeNoPlacingWhileThreadsOverwriteEachOthers) {
  KeptPlacings kept{11};
  std::vector<std::future<double>> shares;
  for (uint64_t seed = 1; seed <= 3; ++seed)
    shares.push_back(std::async(std::launch::async, place_again_and_again, std::ref(kept), 1, seed));
  for (std::future<double>& share : shares) EXPECT_GT(share.get(), 0.1);
}

TEST(KeptPlacings, AreOnlySampledWhileNoPinComesAgain) {
  const map::Map map = test::random_map(1, 150);
  KeptPlacings kept{16};
  KeptPlacings::Luck luck{1};
  Random random{1};
  for (int call = 0; call < 20; ++call) {
    const std::vector<map::Pin> pins = pins_on(map, random);
    std::vector<map::Snap> snaps(pins.size());
    std::vector<map::Snapping> all(pins.size());
    for (size_t i = 0; i < pins.size(); ++i) all[i] = {&pins[i], &snaps[i]};
    EXPECT_EQ(kept.snap_each(map, all, luck), 0);
  }
  EXPECT_FALSE(luck.is_good());
}

}  // namespace
}  // namespace kestrel::query
