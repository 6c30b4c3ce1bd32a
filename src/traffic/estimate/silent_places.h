#pragma once

#include <optional>
#include <vector>

#include "traffic/estimate/corridors.h"
#include "traffic/estimate/observations.h"
#include "traffic/spell.h"

namespace kestrel::traffic {

// Where the held cars on some segments were when they fell silent. A driver who has since gone freely through all of
// those places on a segment has got through its jam, wherever its trip began or ended. Borrows the corridors.
class SilentPlaces {
 public:
  SilentPlaces(const Corridors& corridors, std::span<const uint32_t> indexes);

  // Takes every spell, and the present time.
  void add(const Spell& spell, int32_t now);
  // Takes a partial pass on one of the segments, and its passer. If it got through, gives that from the first place on.
  std::optional<Gate::Passer> passer_through(const Pass& pass, uint32_t index, Gate::Passer passer) const;

 private:
  // Distances are along the corridor.
  struct Extent {
    float from_m = INFINITY;
    float to_m = -INFINITY;
    int32_t until = INT32_MIN;
  };

  // It has a bit for each of kBlockItems segments. Those that are set have extents, in order from `first` on.
  struct Block {
    uint64_t present = 0;
    uint32_t first = 0;
  };

  std::optional<size_t> place_of(uint32_t index) const;

  const Corridors& corridors_;
  std::vector<Block> blocks_;
  std::vector<Extent> extents_;
};

}  // namespace kestrel::traffic
