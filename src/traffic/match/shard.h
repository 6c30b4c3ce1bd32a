#pragma once

#include <bit>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "traffic/match/fix_marks.h"
#include "traffic/match/fix_numbers.h"
#include "traffic/match/matcher.h"
#include "traffic/match/presence.h"
#include "traffic/match/senders.h"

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

    Fix fix;
    Moment received;
    Use use = Use::kEvidence;
    // These are known once it is matched. The lead is that of FixTimes.
    Worth worth = Worth::kNone;
    int16_t lead_s = 0;
    UnderWay under_way;
  };

  Shard(const PieceGraph& graph, bool lists_matches);

  void add(const Fix& fix, Moment received, Use use) { queue_.push_back({fix, received, use}); }
  // Matches the queued fixes. They stay until the queue is cleared.
  void advance(Stamp now, const Senders& senders = {});
  // What the last `advance` saw of named senders.
  std::span<const Senders::Report> sender_reports() const { return sender_reports_; }
  // In the order in which they were added.
  std::span<const Queued> queue() const { return queue_; }
  void clear_queue() { queue_.clear(); }
  // Drops the tracks that have had no fix since the last call.
  void drop_silent_tracks(int64_t now_unix_ms);
  // Frees what only a replay or a burst needed.
  void drop_spare_room();

  void list_drivers(int64_t now_unix_ms, std::vector<KnownDriver>& out) const {
    matcher_.list_drivers(tracks_, marks_, now_unix_ms, out);
  }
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
  uint32_t find_or_add(DriverHash driver);
  // The last job of the same driver that was received with that one.
  size_t end_of_upload(size_t job) const;
  void follow(Queued& one, uint32_t track, int64_t upload_unix_ms, Stamp now);
  // Whether the fix is only its driver's last one again, to which a gateway has given a new time.
  bool is_echo(const Queued& one, uint32_t track, const Senders& senders);
  // The least by which the phone's clock was put back, if the fix's number shows that.
  std::optional<int64_t> numbered_step_ms(const Fix& fix, uint32_t track, int64_t seen_unix_ms) const;
  void note_clock_put_back(const Queued& one, uint32_t track);
  void turn_back(uint32_t track, const Fix& fix, int64_t lead_s);
  // Returns whether the fix is a repeat from before that.
  bool note_clock_put_right(const Queued& one, uint32_t track, int64_t upload_unix_ms);
  bool follow_later_fixes(Track& oldest, const Queued& one, Stamp now);
  bool is_superseded(size_t job) const;
  uint32_t track_for(const Fix& fix, uint32_t track, Use use);
  void rebuild_index(size_t capacity);
  void plan_jobs();
  void load_ahead(size_t job) const;

  const PieceGraph& graph_;
  Matcher matcher_;
  HugeVector<Queued> queue_;
  std::vector<Job> jobs_;
  std::vector<Job> sort_space_;
  std::vector<Senders::Report> sender_reports_;

  // Open addressing. An entry is a driver's hash above its track's number plus one, and 0 is free.
  HugeVector<uint64_t> index_;
  HugeVector<Track> tracks_;
  // These have one entry for each track.
  HugeVector<std::optional<Presence>> presences_;
  HugeVector<FixMarks> marks_;
  std::vector<FixNumbers> numbers_;
  std::vector<bool> was_heard_;
  // As in the track, so that a review reads only those few.
  std::vector<bool> is_halting_;
  // Whether the car was driving at its latest fix from a named sender.
  std::vector<bool> was_driving_;
  // Each is kept until the driver's new clock has reached the old one's last time.
  std::map<DriverHash, PutBack> put_back_;
};

}  // namespace kestrel::traffic
