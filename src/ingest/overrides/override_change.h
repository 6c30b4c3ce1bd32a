// From an operator's request to the change that is stored.
#pragma once

#include "map/map.h"
#include "snapshot/snapshot.h"

namespace kestrel::ingest {

constexpr size_t kMaxOverrideNameBytes = 100;
constexpr size_t kMaxOverrideNoteBytes = 500;
constexpr Duration kMaxOverrideDuration = 24h * 366;

struct PlannedOverride {
  // Without its version.
  snapshot::pb::Order change;
  v1::SetOverrideResponse reply;
};

// Checks the request and finds its segments. Fails with `invalid_argument`, also if it would affect no road.
Result<PlannedOverride> plan_override(const map::Map& map, const v1::SetOverrideRequest& request, int64_t unix_ms);

// Likewise without its version.
Result<snapshot::pb::Order> plan_removal(const map::Map& map, const std::string& name, int64_t unix_ms);

}  // namespace kestrel::ingest
