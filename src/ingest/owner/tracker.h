#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "ingest/owner/replay.h"
#include "snapshot/snapshot.h"
#include "store/store_client.h"
#include "traffic/borrowed_speeds.h"
#include "traffic/region_traffic.h"

namespace kestrel::ingest {

// A region's live traffic at one moment.
struct Draft {
  // In the estimate before, which may be another owner's.
  std::vector<uint32_t> jammed_before;
  traffic::Estimate estimate;
  // If a checkpoint has the cars' speeds in it, or some held back, this is the replaceable_part of the estimate before
  // that.
  std::vector<uint8_t> unborrowed;
  // Empty, or for each segment.
  std::vector<traffic::Lent> lent;
  // compose() explains these squares, which it calls `apart`.
  std::set<Square> needs_no_loan;
  // The seal has its coverage and times, but no blobs yet.
  snapshot::pb::Seal seal;
  std::optional<Instant> complete_as_of;
  // This means the same as `news` in a SealReply.
  std::map<RegionId, std::string> news;

  // Whether the next owner is to start from this moment. If so it has the size of the whole state, and that state if
  // there was room.
  bool is_checkpoint = true;
  uint64_t state_bytes = 0;
  std::shared_ptr<const Serializer> state;
  // These are the steps since the last checkpoint, if that had the state.
  std::optional<pb::Steps> steps;
};

// What a seal is to keep for the region's next owner.
struct Keeping {
  // Whether an earlier checkpoint will do.
  bool may_put_off = false;
  // This comes from the SealRequest. Without it the state is not even measured.
  std::optional<uint64_t> state_room;
  // Regions take turns at checkpoints, unless they are given a time that all of them go by.
  std::optional<int64_t> shared_unix_ms;
};

// Where a new owner starts from `seal`. If its checkpoint is old, it replays nothing from before that: the store has
// dropped some of those probes, and the rest would delay an owner that has much to catch up on.
snapshot::pb::Seal start_at(snapshot::pb::Seal seal, Stamp now);
// When its checkpoint was made.
Moment checked_at(const snapshot::pb::Seal& seal);

// A step as a tracker records it.
struct Recorded {
  pb::Step step;
  // Null unless the step has one. It may tell who drove where, so it must reach no disk.
  std::shared_ptr<const Serializer> parcel;
};

// Feeds one region's reads to the matcher, and keeps track of what its speeds cover. It does no I/O and reads no
// clock. Use it from one thread at a time.
//
// Once it has been restored, its state changes only by the steps of steps.proto. Another tracker that takes a copy and
// repeats the steps since then has the same state, on any number of threads. See journal/followers.md.
class Tracker {
 public:
  // Goes on from the checkpoint of `start`, which may be blank. Reading begins at its `replay_from`. Only
  // what is of the timeline's present run dates a place.
  Tracker(const map::Map& map, RegionId region, int threads, const snapshot::pb::Seal& start,
          const Timeline& timeline = {}, const traffic::UsualSettings& usual = {});

  // Its dates stand even if a new run has begun, so the caller must have found that the time goes on as before.
  void set_timeline(const Timeline& timeline);

  // RegionTraffic::expect gives the contract of this method.
  void expect(traffic::Expected expected);
  std::span<const history::Lesson> ended_lessons() const { return traffic_.ended_lessons(); }

  // Call one of these first, or neither. This takes the checkpoint's speeds and evidence.
  Result<> restore(const traffic::Estimate& estimate);
  // This takes its whole state. Once it has read as far as `start`, it is then just as the last owner was, apart from
  // what traffic/privacy.h keeps off the disk. If it fails, the tracker is of no use.
  Result<> load(Serializer state, const pb::Steps& steps);
  // RegionTraffic explains how the jams of the last seal are held.
  void hold_jams(const snapshot::pb::Seal& last);
  void note_renaming(Stamp renamed) { traffic_.note_renaming(progress_.renamed = renamed); }

  // Matches one or more successive reads, and returns how many of their fixes were not replayed.
  size_t take(std::span<const store::RegionRead> reads, Moment now);

