#include "query/navigate/route_line.h"

#include <set>

#include "map/geometry.h"
#include "map/lines.h"

namespace kestrel::query {
namespace {

// Where the map expects less, as in a yard or where a bicycle must be pushed, drivers still go this fast.
constexpr double kLeastFreeFlowMS = 7;
constexpr size_t kUsualPieces = 128;

}  // namespace

RouteLine::RouteLine(const map::Map& map, std::span<const map::Path> legs, std::span<const match::Fix> fixes,
                     double radius_m)
    : map_(map), plane_(fixes.back().place) {
  for (const match::Fix& fix : fixes) {
    const Metres at = to_metres(fix.place);
    least_ = {std::min(least_.east, at.east - radius_m), std::min(least_.north, at.north - radius_m)};
    most_ = {std::max(most_.east, at.east + radius_m), std::max(most_.north, at.north + radius_m)};
  }
  stretches_.reserve(legs.back().segments.data() + legs.back().segments.size() - legs.front().segments.data());
  pieces_.reserve(kUsualPieces);
  double along_m = 0, along_s = 0;
  for (const map::Path& leg : legs) {
    for (size_t at = 0; at < leg.segments.size(); ++at) {
      const map::Segment& segment = map.segment(leg.segments[at]);
      const double length_m = segment.length_cm / 100.0;
      const Stretch& stretch = stretches_.emplace_back(
          Stretch{leg.segments[at], leg.from(at), leg.to(at), along_m, along_s,
                  std::max(kLeastFreeFlowMS, segment.free_flow.kmh() / 3.6), length_m / map::Position::kEnd});
      const double driven_m = (stretch.to - stretch.from) * stretch.metres_an_offset;
      along_m += driven_m;
      along_s += driven_m / stretch.speed_m_s;
      if (is_in_box(to_metres(map.junction(segment.tail)), length_m))
        add_pieces(stretch.segment, stretch.from, stretch.to, size() - 1, -1);
    }
  }
  if (is_in_box(spot_at(size() - 1, map::Position::kEnd).at, kBeyondEndM)) add_roads_beyond_end();
}

bool RouteLine::is_in_box(Metres place, double margin_m) const {
  return place.east + margin_m >= least_.east && place.east - margin_m <= most_.east &&
         place.north + margin_m >= least_.north && place.north - margin_m <= most_.north;
}

void RouteLine::add_pieces(SegmentId id, uint16_t from, uint16_t to, size_t index, double beyond_m) {
  const map::SegmentPoints points{map_, id};
  const map::Ruler ruler{points[0], points[points.size() - 1]};
  double whole_m = 0;
  for (size_t at = 1; at < points.size(); ++at) whole_m += ruler.metres(points[at - 1], points[at]);
  if (whole_m == 0) return;
  const double offsets_a_metre = map::Position::kEnd / whole_m;
  double head = 0;
  for (size_t at = 1; at < points.size(); ++at) {
    const double tail = head;
    head = at + 1 == points.size() ? map::Position::kEnd
                                   : tail + offsets_a_metre * ruler.metres(points[at - 1], points[at]);
    const double first = std::max<double>(tail, from), last = std::min<double>(head, to);
    const Metres one = to_metres(points[at - 1]), other = to_metres(points[at]);
    const double length_m = distance_between(one, other);
    if (first > last || head <= tail || length_m == 0 || !is_in_box(one, length_m)) continue;
    const Metres way{(other.east - one.east) / length_m, (other.north - one.north) / length_m};
    const double skipped_m = length_m * (first - tail) / (head - tail);
    pieces_.push_back({{one.east + skipped_m * way.east, one.north + skipped_m * way.north},
                       way,
                       length_m * (last - first) / (head - tail),
                       index,
                       first,
                       last,
                       beyond_m < 0 ? beyond_m : beyond_m + (first - from) / offsets_a_metre});
  }
}

void RouteLine::add_roads_beyond_end() {
  const Stretch& last = stretches_.back();
  const SegmentId end = map_.original_of(last.segment);
  add_pieces(end, last.to, map::Position::kEnd, size() - 1, 0);
  // The open segments are sorted by the distance to their heads.
  std::set<std::pair<double, SegmentId>> open{{(map::Position::kEnd - last.to) * last.metres_an_offset, end}};
  std::set<SegmentId> seen{end};
  while (!open.empty() && open.begin()->first <= kBeyondEndM) {
    const auto [gone_m, from] = open.extract(open.begin()).value();
    for (const map::Turn& turn : map_.turns(from)) {
      const SegmentId to = map_.original_of(turn.to);
      if (to == map::opposite_of(map_, from) || !seen.insert(to).second) continue;
      add_pieces(to, 0, map::Position::kEnd, size() - 1, gone_m);
      open.emplace(gone_m + map_.segment(to).length_cm / 100.0, to);
    }
  }
}

Spot RouteLine::spot_of(size_t index, uint16_t offset, Metres at) const {
  const Stretch& stretch = stretches_[index];
  const double driven_m = (offset - stretch.from) * stretch.metres_an_offset;
  return {index, offset, stretch.along_m + driven_m, stretch.along_s + driven_m / stretch.speed_m_s, at};
}

Spot RouteLine::spot_at(size_t index, uint16_t offset) const {
  const Stretch& stretch = stretches_[index];
  offset = std::clamp(offset, stretch.from, stretch.to);
  return spot_of(index, offset, to_metres(map::pose_at(map_, {stretch.segment, offset}).place));
}

void RouteLine::find_near(const match::Fix& fix, double radius_m, std::vector<Sighting>& found) const {
  found.clear();
  const Metres place = to_metres(fix.place);
  const Metres facing{map::cos_degrees(fix.heading - 90), map::cos_degrees(fix.heading)};
  for (const Piece& piece : pieces_) {
    const double reach_m = piece.length_m + radius_m;
    if (std::abs(place.east - piece.start.east) > reach_m || std::abs(place.north - piece.start.north) > reach_m)
      continue;
    const double on_m = std::clamp(
        (place.east - piece.start.east) * piece.way.east + (place.north - piece.start.north) * piece.way.north, 0.0,
        piece.length_m);
    const Metres at{piece.start.east + on_m * piece.way.east, piece.start.north + on_m * piece.way.north};
    const double distance_m = distance_between(place, at);
    const bool is_beyond = piece.beyond_m >= 0;
    if (distance_m > radius_m || (is_beyond && piece.beyond_m + on_m > kBeyondEndM)) continue;
    const double offset = is_beyond ? stretches_.back().to
                                    : std::lerp(piece.from, piece.to, piece.length_m > 0 ? on_m / piece.length_m : 0);
    Spot spot = spot_of(piece.index, static_cast<uint16_t>(std::lround(offset)), at);
    if (is_beyond) {
      spot.along_m += piece.beyond_m + on_m;
      spot.along_s += (piece.beyond_m + on_m) / stretches_.back().speed_m_s;
    }
    found.push_back({spot, distance_m,
                     fix.heading < 0 ? 1 : facing.east * piece.way.east + facing.north * piece.way.north, is_beyond,
                     on_m == 0 || on_m == piece.length_m});
  }
}

}  // namespace kestrel::query
