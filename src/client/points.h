// The public messages' points and positions, in the map's own terms.
#pragma once

#include "kestrel/v1/kestrel.pb.h"
#include "map/placing/snap.h"

namespace kestrel::client {

// Takes any message with a `lon` and a `lat`, which must be in range.
Coordinate place_of(const auto& message) { return Coordinate::from_degrees(message.lon(), message.lat()); }

// Phones send a heading of -1 when they have none.
constexpr double kNoHeading = -1;
// These two take a point or a probe.
bool has_heading(const auto& message) {
  return message.has_heading() && message.heading() != kNoHeading && std::abs(message.heading()) <= 360;
}
float heading_of(const auto& message) {
  return static_cast<float>(message.heading() + (message.heading() < 0 ? 360 : 0));
}

inline bool has_sound_radius(const v1::Point& point) {
  return point.radius_m() >= 0 && point.radius_m() <= map::Pin::kMaxRadiusM;
}
inline bool is_sound(const v1::Point& point) {
  return Coordinate::in_range(point.lon(), point.lat()) && has_sound_radius(point);
}

// A point that is not sound gets a pin that reaches no road.
inline map::Pin pin_of(const v1::Point& point) {
  // With one object to return, it is built in the caller's place.
  map::Pin pin{.place = Coordinate::from_degrees(0, 90), .radius_m = 0};
  if (!is_sound(point)) return pin;
  pin.place = place_of(point);
  pin.curb = point.curb();
  if (has_heading(point)) pin.heading = heading_of(point);
  pin.radius_m = point.has_radius_m() ? static_cast<float>(point.radius_m()) : map::Pin::kDefaultRadiusM;
  return pin;
}

inline map::Position position_of(const v1::Position& wire) {
  return {SegmentId{wire.segment()}, static_cast<uint16_t>(wire.offset())};
}

}  // namespace kestrel::client
