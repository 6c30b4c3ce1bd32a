// Sources that are near their target, as in a platform's matching call or on the way to a drop-off.
//
// One GateSearch spreads from the target until it has reached them all. Its work grows with the area, and not with the
// sources, so it beats the hubs only if that is small and lengths are wanted. It gives up on those that turn out to be
// far.
#pragma once

#include "overlay/labels/gate_room.h"
#include "overlay/search.h"

namespace kestrel::overlay {

// Borrows its arguments, and holds scratch space.
class NearSearch {
 public:
  NearSearch(GateRoom& room, Arena& arena) : room_(room), arena_(arena) {}

  // False, and writes nothing, if the ends seem far apart or are not all in regions that have lengths. Otherwise a time
  // that it cannot tell is kNoPath, and such a length PathTree::kUntold. The regions of the paths that it has measured
  // are then among `regions` and the ends' own.
  bool run(const Costs& costs, std::span<const End> sources, const End& target, std::span<uint32_t> times,
           std::span<uint64_t> lengths_cm, std::vector<RegionId>& regions);

  // As Search::best_stop, but it may not answer, as for stops that are far. It adds regions as run() does.
  std::optional<ChosenStop> best_stop(const Costs& costs, const End& source, std::span<const TimedEnd> stops,
                                      std::vector<RegionId>& regions);

 private:
  // Returns false as run() does.
  bool run_to_targets(const Costs& costs, std::span<const End> sources, std::optional<Coordinate> place,
                      std::span<uint32_t> times, std::span<uint64_t> lengths_cm, std::vector<RegionId>& regions);

  GateRoom& room_;
  Arena& arena_;
  std::vector<kernels::LateTarget> targets_;
};

}  // namespace kestrel::overlay
