#include "cluster/view.h"

#include <algorithm>

namespace kestrel::cluster {
namespace {

bool names_only_its_nodes(const pb::Layout& layout) {
  const auto is_node = [&](NodeIndex index) { return index < static_cast<NodeIndex>(layout.nodes_size()); };
  return std::ranges::all_of(layout.regions(), [&](const pb::RegionPlacement& region) {
    return std::ranges::all_of(region.holders(), is_node) && std::ranges::all_of(region.replicas(), is_node) &&
           (!region.has_owner() || is_node(region.owner()));
  });
}

}  // namespace

Result<ClusterView> ClusterView::from(pb::View wire, const ClusterView& known) {
  ClusterView view;
  if (wire.layout_hash() == known.layout_hash()) {
    view.layout_ = known.layout_;
    view.layout_bytes_ = known.layout_bytes_;
  } else {
    auto layout = std::make_shared<pb::Layout>();
    if (!wire.has_layout() || !layout->ParseFromString(wire.layout()) || !names_only_its_nodes(*layout)) {
      return error(Code::kDataLoss, "the view from {} has no usable layout", wire.controller());
    }
    view.layout_ = std::move(layout);
    view.layout_bytes_ = std::make_shared<std::string>(std::move(*wire.mutable_layout()));
  }
  wire.clear_layout();
  wire.mutable_loads()->resize(view.nodes().size());
  view.head_ = std::move(wire);
  return view;
}

pb::View ClusterView::to_wire(uint64_t known_layout_hash) const {
  pb::View wire = head_;
  if (known_layout_hash != layout_hash()) wire.set_layout(*layout_bytes_);
  return wire;
}

bool ClusterView::is_newer_than(const ClusterView& other) const {
  return std::pair{term(), head_.sequence()} > std::pair{other.term(), other.head_.sequence()};
}

const pb::Node* ClusterView::find(std::string_view name) const {
  const auto found =
      std::partition_point(nodes().begin(), nodes().end(), [&](auto& node) { return node.name() < name; });
  return found != nodes().end() && found->name() == name ? &*found : nullptr;
}

std::vector<std::string> ClusterView::urls_of(pb::Role role) const {
  std::vector<std::string> urls;
  for (const pb::Node& node : nodes()) {
    if (node.role() == role) urls.push_back(node.url());
  }
  return urls;
}

std::span<const NodeIndex> ClusterView::replicas(RegionId region) const {
  const auto& replicas = placement(region).replicas();
  return {replicas.data(), static_cast<size_t>(replicas.size())};
}

const pb::Node* ClusterView::owner(RegionId region) const {
  return placement(region).has_owner() ? &node(placement(region).owner()) : nullptr;
}

std::vector<RegionId> ClusterView::regions_of(std::string_view name) const {
  const pb::Node* wanted = find(name);
  std::vector<RegionId> regions;
  if (wanted == nullptr) return regions;
  const auto is_wanted = [&](NodeIndex index) { return &node(index) == wanted; };
  for (const RegionId region : IdRange<RegionId>{RegionId{0}, RegionId(layout_->regions_size())}) {
    if (owner(region) == wanted || std::ranges::any_of(placement(region).holders(), is_wanted)) {
      regions.push_back(region);
    }
  }
  return regions;
}

const pb::RegionPlacement& ClusterView::placement(RegionId region) const {
  return region.value < static_cast<uint32_t>(layout_->regions_size())
             ? layout_->regions(static_cast<int>(region.value))
             : pb::RegionPlacement::default_instance();
}

}  // namespace kestrel::cluster
