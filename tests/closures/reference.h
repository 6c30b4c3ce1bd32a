// The rules for closed roads, worked out slowly and plainly over the whole map. It shares no code with the planner.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "map/barriers.h"

namespace kestrel::test {

// For each segment, those that are one step from it.
using Graph = std::vector<std::vector<uint32_t>>;
using Flags = std::vector<bool>;

inline Graph reversed(const Graph& graph) {
  Graph back(graph.size());
  for (uint32_t from = 0; from < graph.size(); ++from) {
    for (const uint32_t to : graph[from]) back[to].push_back(from);
  }
  return back;
}

// The seeds, and all that they lead to.
inline Flags flood(const Graph& graph, Flags seeds) {
  std::vector<uint32_t> open;
  for (uint32_t id = 0; id < graph.size(); ++id) {
    if (seeds[id]) open.push_back(id);
  }
  for (size_t at = 0; at < open.size(); ++at) {
    for (const uint32_t to : graph[open[at]]) {
      if (!seeds[to]) open.push_back(to);
      seeds[to] = true;
    }
  }
  return seeds;
}

// Kosaraju's algorithm. Each segment gets the name of its strong component, which is one of its members.
inline std::vector<uint32_t> components_of(const Graph& graph) {
  std::vector<uint32_t> finished;
  Flags seen(graph.size());
  const std::function<void(uint32_t)> visit = [&](uint32_t id) {
    if (seen[id]) return;
    seen[id] = true;
    for (const uint32_t to : graph[id]) visit(to);
    finished.push_back(id);
  };
  for (uint32_t id = 0; id < graph.size(); ++id) visit(id);
  const Graph back = reversed(graph);
  std::vector<uint32_t> name(graph.size(), UINT32_MAX);
  const std::function<void(uint32_t, uint32_t)> give = [&](uint32_t id, uint32_t root) {
    if (name[id] != UINT32_MAX) return;
    name[id] = root;
    for (const uint32_t from : back[id]) give(from, root);
  };
  for (auto id = finished.rbegin(); id != finished.rend(); ++id) give(*id, *id);
  return name;
}

class Reference {
 public:
  // Which `detours` are open depends on the speeds, so it is told. missed_detours.h checks that none is lacking.
  Reference(const map::Map& map, const std::vector<SegmentId>& closed, const std::vector<map::TurnKey>& ruled_out,
            const std::vector<map::TurnKey>& detours = {})
      : map_(map), count_(map.segments().size()), closed_(count_), ruled_out_(ruled_out.begin(), ruled_out.end()) {
    for (const SegmentId id : closed) closed_[id.value] = true;
    const Graph all = graph_of([](uint32_t, uint32_t) { return true; });
    const Graph lawful = graph_of([&](uint32_t from, uint32_t to) { return !closed_[from] && is_lawful(from, to); });
    const Flags usual_networks = find_usual_networks(all);
    usually_leaves_ = flood(reversed(all), usual_networks);
    usually_reached_ = flood(all, usual_networks);
    const Flags networks = find_networks(all, lawful, usual_networks);
    leaves_ = flood(reversed(lawful), networks);
    const auto ways_back = add_zone_ways(lawful);
    const Flags left_before = leaves_;
    add_detours(lawful, detours);
    find_stuck(reversed(all));
    was_stuck_ = where([&](uint32_t id) { return stuck_[id] || leaves_[id] != left_before[id]; });
    std::ranges::copy_if(ways_back, std::inserter(added_, added_.end()),
                         [&](map::TurnKey turn) { return !was_stuck_[turn.from.value] && !was_stuck_[turn.to.value]; });
    find_reached(all, usual_networks, networks);
    find_ways_out();
  }

  bool is_stuck(uint32_t id) const { return stuck_[id]; }
  bool is_lawful(uint32_t from, uint32_t to) const { return !closed_[to] && !is_ruled_out(from, to); }
  bool is_open(uint32_t from, uint32_t to) const { return is_lawful(from, to) && !stuck_[to]; }
  bool leaves(uint32_t id) const { return leaves_[id]; }
  bool is_reached(uint32_t id) const { return reached_[id] && !stuck_[id]; }
  // A public street that a car can get to, with no zone on the way.
  bool is_ordinary(uint32_t id) const { return reached_[id] && !stuck_[id] && !is_zone_copy(id) && !is_zoned(id); }
  bool usually_leaves(uint32_t id) const { return usually_leaves_[id]; }

