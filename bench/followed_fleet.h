// Drivers near pickups with a minute of fixes each, and the calls that dispatch makes about them.
#pragma once

#include "client/fixes.h"
#include "query/place/place_job.h"
#include "support/drives.h"
#include "tools/sim/car.h"
#include "tools/sim/demand.h"

namespace kestrel::bench {

// The same seed gives the same fleet. Borrows the costs, which need no region.
class FollowedFleet {
 public:
  static constexpr size_t kCallDrivers = 50;
  static constexpr size_t kFixes = 16;

  FollowedFleet(const overlay::Costs& costs, const sim::Places& places, size_t pickups, double error_m,
                test::Gps::Gives gives, uint64_t seed)
      : costs_(costs) {
    const sim::World world{places, seed};
    const sim::Demand demand{places};
    Random random{seed};
    while (pickups_.size() < pickups) {
      const map::Position pickup = demand.origin(random);
      pickups_.push_back(map::pose_at(costs.map(), pickup).place);
      for (const map::Position start : demand.candidates(pickup, random))
        drivers_.push_back(drive(world, start, {error_m, gives, random}, random));
    }
    KESTREL_CHECK(drivers_.size() == pickups * kCallDrivers);
  }

  // The call that places one fix of some drivers, each with the hint that it has.
  v1::PlaceRequest place_call(std::span<const size_t> drivers, size_t fix) const {
    v1::PlaceRequest call;
    for (const size_t driver : drivers) {
      v1::Point& point = *call.add_points();
      client::write_fix(drivers_[driver].fixes[fix], point);
      point.set_previous_hint(drivers_[driver].hint);
    }
    return call;
  }
  void take_hints(std::span<const size_t> drivers, const v1::PlaceResponse& reply) {
    for (int i = 0; i < reply.placements_size(); ++i) drivers_[drivers[i]].hint = reply.placements(i).hint();
  }
  // Places every driver's fixes from `first` on and before `end`.
  void place(size_t first, size_t end) {
    for (size_t driver = 0; driver < drivers_.size(); ++driver) {
      for (size_t fix = first; fix < end; ++fix)
        take_hints({&driver, 1}, value_or_fail(query::PlaceJob{costs_, place_call({&driver, 1}, fix)}.reply()));
    }
  }

  enum class Sends : uint8_t { kPoints, kHints, kTrails };
  // With each driver's last fix. Hints take that to have been placed.
  v1::MatrixRequest matching_call(size_t pickup, Sends sends) const {
    v1::MatrixRequest call;
    client::write_fix({0, pickups_[pickup]}, *call.add_targets());
    for (const Driver& driver : std::span{drivers_}.subspan(pickup * kCallDrivers, kCallDrivers)) {
      v1::Point& point = *call.add_sources();
      const match::Fix& now = driver.fixes.back();
      client::write_fix(sends == Sends::kTrails ? now : match::Fix{0, now.place, now.heading}, point);
      if (sends == Sends::kHints) point.set_hint(driver.hint.substr(0, driver.hint.find(map::kBeforeMemory)));
      if (sends != Sends::kTrails) continue;
      for (const match::Fix& fix : std::span{driver.fixes}.first(kFixes - 1))
        client::write_fix(fix, *point.add_trail());
    }
    return call;
  }

 private:
  struct Driver {
    std::array<match::Fix, kFixes> fixes;
    std::string hint;
  };

  // A car that meets a road with no way out stays there.
  Driver drive(const sim::World& world, map::Position start, test::Gps gps, Random& random) const {
    constexpr int kPeriodS = 4;
    const map::Map& map = costs_.map();
    sim::Car car{map, start, sim::Habit::kDriving, 5000, random};
    Driver driver;
    int64_t unix_ms = 1'700'000'000'000;
    for (bool drives = true; match::Fix & fix : driver.fixes) {
      car.end_trip_if_due(map, kPeriodS, random);
      drives = drives && car.drive(world, unix_ms += 1000 * kPeriodS, kPeriodS, random);
      if (!drives) unix_ms += 1000 * kPeriodS;
      fix = gps.read(map::pose_at(map, car.position(map)), drives ? car.speed_mps() : 0, unix_ms);
    }
    return driver;
  }

  const overlay::Costs& costs_;
  std::vector<Coordinate> pickups_;
  std::vector<Driver> drivers_;
};

}  // namespace kestrel::bench
