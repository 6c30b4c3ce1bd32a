#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "snapshot/dates.h"

namespace kestrel::snapshot {

// One ingest node's knowledge of the cluster's time, which is its BootClock plus an offset. Nodes pass that time to
// each other, so it outlasts any restart that leaves one of them running. Otherwise a node resumes it, which begins a
// new run.
//
// The invariant is that no minority of the boot clocks moves a run's time or makes it fall,
// and that a new run begins after every stamp in the newest manifest. Each node follows the median of the nodes'
// times. A node cannot tell a pause from a leap of its boot clock, so after either it is *unsure*: it gives no stamp,
// and nobody follows it, until it has heard its peers again. It keeps the run only if a sure peer corrects it, or if
// both a majority and its own calendar agree with it. Otherwise it gives the run up, as if it had restarted.
// Nodes that resume at once begin different runs. All then follow the one that the manifest names, or else the oldest.
//
// Below feature level 3 all is stored by the calendar. The cluster's time then follows that forward, but never back.
// So it is at least as far ahead as the calendar that any stored date is from, and no age by it is too low.
//
// It does no I/O and reads no clock.
class Timekeeper {
 public:
  // Offsets are far finer than stamps, and can still hold any year that a wrong clock gives.
  using Micros = std::chrono::microseconds;

  struct Run {
    Stamp at(Instant now) const;

    Stamp resumed;
    Micros offset{0};
    // A node that was a little ahead waits at the last stamp that it may have given.
    Stamp least = Stamp::min();
  };

  // What a peer answered to a call. It read its clock between the two instants.
  struct Reading {
    Stamp resumed;
    Stamp stamp;
    bool is_sure = true;
    Instant sent;
    Instant received;
  };

  // Empty until this node has heard of a run that can follow the newest manifest, or has begun one.
  std::optional<Run> run() const;
  bool is_sure(Instant now) const { return !ticked_ || (!unsure_since_ && now <= *ticked_ + kLongestTick); }
  std::optional<Instant> unsure_since() const { return unsure_since_; }
  // Whether a peer has a run that this node can follow once that peer is sure of it.
  bool awaits_unsure_peer(Instant now) const;
  bool knows_store() const { return id_.has_value(); }
  // Nothing is dated before the first snapshot.
  bool has_dates() const { return id_ > 0U; }
  // Whether new dates are still by the calendar. See kClusterTimeLevel.
  bool follows_calendar() const { return follows_calendar_; }
  // That of the newest manifest.
  const pb::Timeline& timeline() const { return timeline_; }

  // Takes committed manifests in any order. A blank one says that there is none.
  void note(const pb::Manifest& manifest);
  // Call it at least once a second, and before each settle(). `voters` counts all ingest nodes, and `unix_ms` is this
  // machine's own calendar.
  void tick(Instant now, int64_t unix_ms, size_t voters);
  // With no reading, the peer has said that it knows of no run.
  void hear(const std::string& peer, std::optional<Reading> reading);
  // Follows the peers. `has_asked_all` says that no more of them are likely to answer the calls since unsure_since().
  // Returns whether this node's boot clock has leapt, or nothing shows that it has not.
  bool settle(Instant now, bool has_asked_all);
  // Call it often, as the calendar may step. It takes only a time that a majority of the clocks bears out.
  void follow_calendar(int64_t unix_ms, Instant now);
  // Begins a run, for which the calendar tells how long all nodes were down.
  void resume(int64_t unix_ms, Instant now);

 private:
  // A smaller leap can move this node's stamps until its next calls are answered.
  static constexpr auto kLongestTick = 3s;

  // The bounds of a node's time, less this node's BootClock.
  struct Offset {
    Micros least{0};
    Micros most{0};
  };

  bool may_follow(Stamp resumed) const { return follows_calendar_ || resumed == resumed_ || resumed > latest_; }
  // Those of the peers that have lately answered with that run.
  std::vector<Offset> peers_offsets(Stamp resumed, Instant now, bool only_sure) const;
  static Offset median_of(std::vector<Offset> offsets);

  // This is the id of the newest manifest.
  std::optional<uint64_t> id_;
  bool follows_calendar_ = true;
  Stamp resumed_;
  Stamp latest_;
  pb::Timeline timeline_;
  // By the start of each run that has been heard of.
  std::map<Stamp, Run> runs_;
  std::map<std::string, Reading> readings_;
  size_t voters_ = 1;
  std::optional<Instant> ticked_;
  int64_t ticked_unix_ms_ = 0;
  // While it is unsure, this says whether its boot clock has gone further than its calendar.
  bool has_outrun_calendar_ = false;
  std::optional<Instant> unsure_since_;
};

}  // namespace kestrel::snapshot
