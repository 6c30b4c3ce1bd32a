#include "map/barrier_planner.h"

#include <queue>
#include <set>
#include <unordered_map>

#include "map/strong_components.h"

namespace kestrel::map {
namespace {

using Access = BarrierPlanner::Access;

// A group of streets that is cut off whole and is this large counts as a network of its own, like a town beyond a
// closed bridge. Trips within it go on, and nobody is let out of it.
constexpr uint32_t kOwnNetworkSegments = 1000;

// Neighbouring regions must agree on a way out that crosses their border, so each looks this many turns beyond it.
constexpr int kFringeTurns = 16;

std::vector<SegmentId> fringe_of(const Map& map, RegionId region) {
  std::set<SegmentId> fringe;
  std::vector<SegmentId> reached{map.exits(region).begin(), map.exits(region).end()};
  for (int turns = 0; turns < kFringeTurns; ++turns) {
    for (const SegmentId from : std::exchange(reached, {})) {
      for (const Turn& turn : map.turns(from)) {
        if (!map.region(region).segments.contains(turn.to) && fringe.insert(turn.to).second) reached.push_back(turn.to);
      }
    }
  }
  return {fringe.begin(), fringe.end()};
}

// Numbers a region's segments and then its fringe. All other segments have the number size().
struct Area {
  size_t size() const { return own.size() + fringe.size(); }
  SegmentId operator[](size_t index) const { return index < own.size() ? own[index] : fringe[index - own.size()]; }
  size_t index_of(SegmentId id) const {
    if (own.contains(id)) return own.index_of(id);
    const auto found = std::ranges::lower_bound(fringe, id);
    return found != fringe.end() && *found == id ? own.size() + (found - fringe.begin()) : size();
  }

  IdRange<SegmentId> own;
  std::span<const SegmentId> fringe;
};

// The turns of an area that are allowed. The last vertex stands for the rest of the map.
class AreaGraph {
 public:
  AreaGraph(const Map& map, RegionId region, const Area& area, const auto& is_open, const auto& is_allowed)
      : outside_(area.size()) {
    const auto add_turns = [&](SegmentId from) {
      if (!is_open(from)) return;
      for (const Turn& turn : map.turns(from)) {
        if (is_allowed(TurnKey{turn.to, from})) network_.turns.push_back({SegmentId{area.index_of(turn.to)}});
      }
    };
    for (size_t index = 0; index < area.size(); ++index) {
      network_.first_turn.push_back(network_.turns.size());
      add_turns(area[index]);
    }
    network_.first_turn.push_back(network_.turns.size());
    for (const SegmentId id : map.entries(region)) add_turns(id);
    network_.first_turn.push_back(network_.turns.size());
  }

  // The main network is the rest of the map, the largest strong component, and any other that is large.
  Access access() const {
    const StrongComponents parts = strong_components(network_, [](SegmentId) { return true; });
    const uint32_t enough = std::min(kOwnNetworkSegments, std::ranges::max(parts.sizes));
    std::vector<bool> leaves(parts.sizes.size());
    for (size_t part = 0; part < leaves.size(); ++part) leaves[part] = parts.sizes[part] >= std::max(enough, 2U);
    leaves[parts.of[outside_]] = true;
    std::vector<bool> is_reached = leaves;

    std::vector<std::pair<uint32_t, uint32_t>> links;
    for (const SegmentId from : parts.of.ids()) {
      for (uint32_t turn = network_.first_turn[from.value]; turn < network_.first_turn[from.value + 1]; ++turn) {
        if (const uint32_t to = parts.of[network_.turns[turn].to]; to != parts.of[from])
          links.emplace_back(parts.of[from], to);
      }
    }
    std::ranges::sort(links);
    for (const auto& [from, to] : links) leaves[from] = leaves[from] || leaves[to];
    std::ranges::reverse(links);
    for (const auto& [from, to] : links) is_reached[to] = is_reached[to] || is_reached[from];

    Access access;
    for (const uint32_t part : parts.of) {
      access.leaves.push_back(leaves[part]);
      access.is_reached.push_back(is_reached[part]);
    }
    return access;
  }

 private:
  SegmentId outside_;
  RoadNetwork network_{.first_turn = {}};
};

class Plan {
 public:
  Plan(const Map& map, RegionId region, const Area& area, const Access& usual, std::span<const SegmentId> closed,
       std::span<const TurnKey> ruled_out)
      : map_(map),
        region_(region),
        segments_(map.region(region).segments),
        area_(area),
        usual_(usual),
        closed_(closed),
        ruled_out_(ruled_out),
        touched_(segments_.size()) {
    for (const SegmentId id : closed) touch(id);
    for (const TurnKey turn : ruled_out) touch(turn.to);
  }

  Barriers make() && {
    now_ = access([&](TurnKey turn) { return is_lawful(turn); });
    list_stuck();
    find_ways_out();
    Barriers barriers;
    list_banned(barriers);
    for (const auto& [id, way] : stuck_) {
      const uint64_t units = std::min<uint64_t>(way.length_cm / Barriers::Stuck::kUnitCm, UINT8_MAX);
      if (segments_.contains(id)) barriers.stuck.push_back({id, static_cast<uint8_t>(units)});
    }
    std::ranges::sort(barriers.stuck, {}, &Barriers::Stuck::segment);
    list_cut_off(barriers);
    return barriers;
  }

