#pragma once

#include "base/clock.h"

namespace kestrel::client {

// The share of its calls that a client sends to nodes that are overloaded. It fails the rest itself, since a refusal
// costs a node a good part of what an answer does.
class Throttle {
 public:
  // From 0 to 1. It is 1 unless there was a refusal within the last second.
  double share(Instant now) const;
  // No replica would take a call that was made at `made`.
  void note_refusal(Instant made, Instant now);

 private:
  double share_after_cut_ = 1;
  Instant last_cut_;
};

}  // namespace kestrel::client
