// The JSON that OSRM's replies are made of.
#pragma once

#include <fmt/compile.h>

#include <map>
#include <span>
#include <string>

#include "client/points.h"
#include "map/map.h"
#include "net/json.h"

namespace kestrel::api::osrm {

// Builds JSON text, and puts in the commas.
class Writer {
 public:
  Writer& key(std::string_view name) {
    start_value();
    text_.append("\"").append(name).append("\":");
    return *this;
  }

  void text(std::string_view value) {
    start_value();
    net::append_json_string(text_, value);
  }
  // Anything that fmt prints as JSON does, such as an integer, a bool or "null".
  template <typename T>
  void plain(const T& value) {
    start_value();
    fmt::format_to(std::back_inserter(text_), FMT_COMPILE("{}"), value);
  }
  // Rounded to a multiple of 1 / `per_unit`, which is a power of ten.
  void number(double value, uint32_t per_unit = 10);
  void location(Coordinate place) {
    array([&] {
      number(place.lon(), 1'000'000);
      number(place.lat(), 1'000'000);
    });
  }

  template <typename F>
  void object(F write_members) {
    nest('{', write_members, '}');
  }
  template <typename F>
  void array(F write_items) {
    nest('[', write_items, ']');
  }
  template <typename Range, typename F>
  void array(const Range& items, F write_item) {
    array([&] {
      for (const auto& item : items) write_item(item);
    });
  }

  std::string take() { return std::move(text_); }

 private:
  void start_value() {
    if (!text_.empty() && text_.back() != '{' && text_.back() != '[' && text_.back() != ':') text_ += ',';
  }
  template <typename F>
  void nest(char open, F& write, char close) {
    start_value();
    text_ += open;
    write();
    text_ += close;
  }

  std::string text_;
};

// The members of a waypoint: where on a segment `asked` was placed.
void write_waypoint(Writer& json, const map::Map& map, const v1::Point& asked, map::Position position, bool with_hint,
                    std::string_view hint = {});

// The member `off_road`, if any of a call's points is far from its road. `coordinate_of` gives such a point's index in
// the URL.
template <typename F>
void write_off_road(Writer& json, const google::protobuf::RepeatedPtrField<v1::OffRoad>& points, F coordinate_of) {
  std::map<size_t, const v1::OffRoad*> by_coordinate;
  for (const v1::OffRoad& point : points) by_coordinate[coordinate_of(point)] = &point;
  if (by_coordinate.empty()) return;
  json.key("off_road").array(by_coordinate, [&](const auto& far) {
    json.object([&] {
      json.key("coordinate").plain(far.first);
      json.key("distance").number(far.second->distance_m());
      json.key("duration").number(far.second->duration_ms() / 1000.0);
    });
  });
}

// The member `moved`, if closures have moved any of a call's points. A table may list a coordinate once for each side.
template <typename F>
void write_moved(Writer& json, const google::protobuf::RepeatedPtrField<v1::Moved>& points, F coordinate_of) {
  if (points.empty()) return;
  json.key("moved").array(points, [&](const v1::Moved& point) {
    json.object([&] {
      json.key("coordinate").plain(coordinate_of(point));
      json.key("side").text(point.side());
      json.key("location").plain(fmt::format("[{:.6f},{:.6f}]", point.lon(), point.lat()));
      json.key("distance").number(point.distance_m());
    });
  });
}

// "polyline", "polyline6" or "geojson".
void write_geometry(Writer& json, std::span<const Coordinate> line, std::string_view format);

// The members that a route, a leg and a step share.
void write_totals(Writer& json, double time_ms, double length_m);

}  // namespace kestrel::api::osrm
