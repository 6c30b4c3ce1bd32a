// When a metric's timed rules are judged.
#pragma once

#include "base/metric.h"
#include "map/hours/shut_ways.h"
#include "snapshot/snapshot.h"

namespace kestrel::snapshot {

// A departure has the rules of its whole slot. A trip that leaves now has those of each region's seal.
inline map::RulesTime rules_time_of(const pb::Manifest& manifest, const MetricId& metric, RegionId region) {
  if (metric.slot) return {metric.slot->start_unix_ms, TimeSlot::kMinutes};
  return {manifest.seals(static_cast<int>(region.value)).made_unix_ms()};
}

}  // namespace kestrel::snapshot
