#pragma once

#include <bitset>

#include "traffic/census.h"

namespace kestrel::traffic {

// The ticks at which one driver was under way. Each is given out once, in whatever order its fixes come, and however
// few of them the matcher could follow in that order.
class Presence {
 public:
  // `seen_unix_ms` is of the newest fix that an earlier track or owner had, or 0. All up to that is taken as counted.
  explicit Presence(int64_t seen_unix_ms);

  // Returns what a fix adds. `leg_ms` is the time for which the car was followed to it, or 0. One that `drove_on` from
  // there to fixes that came earlier was under way between this fix's neighbours in time too.
  UnderWay add(int64_t fix_unix_ms, int64_t received_unix_ms, int64_t leg_ms, bool drove_on);
  // The driver's silence counts from when its last fix came. If that was late, the next may be as much later again.
  int64_t silent_from_unix_ms() const { return silent_from_unix_ms_; }

 private:
  using Ticks = std::bitset<128>;

  // Returns whether it was not yet set. One that is too old to be kept never is, so a fix that comes over 21 minutes
  // behind its driver's newest counts only as far as the matcher follows it.
  bool mark(Ticks& ticks, int64_t tick) const;
  // The nearest tick with a fix in that direction, or `tick` if no car is followed that far.
  int64_t neighbour(int64_t tick, int direction) const;

  // Both run back from the newest tick. A fix belongs to the last tick before it.
  Ticks heard_;
  Ticks counted_;
  int32_t newest_;
  int64_t silent_from_unix_ms_ = 0;
};

}  // namespace kestrel::traffic
