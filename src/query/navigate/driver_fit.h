// What a driver's fix, accuracy and trail say about where on a route the driver is.
#pragma once

#include "kestrel/v1/kestrel.pb.h"
#include "map/path.h"
#include "map/placing/snap.h"

namespace kestrel::query {

// With no accuracy, and at least.
constexpr float kOnRouteWithinM = 35;
// A place that fits a fix so much better than another is taken to be the driver's.
constexpr float kClearlyBetterM = 10;

struct DriverFit {
  // Whether the trail puts the driver on the route, or just beyond its end. The pin is then exactly there.
  bool is_followed() const { return pin.road.segment.valid(); }

  map::Pin pin;
  // The route may be this far from the pin.
  float within_m = kOnRouteWithinM;
  // As the device claims it.
  std::optional<float> accuracy_m;
};

// By the last fix alone.
map::Pin bare_pin(const v1::Point& driver);

// `hinted` is the road that the point's hint has kept of a trail, if any.
DriverFit fit_driver(const map::Map& map, const v1::Point& driver, map::Position hinted, const map::Path& route);

// Whether the two are the directions of one road.
bool turns_round(const map::Map& map, SegmentId from, SegmentId to);

// How badly a place fits a driver, whatever the kind of its road.
double misfit_m(const map::Map& map, const map::Pin& driver, map::Position position);

// Whether a car that drives on from the end of a route, and does not turn round, soon comes to a place.
bool is_just_beyond(const map::Map& map, const map::Path& route, map::Position place);

}  // namespace kestrel::query
