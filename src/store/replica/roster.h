#pragma once

#include <functional>
#include <map>
#include <set>

#include "store/era.h"
#include "store/membership.h"
#include "store/replica/disk_check.h"
#include "store/replica/eras.h"
#include "store/replica/rescues.h"
#include "store/replica/starts.h"
#include "store/replica/storage.h"
#include "store/wire.h"

namespace kestrel::store {

// A start at this time takes a higher epoch.
inline uint64_t epoch_at(int64_t unix_ms) { return static_cast<uint64_t>(std::max<int64_t>(unix_ms, 0)) << 16; }

Progress progress_in(const pb::Roster& roster, MemberId member);

// What this node knows of its cluster: who belongs, how far each node has been seen to get, and each log's latest
// cutoff. All of it only grows, so rosters merge in any order. Changes are on their way to the disk when a call
// returns.
class Roster {
 public:
  Roster(Storage& storage, std::string url) : storage_(storage), self_(std::move(url)) {}

  // Runs when a merge shows that a member has taken a disk to be sound that this node has seen get further.
  std::function<void(MemberId)> on_fork;
  // Runs when a merge has brought more than sequences, such as a member's later epoch.
  std::function<void()> on_news = [] {};

  // A disk that was written at another URL gives a blank roster. What the opening found against the disk is stored by
  // this, which must come before any other write: that wipes out the signs.
  net::Task<> load(const Disk::Opened& opened);
  // Starts from `roster` on an empty disk.
  void create(const pb::Roster& roster);
  void describe(pb::Roster& roster) const;

  const Member& self() const { return self_; }
  // The URL of the node whose disk this is, if that is another.
  const std::string& other_owner() const { return other_owner_; }
  // 0 for a blank roster.
  uint64_t cluster() const { return cluster_; }
  const Membership& membership() const { return membership_; }
  uint64_t highest_ballot() const { return highest_ballot_; }
  Progress seen(MemberId member) const;
  uint64_t epoch() const { return seen(self_.id).epoch; }
  Cutoff cutoff(MemberId writer) const;
  // The writer's cutoffs of its last few starts, oldest first.
  std::vector<Cutoff> recent_cutoffs(MemberId writer) const;
  // The last position, up to `end`, that may have been acknowledged.
  Position cut_off(const Receipt& end) const;

  // Whether the disk still holds everything that this node ever confirmed as stored. Only then can the node be a
  // witness for a peer that is catching up.
  bool trusted() const { return trusted_; }
  // Not trusted, but only because its files are copies.
  bool copied() const { return copied_; }
  // Whether that node's disk is a copy which no roster so far has shown to be old.
  bool is_unrefuted_copy(const pb::Roster& theirs) const;
  // Not trusted, because it is behind its anchor or has lost writes. Even a node with no peers then waits for an
  // operator.
  bool outdated() const { return outdated_; }
  void distrust();
  void trust();
  // How far the anchor had seen this node get when the disk was opened.
  Progress anchored() const { return anchored_progress(opened_, cluster_, self_.id).value_or(Progress{}); }
  // Whether an anchor vouched for the disk when it was opened. Ask before this start has written anything.
  bool has_vouching_anchor() const {
    return store::has_vouching_anchor(opened_, cluster_, self_.id, cutoff(self_.id).epoch, footing_);
  }
  // While nothing has vouched for the disk, the marks that it leaves in its anchors must not do so at a later start.
  void note_vouched_for(bool is_vouched_for);
  // A named anchor that has synced a mark will be missed if it is gone. One that has failed to vouches for nothing.
  void note_anchor_synced(bool has_synced);

  // The members for which on_fork has run, and the epochs that they began with their old disks.
  const std::map<MemberId, uint64_t>& forks() const { return forks_; }
  void forget_fork(MemberId member);

  // The newest stretches of the logs that a fork or a salvage has left unread.
  const std::set<Gap>& losses() const { return losses_; }
  void note_loss(const Gap& loss);
  // What this node writes in a lower epoch is called lost.
  uint64_t least_epoch() const;
  std::vector<Rescue> rescues() const { return rescues_.all(); }
  void note_rescue(const Rescue& rescue);

