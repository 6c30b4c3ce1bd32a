// How a publisher chooses a snapshot's id, so that no id has two manifests even if the store has lost some.
//
// Within one history of the store, an id is above all that a majority has accepted. A store that has lost manifests
// cannot know their ids, and so ids rise with the calendar. They follow it where they can. Where they are ahead of it,
// as after a salvage, they still rise at a fixed share of its rate. So of two histories that part at one manifest, the
// one that draws later draws higher. Two salvaged stores that draw at the same time differ in their eras' lanes.
#pragma once

#include "snapshot/publishing/basis.h"

namespace kestrel::snapshot {

// During a change of members, the old and the new voters all have a place.
constexpr size_t kPlacesInLane = 18;

// `foreign` is the highest id that a query node has noted in another cluster, and `place` is the publisher's among the
// voters.
SnapshotId draw_id(const Basis& basis, const store::Accepted& accepted, SnapshotId foreign, int64_t unix_ms,
                   size_t place);

// Records the era and the time of the draw, if the manifest's level allows it.
void note_provenance(store::Era era, int64_t unix_ms, pb::Manifest& manifest);

}  // namespace kestrel::snapshot
