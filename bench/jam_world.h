// A drawn road with probe cars on it, and the true delay of a trip along it. jam_families.h fills such worlds at
// random.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/random.h"
#include "support/town.h"
#include "tools/sim/stretch.h"
#include "tools/sim/uplink.h"

namespace kestrel::bench {

// The most that a car can drive, in m/s, at a place in metres along its route and a time in seconds.
using SpeedLimit = std::function<double(double at_m, double second)>;

struct RoadPlan {
  map::RoadClass road_class = map::RoadClass::kPrimary;
  double kmh = 54;
  // The road has ten segments of this length, with a side street at each junction.
  double block_m = 200;
  // Whether the map has lights at the end of the seventh.
  bool has_lights = false;
  // Whether the sixth and the seventh are in a tunnel, where cars send nothing.
  bool has_tunnel = false;
  // If not 0, the road is instead a motorway of 1,800 m. A ramp leaves it at 600 m and runs this far beside it.
  double ramp_apart_m = 0;
};

// How one driver's phone, and the gateway behind it, report the drive.
struct PhonePlan {
  double every_s = 4;
  double error_m = 4;
  bool has_sensors = true;
  // If set, it sends a speed of 0 and this accuracy, whatever the truth.
  std::optional<float> claimed_accuracy_m;
  // If not 0, its places are rounded to this many degrees.
  double rounding_degrees = 0;
  // It sends a fix only once it has moved this far.
  double filter_m = 0;
  // If not 0, fixes are sent in batches of this length, each up to twice as late, so that they overtake each other.
  double batch_s = 0;
  // Between these times the gateway repeats its last place with new times, and with a speed of 0 or none.
  double frozen_from_s = 1e9;
  double frozen_until_s = 1e9;
  bool freezes_speed_at_zero = false;
};

struct Drive {
  enum Route : uint8_t { kRoad, kOpposite, kRamp };

  SpeedLimit limit;
  double start_s = 0;
  Route route = kRoad;
  // It is heard from the first place on, and its phone goes off at the second.
  double from_m = 0;
  double until_m = 1e9;
  // How far to the right of its lane it is whenever it is slow.
  double kerb_m = 0;
  PhonePlan phone;
};

// What a trip along the road loses if it reaches the scene at one time.
struct TrueDelay {
  double seconds = 0;
  // Whether an incident then costs a minute or more.
  bool is_jam = false;
};

class JamWorld {
 public:
  static constexpr int kSeconds = 1400;

  JamWorld(const RoadPlan& plan, Random random);

  // Says how the road's ordinary cars fare from `from_m` on. A world with no such call has free flow.
  void set_truth(SpeedLimit limit, double from_m);
  // Says that those speeds are an incident between two times, which should show as a jam. Call it before any `add`.
  void set_incident(double since_s, double until_s) { incident_s_ = {since_s, until_s}; }
  void add(const Drive& drive);

  const RoadPlan& plan() const { return plan_; }
  double free_m_s() const { return plan_.kmh / 3.6; }
  Random& random() { return random_; }
  const map::Map& map() const { return town_.map(); }
  const sim::Stretch& road() const { return routes_[Drive::kRoad]; }
  // By the second in which they are sent. Their times count from 0.
  const std::multimap<int, sim::Upload>& uploads() const { return uploads_; }
  TrueDelay true_delay(double second) const;
  // When the third probe car was first held up in the incident, if one was.
  std::optional<double> third_probe_s() const;

 private:
  struct Car {
    double at_m = 0;
    double m_s = 0;
  };

  map::Position position_at(Drive::Route route, double at_m) const;
  void move(Car& car, const SpeedLimit& limit, double free_m_s, double second, double step_s) const;
  sim::Reading read(const PhonePlan& phone, const map::Pose& pose, Metres error, double m_s);
  int sent_second(const PhonePlan& phone, double second) const;

  RoadPlan plan_;
  Random random_;
  uint64_t batch_seed_;
  test::Town town_;
  std::array<sim::Stretch, 3> routes_;
  SpeedLimit truth_;
  double truth_from_m_ = 0;
  std::pair<double, double> incident_s_;
  std::vector<double> held_since_s_;
  uint64_t drivers_ = 0;
  std::multimap<int, sim::Upload> uploads_;
};

}  // namespace kestrel::bench
