#include "map/connectivity/main_network.h"

#include <numeric>
#include <set>

#include "map/paging/impatience.h"

namespace kestrel::map {
namespace {

Layout index_predecessors(const Map& map, RegionId region) {
  const IdRange<SegmentId> segments = map.region(region).segments;
  const auto for_each_turn = [&](auto visit) {
    const auto visit_from = [&](SegmentId from) {
      await_roads(map, from);
      for (const Turn& turn : map.turns(from)) {
        if (segments.contains(turn.to)) visit(from, segments.index_of(turn.to));
      }
    };
    for (const SegmentId id : segments) visit_from(id);
    for (const SegmentId id : map.entries(region)) visit_from(id);
  };
  std::vector<uint32_t> first(segments.size() + 1);
  for_each_turn([&](SegmentId, size_t to) { ++first[to]; });
  std::partial_sum(first.begin(), first.end(), first.begin());
  std::vector<SegmentId> before(first.back());
  for_each_turn([&](SegmentId from, size_t to) { before[--first[to]] = from; });
  return make_layout(std::move(first), std::move(before));
}

}  // namespace

constinit const LayoutRecipe kPredecessorsRecipe{LayoutKind::kPredecessors, 1, index_predecessors};

std::span<const SegmentId> Predecessors::of(SegmentId id) {
  const RegionId region = map_.region_of(id);
  Index& index = indexes_[region];
  if (index.first.empty()) {
    unpack_layout(kPredecessorsRecipe.of(map_, region), index.first, index.from);
    index.is_in_file = !kPredecessorsRecipe.stored(map_, region).empty();
  }
  const std::span ends = index.first.subspan(map_.region(region).segments.index_of(id), 2);
  if (index.is_in_file) await_bytes(map_, std::as_bytes(ends));
  const std::span before = index.from.subspan(ends[0], ends[1] - ends[0]);
  if (index.is_in_file) await_bytes(map_, std::as_bytes(before));
  return before;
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
