// One source to one target in the same region, by their blocks' labels.
#pragma once

#include "overlay/labels/block_end.h"

namespace kestrel::overlay {

// The hub on a fastest path, and the times to it and from it.
struct HubMeeting {
  uint32_t time() const { return to_hub + from_hub; }

  const RegionLabels* labels = nullptr;
  const BlockEnd* source = nullptr;
  const BlockEnd* target = nullptr;
  // Its numbers in the source's out-labels and in the target's in-labels.
  uint32_t out_hub = 0;
  uint32_t in_hub = 0;
  uint32_t to_hub = kFar;
  uint32_t from_hub = 0;
  // Whether every fastest path goes by this hub and these two blocks.
  bool is_only = true;
};

// Nothing where labels cannot tell: the ends share a block or lie in different regions, the time is kFar or more, or a
// path that leaves the region might be as fast. With `for_path` both ends climb. What it returns lies in the arena.
std::optional<HubMeeting> meet_at_hub(const Costs& costs, const End& source, const End& target, bool for_path,
                                      Arena& arena);
// See Search::expect.
void expect_at_hubs(const Costs& costs, std::span<const ComingTrip> trips, Arena& arena);

}  // namespace kestrel::overlay
