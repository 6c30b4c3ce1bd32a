// A node that starts from a snapshot of its volume cannot tell that the disk is old. With peers that never saw it get
// further it makes a majority, which lacks what the node had shared only with the others. That is a *fork*. The store
// goes on unless a query node shows it the loss (missing_snapshots.h). Each start says how far its disk had got
// (roster.h), so one of those others notices when it is back:
//
//   - It puts by the entries that the restarted node has forgotten, and appends them again to its own log.
//   - It keeps its newest manifest and the blobs, until the layer above has given its orders again. Either
//     side's manifests may have the higher ids, so any node does that when it is given one that does not follow its
//     own.
//   - Its logs may be trimmed beyond what the manifests since the fork cover. Readers are let past those floors.
//
// What the snapshots pass over is noted in the roster as a *loss*, so that no receipt is taken for covered. What
// comes back is noted as a *rescue*, which leads from the forgotten batches' receipts to one that stands in for them.
#pragma once

#include "store/replica/missing_snapshots.h"
#include "store/replica/writer.h"

namespace kestrel::store {

// Notices a fork, and brings back what this node holds from before it. All that it keeps is on the disk.
class Forks {
 public:
  using Append = std::function<void(Entry, Writer::Done)>;

  Forks(net::Scope& scope, Storage& storage, Roster& roster, Logs& logs, Catalog& catalog, Snapshots& snapshots,
        MissingSnapshots& missing);

  // Before the roster merges any other.
  net::Task<> load();
  // Once the node takes batches.
  void start(Append append);

  // By id. There are several if the store forked again before the orders of the first had been given again.
  const std::map<SnapshotId, ManifestPtr>& left_behind() const { return left_behind_; }
  // The oldest of those that are not settled, or else of all. Null if there are none.
  ManifestPtr next_to_rescue() const;
  // Its orders are in the snapshot `back_in`. It does nothing if there is no such manifest.
  void settle_left_behind(SnapshotId id, SnapshotId back_in, bool is_kept);
  // For the operator. Empty unless this start has noticed a fork in the last hour.
  std::string warning() const;

 private:
  void note(MemberId member);
  void keep_newest_manifest();
  void warn(std::string words);
  net::Task<> put_by(MemberId writer);
  net::Task<> append_again(Append append);
  net::Task<> finish_rescue(Rescue rescue, Append append);
  net::Task<> write_off_floors();

  net::Scope& scope_;
  Storage& storage_;
  Roster& roster_;
  Logs& logs_;
  const Catalog& catalog_;
  Snapshots& snapshots_;
  MissingSnapshots& missing_;
  std::map<SnapshotId, ManifestPtr> left_behind_;
  // The store no longer waits for these of them.
  std::set<SnapshotId> settled_;
  // This has the stretches that each of those has read. They are noted before the fork adds its own gaps.
  std::map<SnapshotId, pb::Missing> read_by_;
  // An earlier start may have put some by.
  bool may_have_entries_ = true;
  std::string warning_;
  Instant warned_;
};

}  // namespace kestrel::store
