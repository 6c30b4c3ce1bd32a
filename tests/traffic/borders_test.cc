// A straight road of eight blocks of 200 m that lies in several regions, each with an owner of its own.
#include <gtest/gtest.h>

#include "traffic/scene.h"

namespace kestrel::traffic {
namespace {

constexpr std::string_view kRoute = "ABCDEFGHI";

test::TownOptions small_regions() {
  test::TownOptions options = main_roads();
  options.build.region_segments = 8;
  return options;
}

class Borders : public testing::Test {
 protected:
  // How far along the road the first junction is at which it enters another region.
  double border_m() const {
    size_t block = 1;
    while (map_.region_of(segment(block)) == map_.region_of(segment(block - 1))) ++block;
    return 200.0 * static_cast<double>(block);
  }

  // Three cars drive in and stand 25 m apart, the first at that place.
  void halt_at(double at_m) {
    for (int car = 0; car < 3; ++car)
      scene_.add({std::string{kRoute}, 6.0 * car, {{15, (at_m - 25 * car) / 15}, {0, 600}}});
  }

  double delay_after_s(int seconds) {
    double delay_s = 0;
    for (const RegionId region : map_.regions()) {
      const Estimate estimate = run(region, seconds);
      const IdRange<SegmentId> own = map_.region(region).segments;
      for (size_t block = 0; block + 1 < kRoute.size(); ++block) {
        if (own.contains(segment(block)))
          delay_s += 200 * 3.6 / estimate.speeds[own.index_of(segment(block))].kmh() - 200.0 / 15;
      }
    }
    return delay_s;
  }

 private:
  SegmentId segment(size_t block) const { return scene_.town().segment(kRoute.substr(block, 2)); }

  Estimate run(RegionId region, int seconds) {
    RegionTraffic traffic{map_, region, {}};
    Estimate estimate;
    auto upload = scene_.uploads().begin();
    for (int second = 5; second <= seconds; second += 5) {
      const int64_t unix_ms = Scene::kStartUnixMs + int64_t{1000} * second;
      for (; upload != scene_.uploads().end() && upload->first <= second; ++upload)
        traffic.add({&upload->second, 1}, unix_ms);
      traffic.advance(unix_ms);
      estimate = traffic.estimate();
    }
    return estimate;
  }

  Scene scene_{"A-B-C-D-E-F-G-H-I", small_regions()};
  map::Map map_ = scene_.town().map();
};

TEST_F(Borders, AShortStandstillShowsBeforeOne) {
  halt_at(border_m() - 15);
  EXPECT_GT(delay_after_s(400), 300);
}

TEST_F(Borders, AShortStandstillShowsAcrossOne) {
  halt_at(border_m() + 15);
  EXPECT_LT(delay_after_s(30), 30);
  EXPECT_GT(delay_after_s(400), 300);
  halt_at(border_m() - 60);
  EXPECT_GT(delay_after_s(400), 300) << "with three more cars on one side";
}

}  // namespace
}  // namespace kestrel::traffic
