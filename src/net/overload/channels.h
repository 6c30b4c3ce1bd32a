#pragma once

#include <deque>

#include "net/overload/restraints.h"

namespace kestrel::net {

// Keeps the excess of one loop's HTTP/2 connections with their callers. Reading and refusing a call costs a third of
// an answer, so refusals alone leave nothing at three times the capacity.
//
// While calls wait, a channel that brings trips rests between reads, so that its calls share packets. Once more than a
// few trips are refused, as many channels are shut as bring that excess. They open again in turn, and sooner whenever
// the loop runs short of work. A small limit on streams would not do: each call that times
// out frees a stream for the next, so all would still be sent.
class Channels {
 public:
  // With the queue's wait in an overload, this leaves a call half of the usual deadline.
  static constexpr Duration kLongestRest = 100ms;
  // Resting connections are read this far apart. So a few busy ones, such as a balancer's, hardly rest at all.
  static constexpr Duration kReadingGap = 200us;
  // On average, while the loop is busy. It is long, as a channel that opens brings all calls that have not timed out.
  static constexpr Duration kShutTime = 2s;
  // Shutting a channel is the answer to as many refusals as it brings trips in this time. Otherwise a few busy channels
  // would all be shut at once, and open again so soon that none of their calls stayed away.
  static constexpr Duration kReactionTime = 30ms;
  static constexpr Duration kReviewPeriod = 5ms;
  // So few refusals cost little, and let their callers try another node.
  static constexpr int kAnswersForAFreeRefusal = 16;

  void note_matching(Restraints& channel, Instant now);
  void note_trip(Restraints& channel, Instant now);
  // For each call that may be held back: a trip, or a matching call while those alone are too many.
  void note_pace(Restraints& channel, Instant now);
  // Whether its next trip has waited so long for it to open that an answer would come too late for the usual deadline.
  bool is_next_trip_stale(const Restraints& channel) const { return &channel == last_opened_ && stale_trips_ > 0; }
  void note_answer() { answers_ += answers_ < kMostAnswersSaved ? 1 : 0; }
  // A refused trip shuts no channel that may bring a matching call. A refused matching call may shut any.
  void note_refusal(Restraints& channel, bool is_matching, Instant now);
  void begin_rest(Restraints& channel, Duration longest, Instant now);

  // While this holds, call review() in each period.
  bool has_shut_some() const { return !shut_.empty(); }
  void review(bool is_short_of_work, Instant now);

 private:
  static constexpr int kMostAnswersSaved = 64 * kAnswersForAFreeRefusal;

  Instant last_rest_end_;
  // When a channel last turned out to bring both kinds of call.
  Instant last_found_mixing_ = Instant::min();
  int answers_ = 0;
  int refusals_answered_ = 0;
  // The connection that this points to may have ended.
  const Restraints* last_opened_ = nullptr;
  int stale_trips_ = 0;
  // The first to be shut is first.
  std::deque<Restraints::Reopen> shut_;
  // This is the most connections that have been shut at once since the last time that none was.
  size_t most_shut_ = 0;
  Instant reviewed_;
  double openings_due_ = 0;
};

}  // namespace kestrel::net
