#include "map/main_network.h"

#include <numeric>
#include <set>

#include "map/strong_components.h"

namespace kestrel::map {

std::span<const SegmentId> Predecessors::of(SegmentId id) {
  const RegionId region = map_.region_of(id);
  const auto [entry, is_new] = indexes_.try_emplace(region);
  Index& index = entry->second;
  if (is_new) index = index_of(region);
  const size_t at = map_.region(region).segments.index_of(id);
  return std::span{index.from}.subspan(index.first[at], index.first[at + 1] - index.first[at]);
}

Predecessors::Index Predecessors::index_of(RegionId region) const {
  const IdRange<SegmentId> segments = map_.region(region).segments;
  const auto for_each_turn = [&](auto visit) {
    const auto visit_from = [&](SegmentId from) {
      for (const Turn& turn : map_.turns(from)) {
        if (segments.contains(turn.to)) visit(from, segments.index_of(turn.to));
      }
    };
    for (const SegmentId id : segments) visit_from(id);
    for (const SegmentId id : map_.entries(region)) visit_from(id);
  };
  Index index{.first = std::vector<uint32_t>(segments.size() + 1)};
  for_each_turn([&](SegmentId, size_t to) { ++index.first[to]; });
  std::partial_sum(index.first.begin(), index.first.end(), index.first.begin());
  index.from.resize(index.first.back());
  for_each_turn([&](SegmentId from, size_t to) { index.from[--index.first[to]] = from; });
  return index;
}

Reach::Reach(const Map& map, std::span<const SegmentId> core, Steps steps) : steps_(std::move(steps)), marks_(map) {
  for (const SegmentId id : core) marks_[id] = kJoined;
}

bool Reach::is_joined(SegmentId id) {
  if (marks_[id] != 0) return marks_[id] == kJoined;
  visits_.assign(1, {id});
  marks_[id] = kSeen;
  const std::optional<uint32_t> joined = search();
  for (const Visit& visit : visits_) marks_[visit.segment] = joined ? marks_[visit.segment] & ~kSeen : kApart;
  if (!joined) return false;
  for (uint32_t at = *joined; at != 0; at = visits_[at].parent) marks_[visits_[at].segment] = kJoined;
  marks_[id] = kJoined;
  return true;
}

// Segments that are known to be apart are counted too, or a verdict would depend on the order of the questions.
std::optional<uint32_t> Reach::search() {
  for (uint32_t at = 0; at < visits_.size(); ++at) {
    next_.clear();
    steps_(visits_[at].segment, next_);
    for (const SegmentId id : next_) {
      uint8_t& mark = marks_[id];
      if (mark == kJoined) return at;
      if ((mark & kSeen) == 0) visits_.push_back({id, at});
      mark |= kSeen;
    }
    if (visits_.size() >= kOwnNetworkSegments) return 0;
  }
  return std::nullopt;
}

std::vector<SegmentId> core_of(const Map& map, const std::function<bool(TurnKey)>& is_allowed) {
  constexpr uint32_t kSmallMapSegments = 20 * kOwnNetworkSegments;
  if (map.segments().empty() || map.segments().size() > kSmallMapSegments) return {};
  RoadNetwork network{.first_turn = {0}};
  for (const SegmentId from : map.segments()) {
    for (const Turn& turn : map.turns(from)) {
      if (is_allowed({turn.to, from})) network.turns.push_back(turn);
    }
    network.first_turn.push_back(network.turns.size());
  }
  const StrongComponents parts = strong_components(network, [](SegmentId) { return true; });
  const uint32_t largest = std::max(std::ranges::max(parts.sizes), 2U);
  std::vector<SegmentId> core;
  for (const SegmentId id : map.segments()) {
    if (parts.sizes[parts.of[id]] == largest) core.push_back(id);
  }
  return core;
}

std::vector<RegionId> regions_near(const Map& map, RegionId region) {
  std::set<RegionId> near{region};
  std::vector<RegionId> open{region};
  const auto add = [&](SegmentId id) {
    const RegionId other = map.region_of(id);
    if (near.insert(other).second && map.region(other).segments.size() < kOwnNetworkSegments) open.push_back(other);
  };
  while (!open.empty()) {
    const RegionId from = open.back();
    open.pop_back();
    for (const SegmentId id : map.entries(from)) add(id);
    for (const SegmentId id : map.exits(from)) {
      for (const Turn& turn : map.turns(id)) add(turn.to);
    }
  }
  return {near.begin(), near.end()};
}

}  // namespace kestrel::map
