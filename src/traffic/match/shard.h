#pragma once

#include <cstdint>
#include <vector>

#include "traffic/match/matcher.h"

namespace kestrel::traffic {

// Counts the calls of `advance`, from 1.
using Round = uint32_t;

// The drivers whose hash falls into one share of a region's, with their tracks and their queued fixes. Shards have
// nothing in common but the graph, which they borrow, so each can run on its own thread.
class Shard {
 public:
  // What one round has to do.
  struct Orders {
    Round round = 0;
    int64_t now_unix_ms = 0;
    // Fixes that came in an earlier round are decided now.
    Round decide_before = 0;
    // Tracks with no fix since this round are dropped. 0 drops none.
    Round expire_before = 0;
  };

  Shard(const PieceGraph& graph, bool lists_matches);

  void add(const Fix& fix, Use use) { queue_.push_back({fix, use}); }
  void advance(const Orders& orders);

  // The round of the oldest fix that is not decided, or kNever.
  static constexpr Round kNever = UINT32_MAX;
  Round waiting_since() const { return oldest_waiting_; }

  size_t track_count() const { return tracks_.size(); }
  Matcher::Output& output() { return matcher_.output(); }

 private:
  struct Queued {
    Fix fix;
    Use use = Use::kEvidence;
  };
  // A queued fix and its track, ordered by track and then by arrival.
  struct Job {
    uint32_t track = 0;
    uint32_t queued = 0;
  };

  size_t home_of(DriverHash driver) const;
  uint32_t find_or_add(DriverHash driver);
  void rebuild_index(size_t capacity);
  void plan_jobs();
  void run_jobs(Round round);
  void note_waiting(uint32_t track, Round round);
  void decide_overdue(const Orders& orders);
  void expire(Round before);

  const PieceGraph& graph_;
  Matcher matcher_;
  std::vector<Queued> queue_;
  std::vector<Job> jobs_;
  std::vector<Job> sort_space_;

  // Open addressing. An entry is a driver's hash above its track's number plus one, and 0 is free.
  std::vector<uint64_t> index_;
  std::vector<Track> tracks_;
  // Beside the tracks, so that a sweep reads four bytes of each.
  std::vector<Round> waiting_since_;
  std::vector<Round> heard_in_;
  Round oldest_waiting_ = kNever;
};

}  // namespace kestrel::traffic
