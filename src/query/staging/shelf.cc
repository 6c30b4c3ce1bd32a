#include "query/staging/shelf.h"

#include <algorithm>

#include "map/paging/pager.h"
#include "snapshot/format.h"
#include "snapshot/weights/rules_time.h"

namespace kestrel::query {
namespace {

// Those that `staged` holds, and that must be laid out again for the barriers of `next`.
uint64_t segments_to_lay_out(const Staged* staged, const snapshot::Snapshot& next) {
  if (staged == nullptr || staged->snapshot->manifest.map() != next.manifest.map()) return 0;
  uint64_t segments = 0;
  for (const RegionId region : staged->regions()) {
    if (staged->snapshot->seal(region).barriers() == next.seal(region).barriers()) continue;
    segments += staged->costs.map().region(region).segments.size();
  }
  return segments;
}

// Snapshots share the costs of the cells in which nothing has changed. This is what `staged` takes beside `other`,
// which may be null.
uint64_t bytes_beyond(const Staged& staged, const Staged* other) {
  const bool is_same_map = other != nullptr && &staged.costs.top->layout() == &other->costs.top->layout();
  uint64_t bytes = is_same_map ? staged.costs.top->bytes_beyond(*other->costs.top) : staged.costs.top->bytes();
  for (const RegionId region : staged.regions()) {
    const overlay::RegionCosts& costs = *staged.costs.regions[region];
    const bool may_share =
        is_same_map && other->holds(region) && &other->costs.regions[region]->layout() == &costs.layout();
    bytes += may_share ? costs.bytes_beyond(*other->costs.regions[region]) : costs.bytes() + costs.layout().bytes();
  }
  return bytes;
}

StagedPtr without_labels(Staged staged) {
  staged.costs.labels.clear();
  return std::make_shared<const Staged>(std::move(staged));
}

}  // namespace

map::RulesClock Staged::rules_clock() const {
  return [this](RegionId region) { return snapshot::rules_time_of(snapshot->manifest, metric, region); };
}

const ShutPlaces* Staged::survey() const {
  if (snapshot::level_of(snapshot->manifest) < 4) return nullptr;
  const map::Map& map = costs.map();
  const auto is_here = [&](RegionId region) {
    return is_exact(region) &&
           (map.pager() == nullptr || map.pager()->has_region_of(map, map.region(region).segments.first));
  };
  const ShutPlaces& places = surveyed.get([&] { return ShutPlaces{map, costs.barriers, rules_clock(), is_here}; });
  return places.empty() ? nullptr : &places;
}

std::vector<RegionId> Staged::regions() const {
  std::vector<RegionId> held;
  for (const RegionId region : costs.regions.ids()) {
    if (holds(region)) held.push_back(region);
  }
  return held;
}

void Shelf::put(StagedPtr staged) {
  const std::scoped_lock lock{mutex_};
  const auto place = std::ranges::lower_bound(staged_, staged->id(), {}, &Staged::id);
  // What it replaces is freed after the lock is.
  (place != staged_.end() && (*place)->id() == staged->id() ? *place : *staged_.emplace(place)).swap(staged);
}

void Shelf::keep_only(std::span<const SnapshotId> ids, Instant now) {
  const StagedPtr answering = choose(0);
  std::vector<StagedPtr> kept;
  const std::scoped_lock lock{mutex_};
  std::erase_if(claimed_until_, [now](const auto& claim) { return claim.second <= now; });
  const uint64_t share = memory_->share(MemoryBudget::Use::kKeptSnapshots);
  uint64_t claimed_bytes = 0;
  const Staged* last_claimed = nullptr;
  for (const StagedPtr& one : staged_) {
    if (one == answering || std::ranges::count(ids, one->id()) > 0) {
      kept.push_back(one);
    } else if (claimed_until_.contains(one->id())) {
      const uint64_t bytes = bytes_beyond(*one, last_claimed != nullptr ? last_claimed : answering.get());
      if (claimed_bytes + bytes > share) continue;
      claimed_bytes += bytes;
      last_claimed = one.get();
      kept.push_back(without_labels(*one));
    }
  }
  // They are in memory already. It is the next snapshot that needs new room, and labels give way before that is staged.
  claimed_.set(claimed_bytes);
  staged_.swap(kept);
}

void Shelf::claim(SnapshotId id, Instant until) {
  const std::scoped_lock lock{mutex_};
  claimed_until_[id] = until;
}

bool Shelf::is_claimed(SnapshotId id, Instant now) const {
  const std::scoped_lock lock{mutex_};
  return claimed_until_.contains(id) && now < claimed_until_.at(id);
}

void Shelf::keep_only_labels_of(const std::string& map_id, std::span<const RegionId> regions) {
  std::vector<StagedPtr> before;
  const std::scoped_lock lock{mutex_};
  before = staged_;
  for (StagedPtr& staged : staged_) {
    Staged lighter = *staged;
    for (const RegionId region : lighter.costs.labels.ids()) {
      if (lighter.costs.map().id() != map_id || std::ranges::count(regions, region) == 0)
        lighter.costs.labels[region] = nullptr;
    }
    staged = std::make_shared<const Staged>(std::move(lighter));
  }
}

StagedPtr Shelf::choose(SnapshotId floor, SnapshotId in_service) const {
  const SnapshotId ceiling = std::max(in_service, in_service_.load());
  const std::scoped_lock lock{mutex_};
  const auto above = std::ranges::upper_bound(staged_, ceiling, {}, &Staged::id);
  return above != staged_.begin() && above[-1]->id() >= floor ? above[-1] : nullptr;
}

bool Shelf::is_at_home(const Terms& terms) const {
  const StagedPtr staged = choose(terms.floor, terms.in_service);
  // Around a change of maps, `home` says nothing of the snapshot's regions.
  return staged && (staged->map_key != terms.home.map_key || !terms.home.region.valid() || staged->holds(terms.home));
}

bool Shelf::is_ready_for(Home region) const {
  const StagedPtr coming = newest();
  const StagedPtr answering = in_service_ == 0 ? coming : choose(0);
  return answering && answering->holds(region) && (coming->map_key != region.map_key || coming->holds(region));
}

uint64_t Shelf::segments_laid_out_twice(const snapshot::Snapshot& next) const {
  const StagedPtr coming = newest();
  if (!coming) return 0;
  return segments_to_lay_out(choose(0).get(), *coming->snapshot) + segments_to_lay_out(coming.get(), next);
}

bool Shelf::is_behind() const { return in_service_ == 0 || !find(in_service_); }

StagedPtr Shelf::find(SnapshotId id) const {
  const std::scoped_lock lock{mutex_};
  const auto found = std::ranges::find(staged_, id, &Staged::id);
  return found == staged_.end() ? nullptr : *found;
}

std::vector<StagedPtr> Shelf::all() const {
  const std::scoped_lock lock{mutex_};
  return staged_;
}

StagedPtr Shelf::newest() const {
  const std::scoped_lock lock{mutex_};
  return staged_.empty() ? nullptr : staged_.back();
}

}  // namespace kestrel::query
