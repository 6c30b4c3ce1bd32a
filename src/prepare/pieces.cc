#include "prepare/pieces.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <numeric>
#include <span>

#include "map/lines.h"
#include "map/tiles.h"

namespace kestrel::prepare {
namespace {

template <typename Emit>
void emit_on_both_sides(Piece piece, Emit emit) {
  const int32_t east = wrap_x(int64_t{piece.end.x} - piece.start.x);
  if (piece.start.x + east != piece.end.x) {
    Piece far_side = piece;
    far_side.start.x = piece.end.x - east;
    emit(far_side);
    piece.end.x = piece.start.x + east;
  }
  emit(piece);
}

template <typename Emit>
void for_each_piece(const map::RoadNetwork& network, RoadId road, Emit emit) {
  const std::span<const Coordinate> points{network.points.data() + network.roads[road].first_point,
                                           network.points.data() + network.roads[road.next()].first_point};
  const map::Ruler ruler{points.front(), points.back()};
  double length_m = 0;
  for (size_t index = 1; index < points.size(); ++index) length_m += ruler.metres(points[index - 1], points[index]);
  if (length_m == 0) return emit(Piece{points.front(), points.front(), road, 0, map::Position::kEnd});

  const auto offset_at = [&](double metres) {
    return static_cast<uint16_t>(std::lround(metres / length_m * map::Position::kEnd));
  };
  double done_m = 0;
  for (size_t index = 1; index < points.size(); ++index) {
    const Coordinate from = points[index - 1];
    const Coordinate to = points[index];
    if (from == to) continue;
    const double step_m = ruler.metres(from, to);
    const int32_t units = std::max(std::abs(wrap_x(int64_t{to.x} - from.x)), std::abs(to.y - from.y));
    // Rounding may lengthen a piece by one unit.
    const int32_t count = units / (map::kMaxPieceUnits - 1) + 1;
    // A line is cut at the same places whichever way it is drawn.
    const auto cut_at = [&](int32_t part) {
      return std::pair{from.y, from.x} < std::pair{to.y, to.x}
                 ? map::between(from, to, static_cast<double>(part) / count)
                 : map::between(to, from, static_cast<double>(count - part) / count);
    };
    for (int32_t part = 0; part < count; ++part) {
      const double start = static_cast<double>(part) / count;
      const double end = static_cast<double>(part + 1) / count;
      emit_on_both_sides(
          {cut_at(part), cut_at(part + 1), road, offset_at(done_m + step_m * start), offset_at(done_m + step_m * end)},
          emit);
    }
    done_m += step_m;
  }
}

}  // namespace

RoadPieces cut_into_pieces(const map::RoadNetwork& network, IdRange<SegmentId> segments) {
  const size_t road_count = network.roads.size() - 1;
  RoadPieces cut{.ways = IdVector<RoadId, Ways>(road_count)};
  for (const SegmentId id : segments) {
    const map::Segment& segment = network.segments[id];
    if (segment.has(map::Segment::kCopy)) continue;
    Ways& ways = cut.ways[segment.road];
    (segment.has(map::Segment::kReversed) ? ways.backward : ways.forward) = id;
  }
  const auto for_each_road = [&](auto visit) {
    tbb::parallel_for(size_t{0}, road_count, [&](size_t road) {
      if (cut.ways[RoadId{road}].forward.valid() || cut.ways[RoadId{road}].backward.valid()) visit(road);
    });
  };
  std::vector<size_t> next_piece(road_count + 1);
  for_each_road(
      [&](size_t road) { for_each_piece(network, RoadId{road}, [&](const Piece&) { ++next_piece[road + 1]; }); });
  std::partial_sum(next_piece.begin(), next_piece.end(), next_piece.begin());
  cut.pieces.resize(next_piece.back());
  for_each_road([&](size_t road) {
    for_each_piece(network, RoadId{road}, [&](const Piece& piece) { cut.pieces[next_piece[road]++] = piece; });
  });
  return cut;
}

}  // namespace kestrel::prepare
