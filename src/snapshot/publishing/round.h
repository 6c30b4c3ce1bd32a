#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "snapshot/publishing/basis.h"
#include "snapshot/publishing/map_bridge.h"
#include "snapshot/publishing/seal_orders.h"

namespace kestrel::snapshot {

// Ends the use of the `round_keys`, once the manifest has its seals.
void settle_keys(pb::Manifest& manifest);

// One attempt at a snapshot: what it asks of the owners, and what it makes of their seals. It does no I/O.
struct Round {
  // One for each region of the manifest's map. During a switch, `other_map` is the other one that is being sealed.
  std::vector<pb::SealRequest> seal_requests(const pb::Manifest& manifest, std::string_view other_map,
                                             MapBridge& bridge) const;
  // A region with no new seal keeps the furthest that it has, and holds nobody up. Fails if one has none at all.
  Result<Snapshot> with_seals(pb::Manifest manifest, const SealOrders& orders) const;

  Basis basis;
  Duration period;
  // The newest snapshot that this node has heard of, or null.
  SnapshotPtr heard;
  // An earlier commit named a blob that is gone, so only seals stored since then will do.
  std::optional<Instant> blobs_lost;
};

}  // namespace kestrel::snapshot
