#include "import/cut_ways.h"

#include <set>

#include <algorithm>

namespace kestrel::import {
namespace {

using map::Segment;
using Nodes = std::span<const NodeIndex>;

// A road is cut beside a booth only if that frees more than this of its toll.
constexpr double kLeastFreedM = 200;

// Calls `visit` with each stretch of the way whose nodes are all in the file. No road is drawn across a gap.
template <typename Visit>
void for_each_stretch(const Extract& extract, const Way& way, Visit visit) {
  const auto found = [&](NodeIndex node) { return extract.nodes[node].found; };
  const Nodes nodes = extract.nodes_of(way);
  for (auto first = nodes.begin(); first != nodes.end();) {
    const auto last = std::find_if_not(first, nodes.end(), found);
    if (last - first >= 2) visit(Nodes{first, last});
    first = std::find_if(last, nodes.end(), found);
  }
}

// Whether a way charges this very vehicle, or frees it of a toll that others pay.
bool says_whether_it_pays(const WayRules& rules) {
  return std::ranges::any_of(rules.directions, [&](const WayRules::Direction& one) {
    return one.has_toll || (one.is_toll_exempt && rules.charges_anybody);
  });
}

class Cutter {
 public:
  explicit Cutter(const Extract& extract) : extract_(extract), junction_at_(extract.nodes.size()) {}

  CutWays run(Report& report) && {
    find_lone_booths();
    add_junctions();
    reserve();
    for (const Way& way : extract_.ways) {
      size_t kept = 0;
      for_each_stretch(extract_, way, [&](Nodes stretch) {
        kept += stretch.size();
        add_roads(way, stretch);
      });
      if (kept == 0) report.skip("ways whose nodes are not in the file", way.id);
      if (kept != 0 && kept != way.node_count) report.skip("ways in part, as some nodes are not in the file", way.id);
    }
    return {std::move(network_), std::move(kinds_), {.ways = extract_.timed_ways, .gates = std::move(timed_gates_)}};
  }

 private:
  enum class Use : uint8_t { kNone, kShape, kJunction };

  void find_lone_booths() {
    for (const NodeIndex node : extract_.nodes.ids()) {
      if (std::ranges::count(extract_.nodes[node].rules.toll, true) > 0) lone_booths_.insert(node);
    }
    for (const Way& way : extract_.ways) {
      const bool is_settled = says_whether_it_pays(way.rules);
      if (!is_settled && !way.rules.charges_anybody) continue;
      for (const NodeIndex node : extract_.nodes_of(way)) {
        if (is_settled || !extract_.nodes[node].rules.states_toll) lone_booths_.erase(node);
      }
    }
  }

  IdVector<NodeIndex, Use> find_uses() const {
    IdVector<NodeIndex, Use> uses(extract_.nodes.size(), Use::kNone);
    for (const Way& way : extract_.ways) {
      for_each_stretch(extract_, way, [&](Nodes stretch) {
        for (const NodeIndex node : stretch) {
          const bool plain = uses[node] == Use::kNone && extract_.nodes[node].rules.kind == NodeRules::Kind::kPlain;
          uses[node] = plain ? Use::kShape : Use::kJunction;
        }
        uses[stretch.front()] = uses[stretch.back()] = Use::kJunction;
      });
    }
    for (const RestrictionRelation& restriction : extract_.restrictions) {
      for (const int64_t id : restriction.via_nodes) {
        const NodeIndex via = extract_.find_node(id);
        if (via.valid() && uses[via] == Use::kShape) uses[via] = Use::kJunction;
      }
    }
    for (const Way& way : extract_.ways)
      for_each_stretch(extract_, way, [&](Nodes stretch) { cut_beside_booths(stretch, uses); });
    return uses;
  }

  // `avoid` bars a segment as a whole.
  void cut_beside_booths(Nodes stretch, IdVector<NodeIndex, Use>& uses) const {
    const auto is_junction = [&](NodeIndex node) { return uses[node] == Use::kJunction; };
    for (auto booth = stretch.begin(); booth != stretch.end(); ++booth) {
      if (!lone_booths_.contains(*booth)) continue;
      if (booth != stretch.begin()) {
        const Nodes before{std::find_if(std::reverse_iterator{booth}, stretch.rend(), is_junction).base() - 1, booth};
        if (extract_.length_m(before) > kLeastFreedM) uses[before.back()] = Use::kJunction;
      }
      if (booth + 1 != stretch.end()) {
        const Nodes after{booth + 1, std::find_if(booth + 1, stretch.end(), is_junction) + 1};
        if (extract_.length_m(after) > kLeastFreedM) uses[after.front()] = Use::kJunction;
      }
    }
  }

  void add_junctions() {
    const IdVector<NodeIndex, Use> uses = find_uses();
    for (const NodeIndex node : uses.ids()) {
      if (uses[node] != Use::kJunction) continue;
      junction_at_[node] = network_.junctions.add(extract_.nodes[node].place);
      kinds_.add(extract_.nodes[node].rules.kind);
      if (kinds_.back() == NodeRules::Kind::kTimedGate)
        timed_gates_[junction_at_[node]] = extract_.timed_gates.at(node);
    }
  }

