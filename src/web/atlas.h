// Which roads a tile shows.
#pragma once

#include <array>
#include <stop_token>
#include <vector>

#include "map/map.h"
#include "web/mercator.h"

namespace kestrel::web {

// How much a road matters on a map: 0 for motorways and trunk roads, then primary, secondary and tertiary roads,
// streets, and last service roads.
using Rank = uint8_t;
constexpr Rank kRanks = 6;
Rank rank_of(map::RoadClass road_class);

// An index of a map's roads by place and rank, of a third of a byte a segment. Immutable. Borrows the map.
class Atlas {
 public:
  // From this zoom on, tiles hold every segment.
  static constexpr int kStreetZoom = 14;
  static constexpr uint32_t kSegmentsPerTile = 60'000;

  // Reads the whole map. Below kStreetZoom, each zoom gets the ranks that keep its fullest tile within
  // `segments_per_tile`, and always rank 0. A stop leaves the atlas incomplete.
  explicit Atlas(const map::Map& map, const std::stop_token& stop = {}, uint32_t segments_per_tile = kSegmentsPerTile);

  // Ascending: the original segments of the zoom's ranks that touch the box, and some that are only near it.
  std::vector<SegmentId> segments_near(const Box& box, int zoom) const;

  // Those of the first profile, which alone is drawn.
  IdRange<RegionId> regions() const { return map_.regions_of(map_.profiles().front()); }
  const Box& bounds() const { return bounds_; }
  // On a road, in the part of the whole map or of one region that has most roads.
  Coordinate downtown() const { return densest_among(map_.segments()); }
  Coordinate downtown(RegionId region) const { return densest_among(map_.region(region).segments); }

 private:
  // Segments are in cell order, so a short run of them lies in one spot.
  struct Run {
    IdRange<SegmentId> segments;
    Box box;
    std::array<uint16_t, kRanks> count_by_rank{};
  };

  Run read_run(IdRange<SegmentId> segments) const;
  Coordinate place_of(const Run& run) const { return map_.junction(map_.segment(run.segments.first).tail); }
  Rank last_rank_within(uint32_t segments_per_tile, int zoom) const;
  Coordinate densest_among(IdRange<SegmentId> segments) const;

  const map::Map& map_;
  std::vector<Run> runs_;
  Box bounds_;
  std::array<Rank, TileId::kMaxZoom + 1> last_rank_by_zoom_{};
};

}  // namespace kestrel::web
