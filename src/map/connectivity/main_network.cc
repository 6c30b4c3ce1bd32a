#include "map/connectivity/main_network.h"

#include <numeric>
#include <set>

#include "map/paging/impatience.h"

namespace kestrel::map {

std::span<const SegmentId> Predecessors::of(SegmentId id) {
  const RegionId region = map_.region_of(id);
  Index& index = indexes_[region];
  if (index.first.empty()) index = index_of(region);
  const size_t at = map_.region(region).segments.index_of(id);
  return std::span{index.from}.subspan(index.first[at], index.first[at + 1] - index.first[at]);
}

Predecessors::Index Predecessors::index_of(RegionId region) const {
  const IdRange<SegmentId> segments = map_.region(region).segments;
  const auto for_each_turn = [&](auto visit) {
    const auto visit_from = [&](SegmentId from) {
      await_roads(map_, from);
      for (const Turn& turn : map_.turns(from)) {
        if (segments.contains(turn.to)) visit(from, segments.index_of(turn.to));
      }
    };
    for (const SegmentId id : segments) visit_from(id);
    for (const SegmentId id : map_.entries(region)) visit_from(id);
  };
  Index index{.first = std::vector<uint32_t>(segments.size() + 1)};
  for_each_turn([&](SegmentId, size_t to) { ++index.first[to]; });
  std::partial_sum(index.first.begin(), index.first.end(), index.first.begin());
  index.from.resize(index.first.back());
  for_each_turn([&](SegmentId from, size_t to) { index.from[--index.first[to]] = from; });
  return index;
}

std::vector<RegionId> regions_near(const Map& map, RegionId region) {
  std::set<RegionId> near{region};
  std::vector<RegionId> open{region};
  const auto add = [&](SegmentId id) {
    const RegionId other = map.region_of(id);
    if (near.insert(other).second && map.region(other).segments.size() < kOwnNetworkSegments) open.push_back(other);
  };
  while (!open.empty()) {
    const RegionId from = open.back();
    open.pop_back();
    for (const SegmentId id : map.entries(from)) add(id);
    for (const SegmentId id : map.exits(from)) {
      for (const Turn& turn : map.turns(id)) add(turn.to);
    }
  }
  return {near.begin(), near.end()};
}

}  // namespace kestrel::map
