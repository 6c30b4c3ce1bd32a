#pragma once

#include <cstdint>
#include <unordered_map>

#include "base/huge_pages.h"
#include "traffic/spell.h"

namespace kestrel::traffic {

// Whether slow cars have a way beside them that others are using. This is a fact of the road, so it outlasts any one
// car. Segments are counted from the region's first, and times are seconds on a clock that is far above 0.
class Lanes {
 public:
  // A queue that moves is no rank for being passed this seldom, as by a taxi in a bus lane.
  static constexpr int32_t kRarePasserS = 80;

  explicit Lanes(size_t segments) : on_line_(segments) {}

  // A passer has kept to the segment's mapped line.
  void note_on_line(uint32_t index, int32_t time);
  // Whether such passers keep coming. Cars that drive beside the line are then not on the road.
  bool is_line_in_use(uint32_t index, int32_t time) const;

  // A passer has got past a car that moves. Repeats do no harm.
  void note_overtaker(uint32_t index, const Gate::Passer& passer);
  // Whether several have lately done so, each soon after the one before.
  bool has_run_of_overtakers(uint32_t index) const;
  // The length of that run, and how a new owner goes on with it.
  int overtakers(uint32_t index) const;
  void restore_overtakers(uint32_t index, const Gate::Passer& latest, int count) {
    overtakers_[index] = {latest, count};
  }
  void forget_old_overtakers(int32_t now);

 private:
  struct OnLine {
    int32_t latest = 0;
    // The longest recent time between two.
    float gap_s = 0;
  };
  struct Overtakers {
    Gate::Passer latest;
    int count = 0;
  };

  HugeVector<OnLine> on_line_;
  std::unordered_map<uint32_t, Overtakers> overtakers_;
};

}  // namespace kestrel::traffic
