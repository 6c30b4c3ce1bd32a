// Finds a road of one map in another map, which may come from an earlier or a later OSM extract. Between extracts a
// road is cut at new junctions, joined to the next, reversed, moved a little, or given to another way. Its way and its
// nodes say which road it is, and its line says how far. What is in doubt is not found.
//
//   for (const Overlap& overlap : find_road(new_map, OsmRoad::of(old_map, road))) close(overlap.forward);
//
// This needs no index beyond the map's own, and is safe from any thread.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "map/map.h"

namespace kestrel::map {

// A road in terms that outlast its map. Borrows its nodes and their places, of which it has two or more.
struct OsmRoad {
  static OsmRoad of(const Map& map, RoadId id) { return {map.road(id).osm_way, map.point_nodes(id), map.points(id)}; }

  int64_t way = 0;
  std::span<const int64_t> nodes;
  std::span<const Coordinate> points;
};

// The stretch that one road of a map has in common with the road that was sought.
struct Overlap {
  // The original segments that run with and against the sought road's points. On a one-way road, one is not valid.
  SegmentId forward;
  SegmentId backward;
  // The stretch as a share of each road's length, above 0 and up to 1.
  double share_of_sought = 1;
  double share_of_found = 1;
};

// The roads of `map` that lie on `sought`. A road of `map` finds just itself, and its twin if its way runs over the
// same nodes twice. Twins apart, the shares of `sought` add up to at most 1.
std::vector<Overlap> find_road(const Map& map, const OsmRoad& sought);

// The regions of `from`, ascending, that may have roads in common with `region` of `to`, and have its profile.
// Neighbours are among them.
inline std::vector<RegionId> regions_overlapping(const Map& from, const Map& to, RegionId region) {
  return from.of(to.profile_of(region)).region_grid().overlapping(to.of(region).region_grid(), region);
}

}  // namespace kestrel::map