  // Not while it holds fixes that it has yet to match, or steps that it has yet to repeat.
  bool can_copy() const { return !replay_ && fixes_queued_ == 0; }
  // All of its state, with who drove where.
  std::shared_ptr<const Serializer> copy();
  // Records that as a step, and from then on every step that it takes.
  void record_copy();
  std::vector<Recorded> take_recorded() { return recorded_ ? std::exchange(*recorded_, {}) : std::vector<Recorded>{}; }
  // Takes another tracker's step, of which a new tracker's first must be a copy. It fails with `aborted`, and changes
  // nothing, if the batches are not the other's. After any other error the tracker is of no use.
  Result<> repeat(const Replay::Turn& turn);
  // Where its next read begins.
  const store::Coverage& taken() const { return progress_.taken; }
  // Returns the time that the matcher takes for the present.
  Stamp reached() const { return progress_.input.stamp; }

  // What a seal made now would cover.
  const store::Coverage& covered() const { return progress_.covered; }
  // Everything acknowledged before this is covered.
  std::optional<Instant> complete_as_of() const { return complete_as_of_; }

  // Whether it was started undated, and has seen no batch arrive yet.
  bool awaits_new_batch() const { return started_undated_ && !has_new_batch_; }
  bool has_new_batch() const { return has_new_batch_; }
  traffic::Counts counts() const { return traffic_.counts(); }

  // `news` is as in a SealRequest.
  Draft draft(Moment now, std::span<const std::string> news = {}, Keeping keeping = {});

 private:
  using Items = std::span<const store::RegionRead::Item>;

  // A place that a later owner could replay from, to rebuild tracks.
  struct Milestone {
    void serialize(Serializer& serializer);

    store::Coverage coverage;
    Stamp made;
    uint64_t fixes_taken = 0;
  };

  // All that steps change, apart from the traffic itself.
  struct Progress {
    void serialize(Serializer& serializer);

    // What the estimate that it started from counts already.
    store::Coverage sealed;
    store::Coverage covered;
    store::Coverage taken;
    // The matcher's present for its next run, and when it last ran.
    Moment input;
    Stamp matched;
    // The cluster's time has reached this, as a batch shows that was stamped so.
    Stamp latest;
    Timeline timeline;
    Stamp renamed;
    std::deque<Milestone> milestones;
    uint64_t fixes_taken = 0;
    bool has_new_fixes = false;
    // These segments were jammed in the last estimate.
    std::vector<uint32_t> jammed;
  };

  void serialize(Serializer& serializer);
  void keep_copy(Serializer& serializer);
  void record(pb::Step step, std::shared_ptr<const Serializer> parcel = {});
  Result<> repeat_parcel(const Replay::Turn& turn);
  size_t match(std::span<const store::RegionRead> reads, Moment now);
  size_t match(Items items, const pb::Step::Match& step);
  // Leaves the region's fixes in `unpacked_`, and returns when they were received if there are any.
  std::optional<Moment> unpack(const store::RegionRead::Item& item);
  size_t add(const store::RegionRead::Item& item, Moment& now);
  void undate_if_resumed();
  void advance();
  traffic::Estimate end_round(const pb::Step::Round& step);
  uint64_t hash_of(const traffic::Estimate& estimate) const;
  void keep_for_next_owner(Draft& draft, Keeping keeping);
  void save_state(Draft& draft, uint64_t room);
  void note_horizon(const std::optional<store::Horizon>& horizon);
  void pass_milestone(Stamp now);

  const map::Map map_;
  const RegionId region_;
  const Moment started_from_;
  traffic::RegionTraffic traffic_;
  Progress progress_;

  // The rest is this node's own, and changes no estimate.
  std::optional<Instant> complete_as_of_;
  // Where the logs ended at earlier reads, oldest first, as far as that is not yet covered.
  std::deque<store::Horizon> horizons_;
  size_t fixes_queued_ = 0;
  std::vector<traffic::Fix> unpacked_;
  const bool started_undated_;
  bool has_new_batch_ = false;

  // What a whole state had taken in when it was saved.
  store::Coverage loaded_;
  // The last owner's steps since then, and the timeline that holds after them.
  std::optional<Replay> replay_;
  Timeline timeline_after_replay_;

  // The period in which the last checkpoint was made, unless the next is called for.
  std::optional<int64_t> checked_period_;
  // These are the state's size when it was last measured, and the number of checkpoints since then.
  uint64_t state_bytes_ = 0;
  int unmeasured_ = 0;
  // These are the steps since the last checkpoint, if that had the state.
  std::optional<pb::Steps> steps_;
  // Since they were last taken, once a copy has been made.
  std::optional<std::vector<Recorded>> recorded_;
  uint64_t rounds_recorded_ = 0;
};

}  // namespace kestrel::ingest
