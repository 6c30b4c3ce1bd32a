#include "traffic/map_traffic.h"

#include <tbb/parallel_for.h>

namespace kestrel::traffic {

MapTraffic::MapTraffic(const map::Map& map, const OnMatch& on_match, const MakeJamEstimator& jam_estimator)
    : map_(map), on_match_(on_match), jam_estimator_(jam_estimator) {
  for (const RegionId region : map.regions()) {
    regions_.push_back(new_region(region));
    steady_.emplace_back(map, region);
  }
}

RegionTraffic MapTraffic::new_region(RegionId region) const {
  // Regions differ in size, so each may use more than its even share of the threads.
  const int cores = tbb::this_task_arena::max_concurrency();
  const int threads = std::clamp<int>(4 * cores / static_cast<int>(map_.regions().size()), 1, cores);
  RegionTraffic::Options options{.threads = threads, .jam_estimator = jam_estimator_};
  if (on_match_) options.on_match = std::bind_front(on_match_, region);
  return {map_, region, options};
}

Estimate MapTraffic::speeds(RegionId region) {
  Estimate estimate = regions_[region].estimate_speeds();
  steady_[region].apply(estimate, now_unix_ms_);
  return estimate;
}

Estimate MapTraffic::seal(RegionId region) {
  Estimate estimate = regions_[region].estimate();
  steady_[region].apply(estimate, now_unix_ms_);
  return estimate;
}

void MapTraffic::restart_from_seals(int64_t now_unix_ms) {
  for (const RegionId region : map_.regions()) {
    const Estimate sealed = seal(region);
    const Places::Times places = regions_[region].places().times();
    regions_[region] = new_region(region);
    steady_[region] = {map_, region};
    regions_[region].restore(places, now_unix_ms);
    value_or_fail(regions_[region].restore(sealed, now_unix_ms));
  }
}

void MapTraffic::advance(std::span<const Fix> fixes, int64_t now_unix_ms, Use use) {
  now_unix_ms_ = now_unix_ms;
  IdVector<RegionId, std::string> parts(regions_.size());
  for (const Fix& fix : fixes) {
    for (const RegionId region : map_.region_grid().near(fix.place)) pack_fix(fix, now_unix_ms, parts[region]);
  }
  tbb::parallel_for(size_t{0}, regions_.size(), [&](size_t index) {
    const RegionId region{index};
    std::vector<Fix> stored;
    if (!parts[region].empty()) value_or_fail(unpack_fixes(parts[region], stored));
    regions_[region].add(stored, now_unix_ms, use);
    regions_[region].advance(now_unix_ms);
  });
}

IdVector<SegmentId, map::Weight> MapTraffic::weights() {
  IdVector<SegmentId, map::Weight> weights(map_.segments().size());
  tbb::parallel_for(size_t{0}, regions_.size(), [&](size_t index) {
    const Estimate estimate = seal(RegionId{index});
    const IdRange<SegmentId> segments = map_.region(RegionId{index}).segments;
    for (size_t at = 0; at < segments.size(); ++at) {
      weights[segments[at]] = map_.weight(segments[at], estimate.speeds[at]).with(estimate.waits[at]);
    }
  });
  share_news();
  return weights;
}

void MapTraffic::share_news() {
  for (const RegionTraffic& region : regions_) {
    for (const auto& [neighbour, news] : region.places().news()) regions_[neighbour].add(news);
  }
}

}  // namespace kestrel::traffic
