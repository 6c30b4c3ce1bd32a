// One long road with side streets, whose cars go as fast as the traffic lets them.
#pragma once

#include <array>
#include <functional>
#include <ostream>

#include "traffic/scene.h"

namespace kestrel::traffic {

struct Road {
  double m_s() const { return kmh / 3.6; }
  // A column is 100 m wide.
  test::TownOptions options() const;
  friend std::ostream& operator<<(std::ostream& out, const Road& road) { return out << road.kmh << " km/h"; }

  map::RoadClass road_class = map::RoadClass::kPrimary;
  double kmh = 54;
};
constexpr Road kMain;
constexpr Road kMotorway{map::RoadClass::kMotorway, 100};
constexpr Road kSideStreet{map::RoadClass::kResidential, 25};
inline constexpr std::array kRoads{kMotorway, kMain, Road{map::RoadClass::kTertiary, 40}, kSideStreet,
                                   Road{map::RoadClass::kService, 15}};

// The speed of the traffic, in m/s, at a place in metres and a time in seconds.
using Speeds = std::function<double(double at_m, double second)>;

struct Layout {
  // The road has ten segments of this length.
  double block_m = 200;
  // Whether the sixth ends at traffic lights.
  bool has_lights = false;
  // Whether the map has the fifth and sixth in a tunnel, with no side street between them.
  bool has_tunnel = false;
  // Whether that side street is there after all.
  bool has_turn_in_tunnel = false;
  // Whether the map gives the fourth over 30 s.
  bool has_long_approach = false;
};

class Street : public Scene {
 public:
  struct Range {
    double least_s = 1e9;
    double most_s = -1e9;
  };

  explicit Street(const Road& road, const Layout& layout = {});

  Speeds free_flow() const;
  // Free flow, but `inside` on a stretch between two times. Cars brake for it.
  Speeds queue(double from_m, double length_m, Speeds inside, double since_s = 0, double until_s = 1e9) const;
  Speeds queue(double from_m, double length_m, double m_s, double since_s = 0, double until_s = 1e9) const;

  // `car` gives only the phone. The car vanishes at the road's end, or at `until_s`.
  void drive(const Speeds& speeds, double start_s, Car car = {}, double until_s = 3000);
  void drive_every(double gap_s, const Speeds& speeds, double from_s, double until_s, const Car& car = {});
  // A car that passes 1,100 m at that time in free flow.
  void pass_at(double second) { drive(free_flow(), second - 1100 / road_.m_s()); }
  // A car that stops for good at about that time, so many cars behind 1,100 m.
  void halt(int place, double second, const Car& car = {});

  // Cars that meet a signal at 1,200 m, which is red from the start of each cycle. Each queue clears in the next green.
  void drive_past_signal(int red_s, int green_s, int gap_s, int until_s, const Car& car = {});

  // What a car that starts at that time loses on the whole road.
  double true_delay_s(const Speeds& speeds, double start_s) const;
  // By the latest estimate.
  double delay_s() const { return delay_s(estimate()); }
  double delay_s(const Estimate& estimate) const;
  // Runs until the later time, and gives the delays of the estimates from the earlier on.
  Range delays(int from_s, int until_s);

 private:
  std::vector<Car::Phase> phases(const Speeds& speeds, double start_s, double until_s) const;

  Road road_;
  double block_m_;
};

}  // namespace kestrel::traffic
