#include "map/barrier_planner.h"

#include <queue>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "map/main_network.h"

namespace kestrel::map {
namespace {

// Ways out are sought among this many stuck segments beyond the region, which bounds the work for a closed city.
constexpr size_t kMostStuckBeyond = 100'000;
// A larger part of the map is taken for the main network.
constexpr size_t kMostInTrap = 200'000;
// What a turn against a timed rule adds to a way out, so that it is the last resort.
constexpr uint64_t kUnlawfulCm = 100'000;
// A way out of a trap is beside a way in if a car can get from one to the other this quickly without entering.
constexpr uint32_t kBesideMs = 180'000;

class Plan {
 public:
  Plan(const Map& map, RegionId region, std::span<const SegmentId> closed, std::span<const TurnKey> ruled_out)
      : map_(map),
        region_(region),
        segments_(map.region(region).segments),
        ruled_out_(ruled_out),
        marks_(marks_of(map, closed, ruled_out)),
        runs_read_(map.segments().size() / BarrierPlan::kRunSegments + 1),
        predecessors_(map),
        usual_core_(core_of(map, [](TurnKey) { return true; })),
        core_(core_of(map, [this](TurnKey turn) { return is_lawful(turn); })),
        usual_leaving_(map, usual_core_, forward([](TurnKey) { return true; })),
        leaving_(map, core_, forward([this](TurnKey turn) { return !is_closed(turn.from) && is_lawful(turn); })),
        usual_arriving_(map, usual_core_, backward([](TurnKey) { return true; })),
        arriving_(map, core_, backward([this](TurnKey turn) { return is_open(turn) && !is_stuck(turn.from); })) {}

  BarrierPlan make() && {
    if (is_unaffected()) return {{}, std::move(runs_read_)};
    list_stuck();
    find_ways_out();
    let_traps_out();
    Barriers barriers;
    list_banned(barriers);
    for (const auto& [id, way] : stuck_) {
      const uint64_t units = std::min<uint64_t>(way.length_cm / Barriers::Stuck::kUnitCm, UINT8_MAX);
      if (segments_.contains(id)) barriers.stuck.push_back({id, static_cast<uint8_t>(units)});
    }
    std::ranges::sort(barriers.stuck, {}, &Barriers::Stuck::segment);
    list_cut_off(barriers);
    return {std::move(barriers), std::move(runs_read_)};
  }

 private:
  enum Mark : uint8_t { kClosed = 1, kEndsRuledTurn = 2, kJudged = 4 };
  struct Part {
    std::vector<SegmentId> segments;
    std::unordered_set<SegmentId> members;
    // No open turn leads out of it.
    bool is_whole = false;
  };
  struct WayOut {
    uint64_t length_cm = UINT64_MAX;
    SegmentId next;
  };

  static SegmentMarks marks_of(const Map& map, std::span<const SegmentId> closed, std::span<const TurnKey> ruled_out) {
    SegmentMarks marks{map};
    for (const SegmentId id : closed) marks[id] |= kClosed;
    for (const TurnKey turn : ruled_out) marks[turn.to] |= kEndsRuledTurn;
    return marks;
  }

  template <typename Passes>
  Reach::Steps forward(Passes passes) {
    return [this, passes](SegmentId from, std::vector<SegmentId>& next) {
      for (const Turn& turn : map_.turns(from)) {
        if (passes({turn.to, from})) next.push_back(turn.to);
      }
    };
  }
  template <typename Passes>
  Reach::Steps backward(Passes passes) {
    return [this, passes](SegmentId to, std::vector<SegmentId>& next) {
      for (const SegmentId from : predecessors_.of(to)) {
        if (passes({to, from})) next.push_back(from);
      }
    };
  }

