#include "client/throttle.h"

#include <algorithm>

namespace kestrel::client {
namespace {

// A lesser share of bad news is one replica's trouble, which the choice of replica deals with.
constexpr double kOverloadShare = 0.4;
constexpr double kCallsRemembered = 32;
constexpr double kKeptByCut = 0.7;
// A window that a stall has cut is thus back within a few round trips.
constexpr double kGainOfPromptAnswer = 0.25;
constexpr double kLeastLimit = 2;
// Lateness may have any cause, so it costs no call of a modest client. Behind this many, nodes see their queue.
constexpr double kLeastLimitForLateness = 32;

}  // namespace

bool Throttle::admit(Instant now) {
  if (has_limit(now) && in_flight_ >= limit_) {
    last_held_back_ = now;
    return false;
  }
  ++in_flight_;
  return true;
}

void Throttle::end(Outcome outcome, Instant admitted, Instant now) {
  const bool is_bad = outcome == Outcome::kLate || outcome == Outcome::kRefused;
  bad_share_ += (static_cast<double>(is_bad) - bad_share_) / kCallsRemembered;
  const bool overloaded = bad_share_ > kOverloadShare || (outcome == Outcome::kRefused && is_holding_back(now));
  if (!is_bad) limit_ += outcome == Outcome::kPrompt && in_flight_ >= limit_ ? kGainOfPromptAnswer : 1 / limit_;
  // News of a call from before the last cut does not show that the cut was too small.
  if (is_bad && overloaded && admitted > last_cut_)
    cut(outcome == Outcome::kRefused ? kLeastLimit : kLeastLimitForLateness, now);
  --in_flight_;
}

void Throttle::cut(double least, Instant now) {
  limit_ = has_limit(now) ? std::max(kKeptByCut * limit_, std::min(least, limit_))
                          : std::max(kKeptByCut * in_flight_, least);
  last_cut_ = now;
}

}  // namespace kestrel::client
