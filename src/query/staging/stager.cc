#include "query/staging/stager.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/memory.h"
#include "base/priority.h"
#include "base/side_by_side.h"
#include "base/timers.h"
#include "map/paging/pager.h"
#include "overlay/cells/heap.h"
#include "query/staging/yielding_arena.h"

namespace kestrel::query {
namespace {

constexpr size_t kMostRegionsLogged = 50;
constexpr Duration kRetryPause = 250ms;
// After this, a snapshot is put on the shelf without the labels that it still lacks.
constexpr Duration kLongestStaging = timers::kSnapshotPeriod / 2;
// Staging that has taken half of that has every thread for this long.
constexpr Duration kHasteFor = 60s;
// The budget's base is measured so often, and before and after each staging.
constexpr Duration kMeasuringPeriod = 250ms;
// Trimming the C library's heaps makes calls wait. It has been in vain if it frees under this part of the memory.
constexpr uint64_t kTrimmedInVain = 256;
// They are trimmed for the sake of labels only once they have grown by this part of it.
constexpr uint64_t kSwollenBy = 32;
constexpr Duration kPauseAfterTrim = 30s;
constexpr Duration kPauseAfterVainTrim = 120s;

uint64_t segments_in(const map::Library& maps, const Holdings& holdings) {
  uint64_t segments = 0;
  for (const auto& [map_id, regions] : holdings) {
    const Result<map::Map> map = maps.find(map_id);
    if (!map) continue;
    for (const RegionId region : regions) segments += map->region(region).segments.size();
  }
  return segments;
}

// A map that is not in parts has no margins to count.
uint64_t page_bytes_for(const map::Library& maps, const Holdings& holdings) {
  uint64_t bytes = 0;
  for (const auto& held : holdings) {
    const Result<map::Map> map = maps.find(held.first);
    if (!map) continue;
    bytes += map->pager() != nullptr ? map->pager()->file().status().held_bytes
                                     : std::min(map->file_bytes().size(), segments_in(maps, {held}) * kPageBytes);
  }
  return bytes;
}

bool has_same_speeds(const Staged& last, const snapshot::Snapshot& next, RegionId region) {
  return last.holds(region) &&
         snapshot::speed_blobs(last.snapshot->seal(region)) == snapshot::speed_blobs(next.seal(region));
}

// A new region goes into two or three snapshots in a row, and only the first need customize all of it.
const Staged* source_for(Home region, const Staged* last, std::span<const StagedPtr> others) {
  if (last == nullptr || last->holds(region)) return last;
  const auto holder = std::ranges::find_if(others, [&](const StagedPtr& other) { return other->holds(region); });
  return holder != others.end() ? holder->get() : last;
}

}  // namespace

Stager::Stager(const map::Library& maps, const snapshot::Feed& feed, Shelf& shelf, int threads,
               std::shared_ptr<MemoryBudget> budget, std::function<void()> on_progress,
               std::function<void(SnapshotId)> on_failure)
    : maps_(maps),
      feed_(feed),
      shelf_(shelf),
      threads_(threads),
      usable_bytes_(usable_memory_bytes()),
      budget_(std::move(budget)),
      on_progress_(std::move(on_progress)),
      on_failure_(std::move(on_failure)),
      labels_(budget_, threads),
      staging_([this](const std::stop_token& stop) { repeat(stop, "stager", &Stager::stage_wanted); }),
      preparing_([this](const std::stop_token& stop) { repeat(stop, "preparer", &Stager::prepare_layouts); }),
      watching_([this](const std::stop_token& stop) { watch_memory(stop); }) {
  // Or the scratch of each new layout would stay in the process. Trimming it instead makes calls wait.
  return_large_blocks_at_once();
}

void Stager::hold(Holdings holdings) {
  const std::scoped_lock lock{mutex_};
  if (holdings == holdings_) return;
  for (const auto& [map_id, regions] : holdings) {
    if (regions.size() <= kMostRegionsLogged && regions != holdings_[map_id])
      spdlog::info("this node is to hold regions [{}] of map {}",
                   fmt::join(regions | std::views::transform(&RegionId::value), " "), map_id);
  }
  holdings_ = std::move(holdings);
  ++news_;
  wake_.notify_all();
}

void Stager::follow(const snapshot::Timetable& timetable) {
  const std::array wanted{timetable.target, timetable.switching_to, timetable.next.snapshot,
                          timetable.current.snapshot};
  const std::scoped_lock lock{mutex_};
  if (std::exchange(wanted_, wanted) == wanted) return;
  ++news_;
  wake_.notify_all();
}

MemoryAccount Stager::memory() const {
  const std::scoped_lock lock{mutex_};
  return memory_;
}

void Stager::watch_memory(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "memory");
  std::mutex mutex;
  std::condition_variable_any never;
  for (std::unique_lock lock{mutex}; !stop.stop_requested();) {
    measure();
    if (labels_.must_make_way()) wake();
    never.wait_for(lock, stop, kMeasuringPeriod, [] { return false; });
  }
}

