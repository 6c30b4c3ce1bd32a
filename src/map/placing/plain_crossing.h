#pragma once

#include "map/loads.h"
#include "map/placing/pin_scores.h"

namespace kestrel::map {

// What move_to_junction does, for the usual driver: one with a heading, on one road, at a junction with no short roads
// and no barriers. The tile rules out the arms that point elsewhere, so their segments and turns are never loaded.
// Each step starts the loads that the next needs. One that returns false has changed nothing, and leaves the pin to
// move_to_junction.
class PlainCrossing {
 public:
  // Takes the pin's place on its best piece.
  bool find_likely_arms(const Map& map, const Pin& pin, const PinScores& scores, const NearPiece& best,
                        const Snap& snap, Loads& loads);
  void load_turns(const Map& map, Loads& loads) const;
  bool move(const Map& map, const Pin& pin, const PinScores& scores, Snap& snap) const;

 private:
  static constexpr size_t kMostArms = 12;

  // A segment's id, doubled, plus 1 for a way in. So arms sort as their positions do, and need no clearing.
  using Arm = uint32_t;

  std::span<const Arm> likely() const { return {likely_.data(), likely_count_}; }
  bool has_plain_arms(const Map& map, JunctionId junction) const;
  // Nothing if that takes the turns of an unlikely arm.
  std::optional<bool> is_in_reach(const Map& map, Arm own, Arm arm) const;

  Coordinate place_;
  SegmentId own_opposite_;
  // This range covers the original segments among the ways out.
  IdRange<SegmentId> ways_out_;
  size_t likely_count_ = 0;
  std::array<Arm, kMostArms> likely_;
};

}  // namespace kestrel::map
