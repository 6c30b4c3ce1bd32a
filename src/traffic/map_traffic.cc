#include "traffic/map_traffic.h"

#include <tbb/parallel_for.h>

namespace kestrel::traffic {

MapTraffic::MapTraffic(const map::Map& map, const OnMatch& on_match) : map_(map) {
  // Regions differ in size, so each may use more than its even share of the threads.
  const int cores = tbb::this_task_arena::max_concurrency();
  const int threads = std::clamp<int>(4 * cores / static_cast<int>(map.regions().size()), 1, cores);
  for (const RegionId region : map.regions()) {
    regions_.emplace_back(map, region, RegionTraffic::Options{threads, std::bind_front(on_match, region)});
  }
}

void MapTraffic::advance(std::span<const Fix> fixes, int64_t now_unix_ms) {
  IdVector<RegionId, std::string> parts(regions_.size());
  for (const Fix& fix : fixes) {
    for (const RegionId region : map_.region_grid().near(fix.place)) pack_fix(fix, now_unix_ms, parts[region]);
  }
  tbb::parallel_for(size_t{0}, regions_.size(), [&](size_t index) {
    const RegionId region{index};
    std::vector<Fix> stored;
    if (!parts[region].empty()) value_or_fail(unpack_fixes(parts[region], stored));
    regions_[region].add(stored, now_unix_ms);
    regions_[region].advance(now_unix_ms);
  });
}

IdVector<SegmentId, map::Speed> MapTraffic::speeds() {
  IdVector<SegmentId, map::Speed> speeds(map_.segments().size());
  tbb::parallel_for(size_t{0}, regions_.size(), [&](size_t index) {
    const RegionId region{index};
    std::ranges::copy(regions_[region].estimate().speeds, speeds.data() + map_.region(region).segments.first.value);
  });
  return speeds;
}

}  // namespace kestrel::traffic