  // Growing by doubling would waste gigabytes on a large map. Pages that stay untouched cost nothing.
  void reserve() {
    const auto is_junction = [&](NodeIndex node) { return junction_at_[node].valid(); };
    const size_t most_roads = std::ranges::count_if(extract_.way_nodes, is_junction);
    network_.roads.reserve(most_roads);
    network_.segments.reserve(2 * most_roads);
    network_.points.reserve(extract_.way_nodes.size() + most_roads);
    network_.point_nodes.reserve(network_.points.capacity());
  }

  void add_roads(const Way& way, Nodes stretch) {
    size_t first = 0;
    for (size_t last = 1; last < stretch.size(); ++last) {
      if (!junction_at_[stretch[last]].valid()) continue;
      // A node follows itself where its twin across the antimeridian was.
      if (stretch[last] != stretch[last - 1] || last > first + 1)
        add_road(way, stretch.subspan(first, last - first + 1));
      first = last;
    }
  }

  void add_road(const Way& way, Nodes nodes) {
    const RoadId road = network_.roads.add({way.id, static_cast<uint32_t>(network_.points.size()), way.name});
    for (const NodeIndex node : nodes) {
      network_.points.push_back(extract_.nodes[node].place);
      network_.point_nodes.push_back(extract_.node_ids[node]);
    }
    const auto length_cm = static_cast<uint32_t>(std::min(extract_.length_m(nodes) * 100 + 0.5, 4e9));
    for (const size_t direction : {kForward, kBackward}) {
      const WayRules::Direction& rules = way.rules.directions[direction];
      if (!rules.open) continue;
      const bool reversed = direction == kBackward;
      const JunctionId head = junction_at_[reversed ? nodes.front() : nodes.back()];
      const int flags = rules.flags | (kinds_[head] == NodeRules::Kind::kGate ? Segment::kGateAhead : 0) |
                        (reversed ? Segment::kReversed : 0) | (meets_signal(nodes, direction) ? Segment::kSignal : 0);
      const bool pays_at_booth = !rules.has_toll && !rules.is_toll_exempt && add_booths(nodes, direction);
      network_.segments.add(Segment{.tail = junction_at_[reversed ? nodes.back() : nodes.front()],
                                    .head = head,
                                    .road = road,
                                    .length_cm = length_cm,
                                    .flags = static_cast<uint16_t>(flags),
                                    .road_class = way.rules.road_class,
                                    .has_own_lane = rules.has_own_lane,
                                    .has_toll = rules.has_toll || pays_at_booth,
                                    .free_flow = timetabled_speed(way).value_or(rules.free_flow)});
    }
  }

  // A signal or a booth at the tail is behind the car.
  static Nodes ahead_in(Nodes nodes, size_t direction) {
    return nodes.subspan(direction == kForward ? 1 : 0, nodes.size() - 1);
  }

  bool meets_signal(Nodes nodes, size_t direction) const {
    return std::ranges::any_of(ahead_in(nodes, direction),
                               [&](NodeIndex node) { return extract_.nodes[node].rules.signal[direction]; });
  }

  // Of the segment that is added next. Returns whether it has any.
  bool add_booths(Nodes nodes, size_t direction) {
    const size_t before = network_.booths.size();
    for (const NodeIndex& node : ahead_in(nodes, direction)) {
      if (!extract_.nodes[node].rules.toll[direction] || !lone_booths_.contains(node)) continue;
      const size_t at = &node - nodes.data();
      const double gone_m = extract_.length_m(direction == kForward ? nodes.first(at + 1) : nodes.subspan(at));
      const double offset = gone_m > 0 ? std::ceil(gone_m / extract_.length_m(nodes) * map::Position::kEnd) : 1;
      network_.booths.push_back(
          {SegmentId{network_.segments.size()}, static_cast<uint32_t>(std::min<double>(offset, map::Position::kEnd))});
    }
    return network_.booths.size() > before;
  }

  // Unknown for a clipped ferry, whose duration covers more than the file holds.
  std::optional<map::Speed> timetabled_speed(const Way& way) const {
    if (way.rules.duration_s == 0 || !extract_.is_whole(way)) return std::nullopt;
    return map::Speed::from_kmh(extract_.length_m(extract_.nodes_of(way)) / way.rules.duration_s * 3.6);
  }

  const Extract& extract_;
  // Those that lie on no way whose own tags say who pays.
  std::set<NodeIndex> lone_booths_;
  IdVector<NodeIndex, JunctionId> junction_at_;
  map::RoadNetwork network_;
  IdVector<JunctionId, NodeRules::Kind> kinds_;
  std::map<JunctionId, std::string> timed_gates_;
};

}  // namespace

CutWays cut_ways(Extract extract, Report& report) {
  CutWays cut = Cutter{extract}.run(report);
  cut.network.names = std::move(extract.names);
  return cut;
}

}  // namespace kestrel::import
