#pragma once

#include <algorithm>

#include "net/callers.h"

namespace kestrel::query {

// Shares threads out among the callers that have calls waiting. Each has an account of the time that it has had,
// divided by its share, and the lowest account goes next. So while several wait, their times are in proportion to their
// shares, and a caller that waits alone has all of the time.
class FairTime {
 public:
  struct Account {
    // This is the time that the caller has used, in seconds for each unit of its share.
    double used = 0;
  };

  // Call it as each call joins a line. An idle caller saves up only enough for a short burst, and what a caller got
  // beyond its share is held against it for only so long.
  void note_arrival(Account& account, const net::Caller& caller) const {
    constexpr double kMostSavedSeconds = 0.02;
    constexpr double kMostOwedSeconds = 1;
    const double share = caller.share();
    account.used = std::clamp(account.used, level_ - kMostSavedSeconds / share, level_ + kMostOwedSeconds / share);
  }
  // Call it before each call is run, with the lowest account among all callers that wait.
  void note_lowest(const Account& account) { level_ = std::max(level_, account.used); }
  static void charge(Account& account, const net::Caller& caller, Duration spent) {
    account.used += to_seconds(spent) / caller.share();
  }

 private:
  // What a caller has used that has been waiting all along.
  double level_ = 0;
};

}  // namespace kestrel::query
