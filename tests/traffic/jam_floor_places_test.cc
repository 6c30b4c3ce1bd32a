// The guarantee of docs/promises.md at random places of whole maps. The oracle knows where each car truly was, and
// shares no code with the floor.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/random.h"
#include "import/read_osm.h"
#include "map/geometry.h"
#include "map/placing/snap.h"
#include "support/maps.h"
#include "support/network_builder.h"
#include "support/temp_dir.h"
#include "tools/generate/generate.h"
#include "traffic/map_traffic.h"
#include "traffic/seeds.h"

namespace kestrel::traffic {
namespace {

constexpr int64_t kPlaceStartMs = 1'800'000'000'000;

// Segments that a car drives in order.
class Drive {
 public:
  // Takes random turns from a segment on, and ends at that length or where it could only turn back or cross itself.
  Drive(const map::Map& map, SegmentId first, double length_m, Random& random, const std::set<SegmentId>& shut = {})
      : map_(&map) {
    std::set<JunctionId> seen{map.segment(first).tail};
    for (std::vector<SegmentId> choices{first}; starts_m_.back() < length_m;) {
      std::erase_if(choices, [&](SegmentId id) {
        const map::Segment& segment = map.segment(id);
        return seen.contains(segment.head) || shut.contains(map.original_of(id)) ||
               segment.has(map::Segment::kTunnel) || segment.road_class == map::RoadClass::kFerry;
      });
      if (choices.empty()) return;
      const SegmentId id = choices[random.below(choices.size())];
      segments_.push_back(map.original_of(id));
      starts_m_.push_back(starts_m_.back() + map.segment(id).length_cm / 100.0);
      seen.insert(map.segment(id).head);
      choices.clear();
      for (const map::Turn& turn : map.turns(id)) choices.push_back(turn.to);
    }
  }

  double length_m() const { return starts_m_.back(); }
  map::Position at(double at_m) const {
    const size_t step = step_at(at_m);
    const double share = (at_m - starts_m_[step]) / (starts_m_[step + 1] - starts_m_[step]);
    return {segments_[step], static_cast<uint16_t>(std::clamp(share, 0.0, 1.0) * map::Position::kEnd)};
  }
  double free_m_s(double at_m) const { return map_->segment(at(at_m).segment).free_flow.kmh() / 3.6; }
  std::span<const SegmentId> between(double from_m, double to_m) const {
    return std::span{segments_}.subspan(step_at(from_m), step_at(to_m) - step_at(from_m) + 1);
  }

 private:
  size_t step_at(double at_m) const {
    return std::upper_bound(starts_m_.begin() + 1, starts_m_.end() - 1, at_m) - starts_m_.begin() - 1;
  }

  const map::Map* map_;
  std::vector<SegmentId> segments_;
  std::vector<double> starts_m_{0};
};

// Three cars drive up one after another, and stand or creep within 200 m. Other cars drive all around them, and between
// them, but past none.
class PlainJam {
 public:
  static constexpr double kLastFromM = 400;

  PlainJam(const map::Map& map, Random random) : map_(map), random_(random), way_(draw_way()) {
    first_m_ = last_m_ + (random_.chance(0.3) ? random_.uniform(14, 40) : random_.uniform(40, 185));
    const double creep_m_s = random_.chance(0.3) ? 0.04 : 0;
    const bool is_bare = random_.chance(0.5);
    std::set<SegmentId> blocked;
    double start_s = 0;
    double stopped_s = 0;
    for (const double stop_m : {first_m_, random_.uniform(last_m_ + 7, first_m_ - 7), last_m_}) {
      stopped_s = std::max(stopped_s, add_car(way_, start_s += random_.uniform(8, 40), stop_m, creep_m_s, is_bare));
      at_junctions_ += way_.between(stop_m - 20, stop_m + 20).size() > 1 ? 1 : 0;
      for (const SegmentId id : way_.between(stop_m, stop_m + 15)) blocked.insert(id);
    }
    // Fixes come up to 45 s late here, and the rest of the two minutes is for publishing the estimate.
    due_s_ = static_cast<int>(stopped_s) + 92 + 70;
    if (random_.chance(0.6)) add_other_cars(blocked, is_bare);
  }

  // The least delay of the cars' own way within 200 m of them, from when the guarantee is due until a minute later.
  double least_delay_s() const {
    MapTraffic traffic{map_, nullptr};
    double least_s = 1e9;
    auto next = uploads_.begin();
    for (int second = 5; second <= due_s_ + kJudgedS; second += 5) {
      std::vector<Fix> fixes;
      for (; next != uploads_.end() && next->first <= second; ++next) fixes.push_back(next->second);
      traffic.advance(fixes, kPlaceStartMs + 1000 * second);
      const auto weights = traffic.weights();
      if (second < due_s_) continue;
      double delay_s = 0;
      for (const SegmentId id : way_.between(last_m_ - 200, first_m_ + 200))
        delay_s += std::max(
            weights[id].ms() / 1000.0 - map_.segment(id).length_cm * 0.036 / map_.segment(id).free_flow.kmh(), 0.0);
      least_s = std::min(least_s, delay_s);
    }
    return least_s;
  }

