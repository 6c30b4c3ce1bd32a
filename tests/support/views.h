#pragma once

#include <string>
#include <vector>

#include "base/hash.h"
#include "cluster/view.h"

namespace kestrel::test {

inline cluster::ClusterView view_of(const cluster::pb::Layout& layout, const std::string& loads = {}) {
  cluster::pb::View view;
  view.set_term(1);
  view.set_loads(loads);
  view.set_layout(layout.SerializeAsString());
  view.set_layout_hash(hash64(view.layout()));
  return value_or_fail(cluster::ClusterView::from(view, {}));
}

// A view of query nodes at `urls`, in which replicas[r] are the nodes that serve region r. Each run of
// `team_size` nodes is a team, and by default all are one. `loads` has a percentage for each node.
inline cluster::ClusterView query_view(const std::vector<std::string>& urls,
                                       const std::vector<std::vector<uint32_t>>& replicas, size_t team_size = SIZE_MAX,
                                       const std::string& loads = {}) {
  cluster::pb::Layout layout;
  for (const std::string& url : urls) {
    cluster::pb::Node& node = *layout.add_nodes();
    node.set_name(url);
    node.set_url(url);
    node.set_team(1 + (layout.nodes_size() - 1) / team_size);
    node.set_role(cluster::pb::QUERY);
  }
  for (const std::vector<uint32_t>& nodes : replicas) {
    cluster::pb::RegionPlacement& region = *layout.add_regions();
    region.mutable_replicas()->Add(nodes.begin(), nodes.end());
    *region.mutable_holders() = region.replicas();
  }
  return view_of(layout, loads);
}

}  // namespace kestrel::test
