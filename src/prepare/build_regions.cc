#include "prepare/build_regions.h"

namespace kestrel::prepare {

BuiltRegions build_regions(const map::RoadNetwork& network, std::span<const SegmentId> first_out,
                           const Partition& partition) {
  BuiltRegions built;
  for (const CellId cell : partition.regions) {
    const IdRange<JunctionId> junctions = partition.cells[cell].junctions;
    built.regions.add({cell, junctions, {first_out[junctions.first.value], first_out[junctions.last.value]}});
  }
  IdVector<RegionId, std::vector<SegmentId>> entries(built.regions.size());
  IdVector<RegionId, std::vector<SegmentId>> exits(built.regions.size());
  for (const RegionId region : built.regions.ids()) {
    for (const SegmentId id : built.regions[region].segments) {
      const JunctionId head = network.segments[id].head;
      if (built.regions[region].junctions.contains(head)) continue;
      exits[region].push_back(id);
      entries[region_holding(built.regions, &map::Region::junctions, head)].push_back(id);
    }
  }
  for (const RegionId id : built.regions.ids()) {
    built.regions[id].first_entry = built.borders.size();
    built.borders.insert(built.borders.end(), entries[id].begin(), entries[id].end());
    built.regions[id].first_exit = built.borders.size();
    built.borders.insert(built.borders.end(), exits[id].begin(), exits[id].end());
    built.regions[id].end_exit = built.borders.size();
  }
  return built;
}

}  // namespace kestrel::prepare
