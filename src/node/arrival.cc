#include "node/arrival.h"

#include <algorithm>

#include "cluster/share.h"

namespace kestrel::node {

void Arrival::observe(const cluster::ClusterView& view, std::string_view name, Instant now) {
  if (over_ || view.empty()) return;
  if (!began_) began_ = changed_ = now;
  std::vector<RegionId> regions = view.regions_of(name);
  const bool serves_all = std::ranges::all_of(regions, [&](RegionId region) { return view.is_replica(name, region); });
  const auto is_bare = [](const auto& region) { return region.replicas().empty(); };
  const auto& all = view.layout().regions();
  const bool is_settled = serves_all && std::ranges::none_of(all, is_bare);
  if (!is_settled || regions != regions_) changed_ = now;
  const bool is_as_before = !regions.empty() && last_share_.map() == view.layout().map() &&
                            regions == cluster::regions_in(last_share_, view.region_count());
  const bool is_awaited =
      std::ranges::any_of(regions, [&](RegionId region) { return is_bare(all.at(static_cast<int>(region.value))); });
  regions_ = std::move(regions);
  over_ = (is_settled && is_as_before) || now - changed_ >= kQuiet || (now - *began_ >= kLongest && !is_awaited);
}

}  // namespace kestrel::node
