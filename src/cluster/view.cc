#include "cluster/view.h"

#include <algorithm>

namespace kestrel::cluster {
namespace {

bool names_only_its_nodes(const pb::Layout& layout) {
  const auto is_node = [&](NodeIndex index) { return index < static_cast<NodeIndex>(layout.nodes_size()); };
  const auto is_sound = [&](const pb::RegionPlacement& region) {
    return std::ranges::all_of(region.holders(), is_node) && std::ranges::all_of(region.replicas(), is_node) &&
           (!region.has_owner() || is_node(region.owner())) && (!region.has_follower() || is_node(region.follower()));
  };
  return std::ranges::all_of(layout.regions(), is_sound) &&
         std::ranges::all_of(layout.other_maps(),
                             [&](const pb::OtherMap& other) { return std::ranges::all_of(other.regions(), is_sound); });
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

std::vector<std::string> ClusterView::urls_in(std::string_view zone, pb::Role role) const {
  std::vector<std::string> urls;
  for (const pb::Node& node : nodes()) {
    if (node.role() == role && is_near(node, zone)) urls.push_back(node.url());
  }
  return urls;
}

std::vector<std::string> ClusterView::placed_maps() const {
  if (empty()) return {};
  std::vector<std::string> ids{layout_->map()};
  for (const pb::OtherMap& other : layout_->other_maps()) ids.push_back(other.map());
  return ids;
}

bool ClusterView::is_ready_for(MapKey map) const {
  return std::ranges::any_of(layout_->other_maps(), [&](const pb::OtherMap& other) {
    return other.ready() && key_of_map(other.map()) == map;
  });
}

std::span<const NodeIndex> ClusterView::replicas(RegionId region, MapKey map) const {
  const auto& replicas = placement(region, map).replicas();
  return {replicas.data(), static_cast<size_t>(replicas.size())};
}

bool ClusterView::is_replica(std::string_view name, RegionId region) const {
  return std::ranges::any_of(replicas(region), [&](NodeIndex index) { return node(index).name() == name; });
}

const pb::Node* ClusterView::owner(RegionId region, MapKey map) const {
  const pb::RegionPlacement& placed = placement(region, map);
  return placed.has_owner() ? &node(placed.owner()) : nullptr;
}

const pb::Node* ClusterView::follower(RegionId region, MapKey map) const {
  const pb::RegionPlacement& placed = placement(region, map);
  return placed.has_follower() ? &node(placed.follower()) : nullptr;
}

const pb::Node* ClusterView::stand_in(RegionId region, MapKey map) const {
  const pb::RegionPlacement& placed = placement(region, map);
  return placed.has_stand_in() && std::cmp_less(placed.stand_in(), nodes().size()) ? &node(placed.stand_in()) : nullptr;
}

std::vector<RegionId> ClusterView::regions_of(std::string_view name, MapKey map) const {
  const pb::Node* wanted = find(name);
  std::vector<RegionId> regions;
  if (wanted == nullptr) return regions;
  const auto is_wanted = [&](NodeIndex index) { return &node(index) == wanted; };
  for (const RegionId region : IdRange<RegionId>{RegionId{0}, RegionId{region_count(map)}}) {
    const pb::RegionPlacement& placed = placement(region, map);
    if ((placed.has_owner() && is_wanted(placed.owner())) || std::ranges::any_of(placed.holders(), is_wanted)) {
      regions.push_back(region);
    }
  }
  return regions;
}

const ClusterView::Regions* ClusterView::regions(MapKey map) const {
  if (!map.valid() || map == key_of_map(layout_->map())) return &layout_->regions();
  for (const pb::OtherMap& other : layout_->other_maps()) {
    if (map == key_of_map(other.map())) return &other.regions();
  }
  return nullptr;
}

const pb::RegionPlacement& ClusterView::placement(RegionId region, MapKey map) const {
  const Regions* all = regions(map);
  return all != nullptr && region.value < static_cast<uint32_t>(all->size()) ? all->Get(static_cast<int>(region.value))
                                                                             : pb::RegionPlacement::default_instance();
}

}  // namespace kestrel::cluster
