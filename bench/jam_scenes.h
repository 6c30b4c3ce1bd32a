// Small scenes on otherwise empty roads: jams with only a few probe cars, and stops that look like them. The two
// simulators have too few of these for the delay model to learn them.
#pragma once

#include <unordered_map>
#include <vector>

#include "tools/check/score/site.h"
#include "tools/sim/uplink.h"

namespace kestrel::bench {

// Borrows the places.
class JamScenes {
 public:
  JamScenes(const sim::Places& places, uint64_t seed, int64_t start_ms);

  // Drives every car through the second that ends at `now_ms`.
  void advance(int64_t now_ms, std::vector<sim::Upload>& uploads);

  std::vector<check::Site> sites() const;
  // Borrows this.
  check::TrueTraffic true_traffic() const;

 private:
  // Places are metres along the scene's route, and times are seconds from the start.
  struct Jam {
    double tail_m(double second) const;

    double from_s = 0;
    double until_s = 0;
    double head_m = 0;
    // It grows backwards from the first length to the second.
    double first_m = 0;
    double most_m = 0;
    double grows_m_s = 0;
    // Cars roll at this speed, and stand for the rest of each period.
    double rolls_m_s = 0;
    double rolls_s = 1;
    double period_s = 1;
  };
  struct Car {
    double start_s = 0;
    double at_m = 0;
    // It halts here for so long, and at a rank it moves up meanwhile.
    double stop_m = 1e9;
    double stop_s = 0;
    double rank_step_s = 0;
    bool is_in_free_lane = false;
    sim::Phone phone;
  };
  enum Phones : uint8_t { kOrdinary, kBare, kGoodSensors, kExact, kDowntown };
  struct Scene {
    sim::Stretch route;
    Jam jam;
    std::vector<Car> cars;
    Phones phones = kOrdinary;
    double silent_s = 1e9;
  };

  void add_scene();
  Car& add_car(Scene& scene, double reaches_m, double at_s);
  void add_stream(Scene& scene, double from_s, double until_s, double gap_s);
  void stage_jam(Scene& scene);
  void stage_cars_coming_on_line(Scene& scene);
  void stage_rank(Scene& scene);
  void stage_stops(Scene& scene, bool are_long);

  map::Position position_at(const Scene& scene, double at_m) const;
  double free_m_s(const Scene& scene, double at_m) const;
  double speed_m_s(const Scene& scene, double at_m, double second) const;
  double drive(const Scene& scene, Car& car, double second) const;
  sim::Reading read(const Scene& scene, Car& car, const sim::Motion& motion);
  double spread(double least, double most);

  const sim::Places& places_;
  const map::Map& map_;
  Random random_;
  int64_t start_ms_;
  std::vector<Scene> scenes_;
  // The scene on each segment, and how far along its route that begins.
  std::unordered_map<SegmentId, std::pair<size_t, double>> scene_on_;
};

}  // namespace kestrel::bench
