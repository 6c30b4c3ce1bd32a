#pragma once

#include <bit>
#include <cstdint>
#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "traffic/match/departed.h"
#include "traffic/match/fix_marks.h"
#include "traffic/match/matcher.h"
#include "traffic/match/presence.h"
#include "traffic/match/rewinds.h"
#include "traffic/match/senders.h"
#include "traffic/match/two_phones.h"
#include "traffic/prefetch_all.h"

namespace kestrel::traffic {

// The drivers whose hash falls into one share of a region's, with their tracks and their queued fixes. Shards have
// nothing in common but the graph, which they borrow, so each can run on its own thread.
class Shard {
 public:
  struct Queued {
    // A fix by a clock that is known to be fast dates its place as if it had come at once.
    Moment dated_by() const {
      return lead_s == 0 ? received
                         : received.at(std::min(received.stamp, received.date_of(fix.unix_ms) - 1s * lead_s));
    }
    Stamp taken() const { return std::min(received.date_of(fix.unix_ms), received.stamp); }

    Fix fix;
    Moment received;
    Use use = Use::kEvidence;
    // These are known once it is matched. The lead is that of FixTimes.
    Worth worth = Worth::kNone;
    int16_t lead_s = 0;
    UnderWay under_way;
  };

  Shard(const PieceGraph& graph, bool lists_matches);

  void add(const Fix& fix, Moment received, Use use) {
    constexpr size_t kAhead = 4;
    if (queue_.size() + kAhead < queue_.capacity()) prefetch_all(queue_.data()[queue_.size() + kAhead]);
    Queued& one = queue_.emplace_back();
    one.fix = fix;
    one.received = received;
    one.use = use;
  }
  // Matches the queued fixes. They stay until the queue is cleared.
  void advance(Stamp now, const Senders& senders = {});
  // What the queued fixes show of their named senders. Call it just before `advance`, or not at all.
  std::vector<Senders::Report> report_senders();
  // In the order in which they were added.
  std::span<const Queued> queue() const { return queue_; }
  void clear_queue() { queue_.clear(); }
  // Drops the tracks that have had no fix since the last call.
  void drop_silent_tracks(int64_t now_unix_ms);
  // Frees what only a replay, a burst or a gap in the feed needed. Call it after each `advance`.
  void drop_spare_room();

  void list_drivers(int64_t now_unix_ms, std::vector<KnownDriver>& out) const;
  // Adds the cars under way of which nothing has come for too long to follow them, though their tracks are still here.
  void list_silent(int64_t now_unix_ms, std::vector<Vanished>& out) const;
  void list_halted(Stamp now, std::vector<SilentCar>& out) const;
  void list_whereabouts(Stamp now, Whereabouts& out) const;
  void restore(const KnownDriver& known) { matcher_.restore(known); }

  // No more are listed than this.
  size_t most_drivers() const { return tracks_.size() + matcher_.parting_count(); }
  size_t track_count() const { return tracks_.size(); }
  Matcher::Output& output() { return matcher_.output(); }

  void serialize(Serializer& serializer, Stamp now);

 private:
  // A queued fix and its track, ordered by track and then by arrival.
  struct Job {
    uint32_t track = 0;
    uint32_t queued = 0;
  };

  // The last time that a driver's clock showed before it was put back, and how far it has been ahead since.
  struct PutBack {
    int64_t last_unix_ms = 0;
    int64_t lead_s = 0;
  };

  size_t home_of(DriverHash driver) const;
  // The slot of the index that has the driver, or else the free one where it belongs.
  size_t slot_of(DriverHash driver) const;
  uint32_t find_or_add(DriverHash driver);
  uint32_t add_track(DriverHash driver, size_t slot);
  // The last job of the same driver that was received with that one.
  size_t end_of_upload(size_t job) const;
  bool may_have_two_phones(const Fix& fix, uint32_t track) const;
  bool is_from_idle_phone(const Fix& fix, uint32_t track);
  // Decides whether a fix is new. Nothing else does.
  FixLedger::Verdict judge(const Queued& one, uint32_t track, int64_t upload_unix_ms, const Senders& senders);
  // The part of that for a fix that is early or is not its driver's latest. Returns whether it has been restamped.
  bool check_clock(const Queued& one, uint32_t track, int64_t upload_unix_ms);
  // Gives a new track's ledger and marks what is known of its driver from before.
  void recall(uint32_t track);
  void follow(Queued& one, FixLedger::Verdict verdict, uint32_t track, int64_t upload_unix_ms, Stamp now);
  Worth follow_latest(const Queued& one, bool leaves_gap, uint32_t track, Stamp now);
  // Whether a fix that leaves a gap is to be kept in a Rewind.
  bool may_have_rewind(const Queued& one, uint32_t track);
  bool can_rewind(const Fix& fix, FixLedger::Gap gap, uint32_t track) const;
  // Whether a late fix lies in a time that its driver's own track answers for.
  bool belongs_to_track(const Fix& fix, FixLedger::Gap gap, uint32_t track) const;
  // Gives such a fix to its driver's Rewind, if there is one, which `follow_again` then runs.
  Worth put_in_order(const Queued& one, FixLedger::Gap gap, uint32_t track);
  void follow_again(uint32_t track, Stamp now);
  Worth leave_out();
  // The least by which the phone's clock was put back, if the fix's number shows that.
  std::optional<int64_t> numbered_step_ms(const Fix& fix, uint32_t track, int64_t seen_unix_ms) const;
  void note_clock_put_back(const Queued& one, uint32_t track);
  void turn_back(uint32_t track, const Fix& fix, int64_t lead_s);
  // Returns whether the fix is a repeat from before that.
  bool note_clock_put_right(const Queued& one, uint32_t track, int64_t upload_unix_ms);
  bool follow_later_fixes(Track& oldest, const Queued& one, Stamp now);
  bool is_superseded(size_t job) const;
  uint32_t spare_track_for(const Fix& fix, Use use);
  // Adds the ledger of a track that is to be dropped, if it is worth keeping.
  void part_from(uint32_t track, Departed& leaving);
  void rebuild_index(size_t capacity);
  void plan_jobs();
  void load_ahead(size_t job) const;

  const PieceGraph& graph_;
  Matcher matcher_;
  HugeVector<Queued> queue_;
  std::vector<Job> jobs_;
  std::vector<Job> sort_space_;
  // If the driver in hand has late fixes that wait for its Rewind, this is when the last of them came.
  std::optional<Moment> rewind_due_;

  // Open addressing. An entry is a driver's hash above its track's number plus one, and 0 is free.
  HugeVector<uint64_t> index_;
  HugeVector<Track> tracks_;
  // These have one entry for each track.
  HugeVector<std::optional<Presence>> presences_;
  HugeVector<FixMarks> marks_;
  HugeVector<FixLedger> ledgers_;
  Rewinds rewinds_;
  std::vector<bool> has_recalled_;
  std::vector<bool> has_two_phones_;
  std::vector<bool> was_heard_;
  // As in the track, so that a review reads only those few.
  std::vector<bool> is_halting_;
  // A disk gets none of these, as they hold old places.
  std::unordered_map<DriverHash, TwoPhones> two_phones_;
  // A disk gets only those that the matcher remembers too.
  Departed departed_;
  // Each is kept until the driver's new clock has reached the old one's last time.
  std::map<DriverHash, PutBack> put_back_;
};

}  // namespace kestrel::traffic