MemoryAccount Stager::measure() {
  using enum MemoryBudget::Use;
  using overlay::Heap;
  const std::scoped_lock in_turn{measuring_};
  std::unique_lock lock{mutex_};
  const Holdings holdings = holdings_;
  lock.unlock();
  const auto charged_to_calls = [&] {
    return budget_->held(kAnswers) + budget_->held(kRequests) + budget_->held(kMetrics) + budget_->held(kKeptSnapshots);
  };
  // What is taken or freed while the kernel is asked must not pass for a part of the base.
  const uint64_t charged_before = charged_to_calls();
  const Heap::Use costs = Heap::use_by(Heap::Kind::kCosts), labels = Heap::use_by(Heap::Kind::kLabels);
  MemoryAccount account{.limit = budget_->limit(),
                        .pages = page_bytes_for(maps_, holdings),
                        .own = allocated_bytes(),
                        .costs = costs.taken,
                        .labels = labels.taken,
                        .idle = costs.idle + labels.idle};
  const uint64_t charged =
      std::max(charged_before, charged_to_calls()) + labels_.note_heaps(labels.taken + labels.idle);
  budget_->set_base(account.base(charged, held_segments_), BootClock::now(), account.pages);
  const uint64_t loan = account.limit < usable_bytes_ ? account.loan(spare_memory_bytes(), usable_bytes_) : 0;
  budget_->set_loan(loan);
  account.limit += loan;
  return account;
}

void Stager::make_room_for(uint64_t held_segments) {
  if (held_segments_.exchange(held_segments) < held_segments) measure();
  if (!labels_.make_way()) return;
  shelf_.keep_only_labels_of(labels_.map_id(), labels_.chosen());
  measure();
}

void Stager::wake() {
  const std::scoped_lock lock{mutex_};
  ++news_;
  wake_.notify_all();
}

void Stager::repeat(const std::stop_token& stop, const char* thread_name, Step step) {
  pthread_setname_np(pthread_self(), thread_name);
  yield_to_calls();
  // Staging on every core at once is quicker, but leaves calls no core and little memory bandwidth meanwhile.
  YieldingArena few{(threads_ + 3) / 4};
  YieldingArena all{threads_};

  std::string last_problem;
  uint64_t handled = 0;
  const auto has_news = [&] { return news_ != handled; };
  std::unique_lock lock{mutex_};
  while (!stop.stop_requested()) {
    handled = news_;
    Holdings holdings = holdings_;
    const SnapshotId target = wanted_[0];
    lock.unlock();
    const Result<> done = (is_in_haste() ? all : few).execute([&]() -> Result<> {
      try {
        return (this->*step)(std::move(holdings));
      } catch (const Failure& failure) {  // A map exceeds the overlay's limits. The served one may be sound.
        return error(failure.code(), "{}", failure.what());
      }
    });
    const std::string problem = done ? "" : done.error().message;
    if (!done && problem != last_problem) spdlog::warn("the {} cannot go on: {}", thread_name, problem);
    last_problem = problem;
    if (!done && step == &Stager::stage_wanted && !shelf_.find(target)) on_failure_(target);
    lock.lock();
    done ? wake_.wait(lock, stop, has_news) : wake_.wait_for(lock, stop, kRetryPause, has_news);
  }
}

