// The calls that riders and dispatchers make.
#pragma once

#include <atomic>
#include <vector>

#include "base/error.h"
#include "kestrel/v1/kestrel.pb.h"
#include "map/geometry.h"
#include "tools/sim/places.h"

namespace kestrel::sim {

// From a driver to a pin, both as a phone would give them.
struct Trip {
  v1::MatrixRequest travel_time() const;
  v1::RouteRequest route() const;

  map::Pose driver;
  Coordinate pin;
  Profile profile = Profile::kCar;
};

// Pickups and trips start in the hot spot, or else anywhere, so that metros count by their size. Safe to share between
// threads. Borrows the places.
class Demand {
 public:
  static constexpr double kMissionHotShare = 0.3;

  // The hot spot starts as the largest metro's downtown.
  explicit Demand(const Places& places) : places_(places), hot_centre_(places.metros().front().centre) {}

  const Places& places() const { return places_; }

  // The hot spot keeps its size. Fails if no road is near.
  Result<> move_hot_spot(Coordinate centre);
  void set_hot_share(double share) { hot_share_ = share; }
  // The drivers of a matrix then have these in turn. Call it before any is drawn.
  void set_fleet(std::vector<Profile> fleet) { fleet_ = std::move(fleet); }
  // Eight small places, like stations and stadiums, then have 15% of the pickups, and the busiest a third of those.
  // Call it before any is drawn.
  void add_venues(uint64_t seed);

  // The pin of a rider who is at a venue, or else at an origin.
  Coordinate pickup(Random& random) const;
  // 50 drivers within 3 km of a pickup, or in a tenth of the calls within 8 km.
  v1::MatrixRequest matching(Random& random) const;
  // Trips of 1 to 30 km as the crow flies, each doubling as likely as the next; 1% go to another metro. Drawing a few
  // dozen at once is several times quicker.
  std::vector<Trip> trips(size_t count, Random& random) const;
  v1::MatrixRequest travel_time(Random& random) const { return trips(1, random).front().travel_time(); }
  v1::RouteRequest route(Random& random) const { return trips(1, random).front().route(); }
  // Drivers and pickups within 8 km of one place.
  v1::MatrixRequest dispatch(int drivers, int pickups, Random& random) const;

  // The parts that calls are made of.
  map::Position origin(Random& random) const { return origins(1, random).front(); }
  map::Position destination(map::Position origin, Random& random) const {
    return destinations({origin}, random).front();
  }
  std::vector<map::Position> candidates(map::Position pickup, Random& random) const;

 private:
  using Positions = std::vector<map::Position>;

  Positions origins(size_t count, Random& random) const;
  Positions destinations(const Positions& origins, Random& random) const;
  std::optional<map::Position> in_other_metro(Coordinate from, Random& random) const;
  Positions near(map::Position centre, double within_m, size_t count, Random& random) const;
  Positions or_anywhere(const std::vector<std::optional<map::Position>>& found, Random& random) const;
  Coordinate start_of(map::Position position) const;
  double hot_radius_m() const { return places_.metros().front().downtown_radius_m; }
  void mix_fleet(v1::MatrixRequest& request) const;
  std::vector<map::Pose> poses_at(const Positions& positions) const;

  const Places& places_;
  std::vector<Profile> fleet_;
  Positions venues_;
  std::atomic<Coordinate> hot_centre_;
  std::atomic<double> hot_share_ = kMissionHotShare;
};

}  // namespace kestrel::sim