  // Of the whole map, with no town let out.
  map::Barriers barriers() const {
    map::Barriers barriers{.added = {added_.begin(), added_.end()}};
    std::set<SegmentId> reached, usually_reached;
    for (const SegmentId id : map_.segments()) {
      if (reached_[id.value]) reached.insert(map_.original_of(id));
      if (usually_reached_[id.value]) usually_reached.insert(map_.original_of(id));
    }
    for (const SegmentId id : map_.segments()) {
      const auto [length_cm, turn_ms, next] = ways_[id.value];
      for (const map::Turn& turn : map_.turns(id)) {
        if (!is_open(id.value, turn.to.value) && turn.to.value != next) barriers.banned.push_back({turn.to, id});
      }
      if (stuck_[id.value]) {
        barriers.stuck.push_back(
            {id, next == UINT32_MAX ? map::Barriers::Stuck::kNoWayOut : static_cast<uint32_t>(length_cm / 1000)});
      }
      if (is_original(id.value) && !reached.contains(id) && (was_stuck_[id.value] || usually_reached.contains(id))) {
        barriers.cut_off.push_back(id);
      }
    }
    std::ranges::sort(barriers.banned);
    return barriers;
  }

  // With the turns that are added.
  Graph graph_of(const std::function<bool(uint32_t from, uint32_t to)>& passes) const {
    Graph graph(count_);
    for (const auto [to, from] : added_) graph[from.value].push_back(to.value);
    for (const SegmentId from : map_.segments()) {
      for (const map::Turn& turn : map_.turns(from)) {
        if (passes(from.value, turn.to.value)) graph[from.value].push_back(turn.to.value);
      }
    }
    return graph;
  }

 private:
  static constexpr uint32_t kLarge = 1000;
  using Rank = std::pair<bool, uint32_t>;
  using Way = std::tuple<uint64_t, uint32_t, uint32_t>;

  bool is_original(uint32_t id) const { return !map_.segment(SegmentId{id}).has(map::Segment::kCopy); }
  bool is_ruled_out(uint32_t from, uint32_t to) const { return ruled_out_.contains({SegmentId{to}, SegmentId{from}}); }

  Flags where(const std::function<bool(uint32_t)>& holds) const {
    Flags flags(count_);
    for (uint32_t id = 0; id < count_; ++id) flags[id] = holds(id);
    return flags;
  }

  // For each segment, how many originals its component has.
  std::vector<uint32_t> sizes_in(const Graph& graph) const {
    const std::vector<uint32_t> name = components_of(graph);
    std::vector<uint32_t> of_name(count_), sizes(count_);
    for (uint32_t id = 0; id < count_; ++id) of_name[name[id]] += is_original(id) ? 1 : 0;
    for (uint32_t id = 0; id < count_; ++id) sizes[id] = of_name[name[id]];
    return sizes;
  }

  // For each segment: whether its component is a circle with a public street, and its size.
  std::vector<Rank> ranks_in(const Graph& graph) const {
    const std::vector<uint32_t> name = components_of(graph), size = sizes_in(graph);
    Flags has_street(count_);
    for (uint32_t id = 0; id < count_; ++id) has_street[name[id]] = has_street[name[id]] || is_public(id);
    std::vector<Rank> ranks(count_);
    for (uint32_t id = 0; id < count_; ++id) ranks[id] = {has_street[name[id]] && size[id] > 1, size[id]};
    return ranks;
  }

  Graph with_copies_joined(Graph graph) const {
    for (const SegmentId id : map_.segments()) {
      graph[id.value].push_back(map_.original_of(id).value);
      graph[map_.original_of(id).value].push_back(id.value);
    }
    return graph;
  }

  // The large components, and on each island the best.
  Flags find_usual_networks(const Graph& all) const {
    Graph both_ways = with_copies_joined(all);
    const Graph back = reversed(all);
    for (uint32_t id = 0; id < count_; ++id)
      both_ways[id].insert(both_ways[id].end(), back[id].begin(), back[id].end());
    const std::vector<uint32_t> island = components_of(both_ways);
    const std::vector<Rank> rank = ranks_in(all);
    std::vector<Rank> best(count_, {false, 1});
    for (uint32_t id = 0; id < count_; ++id) best[island[id]] = std::max(best[island[id]], rank[id]);
    return where([&](uint32_t id) { return rank[id].second >= kLarge || rank[id] == best[island[id]]; });
  }

