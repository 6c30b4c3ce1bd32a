// Two drivers take two parallel streets. A checkpoint tells nothing of who took which if swapping them changes no byte.
#include <gtest/gtest.h>

#include "map/geometry.h"
#include "traffic/match/shard.h"
#include "traffic/scene.h"

namespace kestrel::traffic {
namespace {

constexpr std::string_view kStreets = R"(
A-B-C-D-E
|
F-G-H-I-J
|
K-L-M-N-O)";
constexpr int kDrivenS = 60;

Fix fix_on(const test::Town& town, DriverHash driver, std::string_view street, double metres, int second) {
  const map::Position position = town.position(street.substr(metres / 200, 2), std::fmod(metres, 200) / 200);
  return {driver, Scene::kStartUnixMs + int64_t{1000} * second, map::pose_at(town.map(), position).place, 90, 10, 10};
}

// With `meet_s`, both are then heard once more on a third street.
bool tells_who_drove_where(const Serializer& serializer, int second, std::optional<int> meet_s = {}) {
  const auto bytes = [&](std::array<std::string_view, 2> streets) {
    Scene scene{kStreets, main_roads()};
    for (const DriverHash driver : {1, 2}) {
      for (int at = 0; at <= kDrivenS; at += 4)
        scene.upload(fix_on(scene.town(), driver, streets[driver - 1], 10 * at, at), at);
      if (meet_s) scene.upload(fix_on(scene.town(), driver, "KLMNO", 100, *meet_s), *meet_s);
    }
    scene.run_until(second);
    Serializer saved = serializer;
    saved(scene.traffic());
    return saved.bytes();
  };
  return bytes({"ABCDE", "FGHIJ"}) != bytes({"FGHIJ", "ABCDE"});
}

TEST(Privacy, ACheckpointDoesNotTellByWhichRoadsADriverCame) {
  EXPECT_TRUE(tells_who_drove_where(Serializer::saving_unredacted(), 150, 145));
  EXPECT_FALSE(tells_who_drove_where(Serializer::saving(), 150, 145));
}

// The test above shows that these two pasts leave the same bytes on disk. So no owner that starts from the disk can
// match a steady one after both. See journal/followers.md.
TEST(Privacy, YetWhatASteadyOwnerLearnsDependsOnWhoDroveWhere) {
  const auto lone_roads = [](std::array<std::string_view, 2> streets) {
    Scene scene{kStreets, main_roads()};
    for (const DriverHash driver : {1, 2}) {
      for (int at = 0; at <= kDrivenS; at += 4)
        scene.upload(fix_on(scene.town(), driver, streets[driver - 1], 10 * at, at), at);
      scene.upload(fix_on(scene.town(), driver, "KLMNO", 100, 145), 145);
    }
    for (int at = 0; at <= kDrivenS; at += 4)
      scene.upload(fix_on(scene.town(), 1, "ABCDE", 10 * at, 220 + at), 220 + at);
    scene.run_until(290);
    // The week trusts a road less if one driver made all of its passages.
    ptrdiff_t lone = 0;
    for (const Estimate estimate = scene.traffic().estimate(); const history::Lesson& lesson : estimate.lessons)
      lone += std::ranges::count(lesson.roads, 1U, &history::Lesson::Road::is_lone);
    return lone;
  };
  EXPECT_GT(lone_roads({"ABCDE", "FGHIJ"}), lone_roads({"FGHIJ", "ABCDE"}));
}

TEST(Privacy, NorItsLastFixAfterEightMinutesThoughTheFeedIsDown) {
  EXPECT_TRUE(tells_who_drove_where(Serializer::saving(), kDrivenS + 470));
  EXPECT_FALSE(tells_who_drove_where(Serializer::saving(), kDrivenS + 485));
  EXPECT_TRUE(tells_who_drove_where(Serializer::saving_unredacted(), kDrivenS + 485));
}

TEST(Privacy, NorTheLastLegOfADriverWhoHasFallenSilent) {
  const test::Town town{kStreets, main_roads()};
  const PieceGraph graph{town.map(), RegionId{0}};
  const Stamp last = stamp_from_ms(Scene::kStartUnixMs) + 1s * kDrivenS;
  Shard shard{graph, false};
  // It ends just past D, so that its passage of CD is still held back.
  for (int at = 0; at <= kDrivenS; at += 4) {
    const Fix fix = fix_on(town, 1, "ABCDE", 4 + 10 * at, at);
    shard.add(fix, fix.unix_ms, Use::kEvidence);
  }
  shard.advance(last);
  for (const int64_t silent_ms : {10'000, 16'000}) {
    Serializer saved = Serializer::saving();
    shard.serialize(saved, last + 1ms * silent_ms);
    Serializer loading = Serializer::loading(saved.bytes());
    Shard loaded{graph, false};
    loaded.serialize(loading, {});
    Whereabouts way;
    loaded.list_whereabouts(last, way);
    EXPECT_EQ(std::ranges::count(way, std::pair{town.segment("CD"), DriverTag{1}}), silent_ms == 10'000 ? 1 : 0);
  }
}

}  // namespace
}  // namespace kestrel::traffic
