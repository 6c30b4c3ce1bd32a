// When a metric's timed rules are judged.
#pragma once

#include "base/metric.h"
#include "map/hours/shut_ways.h"
#include "snapshot/format.h"
#include "snapshot/weights/forecast_seals.h"

namespace kestrel::snapshot {

// How many whole minutes of a slot were over when a seal was made. It is 0 unless the slot was under way.
inline int minutes_gone(const pb::Seal& seal, TimeSlot slot) {
  const int64_t gone = (seal.made_unix_ms() - slot.start_unix_ms) / to_ms(1min);
  return gone > 0 && gone < TimeSlot::kMinutes ? static_cast<int>(gone) : 0;
}

// A trip that leaves now has the rules of each region's seal. A departure has those of its whole slot, but from level 4
// on not those of its minutes that are over, which overrides do not count either.
inline map::RulesTime rules_time_of(const pb::Manifest& manifest, const MetricId& metric, RegionId region) {
  if (!metric.slot) return {manifest.seals(static_cast<int>(region.value)).made_unix_ms()};
  const int gone = level_of(manifest) < 4 ? 0 : minutes_gone(seal_for_slots(manifest, region), *metric.slot);
  return {metric.slot->start_unix_ms + gone * to_ms(1min), TimeSlot::kMinutes - gone};
}

}  // namespace kestrel::snapshot
