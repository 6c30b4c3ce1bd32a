#pragma once

#include <atomic>

#include "closures/plan_keeper.h"
#include "query/staging/shelf.h"
#include "snapshot/weights/forecast.h"

namespace kestrel::query {

// When calls have needed one region under one metric, whatever their snapshots. Any thread may use it.
class Usage {
 public:
  explicit Usage(Instant first) : last_(first), since_(first) {}

  // Threads seldom write, so that they can share the cache line.
  void note(Instant now) {
    const Duration pause = now - last();
    if (pause > kLongestPause) since_.store(now, std::memory_order_relaxed);
    if (pause > 50ms) last_.store(now, std::memory_order_relaxed);
  }
  Instant last() const { return last_.load(std::memory_order_relaxed); }
  // Whether calls have kept coming for over a second, and still do.
  bool is_steady(Instant now) const { return now - last() < kLongestPause && last() - since_.load() > 1s; }
  // Calls will soon need the slot that follows this one.
  void note_end_is_near(Instant now) {
    if (now - end_was_near() > 1s) end_was_near_.store(now, std::memory_order_relaxed);
  }
  Instant end_was_near() const { return end_was_near_.load(std::memory_order_relaxed); }

 private:
  static constexpr Duration kLongestPause = 3s;

  std::atomic<Instant> last_;
  std::atomic<Instant> since_;
  std::atomic<Instant> end_was_near_{Instant{} - 1h};
};

// One region under one metric. It serves every snapshot that gives its key.
struct MetricPart {
  void note_use(Instant now) const { usage->note(now); }

  // snapshot::metric_key computes this.
  uint64_t key = 0;
  // For a time slot of a held region, these are the keys of its speeds before any override, and after.
  uint64_t basis_key = 0;
  uint64_t speeds_key = 0;
  std::shared_ptr<const map::Barriers> barriers;
  std::shared_ptr<const overlay::BorderCosts> border;
  // Only a region that this node holds has these.
  std::shared_ptr<const overlay::RegionCosts> costs;
  std::shared_ptr<const overlay::RegionLayout> layout;
  std::shared_ptr<const closures::PlanKeeper> plan;
  snapshot::Groundwork groundwork;
  // Without what it shares with the live costs, and how much of that would go with its own.
  size_t bytes = 0;
  size_t bytes_of_costs = 0;
  // The part that it was made from, and how many of its bytes are that one's too.
  std::weak_ptr<const MetricPart> earlier;
  size_t bytes_in_common = 0;
  // Set by the cache, which counts common bytes once.
  std::shared_ptr<Usage> usage;
  mutable size_t bytes_counted = 0;
};

using MetricPartPtr = std::shared_ptr<const MetricPart>;

class MetricBlobs;

struct PartOrder {
  // How much more memory the part will take, at most or nearly.
  uint64_t likely_bytes() const;

  StagedPtr live;
  MetricId metric;
  RegionId region;
  // These only save work, and may be null: the same part under another snapshot, a plan for the same region, and what
  // other parts have found.
  MetricPartPtr earlier;
  std::shared_ptr<const closures::PlanKeeper> similar_plan;
  std::shared_ptr<closures::Surveys> surveys;
  snapshot::Groundwork groundwork;
  // These costs belonged to a slot that has been dropped, and their memory may be reused. Fresh pages would take as
  // long to clear as to fill.
  std::shared_ptr<const overlay::RegionCosts> to_overwrite;
};

// Computes the value of MetricPart::basis_key.
uint64_t basis_key_of(const Staged& live, const MetricId& metric, RegionId region);

// Makes the part of a region that this node holds. It works in the caller's TBB arena, and fails as `blobs` does. It
// gives null if far roads have not come yet. Unless it gives a part, the order's surveys may be half done, and must not
// be used again.
Result<std::unique_ptr<MetricPart>> customize_part(PartOrder order, const MetricBlobs& blobs);
// For any other, from what its replica has sent.
Result<std::unique_ptr<MetricPart>> read_part(const PartOrder& order, std::string_view border,
                                              std::string_view barriers);
// What the next snapshot's part can use of one that has outlived its own. It serves no call.
std::unique_ptr<MetricPart> without_costs(const MetricPart& part);

}  // namespace kestrel::query
