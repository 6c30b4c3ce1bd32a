// Cars that follow a script through a drawn town, and the traffic that is estimated from their fixes.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "support/town.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {

struct Car {
  // Holds one speed for a time.
  struct Phase {
    double m_s = 10;
    double seconds = 1e9;
  };

  // The junctions it passes, such as "ABC". It vanishes at the last, or when its phases end.
  std::string route;
  double start_s = 0;
  std::vector<Phase> phases = std::vector<Phase>(1);
  double every_s = 4;
  double error_m = 3;
  bool has_sensors = true;
  double upload_delay_s = 0;
  double clock_ahead_s = 0;
  // A new driver unless set.
  DriverHash driver = 0;
  // If set, the second at which the fix of a given second is sent, if ever.
  std::function<std::optional<double>(double)> sent;
  // If set, how far north of its road the car is, given how far it has driven.
  std::function<double(double)> north_m;
};

class Scene {
 public:
  static constexpr int64_t kStartUnixMs = 1'800'000'000'000;

  // Follows region 0, which is the whole town unless the options say otherwise.
  explicit Scene(std::string_view drawing, const test::TownOptions& options = {}, int threads = 1);

  void add(const Car& car);
  // `count` such cars, one every `gap_s`.
  void add_stream(Car car, int count, double gap_s);
  void upload(const Fix& fix, double at_s) { uploads_.emplace(at_s, fix); }
  // The fixes that are still to be sent, by the time of their upload.
  std::multimap<double, Fix>& uploads() { return uploads_; }

  // Advances each second, and estimates every fifth.
  void run_until(int second);
  // Makes no estimate until then, and takes all that was sent meanwhile in one piece.
  void stall_until(int second);
  // From now on the cluster's calendar is so far ahead: where fixes are received, and as their owner knows it.
  void set_calendar(int receiver_ahead_s, int owner_ahead_s);
  // Replaces the estimator by one restored from the last estimate.
  void take_over();
  // By one that has loaded all of its state.
  void take_over_exactly() { take_over_by(Serializer::saving()); }
  void take_over_by(Serializer saved);
  // As take_over(), but by way of a switch to a map with the same roads.
  void switch_maps();

  // Over the whole segment, with the wait at its end.
  double kmh(std::string_view segment) const { return kmh(segment, estimate_); }
  double kmh(std::string_view segment, const Estimate& estimate) const { return kmh(town_.segment(segment), estimate); }
  double wait_s(std::string_view segment) const { return estimate_.waits[town_.segment(segment).value].seconds; }
  double moving_kmh(std::string_view segment) const { return estimate_.speeds[town_.segment(segment).value].kmh(); }
  // The lowest speed that any estimate so far gave the segment.
  double lowest_kmh(std::string_view segment) const { return lowest_kmh_[town_.segment(segment).value]; }
  // Of all fixes made by `add`, the share placed on the right segment, or within 15 m of the truth on a joining one.
  double share_right() const { return static_cast<double>(right_) / static_cast<double>(truth_.size()); }

  const test::Town& town() const { return town_; }
  const Estimate& estimate() const { return estimate_; }
  RegionTraffic& traffic() { return traffic_; }

 private:
  RegionTraffic make_traffic();
  Moment moment(int calendar_ahead_s) const;
  void receive_next_second();
  double kmh(SegmentId id, const Estimate& estimate) const;
  void judge(const Match& match);

  test::Town town_;
  int threads_;
  RegionTraffic traffic_;
  Random random_{1};
  DriverHash drivers_ = 1000;
  std::multimap<double, Fix> uploads_;
  std::map<std::pair<DriverHash, int64_t>, map::Position> truth_;
  size_t right_ = 0;
  int second_ = 0;
  int receiver_ahead_s_ = 0;
  int owner_ahead_s_ = 0;
  Estimate estimate_;
  std::vector<double> lowest_kmh_;
};

// Options under which every road is a primary road of 54 km/h, or 15 m/s, and a column is 100 m wide.
test::TownOptions main_roads();

}  // namespace kestrel::traffic