  // The large components. And where a network used to hang together, and does not lie between large ones with public
  // streets now, its best piece.
  Flags find_networks(const Graph& all, const Graph& lawful, const Flags& usual_networks) const {
    const std::vector<Rank> rank = ranks_in(lawful);
    const Flags large = where([&](uint32_t id) { return rank[id] >= Rank{true, kLarge}; });
    const Graph roads = with_copies_joined(all);
    const Flags after_large = flood(roads, large), before_large = flood(reversed(roads), large);
    const std::vector<uint32_t> whole = components_of(roads), whole_size = sizes_in(roads);
    const Flags may_be = where([&](uint32_t id) {
      return !(after_large[id] && before_large[id]) && !closed_[id] && usually_leaves_[id] && usually_reached_[id];
    });
    Flags was_network(count_);
    std::vector<Rank> best(count_, {false, 1});
    for (uint32_t id = 0; id < count_; ++id) {
      if (usual_networks[id] || whole_size[id] >= kLarge) was_network[whole[id]] = true;
      if (may_be[id]) best[whole[id]] = std::max(best[whole[id]], rank[id]);
    }
    return where([&](uint32_t id) {
      return rank[id].second >= kLarge || (may_be[id] && was_network[whole[id]] && rank[id] == best[whole[id]]);
    });
  }

  bool is_zone_copy(uint32_t id) const {
    return id < count_ && map_.segment(SegmentId{id}).has(map::Segment::kZoneCopy);
  }
  bool is_zoned(uint32_t id) const { return !is_zone_copy(id) && is_zone_copy(id + 1); }
  bool is_public(uint32_t id) const { return !is_zoned(id) && !is_zone_copy(id); }
  uint32_t model_of(uint32_t id) const { return is_zone_copy(id) ? model_of(id - 1) : id; }
  uint32_t head_of(uint32_t id) const { return map_.segment(SegmentId{id}).head.value; }

  // `start`, and what it leads to by way of those that `passes` accepts. Then the steps that end the search.
  static std::pair<std::set<uint32_t>, std::set<std::pair<uint32_t, uint32_t>>> spread(
      const Graph& graph, uint32_t start, const std::function<bool(uint32_t)>& passes) {
    std::set<uint32_t> inside{start};
    std::set<std::pair<uint32_t, uint32_t>> ends;
    for (std::vector<uint32_t> open{start}; !open.empty();) {
      const uint32_t id = open.back();
      open.pop_back();
      for (const uint32_t next : graph[id]) {
        if (!passes(next)) ends.emplace(id, next);
        if (passes(next) && inside.insert(next).second) open.push_back(next);
      }
    }
    return {inside, ends};
  }

  // Lets shut-in areas leave by a zone that meets the other streets at one junction. Returns the turns back into them.
  std::vector<map::TurnKey> add_zone_ways(const Graph& lawful) {
    const Flags shut_in = where([&](uint32_t id) { return !closed_[id] && usually_leaves_[id] && !leaves_[id]; });
    const Graph back = reversed(lawful);
    Graph both_ways = lawful;
    for (uint32_t id = 0; id < count_; ++id)
      both_ways[id].insert(both_ways[id].end(), back[id].begin(), back[id].end());
    const auto has_turn = [&](uint32_t from, const std::function<bool(uint32_t)>& fits) {
      return std::ranges::any_of(map_.turns(SegmentId{from}),
                                 [&](const map::Turn& turn) { return fits(turn.to.value); });
    };
    std::vector<map::TurnKey> ways_back;
    Flags done(count_), leaving = leaves_;
    for (uint32_t first = 0; first < count_; ++first) {
      if (!shut_in[first] || done[first]) continue;
      const std::set<uint32_t> area = spread(both_ways, first, [&](uint32_t id) { return shut_in[id]; }).first;
      std::set<std::pair<uint32_t, uint32_t>> entrances;
      bool is_entered = false;
      for (const uint32_t id : area) {
        done[id] = true;
        for (const uint32_t from : back[id]) is_entered = is_entered || (!shut_in[from] && !is_zoned(from));
        for (const uint32_t to : lawful[id]) {
          const bool has_own = has_turn(id, [&](uint32_t one) { return one == model_of(to); });
          if (!is_zone_copy(id) && !has_own && leaves_[model_of(to)]) entrances.emplace(model_of(to), id);
        }
      }
      if (is_entered) continue;
      for (const auto& entrance : entrances) {
        const auto [zone, ends] =
            spread(lawful, entrance.first, [&](uint32_t id) { return is_zoned(id) && leaves_[id]; });
        std::set<uint32_t> gates;
        for (const auto& [from, to] : ends) {
          if (leaves_[to]) gates.insert(head_of(from));
        }
        if (gates.size() != 1 || zone.size() > kLarge) continue;
        for (const auto& [to, from] : entrances) {
          if (!zone.contains(to)) continue;
          added_.insert({SegmentId{to}, SegmentId{from}});
          leaving[from] = true;
        }
        for (const uint32_t id : area) {
          for (const uint32_t model : back[id]) {
            for (uint32_t copy = model + 1; is_zoned(model) && !is_zone_copy(id) && is_zone_copy(copy); ++copy) {
              const auto [copies, sources] =
                  spread(back, copy, [&](uint32_t one) { return is_zone_copy(one) && !area.contains(one); });
              std::set<uint32_t> sides;
              for (const auto& source : sources) {
                if (!area.contains(source.second)) sides.insert(head_of(source.second));
              }
              if (sides == gates && copies.size() <= kLarge &&
                  !has_turn(copy, [&](uint32_t to) { return model_of(to) == id; })) {
                ways_back.push_back({SegmentId{id}, SegmentId{copy}});
              }
            }
          }
        }
        break;
      }
    }
    leaves_ = flood(back, leaving);
    return ways_back;
  }

