// A ramp runs beside its motorway, within GPS error of it.
#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "traffic/scene.h"

namespace kestrel::traffic {
namespace {

constexpr double kErrorM = 8;

class Ramp : public Scene {
 public:
  explicit Ramp(double apart_m) : Scene(kDrawing, {.column_m = 100, .row_m = apart_m / 2, .kmh = 100, .edit = edit}) {}

  // Cars that creep from 300 m past B on, for 300 m.
  void add_queue(const std::string& route, double m_s, int gap_s) {
    add_stream({route, 0, {{25, 24}, {15, 20}, {m_s, 300 / m_s}, {15}}, 4, kErrorM}, 700 / gap_s, gap_s);
  }
  void add_free_flow(int gap_s) { add_stream({"ABCD", 3, {{27}}, 4, kErrorM}, 700 / gap_s, gap_s); }

  // The share of the estimates from then on that give the motorway over a minute of delay.
  double share_jammed(int from_s) {
    double jammed = 0;
    for (int second = from_s; second < 700; second += 5) {
      run_until(second);
      jammed += 700 * 3.6 / kmh("BC") > 25 + 60 ? 1 : 0;
    }
    return jammed * 5 / (700 - from_s);
  }

 private:
  static constexpr std::string_view kDrawing = R"(
    A>>>>>B>>>>>>C>>>>D
           \
            E>>>>F>>>>G)";

  static void edit(std::string_view name, map::Segment& segment) {
    segment.road_class = map::RoadClass::kMotorway;
    if (name.find_first_of("EF") == std::string_view::npos) return;
    segment.flags |= map::Segment::kLink;
    segment.free_flow = map::Speed::from_kmh(60);
  }
};

TEST(Ramps, AQueueOnARampLeavesItsMotorwayFree) {
  for (const double apart_m : {10, 14, 20}) {
    for (const double m_s : {0.5, 1.5}) {
      for (const int passer_gap_s : {10, 30}) {
        SCOPED_TRACE(testing::Message() << apart_m << " m apart, " << m_s << " m/s, passers " << passer_gap_s << " s");
        Ramp ramp{apart_m};
        ramp.add_queue("ABEFG", m_s, 8);
        ramp.add_free_flow(passer_gap_s);
        EXPECT_LT(ramp.share_jammed(0), 0.05);
        EXPECT_LT(ramp.kmh("EF"), 12);
      }
    }
  }
}

TEST(Ramps, AndAlsoIfNoProbeDrivesTheMotorway) {
  Ramp ramp{10};
  ramp.add_queue("ABEFG", 1.5, 8);
  EXPECT_LT(ramp.share_jammed(0), 0.05);
}

TEST(Ramps, QueuesOnBothShowOnBoth) {
  for (const double apart_m : {10, 14, 20}) {
    for (const int gap_s : {8, 16}) {
      Ramp ramp{apart_m};
      ramp.add_queue("ABCD", 1, gap_s);
      ramp.add_queue("ABEFG", 1, 8);
      EXPECT_EQ(ramp.share_jammed(200), 1) << apart_m << " m apart, a car every " << gap_s << " s";
      EXPECT_LT(ramp.kmh("EF"), 12);
    }
  }
}

TEST(Ramps, AQueueOnTheMotorwayShowsBesideThem) {
  for (const double apart_m : {6, 10, 20}) {
    for (const int gap_s : {8, 30}) {
      Ramp ramp{apart_m};
      ramp.add_queue("ABCD", 1, gap_s);
      EXPECT_EQ(ramp.share_jammed(200), 1) << apart_m << " m apart, a car every " << gap_s << " s";
    }
  }
}

// Its ramp leaves at B and joins again at C, and is made for lower speeds than its cars drive.
class Bypassed : public Scene {
 public:
  Bypassed(double apart_m, double error_m)
      : Scene(kDrawing, {.column_m = 100, .row_m = apart_m / 2, .kmh = 100, .edit = edit}), error_m_(error_m) {}

  void add_flow(const std::string& route, int from_s, int until_s, int gap_s, double m_s) {
    add_stream({route, static_cast<double>(from_s), {{m_s}}, 4, error_m_}, (until_s - from_s) / gap_s, gap_s);
  }
  // They stop on the motorway from 240 s on.
  void add_standing(int cars, double towards_ramp_m = 0) {
    for (int car = 0; car < cars; ++car) {
      add({.route = "ABCD",
           .start_s = 200.0 + 5 * car,
           .phases = {{25, 46 - 0.8 * car}, {0, 700}},
           .error_m = error_m_,
           .north_m = [towards_ramp_m](double) { return -towards_ramp_m; }});
    }
  }
  // Of the estimates between two times, the share that give the motorway over a minute of delay.
  double share_jammed(int from_s, int until_s) {
    double jammed = 0;
    for (int second = from_s; second < until_s; second += 5) {
      run_until(second);
      jammed += 800 * 3.6 / kmh("BC") > 29 + 60 ? 1 : 0;
    }
    return jammed * 5 / (until_s - from_s);
  }

 private:
  static constexpr std::string_view kDrawing = R"(
    A>>>>>B>>>>>>>C>>>>D
           \     /
            E>>>F)";

