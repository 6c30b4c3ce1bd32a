#pragma once

#include "tools/sim/demand.h"
#include "tools/sim/service.h"

namespace kestrel::sim {

// Draws a load's matching calls. Safe to share between threads, once it has its hints or trails. Borrows the demand.
class MatchingCalls {
 public:
  MatchingCalls(const Demand& demand, bool with_distances) : demand_(demand), with_distances_(with_distances) {}

  // Asks the service once for the hints of so many calls' drivers. All later calls are drawn from those, so they do not
  // follow a hot spot that moves. Throws a Failure if a call fails.
  void fetch_hints(Service& service, size_t calls, uint64_t seed);

  // Likewise, but each driver gets the last minute of a route that the service gives, as its trail.
  void fetch_trails(Service& service, size_t calls, uint64_t seed);

  v1::MatrixRequest draw(Random& random) const;

 private:
  const Demand& demand_;
  bool with_distances_;
  std::vector<v1::MatrixRequest> prepared_;
};

}  // namespace kestrel::sim
