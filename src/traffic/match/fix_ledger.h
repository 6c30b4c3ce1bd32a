#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>

#include "base/stamp.h"
#include "traffic/known_driver.h"
#include "traffic/match/fix_numbers.h"

namespace kestrel::traffic {

// The latest fix that a driver's device has sent, whether or not it fitted a road.
struct LastSent {
  enum class Step : uint8_t { kUnknown, kMoves, kStays, kStopsDead };

  // Moves on to a later fix, and says how its place follows from this one's.
  Step follow(const Fix& fix);

  int64_t unix_ms = 0;
  // It is 0, 0 if it has been forgotten.
  Coordinate place;
  // Whether the car was too fast to stop on that very spot. Only a named sender's fixes set it.
  bool was_driving = false;
};

// Decides whether each of one driver's fixes is new, from what was sent and in whatever order it comes.
//
// It keeps the gaps among the times of the driver's fixes. A fix is new if it is the latest or falls into a gap, which
// it then narrows. Any other is a repeat, or lies so close between two known fixes that it adds nothing to them.
// A place that is sent again with new times may come from a gateway that has lost the phone. Unless it is believed, its
// time stays a gap, but only for other places.
class FixLedger {
 public:
  // Fixes are accepted for an hour, and a clock may be five minutes fast.
  static constexpr int64_t kRememberedMs = int64_t{65} * 60'000;
  // A gap is a time without fixes that is too long for a LossMeter, or so much longer than the one before it that a
  // SenderClock may take it for a jump.
  static constexpr int64_t kLongestLegMs = 18'000;
  static constexpr int64_t kLeastGapMs = 7500;

  enum class Kind : uint8_t { kLatest, kLate, kRepeat, kRestamped };
  // Neither end belongs to it. The first gap is from 0.
  struct Gap {
    bool has(int64_t unix_ms) const { return unix_ms > from_unix_ms && unix_ms < until_unix_ms; }
    int64_t length_ms() const { return until_unix_ms - from_unix_ms; }
    bool has_echo() const { return echo != 0; }

    int64_t from_unix_ms = 0;
    int64_t until_unix_ms : 48 = 0;
    // A hash of the place that was sent again throughout it, or else 0.
    uint64_t echo : 16 = 0;
  };
  struct Verdict {
    Kind kind = Kind::kRepeat;
    // This is the gap that the latest fix has left before it, if any, or the one into which a late fix fell.
    Gap gap;
  };

  FixLedger() = default;
  // Takes every time up to that one as heard.
  explicit FixLedger(int64_t unix_ms) : last_{unix_ms}, moved_unix_ms_(unix_ms) {}
  explicit FixLedger(const KnownDriver& known);

  // Call it once for each arrival. `is_frozen` says that the fix's sender had lost its phones at that time.
  Verdict add(const Fix& fix, bool is_frozen);
  // Call it before `add` for a fix whose stamp has leapt into the future, and leave that out unless it is believed. The
  // driver's clock was put forward only if such fixes have kept coming for a while, with no sound one among them.
  bool believes_leap(Stamp received);
  // The latest fix has been taken to show where the car is, even if it repeated a place.
  void note_believed() { moved_unix_ms_ = last_.unix_ms; }
  // Whether a fix that is not the latest would be new.
  bool lacks(const Fix& fix) const;
  const LastSent& last() const { return last_; }
  const FixNumbers& numbers() const { return numbers_; }
  std::span<const Gap> gaps() const { return {gaps_.data(), gaps_.size()}; }
  // Adds one that overlaps no other. If there are too many, the one that matters least goes.
  void open(Gap gap);
  bool is_heard_once() const {
    return gaps_.size() == 1 && gaps_[0].from_unix_ms == 0 && gaps_[0].until_unix_ms == last_.unix_ms;
  }

  // Takes what was known before this ledger began, which so far has had only a replay of that.
  void go_on_from(const FixLedger& earlier);
  // Gives the gaps that matter most, up to that time.
  GapSummaries summary(int64_t seen_unix_ms) const;
  // Leaves no place, nor any hash of one, but for the last place if it is that one.
  void forget_places(Coordinate kept = {});

  void serialize(auto& serializer) { serializer(last_, moved_unix_ms_, every_ms_, leapt_at_s_, numbers_, gaps_); }

 private:
  using Gaps = boost::container::small_vector<Gap, 1>;

  Verdict add_late(const Fix& fix, bool is_frozen);
  // Ends the run of fixes that repeated the last place.
  void close_echoes(DriverHash driver);
  Gaps::const_iterator gap_for(const Fix& fix) const;

  LastSent last_;
  // All fixes since this time have repeated the last place, and none was believed.
  int64_t moved_unix_ms_ = 0;
  // This is the time between the last two fixes, up to kLongestLegMs.
  int16_t every_ms_ = kLongestLegMs;
  // If fixes have leapt since the last one, this is when the first came, in seconds modulo 2^16. Else it is 0.
  uint16_t leapt_at_s_ = 0;
  FixNumbers numbers_;
  // They are in no order, and do not overlap.
  Gaps gaps_;
};

}  // namespace kestrel::traffic
