#include "api/osrm/route_format.h"

#include <algorithm>

#include "api/osrm/steps.h"
#include "base/text.h"
#include "map/geometry.h"

namespace kestrel::api::osrm {
namespace {

using directions::Drive;
using directions::Leg;
using directions::Piece;

constexpr std::string_view kAnnotations[] = {"distance", "duration", "weight", "speed", "nodes", "datasources"};

// Douglas and Peucker's, to a thousandth of the line's extent: about a pixel when all of it is on a screen.
std::vector<Coordinate> simplified(const std::vector<Coordinate>& line) {
  const Plane plane{line.front()};
  std::vector<Metres> points(line.size());
  std::ranges::transform(line, points.begin(), [&](Coordinate place) { return plane.to_metres(place); });
  double tolerance_m = 0;
  for (const Metres& point : points)
    tolerance_m = std::max({tolerance_m, std::abs(point.east) / 1000, std::abs(point.north) / 1000});

  const auto squared_distance = [&](size_t at, size_t first, size_t last) {
    const Metres chord{points[last].east - points[first].east, points[last].north - points[first].north};
    const Metres point{points[at].east - points[first].east, points[at].north - points[first].north};
    const double length = std::max(1e-9, chord.east * chord.east + chord.north * chord.north);
    const double share = std::clamp((point.east * chord.east + point.north * chord.north) / length, 0.0, 1.0);
    return std::pow(point.east - share * chord.east, 2) + std::pow(point.north - share * chord.north, 2);
  };
  std::vector<Coordinate> kept{line.front()};
  size_t first = 0;
  for (std::vector<size_t> ends{line.size() - 1}; !ends.empty();) {
    std::pair<double, size_t> furthest{0, 0};
    for (size_t at = first + 1; at < ends.back(); ++at)
      furthest = std::max(furthest, {squared_distance(at, first, ends.back()), at});
    if (furthest.first > tolerance_m * tolerance_m) {
      ends.push_back(furthest.second);
    } else {
      first = ends.back();
      ends.pop_back();
      kept.push_back(line[first]);
    }
  }
  return kept;
}

}  // namespace

std::vector<size_t> take_waypoints(Url& url) {
  const size_t count = url.points().size();
  std::vector<size_t> waypoints = url.take_indexes("waypoints");
  if (count < 2) throw Refusal{"InvalidOptions", "Number of coordinates needs to be at least two."};
  if (waypoints.front() != 0 || waypoints.back() != count - 1 ||
      std::ranges::adjacent_find(waypoints, std::greater_equal{}) != waypoints.end()) {
    throw Refusal{"InvalidValue", "Waypoints must rise from the first coordinate to the last."};
  }
  return waypoints;
}

RouteFormat::RouteFormat(Url& url)
    : steps_(url.take_flag("steps")),
      geometry_format_(url.take_choice("geometries", {"polyline", "polyline6", "geojson"})),
      overview_(url.take_choice("overview", {"simplified", "full", "by_legs", "false"})) {
  take_annotations(url);
}

void RouteFormat::take_annotations(Url& url) {
  const std::string list = url.take("annotations").value_or("false");
  if (list == "false") return;
  if (list == "true") return annotations_.insert(std::begin(kAnnotations), std::end(kAnnotations));
  for (const std::string_view name : split(list, ',')) {
    if (std::ranges::find(kAnnotations, name) == std::end(kAnnotations)) {
      throw Refusal{"InvalidQuery", fmt::format("Kestrel does not support annotations={}", name)};
    }
    annotations_.emplace(name);
  }
}

void RouteFormat::write(Writer& json, const map::Map& map, const v1::RouteResponse& answer,
                        std::span<const size_t> waypoints) const {
  write_totals(json, answer.duration_ms(), answer.distance_m());
  json.key("weight_name").text("duration");
  const std::vector<Leg> details = needs_segment_times() ? directions::legs_of(map, answer) : std::vector<Leg>{};
  Leg whole;
  const auto write_leg = [&](size_t first, size_t last) {
    double time_ms = 0;
    double length_m = 0;
    Leg leg;
    for (size_t i = first; i < last; ++i) {
      time_ms += answer.legs(static_cast<int>(i)).duration_ms();
      length_m += answer.legs(static_cast<int>(i)).distance_m();
      if (!details.empty()) extend(map, leg, details[i]);
    }
    write_totals(json, time_ms, length_m);
    json.key("summary").text(steps_ ? summary_of(map, leg) : "");
    steps_ ? write_steps(json.key("steps"), steps_of(map, leg), geometry_format_) : json.key("steps").plain("[]");
    leg = directions::with_whole_pieces(std::move(leg));
    if (overview_ == "by_legs") write_geometry(json.key("geometry"), line_of(leg), geometry_format_);
    if (annotations_.empty()) return;
    json.key("annotation").object([&] { write_annotation(json, leg); });
    whole.insert(whole.end(), leg.begin(), leg.end());
  };
  json.key("legs").array([&] {
    for (size_t i = 1; i < waypoints.size(); ++i) json.object([&] { write_leg(waypoints[i - 1], waypoints[i]); });
  });
  if (overview_ == "false" || overview_ == "by_legs") return;
  if (overview_ == "full" && geometry_format_ == "polyline6" && whole.empty() && answer.distance_m() >= 1) {
    return json.key("geometry").text(answer.polyline());
  }
  // Callers pair annotations with the steps of the full line, so both must come from the same pieces.
  const std::vector<Coordinate> line =
      whole.empty() ? value_or_fail(map::decode_polyline(answer.polyline())) : line_of(whole);
  write_geometry(json.key("geometry"), overview_ == "full" ? line : simplified(line), geometry_format_);
}

void RouteFormat::write_annotation(Writer& json, const Leg& leg) const {
  const auto write_each = [&](std::string_view name, auto write_piece) {
    if (!annotations_.contains(name)) return;
    json.key(name).array([&] {
      if (name == "nodes") json.plain(leg[0].pieces[0].from_node);
      for (const Drive& drive : leg) {
        for (const Piece& piece : drive.pieces)
          write_piece(piece, drive.length_m / std::max(1U, drive.driving_ms) * 1000);
      }
    });
  };
  const auto seconds = [&](const Piece& piece, double speed) { json.number(speed > 0 ? piece.length_m / speed : 0); };
  write_each("distance", [&](const Piece& piece, double) { json.number(piece.length_m, 100); });
  write_each("duration", seconds);
  write_each("weight", seconds);
  write_each("speed", [&](const Piece&, double speed) { json.number(speed); });
  write_each("nodes", [&](const Piece& piece, double) { json.plain(piece.to_node); });
  write_each("datasources", [&](const Piece&, double) { json.plain(0); });
  if (annotations_.contains("datasources")) json.key("metadata").plain(R"({"datasource_names":["kestrel"]})");
}

}  // namespace kestrel::api::osrm
