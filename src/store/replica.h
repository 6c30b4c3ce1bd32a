#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "net/router.h"
#include "store/disk.h"
#include "store/entry.h"
#include "store/era.h"
#include "store/manifest.h"
#include "store/options.h"

namespace kestrel::store {

// A region's probes that no committed snapshot covers, as far as one replica knows.
struct Backlog {
  uint64_t bytes = 0;
  Duration age{0};
};

struct ReplicaStatus {
  // Whether a fork, a salvage or a restore has lost the batch, or left it unread.
  bool has_lost(const Receipt& receipt, Instant now) const;
  // The receipt that a snapshot must cover to have the batch: the same, unless the batch was lost and a peer has
  // brought it back. Fails with `unavailable` while a peer is at that, and with `data_loss` if none has it.
  Result<Receipt> follow(Receipt receipt, Instant now) const;
  // Fails with `unavailable`, and what an operator can do, while the store is stopped for a missing snapshot. Nothing
  // new may then be acknowledged. Appends still work, as a peer needs them to bring back what was lost.
  Result<> check_whole() const;

  // Whether the node counts towards majorities, and in words what it is doing or waiting for. That is "serving"
  // only while it also holds the whole history, so that another node's disk may be lost.
  bool counts = false;
  std::string state;
  // Tells this store from any other. 0 until the node knows its cluster.
  uint64_t cluster = 0;
  // What the store confirms now belongs to this one.
  Era era;
  bool hears_majority = false;
  // Every voter answers, and counts.
  bool hears_all = false;
  // The ingest nodes' URLs, sorted. Empty until the node knows its cluster.
  std::vector<std::string> members;
  // Those of them that have a vote, in the old set or the new one during a change. Learners have none.
  std::vector<std::string> voters;
  // By URL, the latest start of each ingest node that this node knows of. Later starts have higher numbers.
  std::map<std::string, uint64_t> epochs;
  // The last of this node's own that it began on a disk that was blank, old or a copy, or 0. While that stays the same,
  // no other disk has been the member at its URL.
  uint64_t rebuilt_in = 0;
  bool is_changing_members = false;
  // Regions beyond its end have none.
  IdVector<RegionId, Backlog> backlog;
  uint64_t probe_bytes = 0;
  uint64_t blob_bytes = 0;
  uint64_t free_bytes = 0;
  // For the operator. Empty while the disk has room enough, and is not slow.
  std::string disk_warning;
  // How long a batch that a majority had received has last waited for their disks.
  Duration sync_wait{0};
  bool lacks_journal = false;
  // For the operator. Empty if the node's anchors work as they should.
  std::string anchor_warning;
  SnapshotId oldest_snapshot = 0;
  // Of the snapshots that are kept, with one manifest of each.
  std::map<MapKey, ManifestPtr> maps;
  // Only a hint: it is there before a majority has answered, so it may be old, uncommitted or another cluster's.
  ManifestPtr newest_on_disk;
  // That, or a later one from a peer while nothing has vouched for the disk. Its voting query nodes can do so.
  ManifestPtr naming_witnesses;
  // The store had a snapshot when this node began to count, so the node need not wait for a leader's first.
  bool joined_with_snapshot = false;
  // Set while lack of room keeps the snapshots' history shorter than its budgeted time.
  std::optional<Duration> history_cut_to;

  // The rest is for when a node has gone on from an old copy of its disk (replica/forks.h).

  // A receipt in one of these names a batch that the snapshots have passed over, whatever a coverage says.
  std::vector<Gap> gaps;
  std::vector<Rescue> rescues;
  // After a salvage or a restore, no log but the open ones will get beyond its end. Empty if there was neither.
  Coverage log_ends;
  std::optional<std::set<MemberId>> open_logs;
  // Those two hold only so long, as the others may add a member without this node.
  Instant open_logs_until = Instant::min();
  // A manifest that the later ones may not have built on. Its blobs are kept until settle_left_behind() gives it up.
  ManifestPtr left_behind;
  std::string fork_warning;
  // The committed snapshot for whose loss the store is stopped (replica/missing_snapshots.h), or 0.
  SnapshotId missing = 0;
  // It is stopped, as data was confirmed in an era that it does not know (replica/eras.h).
  bool has_rival = false;
  // Earlier snapshots may lack data that has since been brought back, and must not come into service.
  SnapshotId least_target = 0;
};

// What another node knows the store to have had.
struct Named {
  auto operator<=>(const Named&) const = default;

  // It was committed.
  SnapshotId snapshot = 0;
  // That of the order if there is one, and else of the snapshot.
  Era era;
  // It was acknowledged after that snapshot.
  std::optional<Receipt> order;
};

// One ingest node's share of the majority store. It opens the disk, finds out whether the disk can be trusted, catches
// up, serves Clients and its peers, and starts over by itself if the disk fails.
//
// Give it a loop that is never busy for long: every acknowledgement passes through it. Any thread may call it, and
// callbacks run on the loop. Destroy it on the loop, or after the loop has stopped, and before the disk.
class Replica {
 public:
  Replica(net::Loop& loop, net::Router& router, Disk& disk, ReplicaOptions options);
  ~Replica();

  // Gives a receipt once a majority has synced the batch. After `deadline_exceeded` it may or may not be stored. Any
  // other error is a refusal, and nothing was stored: `unavailable` (no majority, or this node is catching up; try
  // another) and `resource_exhausted` (disk or backlog) say when to retry.
  void append(Entry batch, Callback<void(Result<Receipt>)> done);

  // Has a majority that holds all of this node's acknowledged batches sync their anchors and how far this node has got,
  // which they otherwise do only now and then. A disk that lacks those batches is then noticed, however soon the power
  // fails. `done` may never be called.
  void spread_progress(Callback<void()> done);

  // The newest manifest that this node knows to be committed, or null. Once a majority has confirmed the disk
  // after a start it needs none, and it never goes back while the process lives.
  ManifestPtr newest_committed() const;
  // Calls `listener` whenever that changes.
  void on_committed(std::function<void(const ManifestPtr&)> listener);

  // Call it once the snapshot `back_in` has all of that manifest's orders.
  // If the manifest `is_kept`, the store goes on all the same, and the status gives it again after any others.
  void settle_left_behind(SnapshotId id, SnapshotId back_in, bool is_kept);

  // From now on these snapshots are kept, however old, in place of those of the last call.
  void keep(std::set<SnapshotId> in_use);
  // The store stops if it lacks this. Repeats are cheap.
  void hear_of(const Named& named);
  // Most voting query nodes have been heard, and all that they name has gone to hear_of(). They can vouch for the disk
  // if it has few snapshots after `seen` (replica/vouching.h).
  void note_witnesses(SnapshotId seen);
  // Whether it has looked for all of those, and is not stopped. Orders that came after the snapshot `through` need
  // not have been looked for: it cannot be blamed for lacking them, and they may never end.
  bool is_whole(SnapshotId through = UINT64_MAX) const;

  // At most a quarter of a second old.
  std::shared_ptr<const ReplicaStatus> status() const;

 private:
  class Host;
  std::unique_ptr<Host> host_;
};

}  // namespace kestrel::store
