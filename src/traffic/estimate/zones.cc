#include "traffic/estimate/zones.h"

#include <set>

namespace kestrel::traffic {
namespace {

constexpr uint32_t kLeafSegments = 128;
// How many well-observed segments a parent's pace counts for.
constexpr float kParentWeight = 12;
// How much the other groups of roads in a zone say about one group.
constexpr float kOtherGroups = 0.3F;
// How many free flow counts for in the whole region.
constexpr float kRootWeight = 10;

Zones::Paces shrink(const std::array<Tally, kRoadGroups>& evidence, const Zones::Paces& parent, float parent_weight) {
  // Relative to the parent, so that groups with different paces can inform each other.
  std::array<Tally, kRoadGroups> relative;
  Tally all;
  for (size_t group = 0; group < kRoadGroups; ++group) {
    relative[group] = {evidence[group].sum / parent[group], evidence[group].weight};
    all = {all.sum + relative[group].sum, all.weight + relative[group].weight};
  }
  const float common = all.mean_with(1, parent_weight / kOtherGroups);
  Zones::Paces paces;
  for (size_t group = 0; group < kRoadGroups; ++group) {
    paces[group] = parent[group] * relative[group].mean_with(common, parent_weight);
  }
  return paces;
}

std::vector<Square> squares_of(const map::Map& map, const map::Cell& cell) {
  std::set<Square> squares;
  for (const JunctionId junction : cell.junctions) squares.insert(Square::at(map.junction(junction)));
  return {squares.begin(), squares.end()};
}

}  // namespace

Zones::Zones(const map::Map& map, RegionId region) {
  const IdRange<SegmentId> all = map.region(region).segments;
  std::vector<std::pair<CellId, uint32_t>> open{{map.region(region).cell, 0}};
  while (!open.empty()) {
    const auto [id, parent] = open.back();
    open.pop_back();
    const map::Cell& cell = map.cell(id);
    const IdRange<SegmentId> segments = map.leaving(cell.junctions);
    const bool is_leaf = cell.is_leaf() || segments.size() <= kLeafSegments;
    if (!is_leaf) {
      open.emplace_back(cell.right, zones_.size());
      open.emplace_back(cell.left, zones_.size());
    }
    zones_.push_back({all.index_of(segments.first), all.index_of(segments.last), parent, is_leaf});
    if (is_leaf) zones_.back().squares = squares_of(map, cell);
  }
}

void Zones::settle() {
  for (size_t index = zones_.size() - 1; index > 0; --index) {
    for (size_t group = 0; group < kRoadGroups; ++group) {
      Tally& total = zones_[zones_[index].parent].evidence[group];
      total = {total.sum + zones_[index].evidence[group].sum, total.weight + zones_[index].evidence[group].weight};
    }
  }
  for (Zone& zone : zones_) {
    const bool is_root = &zone == zones_.data();
    zone.pace = is_root ? shrink(zone.evidence, {1, 1, 1}, kRootWeight)
                        : shrink(zone.evidence, zones_[zone.parent].pace, kParentWeight);
    zone.evidence = {};
  }
}

}  // namespace kestrel::traffic