 private:
  struct WayOut {
    uint64_t length_cm = UINT64_MAX;
    SegmentId next;
  };

  void touch(SegmentId id) {
    if (segments_.contains(id)) touched_[segments_.index_of(id)] = true;
  }
  bool is_untouched(SegmentId id) const { return segments_.contains(id) && !touched_[segments_.index_of(id)]; }
  bool is_closed(SegmentId id) const { return !is_untouched(id) && std::ranges::binary_search(closed_, id); }
  bool is_stuck(SegmentId id) const { return !is_untouched(id) && stuck_.contains(id); }
  bool is_lawful(TurnKey turn) const {
    return is_untouched(turn.to) || !(is_closed(turn.to) || std::ranges::binary_search(ruled_out_, turn));
  }
  bool leaves(const Access& access, SegmentId id) const { return access.leaves[area_.index_of(id)]; }
  Access access(const auto& is_allowed) const {
    return AreaGraph{map_, region_, area_, [&](SegmentId id) { return !is_closed(id); }, is_allowed}.access();
  }

  // No trip starts on a copy, and a rule may well mean a copy to lead nowhere, so a copy follows its original.
  void list_stuck() {
    for (const SegmentId id : closed_) stuck_[id];
    const auto is_trapped = [&](SegmentId id) { return leaves(usual_, id) && !leaves(now_, id); };
    for (size_t index = 0; index < area_.size(); ++index) {
      const SegmentId id = area_[index];
      if (!is_trapped(id) || !is_trapped(map_.original_of(id))) continue;
      stuck_[id];
      touch(id);
    }
  }

  // Dijkstra's search, backwards from open ground. A turn against a timed rule is the last resort.
  void find_ways_out() {
    constexpr uint64_t kUnlawfulCm = 100'000;
    const auto penalty_cm = [&](TurnKey turn) {
      return std::ranges::binary_search(ruled_out_, turn) ? kUnlawfulCm : 0;
    };
    using Label = std::pair<uint64_t, SegmentId>;
    std::priority_queue<Label, std::vector<Label>, std::greater<>> queue;
    const auto offer = [&](TurnKey turn, uint64_t length_cm) {
      WayOut& way = stuck_.at(turn.from);
      length_cm += penalty_cm(turn);
      if (std::pair{length_cm, turn.to} >= std::pair{way.length_cm, way.next}) return;
      way = {length_cm, turn.to};
      queue.emplace(length_cm, turn.from);
    };
    std::vector<TurnKey> among_stuck;
    for (const auto& [from, way] : stuck_) {
      for (const Turn& turn : map_.turns(from)) {
        if (is_stuck(turn.to)) {
          among_stuck.push_back({turn.to, from});
        } else if (leaves(now_, turn.to) || !leaves(usual_, from)) {
          offer({turn.to, from}, 0);
        }
      }
    }
    std::ranges::sort(among_stuck);
    while (!queue.empty()) {
      const auto [length_cm, id] = queue.top();
      queue.pop();
      if (length_cm > stuck_.at(id).length_cm) continue;
      for (const TurnKey turn : std::ranges::equal_range(among_stuck, id, {}, &TurnKey::to)) {
        offer(turn, length_cm + map_.segment(id).length_cm);
      }
    }
  }

  bool is_allowed(TurnKey turn) const {
    if (is_lawful(turn) && !is_stuck(turn.to)) return true;
    return is_stuck(turn.from) && stuck_.at(turn.from).next == turn.to;
  }

  void list_banned(Barriers& barriers) const {
    const auto add_from = [&](SegmentId from) {
      for (const Turn& turn : map_.turns(from)) {
        if (segments_.contains(turn.to) && !is_allowed({turn.to, from})) barriers.banned.push_back({turn.to, from});
      }
    };
    for (const SegmentId id : segments_) add_from(id);
    for (const SegmentId id : map_.entries(region_)) add_from(id);
    std::ranges::sort(barriers.banned);
  }

  void list_cut_off(Barriers& barriers) const {
    const Access last = access([&](TurnKey turn) { return is_lawful(turn) && !is_stuck(turn.to); });
    for (size_t first = 0, end = 0; first < segments_.size(); first = end) {
      bool was_reached = false, is_reached = false;
      do {
        was_reached |= usual_.is_reached[end];
        is_reached |= last.is_reached[end];
      } while (++end < segments_.size() && map_.segment(segments_[end]).has(Segment::kCopy));
      if (!is_reached && (was_reached || is_stuck(segments_[first]))) barriers.cut_off.push_back(segments_[first]);
    }
  }

  const Map& map_;
  const RegionId region_;
  const IdRange<SegmentId> segments_;
  const Area area_;
  const Access& usual_;
  const std::span<const SegmentId> closed_;
  const std::span<const TurnKey> ruled_out_;
  // The few segments for which the lists above and below need a look.
  std::vector<bool> touched_;
  Access now_;
  std::unordered_map<SegmentId, WayOut> stuck_;
};

}  // namespace

Barriers BarrierPlanner::plan(std::span<const SegmentId> closed, std::span<const TurnKey> ruled_out) {
  const auto always = [](auto) { return true; };
  if (!usual_) fringe_ = fringe_of(map_, region_);
  const Area area{map_.region(region_).segments, fringe_};
  if (!usual_) usual_ = AreaGraph{map_, region_, area, always, always}.access();
  return Plan{map_, region_, area, *usual_, closed, ruled_out}.make();
}

}  // namespace kestrel::map
