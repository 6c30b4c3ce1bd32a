#include "history/carry_week.h"

#include <map>

#include "map/same_road.h"

namespace kestrel::history {

void carry_week(const map::Map& from, RegionId source, const Week& known, const map::Map& to, RegionId region,
                Week& week) {
  constexpr double kSameJunctionM = 15;
  const IdRange<SegmentId> segments = to.region(region).segments;
  const map::Map& own = to.of(region);
  const auto is_near = [&](Coordinate point) { return std::ranges::count(own.region_grid().near(point), region) != 0; };
  std::map<uint32_t, map::LocaleId> patches;
  for (size_t index = 0; index < known.roads.size(); ++index) {
    const RoadMean road = known.roads[index];
    const map::Segment& old = from.segment(from.region(source).segments[index]);
    if (road.passages_64ths == 0 || std::ranges::none_of(from.points(old.road), is_near)) continue;
    for (const map::Overlap& overlap : map::find_road(own, map::OsmRoad::of(from, old.road))) {
      const SegmentId id = old.has(map::Segment::kReversed) ? overlap.backward : overlap.forward;
      if (!id.valid() || !segments.contains(id)) continue;
      const map::Segment& found = to.segment(id);
      // The wait goes to the part that has the old road's end, whole.
      const bool has_end = overlap.share_of_sought > 0.99 ||
                           distance_m(from.junction(old.head), to.junction(found.head)) < kSameJunctionM;
      const auto share = static_cast<float>(overlap.share_of_found);
      week.roads.resize(segments.size());
      week.roads[segments.index_of(id)].add({road.going().pace, has_end ? road.going().wait_s / share : 0},
                                            road.passages() * share);
      patches.try_emplace(Patch::key_of(to, found), to.locale_of(found.tail));
    }
  }
  for (const auto& [key, locale] : patches) {
    const uint32_t patch = week.find_or_add({key, locale});
    if (const uint32_t old = known.find_patch(key); old != Week::kNoPatch) week.add_hours(patch, known, old);
  }
  if (!patches.empty()) week.note(known.sources());
}

}  // namespace kestrel::history
