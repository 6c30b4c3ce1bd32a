#include "cluster/share.h"

#include <algorithm>

namespace kestrel::cluster {

std::optional<pb::Share> share_to_keep(const ClusterView& view, std::string_view name) {
  const pb::Node* self = view.find(name);
  if (self == nullptr || self->draining() || view.is_from_minority()) return std::nullopt;
  const std::vector<RegionId> regions = view.regions_of(name);
  const auto is_served = [&](RegionId region) { return view.is_replica(name, region); };
  if (regions.empty() || !std::ranges::all_of(regions, is_served)) return std::nullopt;
  pb::Share share;
  share.set_map(view.layout().map());
  share.set_team(self->team());
  for (const RegionId region : regions) share.add_regions(region.value);
  return share;
}

std::vector<RegionId> regions_in(const pb::Share& share, size_t region_count) {
  std::vector<RegionId> regions;
  for (const RegionId region : IdRange<RegionId>{RegionId{0}, RegionId{region_count}}) {
    if (std::ranges::count(share.regions(), region.value) > 0) regions.push_back(region);
  }
  return regions;
}

}  // namespace kestrel::cluster
