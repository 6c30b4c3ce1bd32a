#include <gtest/gtest.h>

#include <set>

#include "snapshot/spreading/remote_origin.h"

namespace kestrel::snapshot {
namespace {

// Every node is a replica of the only region.
cluster::ClusterView view_of(int query_nodes, int zones = 0) {
  cluster::pb::Layout layout;
  cluster::pb::RegionPlacement& region = *layout.add_regions();
  for (int i = 0; i < query_nodes; ++i) {
    cluster::pb::Node& node = *layout.add_nodes();
    node.set_name(fmt::format("query-{:04}", i));
    node.set_role(cluster::pb::QUERY);
    if (zones > 0) node.set_zone(std::to_string(i % zones));
    region.add_replicas(i);
  }
  cluster::pb::View wire;
  wire.set_layout(layout.SerializeAsString());
  wire.set_layout_hash(1);
  return cluster::ClusterView::from(wire, {}).value();
}

TEST(Tree, IngestNodesServeThreeCopiesAndNoPeerMoreThanEight) {
  pb::GetBlobRequest speeds;
  speeds.set_region(0);
  for (const auto& [count, most_hops] : {std::pair{3, 1}, {200, 3}, {1'000, 4}}) {
    const cluster::ClusterView view = view_of(count);
    for (const pb::GetBlobRequest& request : {speeds, pb::GetBlobRequest{}}) {
      std::map<const cluster::pb::Node*, const cluster::pb::Node*> parents;
      std::map<const cluster::pb::Node*, size_t> children;
      for (const auto& node : view.nodes()) ++children[parents[&node] = parent_in_tree(view, node.name(), request)];

      EXPECT_EQ(children[nullptr], kTreeRoots);
      for (const auto& node : view.nodes()) {
        EXPECT_LE(children[&node], kTreeFanOut);
        int hops = 0;
        for (const auto* at = &node; at != nullptr && hops <= most_hops; at = parents[at]) ++hops;
        EXPECT_LE(hops, most_hops);
      }
    }
  }
}

TEST(Tree, EachOfThreeZonesHasOneRootAndNoLinkToAnother) {
  pb::GetBlobRequest speeds;
  speeds.set_region(0);
  const cluster::ClusterView view = view_of(60, 3);
  for (const pb::GetBlobRequest& request : {speeds, pb::GetBlobRequest{}}) {
    std::multiset<std::string> roots;
    for (const auto& node : view.nodes()) {
      const cluster::pb::Node* parent = parent_in_tree(view, node.name(), request, node.zone());
      if (parent == nullptr) roots.insert(node.zone());
      EXPECT_TRUE(parent == nullptr || parent->zone() == node.zone());
    }
    EXPECT_EQ(roots, (std::multiset<std::string>{"0", "1", "2"}));
    EXPECT_EQ(parent_in_tree(view, "newcomer", request, "1")->zone(), "1");
    EXPECT_EQ(parent_in_tree(view, "newcomer", request, "new zone"), nullptr);
  }
}

}  // namespace
}  // namespace kestrel::snapshot