// New barriers mean laying out and customizing a whole region. And while traffic is old, as after an outage, every
// second of staging prolongs that.
bool Stager::is_in_haste() const {
  if (shelf_.is_behind() || BootClock::now() < haste_until_.load()) return true;
  const StagedPtr staged = shelf_.newest();
  const snapshot::SnapshotPtr newest = feed_.newest();
  // A node that has no region yet has no searches to leave cores to.
  if (staged && staged->regions().empty()) return true;
  if (!staged || !newest || newest->manifest.map() != staged->snapshot->manifest.map()) return false;
  const Instant long_ago = BootClock::now() - timers::kRecoveredWithin - staged->snapshot->rest();
  return std::ranges::any_of(staged->regions(), [&](RegionId region) {
    return newest->seal(region).barriers() != staged->snapshot->seal(region).barriers() ||
           staged->snapshot->freshness[region].complete_as_of < long_ago;
  });
}

Result<> Stager::prepare_layouts(Holdings holdings) {
  const snapshot::SnapshotPtr newest = feed_.newest();
  // After a power cut, the ingest nodes take longer to come back than the layouts take to build.
  if (!newest) {
    const std::scoped_lock lock{building_early_};
    layouts_.keep_only(holdings);
    return build_layouts(holdings);
  }
  const std::string& newest_map = newest->manifest.map();
  holdings.try_emplace(newest_map);
  layouts_.keep_only(holdings);
  // A map's first snapshot cannot do without them, so its staging builds what is missing.
  if (const StagedPtr staged = shelf_.newest(); !staged || staged->map_key != key_of_map(newest_map)) {
    holdings.erase(newest_map);
  }
  return build_layouts(holdings);
}

Result<> Stager::build_layouts(const Holdings& holdings) {
  for (const auto& [map_id, regions] : holdings) {
    if (std::ranges::includes(layouts_.built(map_id), regions)) continue;
    const Result<map::Map> map = maps_.find(map_id);
    if (!map) return error_of(map);
    layouts_.top(*map);
    layouts_.load_roads(*map, regions);
    side_by_side(regions.size(), [&](size_t at) { layouts_.region(*map, regions[at]); });
    wake();
  }
  return {};
}

// The target comes first, or a node that is behind might never catch up. A snapshot that is on its way out only follows
// changes of regions.
Result<> Stager::stage_wanted(Holdings holdings) {
  std::unique_lock lock{mutex_};
  const std::array wanted = wanted_;
  lock.unlock();
  if (!shelf_.find(wanted[0])) shelf_.keep_only(wanted);
  make_room_for(segments_in(maps_, holdings));
  Result<> outcome;
  for (const SnapshotId id : wanted) {
    if (id == 0 || (id < wanted[1] && !shelf_.find(id))) continue;
    if (const Result<> staged = stage(id, holdings); !staged) outcome = staged;
  }
  return outcome;
}

