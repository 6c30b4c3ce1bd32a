#pragma once

#include <optional>

#include "snapshot/publishing/round.h"

namespace kestrel::snapshot {

// Each region of a new map must cover all the probes that any region of the last snapshot did, which one whose seals
// take longer than a round never does while that moves on. So for a short time the served map takes in no probes, which
// also leaves the owners' cores to the next map. Orders go on, by reseals. It does no I/O.
class SwitchPause {
 public:
  // `is_wanted` says that a pause would let the switch end.
  void begin_round(const Round& round, bool is_wanted, Instant now);
  bool is_on() const { return began_.has_value(); }

 private:
  std::optional<Instant> began_;
  Instant not_before_ = Instant::min();
};

}  // namespace kestrel::snapshot
