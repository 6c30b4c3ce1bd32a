#include "import/ferries.h"

#include <algorithm>
#include <map>

namespace kestrel::import {
namespace {

// Each way gets its share by length. A line that is clipped tells nothing, as its length is not known.
void share_duration(Extract& extract, const FerryRelation& ferry) {
  std::vector<Way*> ways;
  double total_m = 0;
  for (const int64_t id : ferry.ways) {
    const auto way = std::ranges::lower_bound(extract.ways, id, {}, &Way::id);
    if (way == extract.ways.end() || way->id != id || !extract.is_whole(*way)) return;
    if (way->rules.road_class != map::RoadClass::kFerry) continue;
    ways.push_back(&*way);
    total_m += extract.length_m(extract.nodes_of(*way));
  }
  for (Way* way : ways) {
    if (way->rules.duration_s != 0 || total_m == 0) continue;
    way->rules.duration_s =
        static_cast<float>(ferry.rules.duration_s * extract.length_m(extract.nodes_of(*way)) / total_m);
  }
}

}  // namespace

void apply_ferry_relations(Extract& extract, Report& report) {
  std::map<int64_t, bool> has_open_line;
  for (const FerryRelation& ferry : extract.ferries) {
    if (ferry.rules.takes_it) share_duration(extract, ferry);
    for (const int64_t way : ferry.ways) has_open_line[way] |= ferry.rules.takes_it;
  }
  std::erase_if(extract.ways, [&](const Way& way) {
    const bool closed = way.rules.takes_it_by_default && has_open_line.contains(way.id) && !has_open_line.at(way.id);
    if (closed) report.skip("ways not meant for {}", way.id);
    return closed;
  });
}

}  // namespace kestrel::import