  void add_detours(const Graph& lawful, const std::vector<map::TurnKey>& detours) {
    Graph ways = lawful;
    for (const map::TurnKey turn : detours) {
      ruled_out_.erase(turn);
      if (std::ranges::count(map_.turns(turn.from), turn.to, &map::Turn::to) == 0) added_.insert(turn);
      if (usually_leaves_[turn.from.value]) ways[turn.from.value].push_back(turn.to.value);
    }
    leaves_ = flood(reversed(ways), leaves_);
  }

  void find_stuck(const Graph& back) {
    const auto is_trapped = [&](uint32_t id) { return usually_leaves_[id] && !leaves_[id]; };
    stuck_ = where([&](uint32_t id) {
      return closed_[id] || (is_trapped(id) && (is_trapped(map_.original_of(SegmentId{id}).value) ||
                                                std::ranges::any_of(back[id], is_trapped)));
    });
  }

  // What is usually reached from the public streets of a network must still be, and not only from within a large zone.
  // Where it is no public street, a zone counts that is usually reached in that way too. A public street that a detour
  // lets out must be reached from another public one, however it usually is.
  void find_reached(const Graph& all, const Flags& usual_networks, const Flags& networks) {
    Graph open = graph_of([&](uint32_t from, uint32_t to) { return !stuck_[from] && is_open(from, to); });
    const Flags usually = flood(all, where([&](uint32_t id) { return usual_networks[id] && is_public(id); }));
    const Flags from_streets = flood(open, where([&](uint32_t id) { return networks[id] && is_public(id); }));
    for (uint32_t from = 0; from < count_; ++from) {
      if (from_streets[from]) continue;
      std::erase_if(open[from], [&](uint32_t to) { return usually[to] && (is_public(to) || !usually[from]); });
    }
    const Flags entered = flood(open, networks);
    const Flags from_others =
        flood(open, where([&](uint32_t id) { return entered[id] && is_public(id) && !was_stuck_[id]; }));
    reached_ = where([&](uint32_t id) { return was_stuck_[id] && is_public(id) ? from_others[id] : entered[id]; });
  }

  // Bellman and Ford's algorithm.
  void find_ways_out() {
    ways_.assign(count_, {UINT64_MAX, 0, UINT32_MAX});
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (uint32_t from = 0; from < count_; ++from) {
        if (!stuck_[from]) continue;
        for (const map::Turn& turn : map_.turns(SegmentId{from})) {
          const uint32_t to = turn.to.value;
          const bool is_dead_end = usually_leaves_[from] && !(stuck_[to] ? usually_leaves_[to] : leaves_[to]);
          if (is_dead_end || (stuck_[to] && std::get<0>(ways_[to]) == UINT64_MAX)) continue;
          const uint64_t beyond_cm =
              stuck_[to] ? std::get<0>(ways_[to]) + std::max(map_.segment(turn.to).length_cm, 1U) : 0;
          const Way way{beyond_cm + (is_ruled_out(from, to) ? 100'000 : 0), turn.cost_ms, to};
          has_changed = has_changed || way < ways_[from];
          ways_[from] = std::min(ways_[from], way);
        }
      }
    }
  }

  const map::Map& map_;
  const uint32_t count_;
  Flags closed_;
  std::set<map::TurnKey> ruled_out_;
  Flags usually_leaves_, usually_reached_, leaves_, reached_, stuck_, was_stuck_;
  std::set<map::TurnKey> added_;
  std::vector<Way> ways_;
};

}  // namespace kestrel::test