  bool has(SegmentId id, Mark mark) {
    runs_read_[id.value / BarrierPlan::kRunSegments] = true;
    return (marks_[id] & mark) != 0;
  }
  bool is_closed(SegmentId id) { return has(id, kClosed); }
  bool is_ruled_out(TurnKey turn) {
    return has(turn.to, kEndsRuledTurn) && std::ranges::binary_search(ruled_out_, turn);
  }
  bool is_lawful(TurnKey turn) { return !is_closed(turn.to) && !is_ruled_out(turn); }
  bool is_trapped(SegmentId id) { return !leaving_.is_joined(id) && usual_leaving_.is_joined(id); }
  // No trip starts on a copy, and a rule may well mean a copy to lead nowhere. So a copy follows its original, unless a
  // way out may need it.
  bool is_stuck(SegmentId id) {
    if (is_closed(id)) return true;
    const auto trapped = [&](SegmentId other) { return is_trapped(other); };
    return trapped(id) && (trapped(map_.original_of(id)) || std::ranges::any_of(predecessors_.of(id), trapped));
  }
  bool is_open(TurnKey turn) { return is_lawful(turn) && !is_stuck(turn.to); }

  // Nothing is barred inside the region, and cars come to its border and go from it as they usually do.
  bool is_unaffected() {
    const auto is_barred = [&](SegmentId id) { return is_closed(id) || has(id, kEndsRuledTurn); };
    const auto is_left = [&](SegmentId id) { return !is_closed(id) && !is_trapped(id); };
    const auto is_reached = [&](SegmentId id) { return arriving_.is_joined(id) || !usual_arriving_.is_joined(id); };
    for (const SegmentId id : segments_) {
      if (is_barred(id)) return false;
    }
    return std::ranges::all_of(map_.exits(region_), is_left) && std::ranges::all_of(map_.entries(region_), is_left) &&
           std::ranges::all_of(map_.entries(region_), is_reached);
  }

  // Those in the region and at its entries, then those beyond it that their ways out may take, and then those by which
  // a trap's way out may come.
  void list_stuck() {
    std::vector<SegmentId> found;
    const auto add = [&](SegmentId id) {
      if (is_stuck(id) && stuck_.try_emplace(id).second) found.push_back(id);
    };
    for (const SegmentId id : segments_) add(id);
    for (const SegmentId id : map_.entries(region_)) add(id);
    const size_t most = found.size() + kMostStuckBeyond;
    for (const bool goes_back : {false, true}) {
      for (size_t at = 0; at < found.size() && found.size() < most; ++at) {
        for (const Turn& turn : map_.turns(found[at])) add(turn.to);
        if (goes_back) std::ranges::for_each(predecessors_.of(found[at]), add);
      }
    }
  }

