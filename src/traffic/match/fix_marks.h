#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/prefetch.h"
#include "base/stamp.h"
#include "traffic/fix.h"
#include "traffic/track_summary.h"

namespace kestrel::traffic {

// Tells fixes that are sent again from those of a phone whose clock was put back, though both have times that the
// driver has already passed. Of one fix in every 20 s it keeps a mark: its time, how long the phone had been silent
// before it, and a hash of its place. No repeat has a time within that silence, or that time and another place.
//
// One stray fix may, so such fixes must also have kept coming at the pace of real time, with no newer one among them.
class FixMarks {
 public:
  // Call it for a fix that is later than `seen_unix_ms`, the latest before it.
  void note_new(const Fix& fix, int64_t seen_unix_ms) {
    if (fix.unix_ms / kPeriodMs != seen_unix_ms / kPeriodMs) mark(fix, seen_unix_ms);
  }
  // Starts to load what that call would write.
  void load_ahead(int64_t unix_ms, int64_t seen_unix_ms) const {
    if (unix_ms / kPeriodMs != seen_unix_ms / kPeriodMs) prefetch(&marks_[slot_of(unix_ms)]);
  }
  // Call it for each other fix, in order. Once the clock is seen to have been put back, it gives the least by which.
  std::optional<int64_t> put_back_ms(const Fix& fix, Stamp received, int64_t seen_unix_ms);
  // A hash would bear out a guess at where the driver was, so a checkpoint has none.
  void forget_places();
  // A summary has every third mark, without its hash. Both take the time of the driver's latest fix as of the summary.
  RhythmSummary summary(int64_t seen_unix_ms) const;
  void take_up(const RhythmSummary& rhythm, int64_t seen_unix_ms);

 private:
  struct Mark {
    // Both in tenths of a second, and the time modulo 2^16. A mark with no silence is blank.
    uint16_t time = 0;
    uint8_t silence = 0;
    // It is 0 if it has been forgotten.
    uint8_t hash = 0;
  };

  static constexpr int64_t kPeriodMs = 20'000;
  // A clock that is put back by more than these eight minutes is noticed once it has reached them.
  static constexpr size_t kMarks = 24;

  static size_t slot_of(int64_t unix_ms) { return static_cast<size_t>(unix_ms / kPeriodMs) % kMarks; }
  static Mark mark_of(const Fix& fix, int64_t seen_unix_ms);
  void mark(const Fix& fix, int64_t seen_unix_ms);
  // Returns whether the fix contradicted a mark.
  bool drop_contradicted(const Fix& fix);

  std::array<Mark, kMarks> marks_{};
  // These describe the latest unbroken run of supposed repeats. Times are milliseconds, modulo 2^32.
  uint32_t seen_ms_ = 0;
  uint32_t first_ms_ = 0;
  uint32_t first_received_ms_ = 0;
  uint32_t last_ms_ = 0;
};

}  // namespace kestrel::traffic
