#pragma once

#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "net/scope.h"
#include "snapshot/bulletin.pb.h"
#include "snapshot/snapshot.h"

namespace kestrel::snapshot {

// The recent snapshots that this node has heard of. It watches every source at once, so one that is frozen
// or cut off costs no time. Ingest nodes watch each other, so the news gets round any one broken link. The
// sources give only ids, and the first to give a new one is asked for the rest.
//
// Belongs to its loop, apart from the constructor, serve(), newest() and on_newest().
class Bulletin {
 public:
  static constexpr size_t kRecent = 48;

  // `sources` is asked on the loop, about once a second. It holds the last `recent` snapshots.
  Bulletin(net::Loop& loop, std::function<std::vector<std::string>()> sources, size_t recent = kRecent);

  // Adds the handler that answers Watch calls.
  void serve(net::Router& router);

  SnapshotPtr newest() const;
  void on_newest(std::function<void(const SnapshotPtr&)> listener);
  // Null unless it is one of those that are held.
  SnapshotPtr recent(SnapshotId id) const;
  // Those that are still held between two ids.
  std::vector<SnapshotPtr> between(SnapshotId after, SnapshotId before) const;
  // Those that have answered lately come first, and `turn` picks among them, or among those of them that are `near`.
  std::vector<std::string> sources(size_t turn, const std::vector<std::string>& near) const;

  // For a snapshot that came with no ages. It is no older than the last one up to it that is held here, if any.
  void lend_ages(Snapshot& undated) const;
  // Takes a committed snapshot if it is the newest. What is known of the one before still holds for it, so its
  // ages may be left unknown.
  void post(Snapshot snapshot);

 private:
  using Watcher = net::Call<pb::NewsRequest, pb::News>;
  struct Source {
    bool wanted = true;
    std::optional<Instant> answered;
  };

  SnapshotId newest_id() const { return recent_.empty() ? 0 : recent_.back()->id(); }
  void update_sources();
  net::Task<> watch(std::string url);
  // Returns the snapshot's id, even if it is of no use.
  SnapshotId take(const std::string& url, pb::News news, Instant asked);
  net::Task<bool> is_own_turn_to_fetch(SnapshotId id);
  void hold(const Watcher& watcher);
  void answer(const Watcher& watcher);

  const std::function<std::vector<std::string>()> find_sources_;
  const size_t most_recent_;
  std::map<std::string, Source> sources_;
  std::map<uint64_t, Watcher> watchers_;
  uint64_t watchers_seen_ = 0;
  // Until then, one source is being asked for a manifest.
  Instant fetching_until_;
  // The newest manifest, once a watcher has wanted it.
  std::string serialized_;

  // Other threads read `recent_` and add listeners.
  mutable std::mutex mutex_;
  std::deque<SnapshotPtr> recent_;
  std::vector<std::function<void(const SnapshotPtr&)>> listeners_;

  net::Scope scope_;
};

}  // namespace kestrel::snapshot
