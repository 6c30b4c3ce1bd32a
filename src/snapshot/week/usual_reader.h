// Reads the usual speeds of a stored week, whichever release has stored it.
#pragma once

#include "base/features.h"
#include "snapshot/week/week_format.h"

namespace kestrel::snapshot {

struct Usual {
  std::shared_ptr<const history::UsualRoads> roads;
  // For each of the slots that were asked for.
  std::vector<std::vector<history::Beat>> beats;
};

// `known` spares most of the work. It must be nothing, or the roads that an earlier call gave for the same map, region,
// level and blobs. A week with no blobs is at free flow.
Result<Usual> read_usual(const map::Map& map, RegionId region, const pb::Week& week, FeatureLevel level,
                         std::span<const history::Slot> slots, const BlobSource& blobs,
                         std::shared_ptr<const history::UsualRoads> known = nullptr);

}  // namespace kestrel::snapshot
