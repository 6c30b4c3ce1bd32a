#pragma once

#include "tools/sim/platform.h"
#include "tools/sim/service.h"

namespace kestrel::sim {

// Draws a load's matching calls. Safe to share between threads, once it has its hints or trails. Borrows the demand and
// the platform.
class MatchingCalls {
 public:
  // Calls that are drawn one after another and sent together.
  struct Group {
    size_t calls = 0;
    // With a platform, one for each call, and all in one city.
    std::vector<Coordinate> pickups;
  };

  // With a platform, every call is about its drivers. Without, each has new ones.
  MatchingCalls(const Demand& demand, Platform* platform, bool with_distances)
      : demand_(demand), platform_(platform), with_distances_(with_distances) {}

  // Asks the service once for the hints of so many calls' drivers. All later calls are drawn from those, so they do not
  // follow a hot spot that moves. Throws a Failure if a call fails.
  void fetch_hints(Service& service, size_t calls, uint64_t seed);

  // Likewise, but each driver gets the last minute of a route that the service gives, as its trail.
  void fetch_trails(Service& service, size_t calls, uint64_t seed);

  v1::MatrixRequest draw(Random& random) const;
  // Splits the calls that are due together into groups of at most `most_in_group`.
  std::vector<Group> plan_burst(size_t calls, size_t most_in_group, Random& random) const;
  v1::MatrixRequest draw(const Group& group, size_t call, Random& random) const;

 private:
  const Demand& demand_;
  Platform* platform_;
  bool with_distances_;
  std::vector<v1::MatrixRequest> prepared_;
};

}  // namespace kestrel::sim