Result<> Stager::stage(SnapshotId id, const Holdings& holdings) {
  const StagedPtr same = shelf_.find(id);
  const Result<snapshot::SnapshotPtr> found = same ? same->snapshot : feed_.find(id);
  if (!found) return error_of(found);
  const snapshot::SnapshotPtr& snapshot = *found;
  const auto held = holdings.find(snapshot->manifest.map());
  if (same && held == holdings.end()) return {};
  const Result<map::Map> map = maps_.find(snapshot->manifest.map());
  if (!map) return error_of(map);

  const Instant start = BootClock::now();
  // New barriers need a second layout and its costs.
  make_room_for(segments_in(maps_, holdings) + shelf_.segments_laid_out_twice(*snapshot));

  Staged next{.snapshot = snapshot, .map_key = key_of_map(map->id()), .maps = &maps_};
  const StagedPtr nearest = same ? same : shelf_.newest();
  const Staged* last = nearest && nearest->map_key == next.map_key ? nearest.get() : nullptr;
  std::vector<RegionId> regions = held == holdings.end() ? std::vector<RegionId>{} : held->second;
  if (last != nullptr) {
    const std::vector<RegionId> built = layouts_.built(map->id());
    std::erase_if(regions,
                  [&](RegionId region) { return !last->holds(region) && !std::ranges::binary_search(built, region); });
  }
  if (same && same->regions() == regions) return {};
  if (std::exchange(kept_map_, map->id()) != map->id()) {
    speeds_.assign(map->regions().size(), {});
    speed_copies_ = IdVector<RegionId, SpeedCopies>(map->regions().size());
    borders_.assign(map->regions().size(), nullptr);
    border_hashes_.assign(map->regions().size(), 0);
  }
  // Each region's speeds spread down a tree of their own, so they come far sooner together than in turn. A map's
  // first snapshot waits for layouts, longer than the speeds would be kept.
  for (const RegionId region : map->regions()) {
    if (!std::ranges::binary_search(regions, region)) {
      speeds_[region] = {};
      speed_copies_[region] = {};
    } else if (last != nullptr && !has_same_speeds(*last, *snapshot, region)) {
      feed_.prefetch(*snapshot, region, speeds_[region]);
    }
  }
  if (last == nullptr) const std::scoped_lock until_built{building_early_};
  const auto top = top_costs(*map, *snapshot, last);
  if (!top) return error_of(top);
  next.costs.top = *top;
  for (const RegionId region : map->regions()) {
    const bool is_same =
        last != nullptr && last->snapshot->seal(region).barriers() == snapshot->seal(region).barriers();
    const auto barriers = is_same ? last->costs.barriers.of(region) : feed_.barriers(*map, *snapshot, region);
    if (!barriers) return error_of(barriers);
    next.costs.barriers.set(region, *barriers);
  }

  next.speeds.resize(map->regions().size());
  if (last == nullptr) layouts_.load_roads(*map, regions);
  IdVector<RegionId, Result<std::shared_ptr<const overlay::RegionCosts>>> costs(map->regions().size());
  const std::vector<StagedPtr> others = shelf_.all();
  side_by_side(regions.size(), [&](size_t at) {
    costs[regions[at]] = region_costs(*map, next, regions[at], source_for({next.map_key, regions[at]}, last, others));
  });
  for (const auto& region : costs) {
    if (!region) return error_of(region);
    next.costs.regions.add(*region);
  }
  next.demand = labels_.label(
      next.costs, last == nullptr ? nullptr : &last->costs, BootClock::now(),
      [&] { return BootClock::now() - start > kLongestStaging; }, snapshot->rest());
  if (const Instant now = BootClock::now(); last != nullptr && now - start > kLongestStaging / 2)
    haste_until_ = now + kHasteFor;
  shelf_.put(std::make_shared<const Staged>(next));
  on_progress_();
  if (last == nullptr) wake();
  add_lacking_labels(next, last);
  // Building layouts leaves about 10 bytes a segment of scratch memory behind.
  if (last == nullptr || last->regions() != regions) release_free_memory();
  give_back_idle_memory();
  return {};
}

