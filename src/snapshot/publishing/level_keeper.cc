#include "snapshot/publishing/level_keeper.h"

#include <algorithm>

namespace kestrel::snapshot {

void LevelKeeper::observe(const cluster::ClusterView& view, Instant now) {
  FeatureLevel lowest = view.nodes().empty() ? 0 : kOwnFeatureLevel;
  bool has_query_node = false;
  for (const cluster::pb::Node& node : view.nodes()) {
    lowest = std::min(lowest, node.level());
    has_query_node |= node.role() == cluster::pb::QUERY;
    if (node.draining() || node.level() >= kOwnFeatureLevel) {
      awaited_.erase(node.name());
    } else {
      awaited_[node.name()] = {node.level(), now};
    }
  }
  for (const std::string& name : view.layout().drained()) awaited_.erase(name);
  std::erase_if(awaited_, [&](const auto& entry) { return now - entry.second.at > kSilentNodeAwaited; });
  for (const auto& [name, seen] : awaited_) lowest = std::min(lowest, seen.level);
  // A node that has just started has never seen those that are cut off.
  const bool may_lack_nodes = view.is_from_minority() || !has_query_node;
  if (std::exchange(lowest_, lowest) != lowest || may_lack_nodes) lowest_since_ = now;
}

FeatureLevel LevelKeeper::next(std::optional<FeatureLevel> last, Instant now) const {
  const bool may_rise = !last || now - lowest_since_ >= kSettling;
  return std::max({kLeastLevel, last.value_or(0), may_rise ? lowest_ : 0});
}

}  // namespace kestrel::snapshot
