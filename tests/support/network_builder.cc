#include "support/network_builder.h"

namespace kestrel::test {

using map::Segment;

JunctionId NetworkBuilder::add_junction(Coordinate place, int64_t node) {
  nodes_.add(node != 0 ? node : static_cast<int64_t>(nodes_.size()) + 1);
  return network_.junctions.add(place);
}

IdRange<SegmentId> NetworkBuilder::add_road(JunctionId from, JunctionId to, Flow flow,
                                            const std::vector<Coordinate>& bends) {
  constexpr int64_t kFirstBendNode = 1'000'000'000;
  const auto first_point = static_cast<uint32_t>(network_.points.size());
  const RoadId road = network_.roads.add({static_cast<int64_t>(network_.roads.size()) + 1, first_point});
  double length_m = 0;
  const auto add_point = [&](Coordinate place, int64_t node) {
    if (network_.points.size() > first_point) length_m += distance_m(network_.points.back(), place);
    network_.points.push_back(place);
    network_.point_nodes.push_back(node);
  };
  add_point(network_.junctions[from], nodes_[from]);
  for (const Coordinate bend : bends) add_point(bend, kFirstBendNode + static_cast<int64_t>(network_.points.size()));
  add_point(network_.junctions[to], nodes_[to]);

  const SegmentId first{network_.segments.size()};
  const auto length_cm = static_cast<uint32_t>(std::lround(length_m * 100));
  const map::Speed speed = map::Speed::from_kmh(36);
  if (flow != Flow::kBackward)
    network_.segments.add(Segment{from, to, road, length_cm, 0, map::RoadClass::kResidential, false, false, speed});
  if (flow != Flow::kForward) {
    network_.segments.add(
        Segment{to, from, road, length_cm, Segment::kReversed, map::RoadClass::kResidential, false, false, speed});
  }
  return {first, SegmentId{network_.segments.size()}};
}

void NetworkBuilder::add_copy() {
  Segment copy = network_.segments.back();
  copy.flags |= Segment::kCopy;
  network_.segments.add(copy);
}

map::RoadNetwork NetworkBuilder::finish(const TurnRule& rule) && {
  IdVector<JunctionId, std::vector<SegmentId>> leaving(network_.junctions.size());
  for (const SegmentId id : network_.segments.ids()) leaving[network_.segments[id].tail].push_back(id);
  for (const Segment& from : network_.segments) {
    for (const SegmentId id : leaving[from.head]) {
      const Segment& to = network_.segments[id];
      const std::optional<uint32_t> cost_ms = rule ? rule(from, to) : is_u_turn(from, to) ? 20'000 : 0;
      if (cost_ms) network_.turns.push_back({id, *cost_ms});
    }
    network_.first_turn.push_back(network_.turns.size());
  }
  return std::move(network_);
}

bool is_u_turn(const Segment& from, const Segment& to) {
  return from.road == to.road && from.has(Segment::kReversed) != to.has(Segment::kReversed);
}

}  // namespace kestrel::test
