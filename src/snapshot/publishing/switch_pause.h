#pragma once

#include <optional>

#include "snapshot/publishing/round.h"

namespace kestrel::snapshot {

// Each region of a new map must cover all that any region of the last snapshot did, which one whose seals take longer
// than a round never does while that moves on. So for a short time the served map's snapshots repeat the last one.
// Anything that is new, apart from probes, ends the pause. It does no I/O.
class SwitchPause {
 public:
  // Call it for every snapshot of the served map, with the manifest that has the orders but no new seals. `is_wanted`
  // says that a pause would let the switch end.
  bool repeats(const Round& round, const pb::Manifest& served, bool is_wanted, Instant now);

 private:
  std::optional<Instant> began_;
  Instant not_before_ = Instant::min();
};

}  // namespace kestrel::snapshot
