#include "node/arrival.h"

#include <algorithm>

#include "cluster/share.h"

namespace kestrel::node {
namespace {

// The controller deals by load, so a traffic node may get somewhat fewer regions than its threads would have it.
size_t least_share(const cluster::ClusterView& view, std::string_view name) {
  constexpr double kLeastOfEvenShare = 0.7;
  double all = 0;
  double own = 0;
  for (const cluster::pb::Node& node : view.nodes()) {
    if (node.role() != cluster::pb::TRAFFIC || node.draining()) continue;
    all += node.threads();
    own += node.name() == name ? node.threads() : 0;
  }
  return static_cast<size_t>(kLeastOfEvenShare * view.region_count() * own / std::max(all, 1.0));
}

}  // namespace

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

void OwnersArrival::observe(const cluster::ClusterView& view, std::string_view name, const cluster::pb::Report& own,
                            const snapshot::Snapshot* newest, Instant now) {
  if (over_ || view.empty()) return;
  if (!began_) began_ = changed_ = now;
  const auto has_caught_up = [&](RegionId region) {
    return std::ranges::any_of(own.regions(), [&](const cluster::pb::RegionReport& one) {
      return one.region() == region.value && one.has_age_ms();
    });
  };
  const auto is_punctual = [&](const snapshot::Freshness& one) { return one.complete_as_of > now - kPunctualWithin; };
  const std::vector<RegionId> regions = view.regions_of(name);
  const bool is_settled = newest != nullptr && std::ranges::all_of(newest->freshness, is_punctual) &&
                          regions.size() >= least_share(view, name) && std::ranges::all_of(regions, has_caught_up);
  // Nobody asks for seals in a cluster that has yet to be initialized.
  if (!is_settled && (newest != nullptr || view.servable_snapshot() != 0)) changed_ = now;
  // With no other traffic node, none can be restarted next.
  over_ = now - changed_ >= kQuiet || now - *began_ >= kLongest || view.urls_of(cluster::pb::TRAFFIC).size() == 1;
}

}  // namespace kestrel::node
