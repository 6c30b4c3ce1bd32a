#include "node/arrival.h"

#include <algorithm>

namespace kestrel::node {

void Arrival::observe(const cluster::ClusterView& view, std::string_view name, Instant now) {
  if (over_ || view.empty()) return;
  if (!began_) began_ = changed_ = now;
  std::vector<RegionId> regions = view.regions_of(name);
  const bool serves_all = std::ranges::all_of(regions, [&](RegionId region) { return view.is_replica(name, region); });
  if (!serves_all || regions != regions_) changed_ = now;
  regions_ = std::move(regions);
  over_ = now - changed_ >= kQuiet || now - *began_ >= kLongest;
}

}  // namespace kestrel::node
