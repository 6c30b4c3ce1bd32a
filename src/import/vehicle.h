// What each profile's rules are judged for. It follows from the profile's row in base/profile.h.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/profile.h"
#include "map/roads.h"

namespace kestrel::import {

// From least to most allowed.
enum class Access : uint8_t { kNo, kPrivate, kDestination, kYes };

struct Vehicle {
  using Names = std::vector<std::string>;

  // The keys that speak of it, the most specific first.
  struct Keys {
    // Its kinds of traffic, such as `motorcar`, `motor_vehicle` and `vehicle`.
    Names modes;
    // Those that are specific enough to open a way that is meant for others.
    Names own;
    Names access;
    Names lanes;
    Names oneway;
    Names restriction;
    Names maxspeed;
    Names toll;
  };

  using Size = VehicleSize;

  // A kind of `highway` that is no road.
  struct Path {
    enum Use : uint8_t { kIfSigned, kUnlessBanned };

    std::string_view name;
    Use use = kIfSigned;
    double usual_kmh = 10;
    double highest_kmh = 15;
  };

  // The most that it goes, on a good surface and on ever worse ones.
  struct Speeds {
    static constexpr double kAny = std::numeric_limits<double>::infinity();

    double top_kmh = kAny;
    double cobbles_kmh = kAny;
    double bumpy_kmh = kAny;
    double unpaved_kmh = kAny;
    double rough_kmh = kAny;
    double off_road_kmh = kAny;
  };

  struct TurnCosts {
    // A right-angled turn. The cost grows with the square of the angle, up to twice this.
    double kerb_side_s = 0;
    double across_traffic_s = 0;
    double dead_end_u_turn_s = 0;
    double junction_u_turn_s = 0;
  };

  // Roads that some countries close to it, unless the first of its own keys says otherwise.
  struct NationalBan {
    map::RoadClass road_class = map::RoadClass::kMotorway;
    Names countries;
  };

  static const Vehicle& of(Profile profile);

  // Nothing for a word that is not known.
  std::optional<Access> access_named(std::string_view word) const;

  std::string plural;
  Keys keys;
  // Values that mean yes to it, and not to a car.
  Names own_words_for_yes;
  // If not, it keeps off motorways and roads with their rules, and any ferry takes it.
  bool has_motor = true;
  Size size;
  std::vector<Path> paths;
  NationalBan national_ban;
  // Those that it passes besides gates.
  Names barriers_passed;
  // The traffic whose reserved lanes it may use, and may not.
  Names own_lanes;
  Names others_lanes;
  // Keys that can describe a lane for it against a one-way.
  Names contraflow_keys;
  bool cuts_through_service_roads = false;
  Speeds speeds;
  TurnCosts turns;
  // Its rider, who may push it where it may not be ridden.
  const Vehicle* on_foot = nullptr;
  // Whether a one-way binds it only where there is no room to walk.
  bool walks = false;
};

// Something about a vehicle that a sign can limit. Its name serves both in keys, as in `maxaxleload`, and in
// conditions, as in "axleload>5".
struct Dimension {
  std::string_view name;
  // Reads a number with its unit.
  std::optional<double> (*read)(std::string_view text);
  double (*of)(const Vehicle::Size& size);
};

std::span<const Dimension> dimensions();

}  // namespace kestrel::import
