#include "tools/sim/demand.h"

#include <algorithm>
#include <cmath>

#include "base/prefetch.h"
#include "tools/sim/points.h"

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
constexpr double kVenueShare = 0.15;
constexpr double kVenueRadiusM = 400;
constexpr int kVenues = 8;

Coordinate blur(Coordinate place, double most_m, Random& random) {
  return Plane{place}.to_coordinate({random.uniform(-most_m, most_m), random.uniform(-most_m, most_m)});
}

map::Pose driver_at(const map::Pose& pose, Random& random) {
  return {blur(pose.place, kDriverErrorM, random), std::fmod(pose.heading + random.uniform(350, 370), 360)};
}

Coordinate pin_at(const map::Pose& pose, Random& random) { return blur(pose.place, kPinErrorM, random); }

Ring end_of_trip(Coordinate from, Random& random) {
  const double trip_m = kShortestTripM * std::pow(kLongestTripM / kShortestTripM, random.uniform());
  return {scatter(from, trip_m, random), 0, kShortestTripM / 2};
}

}  // namespace

v1::MatrixRequest Trip::travel_time() const {
  auto request = request_for<v1::MatrixRequest>(profile);
  write_point(driver, *request.add_sources());
  write_pin(pin, *request.add_targets());
  return request;
}

v1::RouteRequest Trip::route() const {
  auto request = request_for<v1::RouteRequest>(profile);
  write_point(driver, *request.add_points());
  write_pin(pin, *request.add_points());
  return request;
}

Result<> Demand::move_hot_spot(Coordinate centre) {
  Random random{0};
  if (!places_.around(centre, 0, hot_radius_m(), random)) {
    return error(Code::kInvalidArgument, "the map has no roads near {},{}", centre.lon(), centre.lat());
  }
  hot_centre_ = centre;
  return {};
}

void Demand::add_venues(uint64_t seed) {
  Random random{seed, hash64("venues")};
  for (int venue = 0; venue < kVenues; ++venue) venues_.push_back(places_.anywhere(random));
}

Coordinate Demand::pickup(Random& random) const {
  const auto at_venue = [&] {
    // Each doubling of the rank has the same share.
    const auto rank = static_cast<size_t>(std::pow(venues_.size() + 1, random.uniform()));
    return near(venues_[std::min(rank, venues_.size()) - 1], kVenueRadiusM, 1, random).front();
  };
  const map::Position on_road = !venues_.empty() && random.chance(kVenueShare) ? at_venue() : origin(random);
  return pin_at(map::pose_at(places_.map(), on_road), random);
}

Coordinate Demand::start_of(map::Position position) const {
  return places_.map().junction(places_.map().segment(position.segment).tail);
}

Demand::Positions Demand::or_anywhere(const std::vector<std::optional<map::Position>>& found, Random& random) const {
  Positions positions;
  positions.reserve(found.size());
  for (const auto& position : found) positions.push_back(position ? *position : places_.anywhere(random));
  return positions;
}

Demand::Positions Demand::origins(size_t count, Random& random) const {
  std::vector<Ring> hot;
  for (size_t i = 0; i < count; ++i) {
    if (random.chance(hot_share_)) hot.push_back({hot_centre_, 0, hot_radius_m()});
  }
  std::vector<std::optional<map::Position>> found = places_.around(hot, random);
  found.resize(count);
  for (size_t left = count; left > 1; --left) std::swap(found[left - 1], found[random.below(left)]);
  return or_anywhere(found, random);
}

Demand::Positions Demand::near(map::Position centre, double within_m, size_t count, Random& random) const {
  const std::vector<Ring> rings(count, {start_of(centre), 0, within_m});
  Positions positions;
  positions.reserve(count);
  for (const auto& found : places_.around(rings, random)) positions.push_back(found.value_or(centre));
  return positions;
}

std::optional<map::Position> Demand::in_other_metro(Coordinate from, Random& random) const {
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const map::Position far = places_.anywhere(random);
    if (&places_.metro_at(start_of(far)) != &places_.metro_at(from)) return far;
  }
  return std::nullopt;
}

