#include "query/regions/route_lines.h"

#include <bit>

#include "base/square.h"
#include "map/geometry.h"

namespace kestrel::query {
namespace {

void draw(const map::Map& map, const map::Path& path, pb::Line& line) {
  if (path.segments.empty()) return;
  std::vector<Coordinate> points;
  map::append_path_points(map, path.segments, path.start_offset, path.end_offset, points);
  line.mutable_points()->Reserve(static_cast<int>(points.size()));
  for (const Coordinate point : points) line.add_points(std::bit_cast<uint64_t>(point));
  map::TollMeter meter;
  for (size_t at = 0; at < path.segments.size(); ++at)
    meter.drive(path.length_cm(map, at), map::has_toll(map, path.segments[at], path.from(at), path.to(at)));
  line.set_length_cm(meter.driven_cm);
  for (const map::TollRun& run : meter.runs) {
    pb::Line::Toll& toll = *line.add_tolls();
    toll.set_start_cm(run.start_cm);
    toll.set_length_cm(run.length_cm);
  }
}

}  // namespace

void draw_between_gaps(const map::Map& map, const overlay::Route& route, pb::LegResponse& leg) {
  const std::span<const SegmentId> segments = route.segments;
  size_t first = 0;
  uint16_t offset = route.source.offset;
  for (const overlay::Gap& gap : route.gaps) {
    draw(map, {segments.subspan(first, gap.at - first), offset, map::Position::kEnd}, *leg.add_lines());
    first = gap.at;
    offset = 0;
  }
  draw(map, {segments.subspan(first), offset, route.target.offset}, *leg.add_lines());
}

void draw_gap(const map::Map& map, const overlay::Gap& gap, const overlay::Stretch& stretch, pb::FillResponse& fill) {
  map::Path path{stretch.segments, 0, map::Position::kEnd};
  if (!gap.entry.valid()) path.start_offset = stretch.position.offset;
  if (!gap.exit.valid()) path.end_offset = stretch.position.offset;
  draw(map, path, *fill.mutable_line());
}

overlay::RouteLine join_lines(const pb::LegResponse& leg, std::span<const pb::FillResponse> fills) {
  KESTREL_CHECK(leg.lines_size() == std::ssize(fills) + 1);
  std::vector<Coordinate> points;
  map::TollMeter meter;
  const auto add = [&](const pb::Line& line) {
    // It starts where the last has ended.
    for (int at = points.empty() ? 0 : 1; at < line.points_size(); ++at)
      points.push_back(std::bit_cast<Coordinate>(line.points(at)));
    for (const pb::Line::Toll& toll : line.tolls()) meter.add_toll(meter.driven_cm + toll.start_cm(), toll.length_cm());
    meter.driven_cm += line.length_cm();
  };
  for (int at = 0; at < leg.lines_size(); ++at) {
    if (at > 0) add(fills[at - 1].line());
    add(leg.lines(at));
  }
  overlay::RouteLine whole{.time_ms = leg.time_ms(),
                           .length_cm = meter.driven_cm,
                           .polyline = map::encode_polyline(points),
                           .regions = std::vector<RegionId>(leg.regions().begin(), leg.regions().end()),
                           .tolls = std::move(meter.runs)};
  std::ranges::unique_copy(points, std::back_inserter(whole.passed), {}, &Square::at);
  return whole;
}

}  // namespace kestrel::query
