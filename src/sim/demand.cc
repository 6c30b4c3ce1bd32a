#include "sim/demand.h"

#include <cmath>

#include "sim/points.h"

namespace kestrel::sim {
namespace {

constexpr int kMatchingDrivers = 50;
constexpr double kNearM = 3000;
constexpr double kWideM = 8000;
constexpr double kWideShare = 0.1;
constexpr double kShortestTripM = 1000;
constexpr double kLongestTripM = 30'000;
constexpr double kOtherMetroShare = 0.01;
constexpr double kDriverErrorM = 7;  // At most, on each axis.
constexpr double kPinErrorM = 15;
constexpr int kTries = 16;

Coordinate blur(Coordinate place, double most_m, Random& random) {
  return Plane{place}.to_coordinate({random.uniform(-most_m, most_m), random.uniform(-most_m, most_m)});
}

}  // namespace

Result<> Demand::move_hot_spot(Coordinate centre) {
  Random random{0};
  if (!places_.around(centre, 0, hot_radius_m(), random)) {
    return error(Code::kInvalidArgument, "the map has no roads near {},{}", centre.lon(), centre.lat());
  }
  hot_centre_ = centre;
  return {};
}

Coordinate Demand::start_of(map::Position position) const {
  return places_.map().junction(places_.map().segment(position.segment).tail);
}

map::Position Demand::origin(Random& random) const {
  if (random.chance(hot_share_)) {
    if (const auto hot = places_.around(hot_centre_, 0, hot_radius_m(), random)) return *hot;
  }
  return places_.anywhere(random);
}

map::Position Demand::near(map::Position centre, double within_m, Random& random) const {
  return places_.around(start_of(centre), 0, within_m, random).value_or(centre);
}

map::Position Demand::destination(map::Position origin, Random& random) const {
  const Coordinate from = start_of(origin);
  const bool leaves = places_.metros().size() > 1 && random.chance(kOtherMetroShare);
  for (int attempt = 0; leaves && attempt < kTries; ++attempt) {
    const map::Position far = places_.anywhere(random);
    if (&places_.metro_at(start_of(far)) != &places_.metro_at(from)) return far;
  }
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const double trip_m = kShortestTripM * std::pow(kLongestTripM / kShortestTripM, random.uniform());
    const auto found = places_.around(scatter(from, trip_m, random), 0, kShortestTripM / 2, random);
    if (found && distance_m(from, start_of(*found)) >= kShortestTripM) return *found;
  }
  return places_.anywhere(random);
}

std::vector<map::Position> Demand::candidates(map::Position pickup, Random& random) const {
  const double within_m = random.chance(kWideShare) ? kWideM : kNearM;
  std::vector<map::Position> drivers(kMatchingDrivers);
  for (map::Position& driver : drivers) driver = near(pickup, within_m, random);
  return drivers;
}

void Demand::write_driver(map::Position position, v1::Point& point, Random& random) const {
  const map::Pose pose = map::pose_at(places_.map(), position);
  write_point({blur(pose.place, kDriverErrorM, random), std::fmod(pose.heading + random.uniform(350, 370), 360)},
              point);
}

void Demand::write_pin(map::Position position, v1::Point& point, Random& random) const {
  write_point({blur(map::pose_at(places_.map(), position).place, kPinErrorM, random)}, point);
  point.clear_heading();
}

v1::MatrixRequest Demand::matching(Random& random) const {
  const map::Position pickup = origin(random);
  v1::MatrixRequest request;
  write_pin(pickup, *request.add_targets(), random);
  request.mutable_sources()->Reserve(kMatchingDrivers);
  for (const map::Position driver : candidates(pickup, random)) write_driver(driver, *request.add_sources(), random);
  return request;
}

v1::MatrixRequest Demand::travel_time(Random& random) const {
  const map::Position from = origin(random);
  v1::MatrixRequest request;
  write_driver(from, *request.add_sources(), random);
  write_pin(destination(from, random), *request.add_targets(), random);
  return request;
}

v1::RouteRequest Demand::route(Random& random) const {
  const map::Position from = origin(random);
  v1::RouteRequest request;
  write_driver(from, *request.add_points(), random);
  write_pin(destination(from, random), *request.add_points(), random);
  return request;
}

v1::MatrixRequest Demand::dispatch(int drivers, int pickups, Random& random) const {
  const map::Position centre = origin(random);
  v1::MatrixRequest request;
  for (int i = 0; i < drivers; ++i) write_driver(near(centre, kWideM, random), *request.add_sources(), random);
  for (int i = 0; i < pickups; ++i) write_pin(near(centre, kWideM, random), *request.add_targets(), random);
  return request;
}

}  // namespace kestrel::sim
