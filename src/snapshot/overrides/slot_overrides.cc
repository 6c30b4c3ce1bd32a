#include "snapshot/overrides/slot_overrides.h"

#include <algorithm>
#include <unordered_map>

#include "snapshot/format.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {
namespace {

// For each blob, the regions whose seals have it, ascending.
std::unordered_map<uint64_t, std::vector<uint32_t>> regions_by_blob(const pb::Manifest& manifest) {
  std::unordered_map<uint64_t, std::vector<uint32_t>> regions;
  for (int region = 0; region < manifest.seals_size(); ++region) {
    for (const uint64_t blob : manifest.seals(region).overrides()) regions[blob].push_back(region);
  }
  return regions;
}

}  // namespace

void hold_back_from_slots(pb::Manifest& manifest) {
  pb::OverrideTable& table = *manifest.mutable_overrides();
  if (level_of(manifest) < 3) return forget_ended_speeds(table);
  auto sealed_in = regions_by_blob(manifest);
  for (pb::Override& entry : *table.mutable_overrides()) {
    entry.clear_held_back();
    std::ranges::set_difference(entry.regions(), sealed_in[entry.blob()],
                                google::protobuf::RepeatedFieldBackInserter(entry.mutable_held_back()));
    entry.set_foreseen(is_pending(entry) || (entry.foreseen() && !entry.held_back().empty()));
    if (entry.foreseen()) entry.clear_held_back();
  }
  for (pb::Override& entry : *table.mutable_lingering()) {
    const std::vector<uint32_t>& regions = sealed_in[entry.blob()];
    if (!entry.regions().empty()) entry.mutable_regions()->Assign(regions.begin(), regions.end());
  }
}

void forget_ended_speeds(pb::OverrideTable& table) {
  for (auto* entries : {table.mutable_lingering(), table.mutable_looming()}) {
    for (pb::Override& entry : *entries) entry.clear_regions();
  }
}

std::vector<const pb::Override*> slot_overrides(const pb::OverrideTable& table) {
  std::vector<const pb::Override*> entries = overrides_in_order(table);
  for (const pb::Override& entry : table.lingering()) {
    if (entry.regions().empty()) continue;
    const auto place = std::ranges::upper_bound(entries, rank_of(entry), {}, [](auto* one) { return rank_of(*one); });
    entries.insert(place, &entry);
  }
  return entries;
}

bool holds_in_slots(const pb::Override& entry, RegionId region) {
  return concerns(entry, region) && !std::ranges::binary_search(entry.held_back(), region.value);
}

}  // namespace kestrel::snapshot
