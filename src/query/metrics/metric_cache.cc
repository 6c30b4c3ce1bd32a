#include "query/metrics/metric_cache.h"

#include <tbb/parallel_for.h>

#include <ranges>

#include "overlay/border_floor.h"
#include "snapshot/weights/metric_recipe.h"

namespace kestrel::query {
namespace {

constexpr Duration kLongestIdle = 10min;
// A part that was used this lately is renewed. A slot is renewed far less often than the live costs are.
constexpr Duration kLately = 15s;
constexpr Duration kLatelyForSlot = 60s;
// One tour of many days drives in hundreds of slots, and would fill any budget with parts that nothing uses again. So a
// region keeps at most a day of such slots.
constexpr size_t kMostSlotsUsedOnce = 48;

bool serves(const MetricPart& part, const Staged& live, const MetricCache::Key& key) {
  return part.border && live.costs.regions.ids().contains(key.region) &&
         (part.costs != nullptr) == live.holds(key.region) &&
         part.key == snapshot::metric_key(live.snapshot->manifest, key.region, key.metric);
}

}  // namespace

void MetricCache::Alive::change(uint64_t from, uint64_t to) {
  bytes += to - from;  // It wraps round where they shrink.
  if (to > from) memory->take(MemoryBudget::Use::kMetrics, to - from);
  if (to < from) memory->give_back(MemoryBudget::Use::kMetrics, from - to);
}

StagedPtr MetricCache::counted(std::unique_ptr<Staged> view, size_t bytes) {
  alive_->change(0, bytes);
  return {view.release(), [alive = alive_, bytes](const Staged* ended) {
            delete ended;
            alive->change(bytes, 0);
          }};
}

MetricPartPtr MetricCache::counted(std::unique_ptr<MetricPart> part, size_t bytes) {
  alive_->change(0, part->bytes_counted = bytes);
  return {part.release(), [alive = alive_](const MetricPart* ended) {
            const size_t bytes_counted = ended->bytes_counted;
            delete ended;
            alive->change(bytes_counted, 0);
          }};
}

bool MetricCache::is_favoured(const MetricId& metric) const {
  if (!metric.slot) return kept_.contains(metric);
  return !metric.avoid.any() && metric.slot->end_unix_ms() > unix_ms_ &&
         metric.slot->start_unix_ms <= unix_ms_ + to_ms(1h);
}

uint64_t MetricCache::limit_for(const MetricId& metric) const {
  return std::min(cap_for(metric), alive_->memory->share(MemoryBudget::Use::kMetrics));
}

uint64_t MetricCache::cap_for(const MetricId& metric) const {
  if (is_favoured(metric)) return most_bytes_;
  uint64_t limit = budget_bytes_;
  for (const auto& [key, entry] : entries_) {
    if (!is_favoured(key.metric)) continue;
    for (const MetricPartPtr& part : entry.parts) limit += part->bytes_counted;
  }
  return std::min(limit, most_bytes_);
}

void MetricCache::drop_views_if(const auto& is_unwanted) {
  for (auto view = views_.begin(); view != views_.end();) {
    // It is freed after the lock is.
    const StagedPtr staged = view->second.staged;
    const bool goes = is_unwanted(*staged);
    const std::scoped_lock lock{mutex_};
    view = goes ? views_.erase(view) : std::next(view);
  }
}

void MetricCache::drop(std::map<Key, Entry>::iterator entry) {
  const Key key = entry->first;
  entries_.erase(entry);
  drop_views_if([&](const Staged& view) {
    return view.metric == key.metric && view.parts.ids().contains(key.region) && view.is_exact(key.region);
  });
}

void MetricCache::keep_to_share() {
  while (!entries_.empty() && bytes_kept() > alive_->memory->share(MemoryBudget::Use::kMetrics)) {
    const auto least = std::ranges::min_element(entries_, {}, [&](const auto& one) {
      return std::tuple{pinned_.contains(one.first), kept_.contains(one.first.metric), is_favoured(one.first.metric),
                        one.second.rank()};
    });
    if (pinned_.contains(least->first)) return;
    drop(least);
  }
}

StagedPtr MetricCache::find(SnapshotId snapshot, const MetricId& metric) const {
  const std::scoped_lock lock{mutex_};
  const auto found = views_.find({metric, snapshot});
  return found == views_.end() ? nullptr : found->second.staged;
}

MetricPartPtr MetricCache::part(const Staged& live, const Key& key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return nullptr;
  const std::vector<MetricPartPtr>& parts = entry->second.parts;
  const auto found = std::ranges::find_if(parts, [&](const MetricPartPtr& part) { return serves(*part, live, key); });
  return found == parts.end() ? nullptr : *found;
}

// Slots that follow each other mostly have the same barriers, and they are neighbours among the entries too.
PartOrder MetricCache::order_for(StagedPtr live, const Key& key) const {
  PartOrder order{std::move(live), key.metric, key.region};
  const uint64_t groundwork = snapshot::groundwork_key(order.live->snapshot->manifest, key.region);
  for (const auto& [other, entry] : entries_) {
    const MetricPartPtr& part = entry.parts.back();
    if (key.metric.slot && part->groundwork.key == groundwork) order.groundwork = part->groundwork;
    if (other.region != key.region || other.metric.avoid != key.metric.avoid || !part->layout ||
        part->layout->map().id() != order.live->costs.map().id()) {
      continue;
    }
    if (other == key) {
      const auto alike =
          std::ranges::find(entry.parts, basis_key_of(*order.live, key.metric, key.region), &MetricPart::basis_key);
      order.earlier = key.metric.slot && alike != entry.parts.end() ? *alike : part;
    }
    if (other <= key || !order.similar_plan) order.similar_plan = part->plan;
  }
  return order;
}

MetricPartPtr MetricCache::add(const Key& key, std::unique_ptr<MetricPart> part, Instant now) {
  const auto known = entries_.find(key);
  const bool has_earlier = known != entries_.end() && std::ranges::count(known->second.parts, part->earlier.lock()) > 0;
  const size_t bytes = part->bytes - (has_earlier ? part->bytes_in_common : 0);
  make_room(bytes, key, now);
  Entry& entry = entries_.try_emplace(key, Entry{.made = now}).first->second;
  part->usage = entry.usage;
  std::erase_if(entry.parts, [](const MetricPartPtr& earlier) { return !earlier->border; });
  return entry.parts.emplace_back(counted(std::move(part), bytes));
}

const overlay::Borders& MetricCache::floors_for(const Staged& live) {
  if (blank_top_ && &blank_top_->layout() == &live.costs.top->layout()) return floors_;
  const map::Map& map = live.costs.map();
  floors_.assign(map.regions().size(), nullptr);
  tbb::parallel_for(0U, map.regions().size(), [&](uint32_t region) {
    floors_[RegionId{region}] =
        std::make_shared<const overlay::BorderCosts>(overlay::border_floor(map, RegionId{region}));
  });
  blank_top_ = overlay::customize_beside(live.costs.top->shared_layout(), floors_);
  return floors_;
}

const std::shared_ptr<const overlay::TopCosts>& MetricCache::nearest_top(const MetricId& metric) const {
  for (auto view = std::make_reverse_iterator(views_.upper_bound({metric, UINT64_MAX}));
       view != views_.rend() && view->first.first == metric; ++view) {
    const std::shared_ptr<const overlay::TopCosts>& top = view->second.staged->costs.top;
    if (&top->layout() == &blank_top_->layout()) return top;
  }
  return blank_top_;
}

StagedPtr MetricCache::view_with(const Staged& live, const MetricId& metric, IdVector<RegionId, MetricPartPtr> parts) {
  StagedPtr before = find(live.id(), metric);
  const auto suffices = [](const MetricPartPtr& had, const MetricPartPtr& wanted) { return !wanted || had == wanted; };
  if (before && std::ranges::equal(before->parts, parts, suffices)) return before;
  bool are_all_kept = true;
  for (const RegionId region : parts.ids()) {
    const MetricPartPtr kept = part(live, {metric, region});
    are_all_kept &= kept || !parts[region];
    if (kept) parts[region] = kept;
  }

  auto view = std::make_unique<Staged>(
      Staged{.snapshot = live.snapshot, .map_key = live.map_key, .metric = metric, .parts = parts, .maps = live.maps});
  view->costs.barriers.set_avoided(metric.avoid);
  overlay::Borders borders = floors_for(live);
  for (const RegionId region : parts.ids()) {
    view->costs.regions.add(parts[region] ? parts[region]->costs : nullptr);
    if (!parts[region]) continue;
    borders[region] = parts[region]->border;
    view->costs.barriers.set(region, parts[region]->barriers);
  }
  if (borders == floors_) {
    view->costs.top = blank_top_;
    return view;
  }
  view->costs.top = overlay::customize_beside(blank_top_->shared_layout(), std::move(borders), nearest_top(metric));
  const size_t bytes = view->costs.top->bytes_beyond(*blank_top_);
  StagedPtr made = counted(std::move(view), bytes);
  const std::scoped_lock lock{mutex_};
  if (are_all_kept) views_[{metric, live.id()}] = {made, bytes};
  return made;
}

uint64_t MetricCache::bytes_kept() const {
  uint64_t bytes = 0;
  for (const auto& [key, entry] : entries_) {
    for (const MetricPartPtr& part : entry.parts) bytes += part->bytes_counted;
  }
  for (const auto& [key, view] : views_) bytes += view.bytes;
  return bytes;
}

uint64_t MetricCache::bytes_to_inherit(const Key& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() || entry->second.parts.back()->border ? 0 : entry->second.parts.back()->bytes;
}

MetricCache::Room MetricCache::make_room(uint64_t bytes, const Key& spared, Instant now,
                                         std::shared_ptr<const overlay::RegionCosts>* salvage) {
  bytes -= std::min(bytes, bytes_to_inherit(spared));
  const auto rank = [&](const auto& one) {
    const auto& [key, entry] = one;
    const bool stays = key == spared || pinned_.contains(key) || entry.usage->is_steady(now) ||
                       kept_.contains(key.metric) ||
                       (most_bytes_ > budget_bytes_ && is_favoured(key.metric) && !is_favoured(spared.metric) &&
                        entry.used() > now - kLatelyForSlot);
    return stays ? Instant::max() : entry.rank();
  };
  const auto drop_and_salvage = [&](auto least) {
    const Key key = least->first;
    if (salvage != nullptr && key.region == spared.region && key.metric.slot && spared.metric.slot)
      *salvage = least->second.parts.back()->costs;
    drop(least);
  };
  auto used_once = entries_ | std::views::filter([&](const auto& one) {
                     return one.first.region == spared.region && one.first.metric.slot &&
                            !is_favoured(one.first.metric) && !one.second.is_in_use_since({}) &&
                            rank(one) != Instant::max();
                   });
  if (std::cmp_greater_equal(std::ranges::distance(used_once), kMostSlotsUsedOnce))
    drop_and_salvage(std::ranges::min_element(used_once, {}, rank).base());
  while (bytes_kept() + bytes > limit_for(spared.metric) && entries_.size() > entries_.count(spared)) {
    const auto least = std::ranges::min_element(entries_, {}, rank);
    if (rank(*least) == Instant::max()) return Room::kNone;
    drop_and_salvage(least);
  }
  const bool has_room = bytes_alive() + bytes <= limit_for(spared.metric) || bytes_alive() == bytes_kept();
  return has_room ? Room::kNow : Room::kOnceCallsHaveEnded;
}

bool MetricCache::is_worth_room(const Key& key, Instant now) const {
  const auto entry = entries_.find(key);
  return kept_.contains(key.metric) || (entry != entries_.end() && entry->second.usage->is_steady(now));
}

bool MetricCache::drop_doubles(uint64_t bytes, const Key& wanted, const StagedPtr& live, Instant now) {
  std::set<MetricPartPtr> doubles;
  std::set<Key> keys;
  uint64_t freed = 0;
  for (const auto& [key, entry] : entries_) {
    const MetricPartPtr serving = part(*live, key);
    if (!serving && key != wanted) continue;
    for (const MetricPartPtr& other : entry.parts) {
      if (other == serving) continue;
      doubles.insert(other);
      keys.insert(key);
      freed += other->bytes_counted;
    }
  }
  if (bytes_kept() + bytes > limit_for(wanted.metric) + freed) return false;
  for (const Key& key : keys) {
    if (!trim(key, entries_.at(key), {&live, 1}, now)) entries_.erase(key);
  }
  drop_views_if([&](const Staged& view) {
    return std::ranges::any_of(view.parts, [&](const MetricPartPtr& own) { return doubles.contains(own); });
  });
  return true;
}

bool MetricCache::trim(const Key& key, Entry& entry, std::span<const StagedPtr> snapshots, Instant now) {
  const MetricPartPtr newest = entry.parts.back();
  std::erase_if(entry.parts, [&](const MetricPartPtr& part) {
    return std::ranges::none_of(snapshots, [&](const StagedPtr& live) { return serves(*part, *live, key); });
  });
  for (const MetricPartPtr& part : entry.parts) {
    if (std::ranges::count(entry.parts, part->earlier.lock()) == 0)
      alive_->change(std::exchange(part->bytes_counted, part->bytes), part->bytes);
  }
  // Old costs would keep alive the live cells that they share, which no budget counts. But plans take long to make.
  if (entry.parts.empty() && newest->layout &&
      snapshots.back()->holds(Home{key_of_map(newest->layout->map().id()), key.region})) {
    std::unique_ptr<MetricPart> rest = without_costs(*newest);
    const size_t bytes = rest->bytes;
    entry.parts.push_back(counted(std::move(rest), bytes));
  }
  return !entry.parts.empty() && (kept_.contains(key.metric) || now - entry.used() <= kLongestIdle);
}

void MetricCache::tidy(const Shelf& shelf, Instant now, const StagedPtr& ahead) {
  std::vector<StagedPtr> snapshots = shelf.all();
  if (snapshots.empty()) return;
  unix_ms_ = snapshot::made_unix_ms_of(snapshots.back()->snapshot->manifest);
  if (ahead) snapshots.insert(snapshots.begin(), ahead);
  for (auto entry = entries_.begin(); entry != entries_.end();)
    entry = trim(entry->first, entry->second, snapshots, now) ? std::next(entry) : entries_.erase(entry);
  drop_views_if([&](const Staged& view) {
    const StagedPtr live = shelf.find(view.id());
    if (!live) return true;
    for (const RegionId region : view.parts.ids()) {
      if (view.parts[region] && view.parts[region] != part(*live, {view.metric, region})) return true;
    }
    return false;
  });
  keep_to_share();
  if (entries_.empty() && blank_top_.use_count() == 1) {
    blank_top_ = nullptr;
    floors_.clear();
  }
}

std::map<MetricId, std::vector<RegionId>> MetricCache::in_demand(Instant now) const {
  std::map<MetricId, std::vector<RegionId>> regions;
  for (const auto& [key, entry] : entries_) {
    if (entry.is_in_use_since(now - (key.metric.slot ? kLatelyForSlot : kLately)))
      regions[key.metric].push_back(key.region);
  }
  return regions;
}

std::map<MetricId, std::vector<RegionId>> MetricCache::soon_in_demand(Instant now) const {
  std::map<MetricId, std::vector<RegionId>> regions;
  for (const auto& [key, entry] : entries_) {
    if (!is_favoured(key.metric) || !key.metric.slot || entry.usage->end_was_near() < now - kLatelyForSlot) continue;
    if (entry.is_in_use_since(now - kLately))
      regions[{.slot = TimeSlot{key.metric.slot->end_unix_ms()}}].push_back(key.region);
  }
  return regions;
}

}  // namespace kestrel::query
