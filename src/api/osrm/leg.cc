#include "api/osrm/leg.h"

#include "map/geometry.h"
#include "map/path.h"

namespace kestrel::api::osrm {

std::vector<Piece> pieces_of(const map::Map& map, SegmentId segment, uint16_t from, uint16_t to) {
  const map::SegmentPoints points{map, segment};
  const std::span<const int64_t> nodes = map.point_nodes(map.segment(segment).road);
  const bool reversed = map.segment(segment).has(map::Segment::kReversed);
  const auto node = [&](size_t index) { return nodes[reversed ? nodes.size() - 1 - index : index]; };

  std::vector<double> along_m{0};
  for (size_t i = 1; i < points.size(); ++i) along_m.push_back(along_m.back() + distance_m(points[i - 1], points[i]));
  const double from_m = along_m.back() * from / map::Position::kEnd;
  const double to_m = along_m.back() * to / map::Position::kEnd;
  std::vector<Piece> pieces;
  for (size_t i = 1; i < points.size() && (pieces.empty() || along_m[i - 1] < to_m); ++i) {
    if (along_m[i] <= from_m && i + 1 < points.size()) continue;
    const double length_m = std::max(0.0, std::min(to_m, along_m[i]) - std::max(from_m, along_m[i - 1]));
    pieces.push_back({node(i - 1), node(i), points[i - 1], points[i], length_m});
  }
  if (from > 0) pieces.front().from = map::pose_at(map, {segment, from}).place;
  if (to < map::Position::kEnd) pieces.back().to = map::pose_at(map, {segment, to}).place;
  return pieces;
}

std::vector<Leg> legs_of(const map::Map& map, const v1::RouteResponse& route) {
  const std::vector<SegmentId> segments(route.segments().begin(), route.segments().end());
  std::vector<Leg> legs;
  size_t first = 0;
  for (const v1::Leg& wire : route.legs()) {
    const map::Path path{std::span{segments}.subspan(first, wire.segment_count()),
                         static_cast<uint16_t>(wire.start().offset()), static_cast<uint16_t>(wire.end().offset())};
    Leg& leg = legs.emplace_back();
    uint32_t first_turn_ms = 0;
    for (size_t at = 0; at < path.segments.size(); ++at) {
      const uint32_t turn_ms = path.turn_ms(map, at).value();
      if (path.from(at) == path.to(at) && (!leg.empty() || at + 1 < path.segments.size())) {
        first_turn_ms += turn_ms;
        continue;
      }
      leg.push_back({path.segments[at], pieces_of(map, path.segments[at], path.from(at), path.to(at)),
                     path.length_cm(map, at) / 100.0, route.segment_times_ms(static_cast<int>(first + at)) - turn_ms,
                     turn_ms});
    }
    leg.front().turn_ms += first_turn_ms;
    first += path.segments.size();
  }
  return legs;
}

void extend(const map::Map& map, Leg& leg, const Leg& next) {
  auto rest = next.begin();
  if (!leg.empty() && map.original_of(leg.back().segment) == map.original_of(rest->segment)) {
    Drive& drive = leg.back();
    drive.segment = rest->segment;
    drive.pieces.insert(drive.pieces.end(), rest->pieces.begin(), rest->pieces.end());
    drive.length_m += rest->length_m;
    drive.driving_ms += rest->driving_ms;
    drive.turn_ms += rest->turn_ms;
    ++rest;
  }
  leg.insert(leg.end(), rest, next.end());
}

std::vector<Coordinate> line_of(std::span<const Drive> drives) {
  std::vector<Coordinate> line{drives.front().pieces.front().from};
  for (const Drive& drive : drives) {
    for (const Piece& piece : drive.pieces) line.push_back(piece.to);
  }
  return line;
}

}  // namespace kestrel::api::osrm
