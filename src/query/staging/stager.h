#pragma once

#include <array>
#include <condition_variable>
#include <functional>
#include <thread>

#include "map/library.h"
#include "query/staging/label_keeper.h"
#include "query/staging/layouts.h"
#include "query/staging/memory_account.h"
#include "query/staging/shelf.h"
#include "query/staging/speed_copies.h"
#include "snapshot/service/timetable.h"
#include "snapshot/spreading/feed.h"

namespace kestrel::query {

// Turns the snapshots that the timetable names into costs for the regions that this node should hold, and puts them on
// the shelf. It works on threads of its own, beside the snapshot in use.
//
// The layouts of new regions are built on further threads, so that neither they nor the next map make the node late
// with the regions that it has. One more thread keeps the base of the memory budget up to date.
class Stager {
 public:
  // Borrows its arguments. `threads` are those that answer calls. `on_progress` runs on the stager's threads, and
  // so does `on_failure`, with a target that it could not stage.
  Stager(const map::Library& maps, const snapshot::Feed& feed, Shelf& shelf, int threads,
         std::shared_ptr<MemoryBudget> budget, std::function<void()> on_progress,
         std::function<void(SnapshotId)> on_failure);

  // These may be called from any thread.
  void hold(Holdings holdings);
  void follow(const snapshot::Timetable& timetable);
  // There may be something to do, such as a new map.
  void wake();
  // As of the end of the last staging, when the most snapshots are alive.
  MemoryAccount memory() const;
  std::vector<RegionId> prepared(const std::string& map_id) const { return layouts_.built(map_id); }

 private:
  using Step = Result<> (Stager::*)(Holdings holdings);

  // Does `step` whenever there is news, and again after it has failed.
  void repeat(const std::stop_token& stop, const char* thread_name, Step step);
  bool is_in_haste() const;
  Result<> prepare_layouts(Holdings holdings);
  Result<> build_layouts(const Holdings& holdings);
  Result<> stage_wanted(Holdings holdings);
  Result<> stage(SnapshotId id, const Holdings& holdings);
  void watch_memory(const std::stop_token& stop);
  // Sets the base of the budget, and returns what it has found.
  MemoryAccount measure();
  void make_room_for(uint64_t held_segments);
  void give_back_idle_memory();
  void add_lacking_labels(Staged& staged, const Staged* last);
  Result<std::shared_ptr<const overlay::TopCosts>> top_costs(const map::Map& map, const snapshot::Snapshot& snapshot,
                                                             const Staged* last);
  // Besides returning the region's costs, this sets its speeds in `next`.
  Result<std::shared_ptr<const overlay::RegionCosts>> region_costs(const map::Map& map, Staged& next, RegionId region,
                                                                   const Staged* last);

  const map::Library& maps_;
  const snapshot::Feed& feed_;
  Shelf& shelf_;
  const int threads_;
  const uint64_t usable_bytes_;
  const std::shared_ptr<MemoryBudget> budget_;
  const std::function<void()> on_progress_;
  const std::function<void(SnapshotId)> on_failure_;
  Layouts layouts_;
  // This is held while layouts are built with no snapshot yet, so that the first staging does not build them too.
  std::mutex building_early_;
  std::atomic<Instant> haste_until_{};
  // The segments of every map that it holds or is about to.
  std::atomic<uint64_t> held_segments_ = 0;
  // A slow measurement must not overwrite a later one.
  std::mutex measuring_;
  LabelKeeper labels_;
  // Only stage_wanted touches these.
  Instant next_trim_;
  // The least that MemoryAccount::rest() has been since the last trim.
  uint64_t least_rest_ = UINT64_MAX;
  // The next four are of this map.
  std::string kept_map_;
  IdVector<RegionId, snapshot::SealedSpeeds> speeds_;
  IdVector<RegionId, SpeedCopies> speed_copies_;
  overlay::Borders borders_;
  IdVector<RegionId, uint64_t> border_hashes_;

  mutable std::mutex mutex_;
  std::condition_variable_any wake_;
  uint64_t news_ = 1;
  MemoryAccount memory_;
  Holdings holdings_;
  // The target, the newest switch's snapshot, the next in service and the current one. They may repeat, or be 0.
  std::array<SnapshotId, 4> wanted_{};
  std::jthread staging_;
  std::jthread preparing_;
  std::jthread watching_;
};

}  // namespace kestrel::query
