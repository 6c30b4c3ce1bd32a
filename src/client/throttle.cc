#include "client/throttle.h"

#include <algorithm>

namespace kestrel::client {
namespace {

constexpr double kKeptByCut = 0.85;
constexpr Duration kFullRecovery = 1s;

}  // namespace

double Throttle::share(Instant now) const {
  return std::min(1.0, share_after_cut_ + to_seconds(now - last_cut_) / to_seconds(kFullRecovery));
}

void Throttle::note_refusal(Instant made, Instant now) {
  // Refusals come in runs, and one of an earlier call does not show that the last cut was too small.
  if (made <= last_cut_) return;
  share_after_cut_ = kKeptByCut * share(now);
  last_cut_ = now;
}

}  // namespace kestrel::client
