#include "api/osrm/writer.h"

#include "map/geometry.h"

namespace kestrel::api::osrm {

void write_waypoint(Writer& json, const map::Map& map, const v1::Point& asked, map::Position position, bool with_hint) {
  const Coordinate place = map::pose_at(map, position).place;
  if (with_hint) json.key("hint").text("");
  json.key("location").location(place);
  json.key("name").text(map.name(map.segment(position.segment).road));
  json.key("distance").number(distance_m(place, Coordinate::from_degrees(asked.lon(), asked.lat())));
}

void write_geometry(Writer& json, std::span<const Coordinate> line, std::string_view format) {
  // A line needs two points, even where a trip has no length.
  const std::array<Coordinate, 2> twice{line.front(), line.front()};
  if (line.size() == 1) line = twice;
  if (format != "geojson") return json.text(map::encode_polyline(line, format == "polyline6" ? 6 : 5));
  json.object([&] {
    json.key("type").text("LineString");
    json.key("coordinates").array(line, [&](Coordinate place) { json.location(place); });
  });
}

void write_totals(Writer& json, double time_ms, double length_m) {
  json.key("duration").number(time_ms / 1000);
  json.key("weight").number(time_ms / 1000);
  json.key("distance").number(length_m);
}

}  // namespace kestrel::api::osrm
