#include "query/stager.h"

#include <spdlog/spdlog.h>
#include <tbb/parallel_for_each.h>
#include <tbb/task_arena.h>
#include <tbb/task_scheduler_observer.h>

#include "base/priority.h"

namespace kestrel::query {
namespace {

constexpr Duration kRetryPause = 250ms;

// Lowers the priority of each thread that works in an arena.
struct YieldingThreads : tbb::task_scheduler_observer {
  explicit YieldingThreads(tbb::task_arena& arena) : task_scheduler_observer(arena) { observe(true); }
  ~YieldingThreads() override { observe(false); }
  void on_scheduler_entry(bool /*is_worker*/) override { yield_to_calls(); }
};

}  // namespace

Stager::Stager(map::Map map, const snapshot::Feed& feed, Shelf& shelf, int threads, std::function<void()> on_staged)
    : map_(std::move(map)),
      feed_(feed),
      shelf_(shelf),
      on_staged_(std::move(on_staged)),
      layouts_(map_.regions().size()),
      borders_(map_.regions().size()),
      border_hashes_(map_.regions().size()),
      thread_([this, threads](const std::stop_token& stop) { run(stop, threads); }) {}

void Stager::hold(std::vector<RegionId> regions) {
  const std::scoped_lock lock{mutex_};
  if (regions == wanted_) return;
  wanted_ = std::move(regions);
  has_work_ = true;
  wake_.notify_one();
}

void Stager::notice_snapshot() {
  const std::scoped_lock lock{mutex_};
  has_work_ = true;
  wake_.notify_one();
}

void Stager::run(const std::stop_token& stop, int threads) {
  pthread_setname_np(pthread_self(), "stager");
  yield_to_calls();
  tbb::task_arena arena{threads};
  const YieldingThreads yielding{arena};
  top_layout_ = arena.execute([&] { return std::make_shared<const overlay::TopLayout>(map_); });

  std::string last_problem;
  std::unique_lock lock{mutex_};
  while (wake_.wait(lock, stop, [&] { return has_work_; }) && !stop.stop_requested()) {
    has_work_ = false;
    const std::vector<RegionId> regions = wanted_;
    lock.unlock();
    const Result<> staged = arena.execute([&] { return stage_newest(regions); });
    const std::string problem = staged ? "" : staged.error().message;
    if (!staged && problem != last_problem) spdlog::warn("cannot stage the newest snapshot: {}", problem);
    last_problem = problem;
    lock.lock();
    if (!staged) {
      wake_.wait_for(lock, stop, kRetryPause, [&] { return has_work_; });
      has_work_ = true;
    }
  }
}

Result<> Stager::stage_newest(const std::vector<RegionId>& regions) {
  const snapshot::SnapshotPtr snapshot = feed_.newest();
  if (!snapshot || snapshot->manifest.map() != map_.id()) return {};
  const StagedPtr last = shelf_.newest();
  if (last && last->id() != snapshot->id()) shelf_.make_room(BootClock::now());
  const auto top = top_costs(*snapshot, last.get());
  if (!top) return error_of(top);

  IdVector<RegionId, Result<std::shared_ptr<const overlay::RegionCosts>>> costs(map_.regions().size());
  tbb::parallel_for_each(regions,
                         [&](RegionId region) { costs[region] = region_costs(*snapshot, region, last.get()); });

  Staged next{snapshot, {.top = *top}};
  for (const RegionId region : map_.regions()) {
    if (!costs[region]) return error_of(costs[region]);
    next.costs.regions.add(*costs[region]);
    if (!next.holds(region)) layouts_[region] = nullptr;
  }
  shelf_.put(std::make_shared<const Staged>(std::move(next)), BootClock::now());
  on_staged_();
  return {};
}

Result<std::shared_ptr<const overlay::TopCosts>> Stager::top_costs(const snapshot::Snapshot& snapshot,
                                                                   const Staged* last) {
  if (last != nullptr && last->id() == snapshot.id()) return last->costs.top;
  std::vector<RegionId> changed;
  for (const RegionId region : map_.regions()) {
    if (!borders_[region] || border_hashes_[region] != snapshot.seal(region).border()) changed.push_back(region);
  }
  const Result<std::vector<std::string>> fetched = feed_.borders(snapshot, changed);
  if (!fetched) return error_of(fetched);
  for (size_t i = 0; i < changed.size(); ++i) {
    Result<overlay::BorderCosts> border = overlay::BorderCosts::from_bytes(map_, changed[i], (*fetched)[i]);
    if (!border) return error_of(border);
    borders_[changed[i]] = std::make_shared<const overlay::BorderCosts>(std::move(*border));
    border_hashes_[changed[i]] = snapshot.seal(changed[i]).border();
  }
  return overlay::customize(top_layout_, borders_);
}

Result<std::shared_ptr<const overlay::RegionCosts>> Stager::region_costs(const snapshot::Snapshot& snapshot,
                                                                         RegionId region, const Staged* last) {
  if (last != nullptr && last->holds(region) &&
      last->snapshot->seal(region).speeds() == snapshot.seal(region).speeds()) {
    return last->costs.regions[region];
  }
  const Result<std::vector<map::Speed>> speeds = feed_.speeds(map_, snapshot, region);
  if (!speeds) return error_of(speeds);
  if (!layouts_[region]) layouts_[region] = std::make_shared<const overlay::RegionLayout>(map_, region);
  return overlay::customize(layouts_[region], std::span<const map::Speed>{*speeds});
}

}  // namespace kestrel::query
