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
  test::expect_known_bug("traffic-ramp-jam-shows-on-motorway", ramp.share_jammed(0) < 0.05);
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

}  // namespace
}  // namespace kestrel::traffic