  // Fixes cannot tell on which road of a junction a car stands, so the promise allows one such car.
  bool is_promised() const { return at_junctions_ <= 1; }
  Coordinate place() const { return map::pose_at(map_, way_.at(last_m_)).place; }

 private:
  static constexpr int kJudgedS = 60;

  // The promise leaves out motorways and trunk roads that have a ramp close beside them.
  bool is_left_out(SegmentId id) const {
    const map::Segment& segment = map_.segment(id);
    if (segment.road_class > map::RoadClass::kTrunk || segment.has(map::Segment::kLink)) return false;
    std::array<map::NearRoad, 8> near;
    const Coordinate middle = map::pose_at(map_, {id, map::Position::kEnd / 2}).place;
    return std::ranges::any_of(map::roads_near(map_, middle, 30, near), [this](const map::NearRoad& road) {
      return map_.segment(road.forward.valid() ? road.forward : road.backward).has(map::Segment::kLink);
    });
  }

  Drive draw_way() {
    const IdRange<SegmentId> all = map_.segments_of(Profile::kCar);
    while (true) {
      Drive way{map_, map_.original_of(all[random_.below(all.size())]), last_m_ + 400, random_};
      if (way.length_m() < last_m_ + 210) continue;
      if (std::ranges::none_of(way.between(last_m_, last_m_ + 200), [this](SegmentId id) { return is_left_out(id); }))
        return way;
    }
  }

  void add_other_cars(const std::set<SegmentId>& blocked, bool is_bare) {
    const Plane plane{place()};
    const std::vector<SegmentId> near =
        map::segments_in_box(map_, plane.to_coordinate({-250, -250}), plane.to_coordinate({250, 250}));
    for (double start_s = 0; start_s < 500; start_s += random_.uniform(1, 10)) {
      const Drive drive{map_, near[random_.below(near.size())], 900, random_, blocked};
      if (drive.length_m() > 0) add_car(drive, start_s, 1e9, 0, is_bare);
    }
  }

  // Returns when it stopped.
  double add_car(const Drive& drive, double start_s, double stop_m, double creep_m_s, bool is_bare) {
    constexpr double kStepS = 0.5;
    const DriverHash driver = mix64(++drivers_) >> (64 - kDriverBits);
    const double every_s = random_.chance(0.5) ? 4 : random_.uniform(1, 15);
    const double error_m = random_.uniform(1, 6);
    const double late_s = random_.chance(0.2) ? random_.uniform(0, 45) : 0;
    const double kept = std::exp(-every_s / 30);
    Metres error{error_m * random_.normal(), error_m * random_.normal()};
    double stopped_s = 0;
    double fix_s = start_s + random_.uniform(0, every_s);
    for (double second = start_s, at_m = 0; second < 800 && at_m < drive.length_m(); second += kStepS) {
      const double braking_m_s = std::sqrt(5 * std::max(stop_m - at_m, 0.0));
      const double m_s = at_m < stop_m ? std::min(drive.free_m_s(at_m), braking_m_s + 0.5) : creep_m_s;
      if (at_m < stop_m) stopped_s = second;
      at_m += m_s * kStepS;
      if (second < fix_s) continue;
      fix_s += every_s;
      const double fresh_m = error_m * std::sqrt(1 - kept * kept);
      error = {kept * error.east + fresh_m * random_.normal(), kept * error.north + fresh_m * random_.normal()};
      const map::Pose pose = map::pose_at(map_, drive.at(at_m));
      Fix fix{driver, kPlaceStartMs + std::llround(1000 * second), Plane{pose.place}.to_coordinate(error)};
      if (!is_bare) {
        fix.heading = static_cast<float>(pose.heading);
        fix.speed_m_s = static_cast<float>(m_s);
        fix.accuracy_m = static_cast<float>(error_m);
      }
      uploads_.emplace(second + late_s, fix);
    }
    return stopped_s;
  }

  const map::Map& map_;
  Random random_;
  double last_m_ = kLastFromM;
  double first_m_ = 0;
  Drive way_;
  int due_s_ = 0;
  int at_junctions_ = 0;
  uint64_t drivers_ = 0;
  std::multimap<double, Fix> uploads_;
};

// Each promised jam must show, and nearly all of the others.
void expect_guarantee(uint64_t seeds, const std::function<map::Map(uint64_t seed)>& map_of) {
  uint64_t promised = 0;
  uint64_t others_missed = 0;
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    const map::Map map = map_of(seed);
    const PlainJam jam{map, Random{seed}};
    const double delay_s = jam.least_delay_s();
    if (jam.is_promised()) {
      ++promised;
      EXPECT_GE(delay_s, 60) << "seed " << seed << " at " << jam.place().lon() << "," << jam.place().lat();
    } else if (delay_s < 60) {
      ++others_missed;
    }
  }
  fmt::print("{} jams were promised. Of the other {}, {} were missed.\n", promised, seeds - promised, others_missed);
  EXPECT_GT(promised, seeds / 4);
  EXPECT_LE(others_missed, 1 + (seeds - promised) / 20);
}

// Blocks of random sizes. Some junctions are roundabouts, and some streets have a frontage road 9 to 20 m away.
class KnottedTown {
 public:
  explicit KnottedTown(uint64_t seed) : random_(seed, 1) {}

