// What a manifest says about the cluster's maps. docs/map-updates.md describes a switch.
#pragma once

#include <string>
#include <string_view>

#include "snapshot/snapshot.pb.h"
#include "store/coverage.h"

namespace kestrel::snapshot {

// The key by which the store knows a map.
MapKey stored_key(const pb::Manifest& manifest, std::string_view map_id);
inline MapKey stored_key(const pb::Manifest& manifest) { return stored_key(manifest, manifest.map()); }

// Operators' orders travel through the store as the parts of one region more than the first map has, under its key.
RegionId orders_region(const pb::Manifest& manifest);

// Whether the last order to switch has been undone.
bool is_rolled_back(const pb::Manifest& manifest);
// The map that a switch or a roll-back is under way to, or empty.
std::string_view next_map(const pb::Manifest& manifest);

// Orders may come in any order. A proposal that comes after its withdrawal stays until it is void.
void enter_map_order(pb::Manifest& manifest, const pb::MapOrder& order);
// The highest ticket among the proposals, or 0.
uint64_t last_ticket(const pb::MapOrder& order);
// Passes over the orders with tickets up to `through` from now on. Their proposals end only at the next call, for the
// next manifest: a new leader may not know that this one was committed, and enter a late order after all.
void void_proposals(pb::Manifest& manifest, uint64_t through);

// The manifest as it is once it has switched to `map_id`, with a blank seal for each region.
pb::Manifest switched_to(pb::Manifest manifest, const std::string& map_id, size_t region_count);

}  // namespace kestrel::snapshot
