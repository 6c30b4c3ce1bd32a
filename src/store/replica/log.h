#pragma once

#include <deque>
#include <functional>
#include <map>

#include "store/entry.h"
#include "store/replica/storage.h"

namespace kestrel::store {

// This node's copy of one writer's log. It holds every entry up to its end that was or will be acknowledged, apart
// from those at or below its floor, which a committed snapshot covers. Two copies that hold the same entry
// agree on all before it. They can differ at their ends, in *orphans*: entries that a later start of the writer did not
// go on from. An entry is *settled* once it can never become one.
class Log {
 public:
  // Entries that arrived at about the same time. The log is trimmed, and its backlog measured, in these.
  struct Stretch {
    Position last;
    Instant arrived;
    uint64_t bytes = 0;
    // Of all its entries.
    MapKey map;
    IdVector<RegionId, uint32_t> region_bytes;
  };

  // Everything that the log holds in (after, through].
  struct Page {
    Position after;
    Position through;
    std::vector<EntryPtr> entries;
  };

  Log(net::Scope& scope, Storage& storage, MemberId writer) : scope_(scope), storage_(storage), writer_(writer) {}

  // Trims the entries up to `unneeded`, and reads all the others, so that damage is found before the node counts.
  net::Task<> load(std::string bounds, Position unneeded);

  Position floor() const { return floor_; }
  Position end() const { return end_; }
  Position synced_end() const { return synced_end_; }
  const std::deque<Stretch>& stretches() const { return stretches_; }
  // How far this copy may be read.
  Position settled() const { return std::max(settled_, std::min(floor_, synced_end_)); }

  // Takes note that an entry is settled, and so are those before it that this copy has synced.
  void settle(Position position);

  // Appends entries. They must lie beyond the log's end, and each must follow the predecessor that it names. Orphans
  // that conflict with them are dropped. If this copy then lacks the first one's predecessor, it appends nothing, and
  // its new end tells the caller from where to fetch.
  void append(std::span<const EntryPtr> entries);
  // Drops the entries up to `floor`, and moves the end there if it was lower.
  void trim(Position floor);

  // Starts at `after` or the floor, whichever is higher, and stops at `limit` or when it has enough.
  net::Task<Page> read(Position after, Position limit, size_t max_bytes);

  // How far a reader at `after` can go, up to `limit`, without reading anything, as it `needs` none of the stretches.
  Position pass_over(Position after, Position limit, const std::function<bool(const Stretch&)>& needs) const;

  // Only the newest entries stay in memory, and those not yet synced.
  void shrink_cache(uint64_t max_bytes);

 private:
  std::string key_of(Position position) const;
  net::Task<std::vector<EntryPtr>> read_disk(Position after, Position limit, size_t max_bytes);
  std::vector<EntryPtr> read_cache(Position after, Position limit, size_t max_bytes) const;
  // The last entry at or before `limit`, or else the floor.
  Position last_up_to(Position limit) const;
  void drop_orphans(Position last_kept);
  void tally(const Entry& entry);
  void save_bounds();

  net::Scope& scope_;
  Storage& storage_;
  MemberId writer_;
  Position floor_;
  Position end_;
  Position synced_end_;
  Position settled_;
  // The last entry whose predecessor this copy may never have had. Any gap after it is damage.
  Position unchained_;
  // The last index in each epoch.
  std::map<uint64_t, uint64_t> epoch_ends_;
  // Counts the times that orphans were dropped.
  uint64_t drops_ = 0;
  std::deque<Stretch> stretches_;
  // Every entry after `uncached_`.
  std::deque<EntryPtr> cache_;
  Position uncached_;
  uint64_t cache_bytes_ = 0;
};

}  // namespace kestrel::store
