#include "web/atlas.h"

#include <map>
#include <numeric>

namespace kestrel::web {
namespace {

constexpr uint32_t kRunSegments = 128;
// Tiles of a few kilometres.
constexpr int kDowntownZoom = 13;

}  // namespace

Rank rank_of(map::RoadClass road_class) {
  using enum map::RoadClass;
  switch (road_class) {
    case kMotorway:
    case kTrunk:
      return 0;
    case kPrimary:
      return 1;
    case kSecondary:
      return 2;
    case kTertiary:
    case kFerry:
      return 3;
    case kUnclassified:
    case kResidential:
    case kLivingStreet:
      return 4;
    case kService:
      break;
  }
  return kRanks - 1;
}

Atlas::Atlas(const map::Map& map, const std::stop_token& stop, uint32_t segments_per_tile) : map_(map) {
  for (const RegionId region : regions()) {
    const IdRange<SegmentId> all = map.region(region).segments;
    for (uint32_t first = 0; first < all.size() && !stop.stop_requested(); first += kRunSegments) {
      runs_.push_back(read_run({all[first], all[std::min(first + kRunSegments, all.size())]}));
      bounds_.add(runs_.back().box.south_west);
      bounds_.add(runs_.back().box.north_east);
    }
  }
  last_rank_by_zoom_.fill(kRanks - 1);
  for (int zoom = 0; zoom < kStreetZoom && !stop.stop_requested(); ++zoom) {
    last_rank_by_zoom_.at(zoom) = last_rank_within(segments_per_tile, zoom);
  }
}

Atlas::Run Atlas::read_run(IdRange<SegmentId> segments) const {
  Run run{segments};
  for (const SegmentId id : segments) {
    const map::Segment& segment = map_.segment(id);
    ++run.count_by_rank.at(rank_of(segment.road_class));
    for (const Coordinate point : map_.points(segment.road)) run.box.add(point);
  }
  return run;
}

// One choice for the whole zoom, so that no seam shows between tiles.
Rank Atlas::last_rank_within(uint32_t segments_per_tile, int zoom) const {
  std::map<TileId, std::array<uint32_t, kRanks>> counts;
  for (const Run& run : runs_) {
    auto& of_tile = counts[TileId::at(place_of(run), zoom)];
    std::ranges::transform(of_tile, run.count_by_rank, of_tile.begin(), std::plus{});
  }
  Rank last = kRanks - 1;
  for (const auto& [tile, by_rank] : counts) {
    while (last > 0 && std::reduce(by_rank.begin(), by_rank.begin() + last + 1) > segments_per_tile) --last;
  }
  return last;
}

std::vector<SegmentId> Atlas::segments_near(const Box& box, int zoom) const {
  const Rank last_rank = last_rank_by_zoom_.at(zoom);
  std::vector<SegmentId> found;
  for (const Run& run : runs_) {
    if (!run.box.overlaps(box)) continue;
    if (std::reduce(run.count_by_rank.begin(), run.count_by_rank.begin() + last_rank + 1) == 0) continue;
    for (const SegmentId id : run.segments) {
      const map::Segment& segment = map_.segment(id);
      if (rank_of(segment.road_class) <= last_rank && !segment.has(map::Segment::kCopy)) found.push_back(id);
    }
  }
  return found;
}

Coordinate Atlas::densest_among(IdRange<SegmentId> segments) const {
  const auto first_of = [](const Run& run) { return run.segments.first; };
  const std::span<const Run> runs{std::ranges::lower_bound(runs_, segments.first, {}, first_of),
                                  std::ranges::lower_bound(runs_, segments.last, {}, first_of)};
  if (runs.empty()) return {};
  std::map<TileId, std::vector<Coordinate>> places;
  for (const Run& run : runs) places[TileId::at(place_of(run), kDowntownZoom)].push_back(place_of(run));
  const auto& densest =
      std::ranges::max_element(places, {}, [](const auto& tile) { return tile.second.size(); })->second;
  return densest[densest.size() / 2];
}

}  // namespace kestrel::web