  // Dijkstra's search, backwards from open ground.
  void find_ways_out() {
    using Label = std::pair<uint64_t, SegmentId>;
    std::priority_queue<Label, std::vector<Label>, std::greater<>> queue;
    const auto offer = [&](TurnKey turn, uint64_t length_cm) {
      WayOut& way = stuck_.at(turn.from);
      length_cm += is_ruled_out(turn) ? kUnlawfulCm : 0;
      if (std::pair{length_cm, turn.to} >= std::pair{way.length_cm, way.next}) return;
      way = {length_cm, turn.to};
      queue.emplace(length_cm, turn.from);
    };
    std::vector<TurnKey> among_stuck;
    for (const auto& [from, way] : stuck_) {
      for (const Turn& turn : map_.turns(from)) {
        if (is_stuck(turn.to)) {
          among_stuck.push_back({turn.to, from});
        } else if (leaving_.is_joined(turn.to) || !usual_leaving_.is_joined(from)) {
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
        // A way out may end in a dead end only for a road that never led anywhere else.
        if (usual_leaving_.is_joined(id) || !usual_leaving_.is_joined(turn.from)) {
          offer(turn, length_cm + map_.segment(id).length_cm);
        }
      }
    }
  }

  // A trap is a network of its own that cars can enter but not leave. It has a barred turn at its edge.
  void let_traps_out() {
    std::vector<SegmentId> edges;
    for (const TurnKey turn : ruled_out_) {
      if (segments_.contains(turn.to)) edges.push_back(turn.from);
    }
    for (const auto& [id, way] : stuck_) std::ranges::copy(predecessors_.of(id), std::back_inserter(edges));
    std::ranges::sort(edges);
    for (const SegmentId edge : edges) {
      if (is_stuck(edge)) continue;
      // Whatever leads to an edge that has been judged needs no way out of its own.
      Part part = spread_from(edge, kMostInTrap, [this](SegmentId id) { return (marks_[id] & kJudged) != 0; });
      marks_[edge] |= kJudged;
      if (part.is_whole && part.segments.size() >= kOwnNetworkSegments) let_out(std::move(part));
    }
  }

  // Along open turns, until it has over `most` segments, or meets one at which it `stops`.
  Part spread_from(SegmentId start, size_t most, const std::function<bool(SegmentId)>& stops) {
    Part part{{start}, {start}};
    for (size_t at = 0; at < part.segments.size(); ++at) {
      const SegmentId from = part.segments[at];
      if (part.segments.size() > most || stops(from)) return part;
      for (const Turn& turn : map_.turns(from)) {
        if (is_open({turn.to, from}) && part.members.insert(turn.to).second) part.segments.push_back(turn.to);
      }
    }
    part.is_whole = true;
    return part;
  }

  // Takes in the roads that lead only to the trap. Returns those where cars from the main network can last avoid it.
  std::set<SegmentId> widen_to_approaches(Part& trap) {
    Reach avoiding{map_, {}, forward([&](TurnKey turn) { return is_open(turn) && !trap.members.contains(turn.to); })};
    std::set<SegmentId> approaches;
    for (size_t at = 0; at < trap.segments.size(); ++at) {
      const SegmentId to = trap.segments[at];
      for (const SegmentId from : predecessors_.of(to)) {
        if (trap.members.contains(from) || is_stuck(from) || !is_open({to, from})) continue;
        if (!avoiding.is_joined(from)) {
          trap.members.insert(from);
          trap.segments.push_back(from);
        } else if (arriving_.is_joined(from)) {
          approaches.insert(from);
        }
      }
    }
    return approaches;
  }

  // Allows the shortest way from a trap to a larger network that is of no use to through traffic, if there is one.
  void let_out(Part trap) {
    const std::set<SegmentId> approaches = widen_to_approaches(trap);
    if (approaches.empty()) return;
    using Label = std::pair<uint64_t, TurnKey>;
    std::priority_queue<Label, std::vector<Label>, std::greater<>> queue;
    std::unordered_map<SegmentId, SegmentId> came_from;
    const auto offer_turns = [&](SegmentId from, uint64_t length_cm) {
      for (const Turn& turn : map_.turns(from)) {
        const TurnKey key{turn.to, from};
        if (!trap.members.contains(turn.to)) queue.emplace(length_cm + (is_ruled_out(key) ? kUnlawfulCm : 0), key);
      }
    };
    for (const SegmentId id : trap.segments) offer_turns(id, 0);
    // The far side leads into the trap too, so it is the larger if it reaches twice as much.
    const size_t larger = 2 * trap.segments.size();
    std::unordered_set<SegmentId> in_smaller;
    while (!queue.empty()) {
      const auto [length_cm, turn] = queue.top();
      queue.pop();
      if (in_smaller.contains(turn.to) || !came_from.emplace(turn.to, turn.from).second) continue;
      if (is_stuck(turn.to)) {
        offer_turns(turn.to, length_cm + map_.segment(turn.to).length_cm);
        continue;
      }
      std::vector<TurnKey> added;
      SegmentId first = turn.to;
      for (SegmentId id = turn.to; came_from.contains(id); id = came_from[id]) {
        if (let_out_.insert({id, came_from[id]}).second) added.push_back({id, came_from[id]});
        first = id;
      }
      if (is_beside_all(approaches, landings_from(first, trap))) {
        Part beyond = spread_from(turn.to, larger, [](SegmentId) { return false; });
        if (!beyond.is_whole) return;
        in_smaller.merge(beyond.members);
      }
      for (const TurnKey unwanted : added) let_out_.erase(unwanted);
    }
  }

  // The open segments outside a trap at which a car may come out, once it is on `first`.
  std::vector<SegmentId> landings_from(SegmentId first, const Part& trap) {
    std::vector<SegmentId> reached{first}, landings;
    std::unordered_set<SegmentId> seen{first};
    for (size_t at = 0; at < reached.size(); ++at) {
      const SegmentId from = reached[at];
      if (!is_stuck(from)) {
        if (!trap.members.contains(from)) landings.push_back(from);
        continue;
      }
      for (const Turn& turn : map_.turns(from)) {
        if (is_allowed({turn.to, from}) && seen.insert(turn.to).second) reached.push_back(turn.to);
      }
    }
    return landings;
  }

  // Whether open roads lead soon from every approach to every landing, and no later than the way through the trap.
  bool is_beside_all(const std::set<SegmentId>& approaches, std::span<const SegmentId> landings) {
    return std::ranges::all_of(approaches, [&](SegmentId approach) {
      const auto round = times_from(approach, [this](TurnKey turn) { return is_open(turn); });
      if (!std::ranges::all_of(landings, [&](SegmentId id) { return round.contains(id); })) return false;
      const auto any = times_from(approach, [this](TurnKey turn) { return is_allowed(turn); });
      return std::ranges::all_of(landings, [&](SegmentId id) { return any.at(id) == round.at(id); });
    });
  }

  // At free flow, from the head of `start` to the tail of each segment within kBesideMs.
  std::unordered_map<SegmentId, uint32_t> times_from(SegmentId start, const std::function<bool(TurnKey)>& passes) {
    using Label = std::pair<uint32_t, SegmentId>;
    std::priority_queue<Label, std::vector<Label>, std::greater<>> queue;
    const auto offer_turns = [&](SegmentId from, uint32_t ms) {
      for (const Turn& turn : map_.turns(from)) {
        if (ms + turn.cost_ms <= kBesideMs && passes({turn.to, from})) queue.emplace(ms + turn.cost_ms, turn.to);
      }
    };
    std::unordered_map<SegmentId, uint32_t> times;
    for (offer_turns(start, 0); !queue.empty();) {
      const auto [ms, id] = queue.top();
      queue.pop();
      const Segment& segment = map_.segment(id);
      const Weight weight = weight_of(segment.length_cm, segment.free_flow, segment.free_flow);
      if (times.emplace(id, ms).second) offer_turns(id, ms + weight.ms());
    }
    return times;
  }

  bool is_allowed(TurnKey turn) {
    if (is_open(turn) || let_out_.contains(turn)) return true;
    const auto stuck = stuck_.find(turn.from);
    return stuck != stuck_.end() && stuck->second.next == turn.to;
  }

  void list_banned(Barriers& barriers) {
    const auto add_from = [&](SegmentId from) {
      for (const Turn& turn : map_.turns(from)) {
        if (segments_.contains(turn.to) && !is_allowed({turn.to, from})) barriers.banned.push_back({turn.to, from});
      }
    };
    for (const SegmentId id : segments_) add_from(id);
    for (const SegmentId id : map_.entries(region_)) add_from(id);
    std::ranges::sort(barriers.banned);
  }

  void list_cut_off(Barriers& barriers) {
    for (size_t first = 0, end = 0; first < segments_.size(); first = end) {
      end = first + 1;
      while (end < segments_.size() && map_.segment(segments_[end]).has(Segment::kCopy)) ++end;
      const auto is_reached = [&](Reach& arriving) {
        for (size_t at = first; at < end; ++at) {
          if (arriving.is_joined(segments_[at])) return true;
        }
        return false;
      };
      if (!is_reached(arriving_) && (is_stuck(segments_[first]) || is_reached(usual_arriving_))) {
        barriers.cut_off.push_back(segments_[first]);
      }
    }
  }

  const Map& map_;
  const RegionId region_;
  const IdRange<SegmentId> segments_;
  const std::span<const TurnKey> ruled_out_;
  SegmentMarks marks_;
  std::vector<bool> runs_read_;
  Predecessors predecessors_;
  // What is usual holds with nothing closed.
  const std::vector<SegmentId> usual_core_;
  const std::vector<SegmentId> core_;
  Reach usual_leaving_;
  Reach leaving_;
  Reach usual_arriving_;
  Reach arriving_;
  std::unordered_map<SegmentId, WayOut> stuck_;
  std::set<TurnKey> let_out_;
};

}  // namespace

BarrierPlan plan_barriers(const Map& map, RegionId region, std::span<const SegmentId> closed,
                          std::span<const TurnKey> ruled_out) {
  return Plan{map, region, closed, ruled_out}.make();
}

}  // namespace kestrel::map
