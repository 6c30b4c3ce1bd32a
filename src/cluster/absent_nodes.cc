#include "cluster/absent_nodes.h"

namespace kestrel::cluster {

void AbsentNodes::follow(const ClusterView& last, const ClusterView& next) {
  if (next.servable_snapshot() > last.servable_snapshot()) {
    for (auto& [name, absence] : by_name_) ++absence.snapshots;
    std::erase_if(by_name_, [](const auto& entry) { return entry.second.snapshots > kRememberedForSnapshots; });
  }
  if (next.layout_hash() == last.layout_hash()) return;

  // Both lists are ordered by name.
  auto live = next.nodes().begin();
  for (const pb::Node& node : last.nodes()) {
    while (live != next.nodes().end() && live->name() < node.name()) ++live;
    const bool stays = live != next.nodes().end() && live->name() == node.name();
    if (!stays && !node.draining()) by_name_.try_emplace(node.name(), Absence{node.role(), node.url()});
  }
  for (const pb::Node& node : next.layout().silent())
    by_name_.try_emplace(node.name(), Absence{node.role(), node.url()});
  for (const std::string& name : next.layout().drained()) by_name_.erase(name);
  std::erase_if(by_name_, [&](const auto& entry) { return next.find(entry.first) != nullptr; });
}

std::vector<std::string> AbsentNodes::urls_of(pb::Role role) const {
  std::vector<std::string> urls;
  for (const auto& [name, absence] : by_name_) {
    if (absence.role == role) urls.push_back(absence.url);
  }
  return urls;
}

}  // namespace kestrel::cluster
