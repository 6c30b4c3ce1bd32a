#include "snapshot/publishing/level_keeper.h"

#include <algorithm>

namespace kestrel::snapshot {

void LevelKeeper::observe(const cluster::ClusterView& view, Instant now) {
  bool has_query_node = false;
  for (auto& [name, seen] : nodes_) seen.is_live = false;
  for (const cluster::pb::Node& node : view.nodes()) {
    has_query_node |= node.role() == cluster::pb::QUERY;
    nodes_[node.name()] = {.level = node.level(), .at = now, .is_live = true, .is_leaving = node.draining()};
  }
  // A leader of release 0.11.0 tells of silent nodes only here, and not of their levels.
  for (const cluster::pb::Node& node : view.layout().silent()) {
    if (view.level() != 0) nodes_.try_emplace(node.name(), Seen{view.level(), now});
  }
  for (const std::string& name : view.layout().drained()) {
    if (const auto known = nodes_.find(name); known != nodes_.end()) known->second.is_leaving = true;
  }
  // Until then, a manifest that still names the node must not start the wait again.
  std::erase_if(nodes_, [&](const auto& entry) { return now - entry.second.at > 2 * kSilentNodeAwaited; });
  is_view_empty_ = view.nodes().empty();
  find_lowest(now);
  // A node that has just started has never seen those that are cut off.
  if (view.is_from_minority() || !has_query_node) lowest_since_ = now;
}

void LevelKeeper::recall(const pb::Manifest& manifest, Instant now) {
  for (const pb::Manifest::SilentNode& node : manifest.silent()) {
    Seen& seen = nodes_.try_emplace(node.name(), Seen{node.level(), now}).first->second;
    seen.level = std::max(seen.level, node.level());
    seen.is_leaving |= std::ranges::count(manifest.drained(), node.name()) > 0;
  }
  find_lowest(now);
}

void LevelKeeper::write(pb::Manifest& manifest, Instant now) const {
  manifest.clear_silent();
  for (const auto& [name, seen] : nodes_) {
    if (seen.is_live || !seen.is_awaited(now)) continue;
    pb::Manifest::SilentNode& node = *manifest.add_silent();
    node.set_name(name);
    node.set_level(seen.level);
  }
}

void LevelKeeper::find_lowest(Instant now) {
  FeatureLevel lowest = is_view_empty_ ? 0 : kOwnFeatureLevel;
  for (const auto& [name, seen] : nodes_) {
    if (seen.is_live || seen.is_awaited(now)) lowest = std::min(lowest, seen.level);
  }
  if (std::exchange(lowest_, lowest) != lowest) lowest_since_ = now;
}

FeatureLevel LevelKeeper::next(std::optional<FeatureLevel> last, Instant now) const {
  const bool may_rise = !last || now - lowest_since_ >= kSettling;
  return std::max({kLeastLevel, last.value_or(0), may_rise ? lowest_ : 0});
}

}  // namespace kestrel::snapshot