  map::Map make() && {
    constexpr int kSide = 6;
    const double block_m = random_.uniform(130, 260);
    std::vector<std::array<JunctionId, 4>> arms;
    for (int at = 0; at < kSide * kSide; ++at) {
      const auto [row, column] = std::div(at, kSide);
      arms.push_back(add_crossing(
          {(column + random_.uniform(-0.15, 0.15)) * block_m, (row + random_.uniform(-0.15, 0.15)) * block_m}));
      if (column > 0 && random_.chance(0.85)) add_street(arms[at - 1][0], arms[at][2]);
      if (row > 0 && random_.chance(0.85)) add_street(arms[at - kSide][1], arms[at][3]);
    }
    return test::make_map(std::move(builder_).finish(), {.region_segments = random_.chance(0.5) ? 80U : 100'000U});
  }

 private:
  using Flow = test::NetworkBuilder::Flow;

  JunctionId add_junction(Metres place) { return builder_.add_junction(plane_.to_coordinate(place)); }

  void add_road(JunctionId from, JunctionId to, Flow flow, map::RoadClass road_class, double kmh,
                const std::vector<Coordinate>& bends = {}) {
    for (const SegmentId id : builder_.add_road(from, to, flow, bends)) {
      builder_.network().segments[id].road_class = road_class;
      builder_.network().segments[id].free_flow = map::Speed::from_kmh(kmh);
    }
  }

  // Returns where the streets to the east, north, west and south meet it.
  std::array<JunctionId, 4> add_crossing(Metres centre) {
    std::array<JunctionId, 4> arms;
    if (random_.chance(0.7)) {
      arms.fill(add_junction(centre));
      return arms;
    }
    const double radius_m = random_.uniform(10, 28);
    const auto round_at = [&](double quarters) {
      const double angle = quarters * std::numbers::pi / 2;
      return Metres{centre.east + radius_m * std::cos(angle), centre.north + radius_m * std::sin(angle)};
    };
    for (int arm = 0; arm < 4; ++arm) arms[arm] = add_junction(round_at(arm));
    for (int arm = 0; arm < 4; ++arm) {
      add_road(arms[arm], arms[(arm + 1) % 4], Flow::kForward, map::RoadClass::kSecondary, 25,
               {plane_.to_coordinate(round_at(arm + 0.33)), plane_.to_coordinate(round_at(arm + 0.67))});
    }
    return arms;
  }

  void add_street(JunctionId from, JunctionId to) {
    const bool is_main = random_.chance(0.5);
    add_road(from, to, Flow::kBothWays, is_main ? map::RoadClass::kPrimary : map::RoadClass::kResidential,
             is_main ? 54 : 30);
    if (!is_main || random_.chance(0.5)) return;
    const Metres start = plane_.to_metres(builder_.network().junctions[from]);
    const Metres end = plane_.to_metres(builder_.network().junctions[to]);
    const Metres line{end.east - start.east, end.north - start.north};
    const double aside = random_.uniform(9, 20) / std::hypot(line.east, line.north);
    const auto bend_at = [&](double share) {
      return plane_.to_coordinate(
          {start.east + share * line.east + aside * line.north, start.north + share * line.north - aside * line.east});
    };
    add_road(from, to, Flow::kForward, map::RoadClass::kResidential, 40, {bend_at(0.1), bend_at(0.9)});
  }

  Random random_;
  Plane plane_{Coordinate::from_degrees(10, 45)};
  test::NetworkBuilder builder_;
};

TEST(JamFloor, HoldsAtRoundaboutsBendsAndFrontageRoads) {
  expect_guarantee(seed_count(150), [](uint64_t seed) { return KnottedTown{seed}.make(); });
}

TEST(JamFloor, HoldsAnywhereOnAGeneratedMap) {
  const test::TempDir folder;
  generate::generate_map({.segments = 10'000, .metros = 1}, folder / "town.osm.pbf");
  map::Map map = test::make_map(import::read_osm(folder / "town.osm.pbf").network, {.region_segments = 2000});
  expect_guarantee(seed_count(50), [&](uint64_t) { return map; });
}

class JamFloorOnRealMaps : public testing::TestWithParam<const char*> {};

TEST_P(JamFloorOnRealMaps, HoldsAnywhere) {
  const auto file = test::real_data(fmt::format("maps/{}.osm.pbf", GetParam()));
  if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
  map::Map map = test::make_map(import::read_osm(*file).network, {.region_segments = 5000});
  expect_guarantee(seed_count(20), [&](uint64_t) { return map; });
}

INSTANTIATE_TEST_SUITE_P(, JamFloorOnRealMaps, testing::Values("monaco", "porto", "malta"));

}  // namespace
}  // namespace kestrel::traffic
