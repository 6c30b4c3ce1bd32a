#pragma once

#include <map>
#include <optional>
#include <set>

#include "map/map.h"

namespace kestrel::ingest {

// Where a map has cut a way only to give a toll booth its own road. OSM has no junction there, so callers cannot name
// one, and the roads on both sides are one stretch to them.
class BoothCuts {
 public:
  // Reads every segment, unless the map has no booth.
  explicit BoothCuts(const map::Map& map);

  // The road that follows beyond such a cut, in the way's own order.
  std::optional<RoadId> after(RoadId road) const;
  // The road itself, and all that only such cuts part from it.
  std::set<RoadId> whole_stretch(RoadId road) const;
  // Whether that point of a road was added for a cut, and is not the OSM node whose id it has.
  bool is_added(RoadId road, uint32_t point) const { return added_.contains({road, point}); }

 private:
  std::map<RoadId, RoadId> after_;
  std::map<RoadId, RoadId> before_;
  std::set<std::pair<RoadId, uint32_t>> added_;
};

}  // namespace kestrel::ingest
