#pragma once

#include <set>

#include "bench/workload.h"
#include "overlay/labels.h"
#include "query/engine/engine.h"
#include "snapshot/format.h"

namespace kestrel::bench {

// One snapshot as a query node holds it, with labels and lengths for every region or for none.
inline query::StagedPtr stage(const map::Map& map, uint64_t seed, bool with_labels = true) {
  const IdVector<SegmentId, map::Speed> speeds = Workload{map, seed}.speeds(0);
  const auto snapshot = std::make_shared<snapshot::Snapshot>();
  snapshot->manifest.set_id(1);
  snapshot->manifest.set_version(snapshot::kManifestVersion);
  query::Staged staged{snapshot};
  overlay::Borders borders;
  for (const RegionId region : map.regions()) {
    const IdRange<SegmentId> segments = map.region(region).segments;
    const auto layout = std::make_shared<const overlay::RegionLayout>(map, region);
    const auto costs = customize(layout, std::span{&speeds[segments.first], segments.size()});
    staged.costs.regions.add(costs);
    staged.costs.labels.add(with_labels ? make_labels(std::make_shared<overlay::LabelLayout>(layout), costs) : nullptr);
    borders.add(std::make_shared<const overlay::BorderCosts>(border_costs(*costs)));
    snapshot->freshness.add({BootClock::now(), BootClock::now()});
    std::set<Square> squares;
    for (const SegmentId id : segments) squares.insert(Square::at(map.junction(map.segment(id).tail)));
    std::vector<SquareFeed> feeds(squares.size());
    std::ranges::transform(squares, feeds.begin(), [](Square square) { return SquareFeed{square}; });
    snapshot::set_places(feeds, *snapshot->manifest.add_seals());
  }
  snapshot->index_places();
  staged.costs.top = customize(std::make_shared<const overlay::TopLayout>(map), borders);
  return std::make_shared<const query::Staged>(std::move(staged));
}

}  // namespace kestrel::bench
