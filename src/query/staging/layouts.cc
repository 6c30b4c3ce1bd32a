#include "query/staging/layouts.h"

#include <algorithm>

#include "map/paging/pager.h"

namespace kestrel::query {

void Layouts::load_roads(const map::Map& map, const std::vector<RegionId>& regions) const {
  if (map.pager() == nullptr) return;
  const std::vector<RegionId> laid_out = built(map.id());
  for (const RegionId region : regions) {
    if (!std::ranges::binary_search(laid_out, region)) map.pager()->load(map, region);
  }
}

std::shared_ptr<const overlay::TopLayout> Layouts::top(const map::Map& map) {
  std::unique_lock lock{mutex_};
  if (const auto& kept = maps_[map.id()].top) return kept;
  lock.unlock();
  const auto layout = std::make_shared<const overlay::TopLayout>(map);
  lock.lock();
  return maps_[map.id()].top = layout;
}

std::shared_ptr<const overlay::RegionLayout> Layouts::region(const map::Map& map, RegionId id) {
  std::unique_lock lock{mutex_};
  if (const auto& kept = maps_[map.id()].regions; kept.contains(id)) return kept.at(id);
  lock.unlock();
  const auto layout = std::make_shared<const overlay::RegionLayout>(map, id);
  lock.lock();
  return maps_[map.id()].regions.emplace(id, layout).first->second;
}

std::shared_ptr<const overlay::RegionLayout> Layouts::region(const map::Map& map, RegionId id,
                                                             const std::shared_ptr<const map::Barriers>& barriers) {
  std::unique_lock lock{mutex_};
  const auto& kept = maps_[map.id()].regions;
  const auto earlier = kept.contains(id) ? kept.at(id) : nullptr;
  if (earlier && earlier->barriers() == barriers) return kept.at(id);
  lock.unlock();
  const auto layout = earlier ? std::make_shared<const overlay::RegionLayout>(*earlier, barriers)
                              : std::make_shared<const overlay::RegionLayout>(map, id, barriers);
  lock.lock();
  return maps_[map.id()].regions[id] = layout;
}

std::vector<RegionId> Layouts::built(const std::string& map_id) const {
  const std::lock_guard lock{mutex_};
  std::vector<RegionId> regions;
  if (const auto found = maps_.find(map_id); found != maps_.end()) {
    for (const auto& [region, layout] : found->second.regions) regions.push_back(region);
  }
  return regions;
}

void Layouts::keep_only(const Holdings& holdings) {
  std::map<std::string, OfMap> before;  // What goes is freed after the lock is.
  const std::lock_guard lock{mutex_};
  before = maps_;
  std::erase_if(maps_, [&](const auto& entry) { return !holdings.contains(entry.first); });
  for (auto& [map_id, layouts] : maps_) {
    const std::vector<RegionId>& held = holdings.at(map_id);
    std::erase_if(layouts.regions, [&](const auto& entry) { return !std::ranges::binary_search(held, entry.first); });
  }
}

}  // namespace kestrel::query
