#pragma once

#include <map>
#include <optional>

#include "base/clock.h"
#include "snapshot/dates.h"

namespace kestrel::snapshot {

// One ingest node's knowledge of the cluster's time, which is its BootClock plus an offset. Nodes pass that time to
// each other, so it outlasts any restart that leaves one of them running. Otherwise a node resumes it, which begins a
// new run.
//
// The invariant is that a run's time never falls, and that a new run begins after every stamp in the newest manifest.
// Nodes that resume at once begin different runs. All then follow the one that the manifest names, or else the oldest.
//
// Below feature level 3 all is stored by the calendar. The cluster's time then follows that forward, but never back.
// So it is at least as far ahead as the calendar that any stored date is from, and no age by it is too low.
//
// It does no I/O and reads no clock.
class Timekeeper {
 public:
  struct Run {
    Stamp at(Instant now) const { return stamp_from_ms(to_ms(now.time_since_epoch()) + offset_ms); }

    Stamp resumed;
    int64_t offset_ms = 0;
  };

  // Empty until this node has heard of a run that can follow the newest manifest, or has begun one.
  std::optional<Run> run() const;
  bool knows_store() const { return id_.has_value(); }
  // Nothing is dated before the first snapshot.
  bool has_dates() const { return id_ > 0U; }
  // Whether new dates are still by the calendar. See kClusterTimeLevel.
  bool follows_calendar() const { return follows_calendar_; }
  // The most by which the calendar has led the cluster's time, as far as the newest manifest tells.
  int64_t highest_lead_ms() const { return highest_lead_ms_; }
  // How far the senders' clocks led it by that manifest, and whether that was in this run.
  std::optional<int64_t> senders_lead_ms() const { return senders_lead_ms_; }
  bool has_heard_senders() const { return has_heard_senders_ && run() && run()->resumed == resumed_; }

  // Takes committed manifests in any order. A blank one says that there is none.
  void note(const pb::Manifest& manifest);
  // A peer's time had reached that stamp by `now`.
  void hear(Stamp resumed, Stamp reached, Instant now);
  // Call it often, as the calendar may step. It takes only a time that a majority of the clocks bears out.
  void follow_calendar(int64_t unix_ms, Instant now);
  // Begins a run, for which the calendar tells how long all nodes were down.
  void resume(int64_t unix_ms, Instant now);

 private:
  // This is the id of the newest manifest.
  std::optional<uint64_t> id_;
  bool follows_calendar_ = true;
  Stamp resumed_;
  Stamp latest_;
  int64_t lead_ms_ = 0;
  int64_t highest_lead_ms_ = 0;
  std::optional<int64_t> senders_lead_ms_;
  bool has_heard_senders_ = false;
  // By the start of each run that has been heard of.
  std::map<Stamp, int64_t> offsets_ms_;
};

}  // namespace kestrel::snapshot
