#include "directions/leg.h"

#include <cmath>
#include <set>

#include "closures/arrival_copies.h"
#include "map/added_points.h"
#include "map/geometry.h"
#include "map/path.h"
#include "map/placing/snap_rule.h"

namespace kestrel::directions {
namespace {

bool goes_nowhere(const Leg& leg) { return leg.size() == 1 && leg.front().length_m == 0; }

// The short roads between two junctions that count as one. They add no length, as the route's distance has none.
std::vector<Piece> links_between(const map::Map& map, JunctionId from, JunctionId to) {
  std::vector<std::pair<JunctionId, std::vector<Piece>>> ways{{from, {}}};
  std::set<JunctionId> seen{from};
  for (size_t at = 0; at < ways.size(); ++at) {
    if (ways[at].first == to) return ways[at].second;
    for (const SegmentId id : map.leaving(ways[at].first)) {
      const map::Segment& link = map.segment(id);
      if (link.length_cm >= 100 * map::kSnapRule.junction_m || !seen.insert(link.head).second) continue;
      std::vector<Piece> pieces = ways[at].second;
      for (const Piece& piece : pieces_of(map, id, 0, map::Position::kEnd)) pieces.emplace_back(piece).length_m = 0;
      ways.emplace_back(link.head, std::move(pieces));
    }
  }
  return {};
}

bool is_rest_of(const Piece& piece, const Piece& next) {
  return piece.from_node == next.from_node && piece.to_node == next.to_node;
}

// Goes on along the same segment. The piece that is cut in two becomes one again.
void join(Drive& drive, const Drive& next) {
  auto rest = next.pieces.begin();
  if (Piece& last = drive.pieces.back(); is_rest_of(last, *rest)) {
    last.to = rest->to;
    last.length_m += rest->length_m;
    ++rest;
  }
  drive.segment = next.segment;
  drive.pieces.insert(drive.pieces.end(), rest, next.pieces.end());
  drive.length_m += next.length_m;
  drive.driving_ms += next.driving_ms;
  drive.turn_ms += next.turn_ms;
}

}  // namespace

std::vector<Piece> pieces_of(const map::Map& map, SegmentId segment, uint16_t from, uint16_t to) {
  const map::SegmentPoints points{map, segment};
  const std::span<const int64_t> nodes = map.point_nodes(map.segment(segment).road);
  const bool reversed = map.segment(segment).has(map::Segment::kReversed);
  const auto node = [&](size_t index) {
    if (index == 0) return node_at_or_beyond(map, segment, map::SegmentEnd::kTail);
    if (index + 1 == nodes.size()) return node_at_or_beyond(map, segment, map::SegmentEnd::kHead);
    return nodes[reversed ? nodes.size() - 1 - index : index];
  };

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
  const std::vector<SegmentId> segments = closures::all_on_map(map, route.segments());
  std::vector<Leg> legs;
  size_t first = 0;
  for (const v1::Leg& wire : route.legs()) {
    const map::Path path{std::span{segments}.subspan(first, wire.segment_count()),
                         static_cast<uint16_t>(wire.start().offset()), static_cast<uint16_t>(wire.end().offset())};
    Leg& leg = legs.emplace_back();
    uint32_t first_turn_ms = 0;
    for (size_t at = 0; at < path.segments.size(); ++at) {
      // A trace may take a banned turn.
      const uint32_t turn_ms = path.turn_ms(map, at).value_or(0);
      if (path.from(at) == path.to(at) && (!leg.empty() || at + 1 < path.segments.size())) {
        first_turn_ms += route.segment_times_ms(static_cast<int>(first + at));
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
  if (leg.empty() || goes_nowhere(leg)) {
    const uint32_t stood_ms = leg.empty() ? 0 : leg.front().driving_ms + leg.front().turn_ms;
    leg = next;
    leg.front().turn_ms += stood_ms;
    return;
  }
  Drive& last = leg.back();
  auto rest = next.begin();
  if (goes_nowhere(next)) {
    last.turn_ms += rest->driving_ms + rest->turn_ms;
    return;
  }
  if (map.original_of(last.segment) == map.original_of(rest->segment)) {
    join(last, *rest++);
  } else if (last.pieces.back().to_node != rest->pieces.front().from_node) {
    std::ranges::copy(links_between(map, map.segment(last.segment).head, map.segment(rest->segment).tail),
                      std::back_inserter(last.pieces));
  }
  leg.insert(leg.end(), rest, next.end());
}

Leg with_whole_pieces(Leg leg) {
  Leg whole;
  for (Drive& drive : leg) {
    if (!whole.empty() && is_rest_of(whole.back().pieces.back(), drive.pieces.front())) {
      const Piece rest = drive.pieces.front();
      const double share = drive.length_m > 0 ? std::min(1.0, rest.length_m / drive.length_m) : 1;
      const auto rest_ms = static_cast<uint32_t>(std::lround(drive.driving_ms * share));
      join(whole.back(), {whole.back().segment, {rest}, share * drive.length_m, rest_ms});
      drive.pieces.erase(drive.pieces.begin());
      drive.length_m *= 1 - share;
      drive.driving_ms -= rest_ms;
    }
    if (!drive.pieces.empty()) whole.push_back(std::move(drive));
  }
  return whole;
}

std::vector<Coordinate> line_of(std::span<const Drive> drives) {
  std::vector<Coordinate> line{drives.front().pieces.front().from};
  for (const Drive& drive : drives) {
    for (const Piece& piece : drive.pieces) line.push_back(piece.to);
  }
  return line;
}

}  // namespace kestrel::directions