  const pb::Missing& missing() const { return missing_; }
  void note_missing(const pb::Missing& missing);

  const Eras& eras() const { return eras_; }
  Era era() const { return {cluster_, eras_.current()}; }
  // Whether nothing of that era need be in the store: it is another cluster's, or an operator has given it up. What
  // names no era is from before the first loss that an operator accepted.
  bool excuses(Era era) const;
  // Gives up all eras that this node has heard of, and the snapshots up to `after`.
  void begin_era(uint64_t era, SnapshotId after);
  void note_rival(uint64_t era);
  // Whether that node is in another store of this cluster, as after two salvages. Such rosters must never merge.
  bool is_of_rival(const pb::Roster& theirs) const;

  // A disk can go back only between two starts of its node. Until this holds, the store has lost nothing.
  bool has_seen_restart() const;
  void begin_epoch(uint64_t epoch);
  // As in ReplicaStatus. Note it before the disk is trusted.
  uint64_t rebuilt_in() const { return footing_.rebuilt_in(); }
  void note_rebuilt_in(uint64_t epoch) { footing_.set_rebuilt_in(epoch); }
  void note_heard_by_all() { starts_[self_.id].note_heard_by_all(epoch()); }
  // Sets the cutoff of this node's own log, for this start.
  void set_cutoff(Position last);
  // Forgets the cutoffs, as the entries that they name may be lost. Each writer's next cutoff then counts as a loss.
  // The disk is no longer outdated.
  void note_salvage(SnapshotId newest);
  // The voters have just started from copies alone, which may be backups. That loses as a salvage does.
  void note_restore(SnapshotId newest);
  // 0 if there has been neither.
  SnapshotId salvaged_after() const { return salvaged_after_; }
  // After either: the writers that are members, or have noted their loss. After `init --from` or an accepted loss: all
  // that are known. Any other's log will get no longer.
  std::optional<MemberSet> open_logs() const;
  // From now on the node at `url` counts as a former member.
  void note_known(const std::string& url);
  void raise_ballot(uint64_t ballot);
  void set_membership(Membership membership);
  // Takes in all but how far `other` has seen this node get.
  void merge(const pb::Roster& other);
  // Peers' sequences change with every write, so they are saved only now and then, by this.
  void save_sequences();

 private:
  void adopt(const pb::Roster& roster);
  Progress seen_trusted(MemberId member) const;
  bool is_refuted_by(const pb::Roster& other) const;
  // These are true if there was news that must be saved at once.
  bool merge_member(const pb::Progress& entry);
  bool merge_cutoffs(const pb::Roster& other);
  bool merge_losses(const pb::Roster& other);
  bool merge_missing(const pb::Missing& other);
  bool add_loss(const Gap& loss);
  bool may_have_forgotten_writers() const;
  // Whether the loss is from a start since the last salvage.
  bool is_since_salvage(const Gap& loss) const;
  std::string serialize() const;
  void save();

  Storage& storage_;
  Member self_;
  std::string other_owner_;
  uint64_t cluster_ = 0;
  bool trusted_ = false;
  bool copied_ = false;
  // Empty for a copy that a release up to 0.6.0 has found to be one.
  std::optional<Progress> copied_at_;
  bool outdated_ = false;
  Disk::Opened opened_;
  pb::Footing footing_;
  Membership membership_;
  uint64_t highest_ballot_ = 0;
  std::map<MemberId, Progress> seen_;
  // A node confirms nothing while it rebuilds, so only this progress can be lost in a fork.
  std::map<MemberId, Progress> seen_trusted_;
  std::map<MemberId, Starts> starts_;
  std::map<MemberId, uint64_t> salvaged_in_;
  SnapshotId salvaged_after_ = 0;
  std::set<Gap> losses_;
  Rescues rescues_;
  pb::Missing missing_;
  Eras eras_;
  std::map<MemberId, uint64_t> forks_;
  std::map<MemberId, Cutoff> cutoffs_;
  bool has_unsaved_sequences_ = false;
};

}  // namespace kestrel::store
