#include "import/cut_ways.h"

#include <algorithm>
#include <set>

#include "map/booth.h"
#include "map/lines.h"

namespace kestrel::import {
namespace {

using map::Segment;
using Nodes = std::span<const NodeIndex>;

// One of the points of a stretch of a way.
struct LinePoint {
  Coordinate place;
  int64_t osm_node = 0;
  // Invalid where the road goes on.
  JunctionId junction;
  std::array<bool, 2> signal{};
  // The directions of this way that pay at a booth here.
  std::array<bool, 2> toll{};
};
using Line = std::span<const LinePoint>;

double length_of(Line line) {
  double length_m = 0;
  for (size_t i = 1; i < line.size(); ++i) length_m += distance_m(line[i - 1].place, line[i].place);
  return length_m;
}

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
    return uses;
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
    draw_line(way, stretch);
    cut_round_booths();
    size_t first = 0;
    for (size_t last = 1; last < line_.size(); ++last) {
      if (!line_[last].junction.valid()) continue;
      // A junction follows itself where its twin across the antimeridian was.
      if (line_[last].junction != line_[last - 1].junction) add_road(way, Line{line_}.subspan(first, last - first + 1));
      first = last;
    }
  }

  void draw_line(const Way& way, Nodes stretch) {
    line_.clear();
    for (const NodeIndex id : stretch) {
      const Node& node = extract_.nodes[id];
      LinePoint& point = line_.emplace_back(node.place, extract_.node_ids[id], junction_at_[id], node.rules.signal);
      for (const size_t direction : {kForward, kBackward}) {
        const WayRules::Direction& rules = way.rules.directions[direction];
        point.toll[direction] = node.rules.toll[direction] && rules.open && !rules.has_toll && !rules.is_toll_exempt &&
                                lone_booths_.contains(id);
      }
    }
  }

  // `avoid` bars a segment as a whole, so a booth gets a short road of its own, and the roads up to it stay free. Where
  // a booth is a junction, only the roads that arrive at it pay.
  void cut_round_booths() {
    for (size_t at = 0; at < line_.size(); ++at) {
      const LinePoint booth = line_[at];
      const bool is_within_road = !booth.junction.valid() && (booth.toll[kForward] || booth.toll[kBackward]);
      if (is_within_road || booth.toll[kBackward]) cut_beside(at, 1);
      if ((is_within_road || booth.toll[kForward]) && cut_beside(at, -1)) ++at;
    }
  }

  // Ends a booth's road on one side, unless a junction is so near that this would leave a sliver. Returns whether that
  // took a new point. Such a point repeats the OSM node before it, so that speed files name the rest of that piece by
  // the same two nodes.
  bool cut_beside(size_t booth, ptrdiff_t step) {
    // An OSM node that is up to this much too far serves as it is.
    constexpr double kSlackM = 1;
    auto near = line_.begin() + static_cast<ptrdiff_t>(booth);
    const auto last = step > 0 ? line_.end() - 1 : line_.begin();
    double to_junction_m = 0;
    for (auto at = near; at != last && (at == near || !at->junction.valid()); at += step)
      to_junction_m += distance_m(at->place, at[step].place);
    if (to_junction_m < 2 * map::kBoothReachM) return false;

    for (double left_m = map::kBoothReachM; left_m > 0; near += step) {
      const double apart_m = distance_m(near->place, near[step].place);
      if (apart_m > left_m + kSlackM) {
        const Coordinate place = map::between(near->place, near[step].place, left_m / apart_m);
        line_.insert(step > 0 ? near + 1 : near, {place, near->osm_node, add_plain_junction(place)});
        return true;
      }
      left_m -= apart_m;
    }
    near->junction = add_plain_junction(near->place);
    return false;
  }

  JunctionId add_plain_junction(Coordinate place) {
    kinds_.add(NodeRules::Kind::kPlain);
    return network_.junctions.add(place);
  }

  void add_road(const Way& way, Line line) {
    const RoadId road = network_.roads.add({way.id, static_cast<uint32_t>(network_.points.size()), way.name});
    for (const LinePoint& point : line) {
      network_.points.push_back(point.place);
      network_.point_nodes.push_back(point.osm_node);
    }
    const auto length_cm = static_cast<uint32_t>(std::min(length_of(line) * 100 + 0.5, 4e9));
    for (const size_t direction : {kForward, kBackward}) {
      const WayRules::Direction& rules = way.rules.directions[direction];
      if (!rules.open) continue;
      const bool reversed = direction == kBackward;
      const JunctionId head = (reversed ? line.front() : line.back()).junction;
      const int flags = rules.flags | (kinds_[head] == NodeRules::Kind::kGate ? Segment::kGateAhead : 0) |
                        (reversed ? Segment::kReversed : 0) | (meets_signal(line, direction) ? Segment::kSignal : 0);
      const bool pays_at_booth = add_booths(line, direction);
      network_.segments.add(Segment{.tail = (reversed ? line.back() : line.front()).junction,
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
  static Line ahead_in(Line line, size_t direction) {
    return line.subspan(direction == kForward ? 1 : 0, line.size() - 1);
  }

  static bool meets_signal(Line line, size_t direction) {
    return std::ranges::any_of(ahead_in(line, direction),
                               [&](const LinePoint& point) { return point.signal[direction]; });
  }

  // Of the segment that is added next. Returns whether it has any.
  bool add_booths(Line line, size_t direction) {
    const size_t before = network_.booths.size();
    for (const LinePoint& point : ahead_in(line, direction)) {
      if (!point.toll[direction]) continue;
      const size_t at = &point - line.data();
      const double gone_m = length_of(direction == kForward ? line.first(at + 1) : line.subspan(at));
      const double offset = gone_m > 0 ? std::ceil(gone_m / length_of(line) * map::Position::kEnd) : 1;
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
  // The stretch that is being cut into roads.
  std::vector<LinePoint> line_;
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
