// The kinds of scene in which an estimator of jams is known to go wrong, each as a family of random worlds. A new wrong
// scene belongs here, as an example to fit on and a rate to watch, and not in the estimator as a rule.
#pragma once

#include <span>
#include <string_view>

#include "bench/jam_world.h"

namespace kestrel::bench {

struct JamFamily {
  // The same seed gives the same world.
  JamWorld world(uint64_t seed) const { return make(Random{seed, hash64(name)}); }

  std::string_view name;
  JamWorld (*make)(Random random);
  // Whether the region gets a new owner, from only a summary, every 100 s.
  bool loses_owners = false;
};

std::span<const JamFamily> jam_families();

}  // namespace kestrel::bench
