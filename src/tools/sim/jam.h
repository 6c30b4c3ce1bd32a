// A jam on a stretch of road, as a speed for each place and instant.
#pragma once

#include <cstdint>

#include "tools/sim/stretch.h"

namespace kestrel::sim {

struct Jam {
  bool is_on(int64_t unix_ms) const { return from_ms <= unix_ms && unix_ms < until_ms; }
  // How far back from the stretch's end the jam reaches. 0 if it is not on.
  double extent_m(int64_t unix_ms) const;
  // The share of its usual speed at which a car rolls just now, `to_head_m` before the stretch's end.
  double share_at(double to_head_m, int64_t unix_ms) const;

  Stretch stretch;
  int64_t from_ms = 0;  // Unix time, like every instant in the world.
  int64_t until_ms = 0;
  // The share of its usual speed that the road keeps on average. 0 is a standstill.
  double speed_share = 0.15;
  // Cars stand for about this long and then roll for a few seconds, in waves that run backwards. With 0 they creep.
  double stand_s = 20;
  // If not 0, the jam is a queue: it starts on the front half of the stretch, and takes this long to fill the rest.
  int64_t grows_for_ms = 0;
};

}  // namespace kestrel::sim
