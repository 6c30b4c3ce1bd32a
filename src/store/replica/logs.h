// How batches are replicated.
//
// Each ingest node is the only writer of one log, and every node holds a copy of every log. A *position* is an epoch
// and an index, and the writer takes a higher epoch each time that it starts. A *receipt* is a writer and a position. A
// *coverage* has one position for each writer, and covers everything at or before it, earlier epochs included.
//
// A writer appends a batch to its own copy and pushes it to each peer (copier.h). Each node syncs every 4 to 16 ms.
// The batch is acknowledged when any majority has synced it, with or without the writer. A batch is one entry, so every
// reader gets all of it or none.
//
// Every message between members has a header with the membership, each disk's known progress, and the ends of the
// sender's synced logs. An empty push every 50 ms keeps these fresh. An acknowledged batch is on a majority, so it lies
// at or before the highest log ends in the replies of any majority that was asked afterwards. A node can therefore
// serve a read alone, and say up to what time that read includes every acknowledged batch.
//
// A crash can leave unacknowledged entries on a few copies. If the restarted writer does not continue from them, they
// are *orphans*, and every copy drops them. Readers get only *settled* entries, which can never become orphans. An
// entry and all before it are settled once a majority holds it while none of that majority knows of a cutoff from a
// later epoch, because the writer is then sure to find it in its last catching up. A *cutoff* is a settled position,
// announced by a restarted writer, that covers all that it acknowledged in earlier epochs. Readers do not wait for
// older epochs' entries beyond the cutoff, even if the writer dies again.
#pragma once

#include <map>

#include "store/replica.h"
#include "store/replica/log.h"
#include "store/replica/roster.h"

namespace kestrel::store {

// Probes that a snapshot covers wait no longer for a checkpoint, which never comes while there is no majority.
constexpr Duration kKeptForReplay = 2min;
// The same from the start of a node that cannot join, and does not know how old its probes are.
constexpr Duration kKeptAfterStart = 45s;

// This node's copies of all the logs, within their budgets.
class Logs {
 public:
  Logs(net::Scope& scope, Storage& storage, const Roster& roster, const Budgets& budgets)
      : scope_(scope), storage_(storage), roster_(roster), budgets_(budgets) {}

  // Published snapshots must cover `unneeded`, which is dropped unread.
  net::Task<> load(Coverage unneeded);

  // An empty one if the writer is new. It stays where it is.
  Log& of(MemberId writer);
  Coverage synced_ends() const;
  Coverage floors() const;
  // The known losses, and those of each writer's last few starts.
  std::vector<Gap> gaps() const;
  bool has_held_probes() const;
  uint64_t bytes() const;

  // This is the highest epoch that this node's own log has reached, or that a snapshot has read of it. An owner may
  // have read from a start that a fork or a salvage has lost, and nothing that is written in a lower epoch would be
  // read.
  uint64_t highest_own_epoch() const;
  void note_read(const Manifest& committed) { covered_anywhere_.extend(committed.covered_anywhere()); }

  // The next page for a peer whose copy ends at `after`. A peer that is far behind skips what is already covered.
  net::Task<pb::Page> page_for_peer(MemberId writer, Position after, size_t max_bytes);
  // Appends what is new, if the page joins on and the disk keeps up and has room.
  void take(pb::Page& page);
  // Call it before the first page, and then often.
  void note_free_bytes(uint64_t free_bytes);
  bool has_room() const { return room_ > 0; }

  // Says which batches may be trimmed or skipped.
  void cover(ManifestPtr committed);
  // Until the next cover(), none may: that manifest may be one that the later ones have not built on.
  void uncover() { covered_ = {}; }
  // What that manifest has in all of its regions.
  const Coverage& covered() const { return covered_; }
  // For floors that only a lost manifest covered (forks.h). Nobody can read what lies below them any more.
  void write_off(const Coverage& floors) { written_off_.extend(floors); }
  const Coverage& written_off() const { return written_off_; }
  // What that manifest has in any of its regions.
  const Coverage& covered_anywhere() const { return covered_anywhere_; }
  // The map whose regions have a backlog().
  MapKey committed_map() const { return committed_ ? committed_->map : kFirstMap; }
  // Drops covered entries that are out of time or room, oldest first.
  void trim(bool short_of_space);
  // For a node that has yet to join. A published snapshot must cover so much.
  void drop(const Coverage& covered);
  void shrink_caches();

  IdVector<RegionId, Backlog> backlog() const;
  // Rounded up to whole stretches.
  uint64_t bytes_beyond(const Coverage& coverage, MapKey map, RegionId region) const;
  // What trimming cannot free.
  uint64_t uncovered_bytes() const;

 private:
  // The copy may hold what its writer has forgotten, and must not lose that before it is put by.
  bool is_frozen(MemberId writer) const;

  net::Scope& scope_;
  Storage& storage_;
  const Roster& roster_;
  const Budgets& budgets_;
  std::map<MemberId, Log> logs_;
  ManifestPtr committed_;
  // What no new owner will match again. A peer that catches up is spared only that.
  Coverage dispensable_;
  Coverage covered_;
  Coverage covered_anywhere_;
  Coverage written_off_;
  // So many more bytes of the peers' entries may be taken.
  uint64_t room_ = UINT64_MAX;
};

}  // namespace kestrel::store
