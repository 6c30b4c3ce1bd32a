// A region's speeds in a slot: the forecast, and the overrides over it.
//
// Each minute is ranked as live traffic is (layers.h), and a road takes the mean of those times. Of the slot that is
// under way, only the minutes that are left count. A closure takes the whole slot.
#pragma once

#include "base/metric.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/weights/forecast.h"

namespace kestrel::snapshot {

// Returns whether the override is in force at any time in the slot.
bool is_in_force_in(const pb::Override& entry, TimeSlot slot);
bool sets_speeds_in(const pb::Override& entry, RegionId region);
Result<std::vector<SetSpeed>> speeds_set_by(store::BlobHash override_blob, const BlobSource& blobs);

// For one region of one map, equal keys mean equal speeds.
uint64_t slot_speeds_key(const pb::Manifest& manifest, RegionId region, TimeSlot slot);

// Computes the speeds by the rules of the manifest's feature level. The arguments are as for `forecast`.
Result<RegionSpeeds> slot_speeds(const map::Map& map, const pb::Manifest& manifest, RegionId region, TimeSlot slot,
                                 const RegionSpeeds& today, const BlobSource& blobs, Groundwork* known);

}  // namespace kestrel::snapshot
