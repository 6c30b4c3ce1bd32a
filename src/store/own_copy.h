#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "store/coverage.h"

namespace kestrel::store {

// Says whether a reader on an ingest node should make do with that node's copy of the logs. What a growing copy lacks
// is on its way over the same link, so reading it from a peer would bring it twice, and make the copy lag further.
class OwnCopy {
 public:
  bool is_worth_asking(Instant now) const { return now >= failed_at_ + kPatience; }
  void note_failure(Instant now) { failed_at_ = now; }

  // Call it for each of the copy's replies.
  bool will_do(const Coverage& limits, bool is_fresh, Instant now) {
    // Time in which nobody looked, as in a freeze, does not count against the copy.
    const bool was_unwatched = std::exchange(seen_at_, now) < now - 2 * kPatience;
    if (is_fresh || was_unwatched) lags_since_ = grown_at_ = now;
    if (!limits_.covers(limits)) grown_at_ = now;
    limits_ = limits;
    return now < std::min(grown_at_ + kPatience, lags_since_ + kLongestLag);
  }

 private:
  static constexpr Duration kPatience = 5s;
  // A copy on a slow disk may grow and yet never catch up.
  static constexpr Duration kLongestLag = 30s;

  Coverage limits_;
  Instant failed_at_ = Instant::min();
  Instant seen_at_ = Instant::min();
  Instant grown_at_;
  Instant lags_since_;
};

}  // namespace kestrel::store