Demand::Positions Demand::destinations(const Positions& origins, Random& random) const {
  std::vector<Coordinate> starts(origins.size());
  std::ranges::transform(origins, starts.begin(), [this](map::Position origin) { return start_of(origin); });
  std::vector<std::optional<map::Position>> ends(origins.size());
  std::vector<size_t> open;
  for (size_t trip = 0; trip < origins.size(); ++trip) {
    if (places_.metros().size() > 1 && random.chance(kOtherMetroShare))
      ends[trip] = in_other_metro(starts[trip], random);
    if (!ends[trip]) open.push_back(trip);
  }
  std::vector<Ring> rings;
  for (int attempt = 0; attempt < kTries && !open.empty(); ++attempt) {
    rings.clear();
    for (const size_t trip : open) rings.push_back(end_of_trip(starts[trip], random));
    const auto found = places_.around(rings, random);
    for (size_t i = 0; i < open.size(); ++i) {
      const std::optional<map::Position>& end = found[i];
      if (end && distance_m(starts[open[i]], start_of(*end)) >= kShortestTripM) ends[open[i]] = end;
    }
    std::erase_if(open, [&](size_t trip) { return ends[trip].has_value(); });
  }
  return or_anywhere(ends, random);
}

std::vector<map::Position> Demand::candidates(map::Position pickup, Random& random) const {
  return near(pickup, random.chance(kWideShare) ? kWideM : kNearM, kMatchingDrivers, random);
}

std::vector<map::Pose> Demand::poses_at(const Positions& positions) const {
  const map::Map& map = places_.map();
  for (const map::Position at : positions) prefetch(&map.road(map.segment(at.segment).road).first_point);
  for (const map::Position at : positions) prefetch(map.points(map.segment(at.segment).road).data());
  std::vector<map::Pose> poses(positions.size());
  std::ranges::transform(positions, poses.begin(), [&](map::Position at) { return map::pose_at(map, at); });
  return poses;
}

void Demand::mix_fleet(v1::MatrixRequest& request) const {
  for (int i = 0; fleet_.size() > 1 && i < request.sources_size(); ++i)
    request.mutable_sources(i)->set_profile(std::string{name_of(fleet_[i % fleet_.size()])});
}

v1::MatrixRequest Demand::matching(Random& random) const {
  const map::Position pickup = origin(random);
  auto request = request_for<v1::MatrixRequest>(places_.map().profile());
  write_pin(pin_at(map::pose_at(places_.map(), pickup), random), *request.add_targets());
  request.mutable_sources()->Reserve(kMatchingDrivers);
  for (const map::Pose& pose : poses_at(candidates(pickup, random))) {
    write_point(driver_at(pose, random), *request.add_sources());
  }
  mix_fleet(request);
  return request;
}

std::vector<Trip> Demand::trips(size_t count, Random& random) const {
  const Positions starts = origins(count, random);
  const std::vector<map::Pose> to = poses_at(destinations(starts, random));
  const std::vector<map::Pose> from = poses_at(starts);
  std::vector<Trip> trips(count);
  for (size_t i = 0; i < count; ++i)
    trips[i] = {driver_at(from[i], random), pin_at(to[i], random), places_.map().profile()};
  return trips;
}

v1::MatrixRequest Demand::dispatch(int drivers, int pickups, Random& random) const {
  const map::Position centre = origin(random);
  auto request = request_for<v1::MatrixRequest>(places_.map().profile());
  for (const map::Pose& pose : poses_at(near(centre, kWideM, drivers, random))) {
    write_point(driver_at(pose, random), *request.add_sources());
  }
  mix_fleet(request);
  for (const map::Pose& pose : poses_at(near(centre, kWideM, pickups, random))) {
    write_pin(pin_at(pose, random), *request.add_targets());
  }
  return request;
}

}  // namespace kestrel::sim
