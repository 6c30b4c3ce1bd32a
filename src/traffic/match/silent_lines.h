#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "traffic/match/leg.h"

namespace kestrel::traffic {

// A car that was coming to a halt when it was last heard, and whose device has never been heard while it stood.
struct SilentCar {
  // A shorter silence may be the usual time between fixes. No fix counts after the longer one.
  static constexpr float kLeastS = 20;
  static constexpr float kMostS = 600;

  uint32_t driver = 0;
  Spot spot;
  float silent_s = 0;
};

// Many devices report only when they have moved, so their silence says that they stand. But a device may also be
// switched off, or its feed may fail. So silence counts only as far as positions bear it out: until the latest time at
// which another car drew up behind. Whether such cars are a jam is left to Jams, as for any that stand.
//
// Borrows the graph.
class SilentLines {
 public:
  explicit SilentLines(const PieceGraph& graph) : graph_(graph) {}

  // Takes all of a region's silent cars, and reports the standing that has been borne out since the last call.
  Observations review(std::span<const SilentCar> silent);

  void serialize(auto& serializer) { serializer(reported_s_); }

 private:
  const PieceGraph& graph_;
  // For each driver, how much of its silence has been reported.
  std::unordered_map<uint32_t, float> reported_s_;
};

}  // namespace kestrel::traffic
