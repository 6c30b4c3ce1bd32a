#pragma once

#include <memory_resource>
#include <vector>

#include "traffic/match/fix_log.h"
#include "traffic/match/matcher.h"

namespace kestrel::traffic {

// Lets one driver's track take fixes that later ones have overtaken, though no fix waits. It begins where the track
// passes over a gap, and keeps the track as it was before, with the fixes since. When late fixes fall into the gap, it
// follows them all again in order of time. So the track ends up as if they had come in order.
//
// What the track has reported stands, and is not reported again. Only a driver with a gap in its last kReachMs has a
// Rewind. It holds places, so it is never stored on a disk.
class Rewind {
 public:
  // A late fix may lie this far behind its driver's latest.
  static constexpr int64_t kReachMs = match::kLongestMoveMs;

  explicit Rewind(std::pmr::memory_resource* pool) : saved_(pool), fixes_(pool) {}
  std::pmr::memory_resource* pool() const { return saved_.get_allocator().resource(); }

  // Follows a fix that is later than the track's last, as Matcher::follow does.
  Worth follow(Matcher& matcher, Track& track, const Fix& fix, bool leaves_gap, Moment received, Stamp now);
  // Whether a late fix belongs here, given when the driver's fix before it was taken. A backlog that began earlier does
  // not.
  bool reaches(int64_t unix_ms, int64_t before_unix_ms) const;
  // Keeps such a fix for `follow_again`, unless it is too near to a known one to add anything. Drops a later one
  // whose time it disproves.
  bool add_late(const Fix& fix);
  // Brings the track up to date with those fixes, if there are any.
  void follow_again(Matcher& matcher, Track& track, Moment received, Stamp now);
  // Whether no late fix can reach its latest gap any more.
  bool is_over() const { return fixes_.empty() || fixes_.last_unix_ms() - gap_until_unix_ms_ > kReachMs; }
  bool has_start() const { return has_start_; }
  // Whether `follow_again` has put off a late fix until the next one has come.
  bool awaits_next() const { return awaits_next_; }
  // Starts to load what the next `follow` reads and writes.
  void load_ahead() const {
    fixes_.load_ahead();
    if (!saved_.empty()) prefetch(&saved_.front().times);
  }

  void serialize(auto& serializer) {
    serializer(saved_, fixes_, gap_until_unix_ms_, loss_unix_ms_, has_start_, had_driven_, awaits_next_);
  }

 private:
  // Follows a fix, takes the `known` reports out of the matcher's output, and adds the others to the entry.
  Worth follow_once(Matcher& matcher, Track& track, FixLog::Entry& entry, Moment received, Stamp now,
                    std::span<const FixLog::Report> known);
  void save(const Track& track);
  void drop_old();

  // The track as it was before each gap, and the fixes since the first of those. Both are in order of time.
  std::pmr::vector<Track> saved_;
  FixLog fixes_;
  int64_t gap_until_unix_ms_ = 0;
  // When the track last reported its loss.
  int64_t loss_unix_ms_ = 0;
  // Whether the fixes go back to the start of the track, and whether its car was then known to have driven.
  bool has_start_ = false;
  bool had_driven_ = false;
  bool awaits_next_ = false;
};

}  // namespace kestrel::traffic
