#include <gtest/gtest.h>

#include "map/geometry.h"
#include "support/maps.h"
#include "traffic/scene.h"

namespace kestrel::traffic {
namespace {

constexpr std::string_view kBlocks = R"(
  A---B---C---D
  |   |   |   |
  E---F---G---H
  |   |   |   |
  I---J---K---L)";

TEST(Matching, FollowsCarsRoundCornersAtAnyInterval) {
  for (const double every_s : {1, 4, 15, 30}) {
    for (const bool has_sensors : {true, false}) {
      Scene scene{kBlocks};
      scene.add_stream({.route = "ABFGKLHDCBAEIJKGC", .every_s = every_s, .has_sensors = has_sensors}, 20, 3);
      scene.run_until(400);
      EXPECT_GT(scene.share_right(), has_sensors ? 0.97 : 0.85) << every_s << " s, sensors " << has_sensors;
    }
  }
}

TEST(Matching, KeepsToTheRightCarriagewayWhenErrorExceedsTheirDistance) {
  Scene scene{R"(
    A----->-----B----->-----C
    |                       |
    D-----<-----E-----<-----F)",
              {.row_m = 8}};
  scene.add_stream({.route = "ABC", .error_m = 20, .has_sensors = false}, 30, 2);
  scene.run_until(200);
  EXPECT_GT(scene.share_right(), 0.85);
}

TEST(Matching, StaysOnAFlyover) {
  Scene scene{R"(
        C
        |
    A---+---B
        |
        D)"};
  scene.add_stream({.route = "AB", .every_s = 1, .error_m = 8}, 20, 2);
  scene.run_until(100);
  EXPECT_GT(scene.share_right(), 0.99);
}

TEST(Matching, FollowsABannedTurnThatACarReallyTakes) {
  Scene scene{kBlocks, {.banned = {"ABF"}}};
  scene.add_stream({.route = "ABFG"}, 20, 2);
  scene.run_until(120);
  EXPECT_GT(scene.share_right(), 0.95);
}

TEST(Matching, PassesOverJumpsAndFixesAtNullIsland) {
  Scene scene{kBlocks};
  scene.add({.route = "ABCDHGFEIJKL", .driver = 1});
  for (int second = 10; second < 150; second += 20) {
    const Coordinate wild = second % 40 == 10 ? Coordinate{0, 0} : scene.town().place(second < 90 ? 'I' : 'D');
    scene.upload({.driver = 1, .unix_ms = Scene::kStartUnixMs + second * 1000, .place = wild}, second);
  }
  scene.run_until(240);
  EXPECT_GT(scene.share_right(), 0.97);
  EXPECT_EQ(scene.traffic().counts().unmatched, 7);
}

TEST(Matching, RepeatedUploadsChangeNothing) {
  Scene once{kBlocks};
  Scene twice{kBlocks};
  for (Scene* scene : {&once, &twice}) scene->add_stream({.route = "ABCDHG", .phases = {{6}}}, 10, 5);
  const std::multimap<double, Fix> uploads = twice.uploads();
  for (const auto& [at_s, fix] : uploads) twice.upload(fix, at_s + (fix.driver % 2 == 0 ? 0 : 9));
  once.run_until(240);
  twice.run_until(240);
  EXPECT_EQ(once.estimate().speeds, twice.estimate().speeds);
  EXPECT_EQ(once.estimate().evidence, twice.estimate().evidence);
  EXPECT_EQ(twice.traffic().counts().stale, uploads.size());
}

TEST(Matching, SortsAnUploadThatIsOutOfOrder) {
  Scene scene{kBlocks};
  scene.add({.route = "ABCDHG"});
  const std::multimap<double, Fix> uploads = std::exchange(scene.uploads(), {});
  for (const auto& [at_s, fix] : uploads) scene.upload(fix, 100 - at_s / 1000);
  scene.run_until(110);
  EXPECT_GT(scene.share_right(), 0.95);
}

