#include "api/osrm/writer.h"

#include "map/geometry.h"

namespace kestrel::api::osrm {

// Long routes and tables are mostly numbers, and integers print several times faster than the shortest double.
void Writer::number(double value, uint32_t per_unit) {
  constexpr double kMaxExactUnits = 1e15;
  const double scaled = std::abs(value) * per_unit;
  if (!(scaled < kMaxExactUnits)) return plain(value);
  const auto units = static_cast<uint64_t>(scaled + 0.5);  // NOLINT(bugprone-incorrect-roundings)
  std::array<char, 32> digits;
  char* end = digits.data();
  if (value < 0 && units != 0) *end++ = '-';
  end = fmt::format_to(end, FMT_COMPILE("{}"), units / per_unit);
  if (const uint64_t fraction = units % per_unit; fraction != 0) {
    // The leading 1 keeps the fraction's zeros, and then makes way for the point.
    char* const point = end;
    end = fmt::format_to(point, FMT_COMPILE("{}"), per_unit + fraction);
    *point = '.';
    while (end[-1] == '0') --end;
  }
  start_value();
  text_.append(digits.data(), end - digits.data());
}

void write_waypoint(Writer& json, const map::Map& map, const v1::Point& asked, map::Position position, bool with_hint,
                    std::string_view hint) {
  const Coordinate place = map::pose_at(map, position).place;
  if (with_hint) json.key("hint").text(hint);
  json.key("location").location(place);
  json.key("name").text(map.name(map.segment(position.segment).road));
  json.key("distance").number(distance_m(place, client::place_of(asked)));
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
