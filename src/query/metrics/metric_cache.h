#pragma once

#include <map>
#include <mutex>
#include <set>

#include "query/metrics/metric_part.h"

namespace kestrel::query {

// The parts that a node keeps, within a budget of bytes, and the *views* that are made of them: a Staged for one
// snapshot and one metric. Only find() and bytes_alive() may be called from any thread.
class MetricCache {
 public:
  struct Key {
    auto operator<=>(const Key&) const = default;

    MetricId metric;
    RegionId region;
  };

  // *Favoured* metrics are those that matching calls go by: the `kept` ones, which are never dropped, and the slots
  // that start within the hour. They may take the cache up to `most_bytes`, while the others have `budget_bytes`.
  // Neither may go beyond the metrics' share of `memory`, to which they are charged.
  explicit MetricCache(uint64_t budget_bytes, uint64_t most_bytes = 0, std::set<MetricId> kept = {},
                       std::shared_ptr<MemoryBudget> memory = MemoryBudget::unlimited())
      : budget_bytes_(budget_bytes),
        most_bytes_(std::max(budget_bytes, most_bytes)),
        kept_(std::move(kept)),
        alive_(std::make_shared<Alive>(std::move(memory))) {}

  // Null if there is none.
  StagedPtr find(SnapshotId snapshot, const MetricId& metric) const;
  // Returns the bytes of all parts and views, including those that only calls still hold.
  uint64_t bytes_alive() const { return alive_->bytes; }
  // The most that the cache may have in all, with a further part of that metric.
  uint64_t limit_for(const MetricId& metric) const;
  // The same if the node had memory to spare.
  uint64_t cap_for(const MetricId& metric) const;

  // Null unless it serves that snapshot, with its costs if the region is held.
  MetricPartPtr part(const Staged& live, const Key& key) const;
  PartOrder order_for(StagedPtr live, const Key& key) const;
  MetricPartPtr add(const Key& key, std::unique_ptr<MetricPart> part, Instant now);
  // A view with these parts, of which any may be null. If it is new, it has all the others that are kept too.
  StagedPtr view_with(const Staged& live, const MetricId& metric, IdVector<RegionId, MetricPartPtr> parts);

  // A call's parts are pinned while it waits for the last of them. Dropping one would free nothing.
  void pin(const Key& key) { pinned_.insert(key); }
  void unpin(const Key& key) { pinned_.erase(pinned_.find(key)); }

  enum class Room : uint8_t { kNow, kOnceCallsHaveEnded, kNone };
  // Drops the least useful parts, but none of `spared`, none that is pinned, and none that is in steady use, or they
  // would all be made again and again. One region's may be larger than the budget. Costs whose memory `spared` can use
  // go to `salvage`.
  Room make_room(uint64_t bytes, const Key& spared, Instant now,
                 std::shared_ptr<const overlay::RegionCosts>* salvage = nullptr);
  // Whether others may be dropped to renew a part before any call asks. If each that is seldom used could displace
  // another, they would all be made again and again.
  bool is_worth_room(const Key& key, Instant now) const;
  // Makes room for a call that has found none. Drops the parts for other snapshots that `wanted` has, and those that
  // others have beside one for this snapshot. Returns false, and drops nothing, if that would not be enough.
  bool drop_doubles(uint64_t bytes, const Key& wanted, const StagedPtr& live, Instant now);
  // Drops what has long been idle, and what no snapshot on the shelf can use, nor one that is `ahead` of them.
  // If the metrics' share of memory has shrunk, the least useful parts go too, even if they are in use.
  void tidy(const Shelf& shelf, Instant now, const StagedPtr& ahead = nullptr);
  // The regions of each metric that calls keep coming back to.
  std::map<MetricId, std::vector<RegionId>> in_demand(Instant now) const;
  // Likewise of the slots that follow those, where calls are about to need them.
  std::map<MetricId, std::vector<RegionId>> soon_in_demand(Instant now) const;

 private:
  struct Entry {
    Instant used() const { return usage->last(); }
    // The lowest goes first. What has been in use for a while outlasts a flood of parts that are used once.
    Instant rank() const { return used() + std::min<Duration>(used() - made, 10s); }
    bool is_in_use_since(Instant then) const { return used() > std::max(then, made + 1s); }

    // The newest is last.
    std::vector<MetricPartPtr> parts;
    Instant made;
    std::shared_ptr<Usage> usage = std::make_shared<Usage>(made);
  };
  struct View {
    StagedPtr staged;
    size_t bytes = 0;
  };

  // Parts and views may outlive the cache, and end on any thread.
  struct Alive {
    void change(uint64_t from, uint64_t to);

    const std::shared_ptr<MemoryBudget> memory;
    std::atomic<uint64_t> bytes{0};
  };

  bool is_favoured(const MetricId& metric) const;
  uint64_t bytes_kept() const;
  // Returns the bytes of the key's last part if that has no costs, since the next part replaces it, and otherwise 0.
  uint64_t bytes_to_inherit(const Key& key) const;
  // Returns whether the entry is worth keeping.
  bool trim(const Key& key, Entry& entry, std::span<const StagedPtr> snapshots, Instant now);
  // These count it in bytes_alive() while it lasts.
  StagedPtr counted(std::unique_ptr<Staged> view, size_t bytes);
  MetricPartPtr counted(std::unique_ptr<MetricPart> part, size_t bytes);
  void drop(std::map<Key, Entry>::iterator entry);
  void keep_to_share();
  void drop_views_if(const auto& is_unwanted);
  const overlay::Borders& floors_for(const Staged& live);
  const std::shared_ptr<const overlay::TopCosts>& nearest_top(const MetricId& metric) const;

  const uint64_t budget_bytes_;
  const uint64_t most_bytes_;
  const std::set<MetricId> kept_;
  // This is when the newest seal was made, as of the last time that the cache was tidied.
  int64_t unix_ms_ = 0;
  const std::shared_ptr<Alive> alive_;
  std::map<Key, Entry> entries_;
  std::multiset<Key> pinned_;
  // For one map, whose top overlay with only these is `blank_top_`.
  overlay::Borders floors_;
  std::shared_ptr<const overlay::TopCosts> blank_top_;
  // The cache's own thread takes it only to change the views.
  mutable std::mutex mutex_;
  std::map<std::pair<MetricId, SnapshotId>, View> views_;
};

}  // namespace kestrel::query
