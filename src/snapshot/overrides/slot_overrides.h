// Which overrides a snapshot's departures go by.
//
// Calls for now go by the regions' seals, which can be behind the manifest's table. So that all metrics of a snapshot
// have the same closures, a region's slots take a change only once its seal has it. The exception is an override that
// was set ahead of its start, which departures need before any seal has it.
#pragma once

#include <vector>

#include "base/ids.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::snapshot {

// Notes in the table how far each region's seal is behind it. Call it once the manifest has its seals and its lingering
// overrides. It does nothing below feature level 3, where slots go by the table alone.
void hold_back_from_slots(pb::Manifest& manifest);

// Lets the overrides that have ended leave the slots at once. The manifest then needs none of their blobs.
void forget_ended_speeds(pb::OverrideTable& table);

// The overrides that the slots of any region go by, in the order in which they apply.
std::vector<const pb::Override*> slot_overrides(const pb::OverrideTable& table);

// Whether the slots of that region go by one of those.
bool holds_in_slots(const pb::Override& entry, RegionId region);

}  // namespace kestrel::snapshot
