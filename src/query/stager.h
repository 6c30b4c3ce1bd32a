#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "query/shelf.h"
#include "snapshot/feed.h"

namespace kestrel::query {

// Turns the feed's newest snapshot into costs for the regions that this node should hold, and puts it on the shelf.
// It works on threads of its own, beside the snapshots in use, and skips any that it is too slow for.
class Stager {
 public:
  // `on_staged` runs on the stager's thread.
  Stager(map::Map map, const snapshot::Feed& feed, Shelf& shelf, int threads, std::function<void()> on_staged);

  // These may be called from any thread.
  void hold(std::vector<RegionId> regions);
  void notice_snapshot();

 private:
  void run(const std::stop_token& stop, int threads);
  Result<> stage_newest(const std::vector<RegionId>& regions);
  Result<std::shared_ptr<const overlay::TopCosts>> top_costs(const snapshot::Snapshot& snapshot, const Staged* last);
  Result<std::shared_ptr<const overlay::RegionCosts>> region_costs(const snapshot::Snapshot& snapshot, RegionId region,
                                                                   const Staged* last);

  const map::Map map_;
  const snapshot::Feed& feed_;
  Shelf& shelf_;
  const std::function<void()> on_staged_;
  // Only the stager's threads touch these.
  std::shared_ptr<const overlay::TopLayout> top_layout_;
  IdVector<RegionId, std::shared_ptr<const overlay::RegionLayout>> layouts_;
  overlay::Borders borders_;
  IdVector<RegionId, uint64_t> border_hashes_;

  std::mutex mutex_;
  std::condition_variable_any wake_;
  bool has_work_ = true;
  std::vector<RegionId> wanted_;
  std::jthread thread_;
};

}  // namespace kestrel::query