  static void edit(std::string_view name, map::Segment& segment) {
    segment.road_class = map::RoadClass::kMotorway;
    if (name.find_first_of("EF") == std::string_view::npos) return;
    segment.flags |= map::Segment::kLink;
    segment.free_flow = map::Speed::from_kmh(45);
  }

  double error_m_;
};

constexpr std::array<std::pair<double, double>, 6> kApartAndErrorM{
    {{7, 3}, {10, 4}, {10, 9}, {14, 4}, {14, 6}, {20, 6}}};

TEST(Ramps, AFreeRampHidesNoStandstillOnItsMotorway) {
  for (const auto& [apart_m, error_m] : kApartAndErrorM) {
    for (const int gap_s : {10, 30}) {
      Bypassed road{apart_m, error_m};
      road.add_flow("ABCD", 0, 200, 10, 27);
      road.add_flow("ABEFCD", 0, 900, gap_s, 20);
      road.add_standing(12);
      EXPECT_EQ(road.share_jammed(360, 900), 1)
          << apart_m << " m apart, error " << error_m << " m, gaps of " << gap_s << " s";
    }
  }
}

TEST(Ramps, NorDoesAnEmptyOneHideAStandstillInTheLaneNextToIt) {
  for (const auto& [apart_m, lane_m] : {std::pair{7.0, 3.5}, {7.0, 4.0}, {10.0, 5.5}, {12.0, 7.0}}) {
    for (const int cars : {3, 5, 12}) {
      Bypassed road{apart_m, 4};
      road.add_standing(cars, lane_m);
      EXPECT_EQ(road.share_jammed(360, 900), 1) << apart_m << " m apart, " << cars << " cars " << lane_m << " m off";
    }
  }
}

TEST(Ramps, NorDoesAQueueOnOneIfTheMotorwayHasStoppedFlowing) {
  for (const auto& [apart_m, error_m] : kApartAndErrorM) {
    Bypassed road{apart_m, error_m};
    road.add_flow("ABCD", 0, 200, 10, 27);
    road.add_stream({"ABEFCD", 0, {{20, 44}, {1, 250}, {20}}, 4, error_m}, 110, 8);
    road.add_standing(5, 3);
    EXPECT_GT(road.share_jammed(400, 900), 0.95) << apart_m << " m apart, error " << error_m << " m";
  }
}

TEST(Ramps, NorIfNoProbeHadDrivenItBefore) {
  Bypassed road{7, 3};
  road.add_stream({"ABEFCD", 0, {{20, 44}, {1, 250}, {20}}, 4, 3}, 110, 8);
  road.add_standing(5, 3);
  EXPECT_GT(road.share_jammed(400, 900), 0.95);
}

TEST(Ramps, CarsOnTheShoulderBesideOneAreNoJam) {
  for (const auto& [apart_m, error_m] : kApartAndErrorM) {
    for (const int cars : {2, 4}) {
      for (const bool is_ramp_used : {false, true}) {
        Bypassed road{apart_m, error_m};
        road.add_flow("ABCD", 0, 900, 10, 27);
        if (is_ramp_used) road.add_flow("ABEFCD", 0, 900, 20, 20);
        road.add_standing(cars);
        EXPECT_EQ(road.share_jammed(360, 900), 0)
            << apart_m << " m apart, error " << error_m << " m, " << cars << " cars, ramp used " << is_ramp_used;
      }
    }
  }
}

TEST(Ramps, NorAreTheyWherePassersAreFew) {
  double most_share = 0;
  for (const auto& [apart_m, error_m] : kApartAndErrorM) {
    Bypassed road{apart_m, error_m};
    road.add_flow("ABCD", 0, 900, 40, 27);
    road.add_standing(4);
    most_share = std::max(most_share, road.share_jammed(360, 900));
  }
  EXPECT_EQ(most_share, 0);
}

// The matcher puts many of its cars on the motorway, as they came in too fast for the ramp.
TEST(Ramps, NorIsAQueueOnOneThatWasEnteredAtSpeed) {
  for (const auto& [apart_m, error_m] : kApartAndErrorM) {
    Bypassed road{apart_m, error_m};
    road.add_flow("ABCD", 0, 900, 40, 27);
    road.add_stream({"ABEFCD", 0, {{20, 44}, {1, 250}, {20}}, 4, error_m}, 70, 12);
    EXPECT_LT(road.share_jammed(200, 900), error_m < 0.8 * apart_m ? 0.05 : 0.2)
        << apart_m << " m apart, error " << error_m << " m";
  }
}

TEST(Ramps, AStandstillOnBothShowsOnTheMotorway) {
  Bypassed road{7, 3};
  for (int car = 0; car < 20; ++car) road.add({"ABEFCD", 160.0 + 4 * car, {{20, 58 - 0.4 * car}, {0, 700}}, 4, 3});
  road.add_standing(5, 3);
  test::expect_known_bug("traffic-ramp-jam-shows-on-motorway", road.share_jammed(400, 900) > 0.95);
}

TEST(Ramps, ManyCarsOnTheShoulderAreNoJamWhereTheErrorReachesTheRamp) {
  Bypassed road{10, 9};
  road.add_flow("ABCD", 0, 900, 60, 27);
  road.add_standing(8);
  test::expect_known_bug("traffic-doubted-passers-jam-free-motorway", road.share_jammed(440, 900) < 0.05);
}

}  // namespace
}  // namespace kestrel::traffic
