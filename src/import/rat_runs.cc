#include "import/rat_runs.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <unordered_map>

#include "import/large_components.h"
#include "import/through_roads.h"
#include "import/turns.h"
#include "map/connectivity/strong_components.h"

namespace kestrel::import {
namespace {

using map::RoadNetwork;
using map::Segment;
using map::Turn;

// A turn between a zone and a segment outside, in either direction.
struct Gate {
  JunctionId junction;
  SegmentId outside;
  bool inward;
};

bool may_be_through_road(const Segment& segment) { return !is_local(segment) || segment.has(Segment::kAccessRoad); }

map::TurnFilter public_turns(const RoadNetwork& network) {
  return [&](SegmentId from, SegmentId to) { return is_public_turn(network.segments[from], network.segments[to]); };
}

class Zones {
 public:
  // `through_roads` is ascending, and they count as public.
  Zones(const RoadNetwork& network, std::span<const SegmentId> through_roads)
      : network_(network),
        zones_(network.junctions.size()),
        components_(map::strong_components(
            network,
            [&](SegmentId id) {
              return !is_local(network.segments[id]) || std::ranges::binary_search(through_roads, id);
            },
            public_turns(network))) {
    find_inside();
    for (const SegmentId id : network.segments.ids()) {
      if (inside_[id]) zones_.union_set(network.segments[id].tail.value, network.segments[id].head.value);
    }
    for (const auto& [zone, gates] : find_gates()) {
      const uint32_t main = largest_component(gates);
      if (is_shortcut(gates, main)) main_component_[zone] = main;
    }
  }

  bool is_in_shortcut(SegmentId id) {
    return inside_[id] && main_component_.contains(zone_at(network_.segments[id].tail));
  }

  // Whether `outside` is on the main network of the shortcut that holds `inside`.
  bool is_main(SegmentId outside, SegmentId inside) {
    return components_.of[outside] == main_component_.at(zone_at(network_.segments[inside].tail));
  }

  IdVector<SegmentId, Passage> passages() {
    IdVector<SegmentId, Passage> passages;
    for (const SegmentId id : network_.segments.ids()) {
      const Segment& segment = network_.segments[id];
      const bool may_open = is_in_shortcut(id) && may_be_through_road(segment);
      passages.add(may_open ? Passage::kService : inside_[id] != 0 ? Passage::kBarred : Passage::kMain);
    }
    return passages;
  }

 private:
  // A few public streets behind local roads belong to the zone, or a car could turn round in one and count as starting.
  void find_inside() {
    const std::vector<bool> large = large_components(network_, components_, public_turns(network_));
    inside_.reserve(network_.segments.size());
    for (const SegmentId id : network_.segments.ids()) {
      const uint32_t component = components_.of[id];
      inside_.push_back(!network_.segments[id].has(Segment::kDestinationOnly) &&
                        (component == map::StrongComponents::kNone || !large[component]));
    }
  }

  uint32_t zone_at(JunctionId junction) { return zones_.find_set(junction.value); }

  std::unordered_map<uint32_t, std::vector<Gate>> find_gates() {
    std::unordered_map<uint32_t, std::vector<Gate>> gates;
    for (const SegmentId from : network_.segments.ids()) {
      const Segment& segment = network_.segments[from];
      for (const Turn& turn : network_.turns_of(from)) {
        if (inside_[turn.to] == inside_[from] || !is_public_turn(segment, network_.segments[turn.to])) continue;
        const bool inward = inside_[turn.to] != 0;
        gates[zone_at(segment.head)].push_back({segment.head, inward ? from : turn.to, inward});
      }
    }
    return gates;
  }

  uint32_t largest_component(const std::vector<Gate>& gates) const {
    const auto size = [&](const Gate& gate) { return components_.sizes[components_.of[gate.outside]]; };
    return components_.of[std::ranges::max(gates, {}, size).outside];
  }

  // Whether a car could leave `component` at one junction and come back at another.
  bool is_shortcut(std::vector<Gate> gates, uint32_t component) const {
    std::erase_if(gates, [&](const Gate& gate) { return components_.of[gate.outside] != component; });
    const auto differs = [&](auto field) {
      return std::ranges::any_of(gates, [&](const Gate& gate) { return gate.*field != gates.front().*field; });
    };
    return differs(&Gate::junction) && differs(&Gate::inward);
  }

  const RoadNetwork& network_;
  boost::disjoint_sets_with_storage<> zones_;
  // These components are made of the public roads alone. Within one, no trip needs a zone.
  map::StrongComponents components_;
  IdVector<SegmentId, uint8_t> inside_;
  // For each zone that is a shortcut.
  std::unordered_map<uint32_t, uint32_t> main_component_;
};

Zones find_zones(const RoadNetwork& network) {
  Zones zones{network, {}};
  const std::vector<SegmentId> through_roads = find_through_roads(network, zones.passages());
  return through_roads.empty() ? std::move(zones) : Zones{network, through_roads};
}

}  // namespace

void block_rat_runs(RoadNetwork& network, Copies& copies) {
  Zones zones = find_zones(network);
  const IdRange<SegmentId> before = network.segments.ids();
  IdVector<SegmentId, SegmentId> copy_of(before.size());
  SegmentId next_copy = before.last;
  for (const SegmentId id : before) {
    if (zones.is_in_shortcut(id)) copy_of[id] = std::exchange(next_copy, next_copy.next());
  }

  const map::TurnFilter is_public = public_turns(network);
  std::vector<Turn> turns;
  for (const SegmentId id : before) {
    if (!copy_of[id].valid()) continue;
    turns.clear();
    for (const Turn& turn : network.turns_of(id)) {
      if (!is_public(id, turn.to)) {
        turns.push_back(turn);
      } else if (!zones.is_main(turn.to, id) && !zones.is_main(copies.original_of(turn.to), id)) {
        turns.push_back({copy_of[turn.to].valid() ? copy_of[turn.to] : turn.to, turn.cost_ms});
      }
    }
    copies.add_for_zone(id, turns);
  }
  for (const SegmentId id : before) {
    for (Turn& turn : network.turns_of(id)) {
      if (copy_of[turn.to].valid() && is_public(id, turn.to) && zones.is_main(id, turn.to)) turn.to = copy_of[turn.to];
    }
  }
}

}  // namespace kestrel::import