// Until then its fixes cannot be told from old ones that are sent again.
TEST(Matching, RecoversOnceAClockThatWasPutBackHasPassedItsNewestFix) {
  Scene scene{kBlocks};
  scene.add({.route = "ABCD", .clock_ahead_s = 300, .driver = 1});
  scene.add({.route = "DHGF", .start_s = 360, .driver = 1});
  scene.run_until(430);
  EXPECT_GT(scene.share_right(), 0.95);
}

TEST(Matching, DecidesAtOnceAndForgetsSilentDrivers) {
  Scene scene{kBlocks};
  scene.add_stream({.route = "ABFGKL", .error_m = 30, .has_sensors = false}, 30, 1);
  const size_t sent = scene.uploads().size();
  scene.run_until(60);
  const Counts counts = scene.traffic().counts();
  EXPECT_EQ(sent - scene.uploads().size(), counts.matched + counts.unmatched + counts.stale);
  EXPECT_EQ(counts.tracks, 30);
  scene.run_until(400);
  EXPECT_EQ(scene.traffic().counts().tracks, 0);
}

TEST(Matching, GivesTheSameSpeedsOnAnyNumberOfThreads) {
  Scene one{kBlocks, {}, 1};
  Scene four{kBlocks, {}, 4};
  for (Scene* scene : {&one, &four}) {
    // All in one upload, which is big enough to be shared out.
    scene->add_stream({.route = "ABFGKLH", .phases = {{7}}, .error_m = 15}, 4000, 0.0125);
    for (const auto& [at_s, fix] : std::exchange(scene->uploads(), {})) scene->upload(fix, 200);
    scene->run_until(210);
  }
  EXPECT_EQ(one.estimate().speeds, four.estimate().speeds);
  EXPECT_EQ(one.estimate().evidence, four.estimate().evidence);
}

TEST(Matching, ReportsALateFeedAndIgnoresClocksThatRunAhead) {
  Scene scene{kBlocks};
  EXPECT_EQ(to_ms(scene.traffic().places().times().newest), 0);
  scene.add_stream({.route = "ABCDHGFE", .upload_delay_s = 60}, 10, 1);
  scene.add_stream({.route = "ABCDHGFE", .start_s = 60, .clock_ahead_s = 3600}, 2, 1);
  scene.run_until(120);
  const int64_t newest_unix_ms = to_ms(scene.traffic().places().times().newest);
  EXPECT_NEAR(static_cast<double>(newest_unix_ms - Scene::kStartUnixMs), 55'000, 6'000);
}

// Loops, copies, islands, extreme speeds and tiny regions, under drivers who hop about at random.
TEST(Matching, SurvivesNonsenseOnNastyMaps) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    const RegionId region{random.below(map.regions().size())};
    const IdRange<SegmentId> segments = map.region(region).segments;
    RegionTraffic traffic{map, region, {}};
    int64_t now_unix_ms = Scene::kStartUnixMs;
    for (int round = 0; round < 60; ++round) {
      now_unix_ms += std::llround(random.uniform(-2'000, 20'000));
      std::vector<Fix> fixes(30);
      for (Fix& fix : fixes) {
        const map::Position position{SegmentId{random.below(map.segments().size())}, static_cast<uint16_t>(random())};
        const auto any = [&](double most) { return static_cast<float>(random.uniform(-most, most)); };
        fix = {random.below(20),
               now_unix_ms + std::llround(any(9'000)),
               map::pose_at(map, position).place,
               any(360),
               any(60),
               any(500)};
      }
      traffic.add(fixes, now_unix_ms);
      traffic.advance(now_unix_ms);
      const Estimate estimate = traffic.estimate();
      ASSERT_EQ(estimate.speeds.size(), segments.size());
      for (const SegmentId id : segments) {
        const map::Speed speed = estimate.speeds[segments.index_of(id)];
        ASSERT_FALSE(speed.is_closed()) << "seed " << seed;
        ASSERT_EQ(speed, estimate.speeds[segments.index_of(map.original_of(id))]) << "seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::traffic
