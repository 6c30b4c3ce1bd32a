#include "ingest/overrides/booth_cuts.h"

#include "map/added_points.h"

namespace kestrel::ingest {

BoothCuts::BoothCuts(const map::Map& map) {
  if (map.arrays().booths.empty()) return;
  std::vector<bool> ends_booth(map.junctions().size());
  std::set<JunctionId> added;
  for (const map::Booth& booth : map.arrays().booths) {
    const map::Segment& segment = map.segment(booth.segment);
    ends_booth[segment.tail.value] = ends_booth[segment.head.value] = true;
    if (has_added_point(map, booth.segment, map::SegmentEnd::kTail)) added.insert(segment.tail);
    if (has_added_point(map, booth.segment, map::SegmentEnd::kHead)) added.insert(segment.head);
  }
  struct Meeting {
    std::set<RoadId> ending;
    std::set<RoadId> starting;
  };
  std::map<JunctionId, Meeting> meetings;
  for (const SegmentId id : map.segments()) {
    const map::Segment& segment = map.segment(id);
    const JunctionId end = segment.has(map::Segment::kReversed) ? segment.tail : segment.head;
    if (ends_booth[end.value]) meetings[end].ending.insert(segment.road);
    if (ends_booth[segment.start_of_road().value]) meetings[segment.start_of_road()].starting.insert(segment.road);
  }
  for (const auto& [junction, roads] : meetings) {
    if (roads.ending.size() != 1 || roads.starting.size() != 1) continue;
    const RoadId before = *roads.ending.begin(), after = *roads.starting.begin();
    if (map.road(before).osm_way != map.road(after).osm_way) continue;
    after_.emplace(before, after);
    before_.emplace(after, before);
    if (added.contains(junction)) added_.insert({{before, map.points(before).size() - 1}, {after, 0}});
  }
}

std::optional<RoadId> BoothCuts::after(RoadId road) const {
  const auto next = after_.find(road);
  return next == after_.end() ? std::nullopt : std::optional{next->second};
}

std::set<RoadId> BoothCuts::whole_stretch(RoadId road) const {
  std::set<RoadId> roads{road};
  for (const std::map<RoadId, RoadId>* next : {&after_, &before_}) {
    // A ring leads back to a road that is listed already.
    for (auto at = next->find(road); at != next->end() && roads.insert(at->second).second;) at = next->find(at->second);
  }
  return roads;
}

}  // namespace kestrel::ingest
