#include "web/road_tile.h"

#include <bit>
#include <tuple>

#include "map/geometry.h"
#include "web/vector_tile.h"

namespace kestrel::web {
namespace {

constexpr std::string_view kLayer = "roads";
// A tile is shown 512 pixels wide or more, and the last zoom's far wider.
constexpr int kOverviewExtent = 1024;
constexpr int kStreetExtent = 8192;
// So that a wide line just outside a tile shows in it.
constexpr double kMargin = 1.0 / 64;

// What a tile says of each segment.
struct Theme {
  // Segments of equal rank and shade look alike, and where they overlap the lowest shade wins.
  std::function<int64_t(SegmentId)> shade_of;
  std::function<void(int64_t shade, std::vector<Property>&)> describe_shade;
  std::function<void(SegmentId, std::vector<Property>&)> describe_segment = [](SegmentId, std::vector<Property>&) {};
};

// Cuts an edge down to the tile and its margin (Liang-Barsky). False if nothing is left.
bool clip(TilePoint& from, TilePoint& to) {
  const TilePoint step{to.x - from.x, to.y - from.y};
  double enter = 0;
  double leave = 1;
  for (const auto& [start, change] : {std::pair{from.x, step.x}, std::pair{from.y, step.y}}) {
    if (change == 0 && (start < -kMargin || start > 1 + kMargin)) return false;
    if (change == 0) continue;
    const double low = (-kMargin - start) / change;
    const double high = (1 + kMargin - start) / change;
    enter = std::max(enter, std::min(low, high));
    leave = std::min(leave, std::max(low, high));
  }
  if (leave < 1) to = {from.x + leave * step.x, from.y + leave * step.y};
  if (enter > 0) from = {from.x + enter * step.x, from.y + enter * step.y};
  return enter <= leave;
}

// Calls `draw(from, to)` for each visible edge of a segment, in driving order.
template <typename Draw>
void trace(const map::SegmentPoints& points, TileId tile, int extent, Draw draw) {
  const auto dot = [extent](TilePoint point) {
    return Dot{static_cast<int16_t>(std::lround(point.x * extent)),
               static_cast<int16_t>(std::lround(point.y * extent))};
  };
  TilePoint last = tile.project(points[0]);
  for (size_t index = 1; index < points.size(); ++index) {
    TilePoint to = tile.project(points[index]);
    TilePoint from = std::exchange(last, to);
    const bool crosses_antimeridian = std::abs(points[index].lon() - points[index - 1].lon()) > 180;
    if (!crosses_antimeridian && clip(from, to) && dot(from) != dot(to)) draw(dot(from), dot(to));
  }
}

std::string draw_streets(const map::Map& map, std::span<const SegmentId> segments, TileId tile, const Theme& theme) {
  VectorTile out;
  for (const SegmentId id : segments) {
    Lines lines;
    trace({map, id}, tile, kStreetExtent, [&](Dot from, Dot to) { lines.add_edge(from, to); });
    if (lines.commands().empty()) continue;
    const map::Segment& segment = map.segment(id);
    const int64_t directions = map::opposite_of(map, id).valid() ? 2 : 1;
    std::vector<Property> properties{{"rank", int64_t{rank_of(segment.road_class)}}, {"directions", directions}};
    if (const std::string_view name = map.name(segment.road); !name.empty()) properties.push_back({"name", name});
    theme.describe_shade(theme.shade_of(id), properties);
    theme.describe_segment(id, properties);
    out.add(lines, properties);
  }
  return out.finish(kLayer, kStreetExtent);
}

// An edge on the grid, with its ends in a fixed order so that both directions of a road give the same one.
struct Stroke {
  uint32_t first_dot = 0;
  uint32_t second_dot = 0;
  Rank rank = 0;
  int64_t shade = 0;
};

// Snapping to the grid simplifies the roads and keeps them joined, and what is left is bounded by the grid's size.
std::vector<Stroke> distinct_strokes(const map::Map& map, std::span<const SegmentId> segments, TileId tile,
                                     const Theme& theme) {
  std::vector<Stroke> strokes;
  for (const SegmentId id : segments) {
    trace({map, id}, tile, kOverviewExtent, [&](Dot from, Dot to) {
      const auto [first, second] = std::minmax({std::bit_cast<uint32_t>(from), std::bit_cast<uint32_t>(to)});
      strokes.push_back({first, second, rank_of(map.segment(id).road_class), theme.shade_of(id)});
    });
  }
  std::ranges::sort(strokes, {}, [](const Stroke& s) { return std::tie(s.first_dot, s.second_dot, s.rank, s.shade); });
  const auto hidden =
      std::ranges::unique(strokes, {}, [](const Stroke& s) { return std::tie(s.first_dot, s.second_dot); });
  strokes.erase(hidden.begin(), hidden.end());
  return strokes;
}

std::string draw_overview(const map::Map& map, std::span<const SegmentId> segments, TileId tile, const Theme& theme) {
  // The greatest roads and the lowest shades come last, and so lie on top.
  std::map<std::pair<Rank, int64_t>, Lines, std::greater<>> alike;
  for (const Stroke& stroke : distinct_strokes(map, segments, tile, theme)) {
    alike[{stroke.rank, stroke.shade}].add_edge(std::bit_cast<Dot>(stroke.first_dot),
                                                std::bit_cast<Dot>(stroke.second_dot));
  }
  VectorTile out;
  for (const auto& [look, lines] : alike) {
    std::vector<Property> properties{{"rank", int64_t{look.first}}};
    theme.describe_shade(look.second, properties);
    out.add(lines, properties);
  }
  return out.finish(kLayer, kOverviewExtent);
}

std::string draw(const map::Map& map, const Atlas& atlas, TileId tile, const Theme& theme) {
  const std::vector<SegmentId> segments = atlas.segments_near(tile.box(kMargin), tile.zoom);
  return (tile.zoom < Atlas::kStreetZoom ? draw_overview : draw_streets)(map, segments, tile, theme);
}

// A speed as a percentage of free flow, in steps of 5. Only a closed road has 0.
int64_t flow_percent(map::Speed now, map::Speed free_flow) {
  return now.is_closed() ? 0 : std::clamp<int64_t>(std::lround(20 * now.kmh() / free_flow.kmh()), 1, 20) * 5;
}

// The largest cell round a junction that has at most so many junctions, or else the smallest.
CellId cell_around(const map::Map& map, CellId within, JunctionId junction, uint32_t most_junctions) {
  while (map.cell(within).junctions.size() > most_junctions && !map.cell(within).is_leaf()) {
    const map::Cell& cell = map.cell(within);
    within = map.cell(cell.left).junctions.contains(junction) ? cell.left : cell.right;
  }
  return within;
}

}  // namespace

std::string draw_speeds(const map::Map& map, const Atlas& atlas, TileId tile, const SpeedOf& speed_of) {
  constexpr int64_t kUnknown = 101;
  const Theme theme{.shade_of =
                        [&](SegmentId id) {
                          const std::optional<map::Speed> now = speed_of(id);
                          return now ? flow_percent(*now, map.segment(id).free_flow) : kUnknown;
                        },
                    .describe_shade =
                        [](int64_t flow, std::vector<Property>& properties) {
                          if (flow != kUnknown) properties.push_back({"flow", flow});
                        },
                    .describe_segment =
                        [&](SegmentId id, std::vector<Property>& properties) {
                          properties.push_back({"freeKmh", map.segment(id).free_flow.kmh()});
                          if (const std::optional<map::Speed> now = speed_of(id))
                            properties.push_back({"kmh", now->kmh()});
                        }};
  return draw(map, atlas, tile, theme);
}

std::string draw_cells(const map::Map& map, const Atlas& atlas, TileId tile) {
  // Each zoom shows cells of about the same size on the screen, down to the leaves.
  constexpr double kLeafJunctions = 16;
  const auto most_junctions = static_cast<uint32_t>(kLeafJunctions * std::pow(3.5, TileId::kMaxZoom - tile.zoom));
  const Theme theme{.shade_of =
                        [&](SegmentId id) {
                          const CellId region = map.region(map.region_of(id)).cell;
                          return int64_t{cell_around(map, region, map.segment(id).tail, most_junctions).value};
                        },
                    .describe_shade =
                        [&](int64_t cell, std::vector<Property>& properties) {
                          const IdRange<JunctionId> junctions = map.cell(CellId(cell)).junctions;
                          properties.push_back({"cell", cell});
                          properties.push_back({"junctions", int64_t{junctions.size()}});
                          properties.push_back({"region", int64_t{map.region_of(map.leaving(junctions).first).value}});
                        }};
  return draw(map, atlas, tile, theme);
}

}  // namespace kestrel::web