// The most snapshots are alive now, so the next staging will not need what is idle. Labels that have given way to an
// overload leave the node roomy, but cannot come back until what the overload took has been given back.
void Stager::give_back_idle_memory() {
  const Instant now = BootClock::now();
  MemoryAccount account = measure();
  if (account.is_tight() || labels_.lacks_room()) {
    overlay::Heap::release_all_idle_pages();
    account = measure();
  }
  least_rest_ = std::min(least_rest_, account.rest());
  const bool has_swollen = account.rest() > least_rest_ + account.limit / kSwollenBy;
  if ((account.is_tight() || (labels_.lacks_room() && has_swollen)) && now >= next_trim_) {
    release_free_memory();
    const uint64_t before = std::exchange(account, measure()).own;
    least_rest_ = account.rest();
    next_trim_ = now + (account.own + account.limit / kTrimmedInVain > before ? kPauseAfterVainTrim : kPauseAfterTrim);
  }
  const std::scoped_lock lock{mutex_};
  memory_ = account;
}

// Calls take twice the CPU until they have labels, so these are made on every thread and used at once. Those that were
// only put off share their unchanged blocks with the last snapshot's, as any others do.
void Stager::add_lacking_labels(Staged& staged, const Staged* last) {
  const auto has_newer = [&] {
    const std::scoped_lock lock{mutex_};
    return wanted_[0] > staged.id();
  };
  const std::vector<RegionId> bare = labels_.unfinished(staged.costs);
  if (bare.empty()) return;
  YieldingArena all{threads_};
  for (const RegionId region : bare) {
    if (has_newer() || labels_.must_make_way()) return;
    const bool had_any = last != nullptr && !last->costs.labels.empty();
    const overlay::RegionLabels* const previous = had_any ? last->costs.labels[region].get() : nullptr;
    all.execute([&] { labels_.label_region(staged.costs, region, previous); });
    shelf_.put(std::make_shared<const Staged>(staged));
  }
}

Result<std::shared_ptr<const overlay::TopCosts>> Stager::top_costs(const map::Map& map,
                                                                   const snapshot::Snapshot& snapshot,
                                                                   const Staged* last) {
  if (last != nullptr && last->id() == snapshot.id()) return last->costs.top;
  std::vector<RegionId> changed;
  for (const RegionId region : map.regions()) {
    if (!borders_[region] || border_hashes_[region] != snapshot.seal(region).border()) changed.push_back(region);
  }
  const Result<std::vector<std::string>> fetched = feed_.borders(snapshot, changed);
  if (!fetched) return error_of(fetched);
  for (size_t i = 0; i < changed.size(); ++i) {
    Result<overlay::BorderCosts> border = overlay::BorderCosts::from_bytes(map, changed[i], (*fetched)[i]);
    if (!border) return error_of(border);
    borders_[changed[i]] = std::make_shared<const overlay::BorderCosts>(std::move(*border));
    border_hashes_[changed[i]] = snapshot.seal(changed[i]).border();
  }
  return overlay::customize(layouts_.top(map), borders_, last != nullptr ? last->costs.top : nullptr);
}

Result<std::shared_ptr<const overlay::RegionCosts>> Stager::region_costs(const map::Map& map, Staged& next,
                                                                         RegionId region, const Staged* last) {
  const snapshot::Snapshot& snapshot = *next.snapshot;
  const std::shared_ptr<const map::Barriers>& barriers = next.costs.barriers.of(region);
  if (last != nullptr && has_same_speeds(*last, snapshot, region) && last->costs.barriers.of(region) == barriers) {
    next.speeds[region] = last->speeds[region];
    return last->costs.regions[region];
  }
  if (const Result<> updated = feed_.update(map, snapshot, region, speeds_[region]); !updated) return error_of(updated);
  next.speeds[region] = speed_copies_[region].copy(speeds_[region].values());
  const auto& [speeds, waits] = *next.speeds[region];
  return overlay::customize(layouts_.region(map, region, barriers), speeds, waits,
                            last != nullptr ? last->costs.regions[region] : nullptr);
}

}  // namespace kestrel::query
