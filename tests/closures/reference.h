// The rules for closed roads, worked out slowly and plainly over the whole map. It shares no code with the planner.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <queue>
#include <set>
#include <tuple>
#include <vector>

#include "closures/barred.h"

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
  Reference(const map::Map& map, const closures::Barred& barred)
      : map_(map), barred_(barred), count_(map.segments().size()), closed_(count_) {
    for (const SegmentId id : barred.closed) closed_[id.value] = true;
    list_moves();
    const Graph usual = graph_of([](const Move& move) { return move.is_own; });
    const Graph& open = open_ = graph_of([&](const Move& move) { return is_open(move); });
    const Flags usual_networks = networks_of(usual, usual), networks = networks_of(open, usual);
    leaves_ = flood(reversed(open), networks);
    reached_ = flood(open, networks);
    const Flags usually_leaves = flood(reversed(usual), usual_networks);
    const Flags usually_reached = by_road(flood(usual, usual_networks)), road_reached = by_road(reached_);
    lost_out_ = where([&](uint32_t id) { return !closed_[id] && usually_leaves[id] && !leaves_[id]; });
    lost_in_ = where([&](uint32_t id) { return !closed_[id] && usually_reached[id] && !road_reached[id]; });
    find_detours();
    find_ways_off();
    find_cut_off(open);
    list_arcs(flood(open, where([&](uint32_t id) { return is_let_out(id); })));
  }

  bool is_closed(uint32_t id) const { return closed_[id]; }
  bool is_shut_in(uint32_t id) const { return lost_out_[id] && !is_let_out(id); }
  bool is_cut_off(uint32_t id) const { return cut_off_[id]; }
  bool is_let_out(uint32_t id) const { return lost_out_[id] && out_[id] < kNever; }
  bool is_let_in(uint32_t id) const { return lost_in_[id] && in_[id] < kNever; }
  bool is_ordinary(uint32_t id) const { return leaves_[id] && reached_[id] && is_public(id); }

  // From the head of `start` to the tail of each segment, or kNever.
  std::vector<int64_t> times_from(uint32_t start, std::span<const map::Weight> weights, bool by_open_turns) const {
    std::vector<int64_t> times(size_t{2} * count_, kNever);
    using Label = std::pair<int64_t, uint32_t>;
    std::priority_queue<Label, std::vector<Label>, std::greater<>> queue;
    const auto leave = [&](uint32_t state, int64_t ms) {
      for (const auto& [to, turn_ms] : (by_open_turns ? open_arcs_ : arcs_)[state]) {
        if (ms + turn_ms < times[to]) queue.emplace(times[to] = ms + turn_ms, to);
      }
    };
    for (leave(start, 0); !queue.empty();) {
      const auto [ms, state] = queue.top();
      queue.pop();
      if (ms == times[state]) leave(state, ms + weights[state % count_].ms());
    }
    for (uint32_t id = 0; id < count_; ++id) times[id] = std::min(times[id], times[count_ + id]);
    return times;
  }

  // From the head of `start`, whether shut or not.
  Flags led_to_by_open_turns(uint32_t start) const {
    return flood(open_, where([&](uint32_t id) { return std::ranges::count(open_[start], id) > 0; }));
  }

  static constexpr int64_t kNever = INT64_MAX / 2;

 private:
  // One of the map's turns, or a spare one.
  struct Move {
    uint32_t from = 0;
    uint32_t to = 0;
    uint32_t ms = 0;
    bool is_own = false;
    bool is_ruled_out = false;
    bool is_way_out = false;
    bool is_way_in = false;
    int64_t penalty = 0;
  };
  using Costs = std::vector<int64_t>;
  using Arcs = std::vector<std::vector<std::pair<uint32_t, uint32_t>>>;

  const map::Segment& segment(uint32_t id) const { return map_.segment(SegmentId{id}); }
  bool has(uint32_t id, map::Segment::Flag flag) const { return id < count_ && segment(id).has(flag); }
  uint32_t model(uint32_t id) const { return has(id, map::Segment::kZoneCopy) ? model(id - 1) : id; }
  uint32_t road(uint32_t id) const { return has(id, map::Segment::kCopy) ? road(id - 1) : id; }
  bool is_public(uint32_t id) const { return model(id) == id && model(id + 1) != id; }
  bool is_open(const Move& move) const {
    return move.is_own && !move.is_ruled_out && !closed_[move.from] && !closed_[move.to];
  }
  static bool is_in(const std::vector<map::TurnKey>& turns, uint32_t from, uint32_t to) {
    return std::ranges::binary_search(turns, map::TurnKey{SegmentId{to}, SegmentId{from}});
  }

  Flags where(const std::function<bool(uint32_t)>& holds) const {
    Flags flags(count_);
    for (uint32_t id = 0; id < count_; ++id) flags[id] = holds(id);
    return flags;
  }
  Flags by_road(const Flags& flags) const {
    Flags any(count_);
    for (uint32_t id = 0; id < count_; ++id) any[road(id)] = any[road(id)] || flags[id];
    return where([&](uint32_t id) -> bool { return any[road(id)]; });
  }
  Graph graph_of(const std::function<bool(const Move&)>& passes) const {
    Graph graph(count_);
    for (const Move& move : moves_) {
      if (passes(move)) graph[move.from].push_back(move.to);
    }
    return graph;
  }

  void list_moves() {
    for (uint32_t from = 0; from < count_; ++from) {
      std::map<uint32_t, Move> moves;
      for (const auto [to, ms] : map_.turns(SegmentId{from})) {
        moves.insert({to.value, {from, to.value, ms, true, is_in(barred_.ruled_out, from, to.value)}});
      }
      for (const auto [to, ms] : map_.turns(SegmentId{model(from)})) {
        moves.insert({model(to.value), {from, model(to.value), ms}});
      }
      for (const auto& [to, move] : moves) moves_.push_back(judged(move, moves));
    }
  }

  Move judged(Move move, const std::map<uint32_t, Move>& others) const {
    bool is_shut = false, is_banned = closed_[move.to], has_open_twin = false;
    for (const uint32_t from : {move.from, model(move.from)}) {
      for (const map::Turn& turn : map_.turns(SegmentId{from})) {
        const uint32_t to = turn.to.value;
        if (model(to) != model(move.to)) continue;
        const bool is_ruled_out = is_in(barred_.ruled_out, from, to);
        is_shut |= from == model(from) && (is_ruled_out || is_in(barred_.shut, from, to));
        is_banned |= is_ruled_out && !is_in(barred_.liftable, from, to);
        has_open_twin |= from == move.from && is_open(others.at(to));
      }
    }
    const bool is_last_resort = (!move.is_own || move.is_ruled_out) && !is_banned && model(move.to) == move.to;
    move.is_way_out = is_last_resort && model(move.from) == move.from;
    move.is_way_in = is_last_resort && !has_open_twin;
    const bool is_private =
        (has(move.from, map::Segment::kGateAhead) && segment(move.from).road != segment(move.to).road) ||
        (has(move.to, map::Segment::kPrivate) && !has(move.from, map::Segment::kPrivate));
    move.penalty = (is_shut ? 1'000'000'000'000 : 0) + (is_private ? 1'000'000 : 0) + (is_last_resort ? 1 : 0);
    return move;
  }

  struct Pieces {
    std::vector<uint32_t> name;
    std::vector<uint32_t> sizes;
    Flags has_street;
  };
  Pieces pieces_of(const Graph& graph) const {
    Pieces pieces{components_of(graph), std::vector<uint32_t>(count_), Flags(count_)};
    for (uint32_t id = 0; id < count_; ++id) {
      pieces.sizes[pieces.name[id]] += road(id) == id ? 1 : 0;
      if (is_public(id)) pieces.has_street[pieces.name[id]] = true;
    }
    return pieces;
  }
  Flags networks_of(const Graph& graph, const Graph& usual) const {
    const Pieces pieces = pieces_of(graph);
    const Pieces wholes = pieces_of(usual);
    const std::vector<uint32_t>& whole = wholes.name;
    const auto size = [&](uint32_t id) {
      return pieces.has_street[pieces.name[id]] ? pieces.sizes[pieces.name[id]] : 0;
    };
    std::vector<uint32_t> largest(count_, 2);
    for (uint32_t id = 0; id < count_; ++id) largest[whole[id]] = std::max(largest[whole[id]], size(id));
    const Graph back = reversed(usual);
    for (uint32_t name = 0; name < count_; ++name) {
      if (!wholes.has_street[name] || wholes.sizes[name] < 3) continue;
      const Flags start = where([&](uint32_t id) { return id == name; });
      const Flags ahead = flood(usual, start), behind = flood(back, start);
      for (uint32_t id = 0; id < count_; ++id) {
        if ((ahead[id] || behind[id]) && wholes.sizes[whole[id]] < wholes.sizes[name]) largest[whole[id]] = UINT32_MAX;
      }
    }
    const Flags large = where([&](uint32_t id) { return size(id) >= 20'000; });
    const Flags from_large = flood(usual, large), to_large = flood(back, large);
    return where([&](uint32_t id) {
      return large[id] ||
             (!from_large[id] && !to_large[id] && size(id) == largest[whole[id]] && !has(id, map::Segment::kIsland));
    });
  }

  // Bellman and Ford's search. `offer` gives what a move would cost at its `end`.
  void relax(Costs& costs, uint32_t Move::* end, const std::function<int64_t(const Move&)>& offer) const {
    std::vector<Move> moves;
    std::ranges::copy_if(moves_, std::back_inserter(moves),
                         [&](const Move& move) { return costs[move.*end] == kNever; });
    for (bool goes_on = true; std::exchange(goes_on, false); std::ranges::reverse(moves)) {
      for (const Move& move : moves) {
        const int64_t cost = offer(move);
        goes_on |= cost < costs[move.*end];
        costs[move.*end] = std::min(costs[move.*end], cost);
      }
    }
  }

  int64_t out_by(const Move& move) const {
    const bool counts =
        is_open(move) ? lost_out_[move.from] || leaves_[move.to] : lost_out_[move.from] && move.is_way_out;
    return counts ? out_[move.to] + move.penalty : kNever;
  }
  int64_t in_by(const Move& move) const {
    const bool counts = is_open(move) ? lost_in_[move.to] || reached_[move.from] : lost_in_[move.to] && move.is_way_in;
    return counts ? in_[move.from] + move.penalty : kNever;
  }
  void find_detours() {
    for (uint32_t id = 0; id < count_; ++id) {
      out_.push_back(leaves_[id] && is_public(id) ? 0 : kNever);
      in_.push_back(reached_[id] && is_public(id) ? 0 : kNever);
    }
    relax(out_, &Move::from, std::bind_front(&Reference::out_by, this));
    relax(in_, &Move::to, std::bind_front(&Reference::in_by, this));
  }

  int64_t off_by(const Move& move) const {
    if (!closed_[move.from] || !(move.is_own || move.is_way_out)) return kNever;
    return off_[move.to] + (closed_[move.to] ? std::max(segment(move.to).length_cm, 1U) : 0) +
           (move.is_own && !move.is_ruled_out ? 0 : 100'000);
  }
  void find_ways_off() {
    for (uint32_t id = 0; id < count_; ++id) {
      const int64_t in_vain = leaves_[id] || is_let_out(id) ? 0 : lost_out_[id] ? 1 : 2;
      off_.push_back(closed_[id] ? kNever : in_vain * 1'000'000'000);
    }
    relax(off_, &Move::from, std::bind_front(&Reference::off_by, this));
    const auto rank = [&](const Move& move) {
      const Coordinate head = map_.junction(segment(move.to).head);
      return std::tuple{move.ms, head.x, head.y, move.to};
    };
    for (const Move& move : moves_) {
      if (off_by(move) >= kNever || off_by(move) != off_[move.from]) continue;
      Move& best = ways_off_.try_emplace(move.from, move).first->second;
      best = std::ranges::min(best, move, {}, rank);
    }
  }

  void find_cut_off(const Graph& open) {
    const Pieces pieces = pieces_of(open);
    const auto is_in_town = [&](uint32_t id) { return pieces.sizes[pieces.name[id]] >= 1000; };
    const Flags from_town =
        flood(open, where([&](uint32_t id) { return is_in_town(id) && pieces.has_street[pieces.name[id]]; }));
    const Flags served = by_road(where([&](uint32_t id) { return is_let_in(id) || is_in_town(id) || from_town[id]; }));
    cut_off_ = where([&](uint32_t id) { return closed_[id] || (lost_in_[id] && !served[id]); });
  }

  // Whether free turns lead to every way off the shut roads that it enters, and not all of those are where it is made.
  bool is_short_cut(const Move& move, const Graph& shut, const Graph& free) const {
    // What the start leads to, round by round.
    const auto ahead = [](const Graph& graph, uint32_t start, const auto& is_enough) {
      std::set<uint32_t> found;
      for (std::vector round{start};
           !round.empty() && !is_enough(found, found.size() + 1 - found.count(start) - round.size());) {
        for (const uint32_t id : std::exchange(round, {})) {
          std::ranges::copy_if(graph[id], std::back_inserter(round),
                               [&](uint32_t to) { return found.insert(to).second && to != start; });
        }
      }
      return found;
    };
    std::set<uint32_t> stretch = ahead(shut, move.to, [](const auto&, size_t) { return false; }), ways_off;
    stretch.insert(move.to);
    for (const uint32_t id : stretch) ways_off.insert(free[id].begin(), free[id].end());
    const auto has_all = [&](const std::set<uint32_t>& found) {
      return std::ranges::all_of(ways_off,
                                 [&](uint32_t off) { return found.contains(off) || found.contains(model(off)); });
    };
    const auto is_enough = [&](const auto& found, size_t left) { return left >= 2000 || has_all(found); };
    if (!has_all(ahead(free, move.from, is_enough))) return false;
    const bool leads_elsewhere =
        std::ranges::any_of(ways_off, [&](uint32_t off) { return segment(off).tail != segment(move.to).tail; });
    const auto has_detour = [&](uint32_t id) { return is_let_out(id) || is_let_in(id); };
    return leads_elsewhere && stretch.size() <= 200 && !has_detour(move.from) &&
           std::ranges::none_of(stretch, has_detour);
  }

  // A car's state is its segment, plus `count_` once it has made a turn that only the end of its trip excuses.
  void list_arcs(const Flags& fenced) {
    arcs_.resize(size_t{2} * count_);
    open_arcs_.resize(size_t{2} * count_);
    const auto is_shut = [&](const Move& move) { return is_open(move) && is_in(barred_.shut, move.from, move.to); };
    const Graph shut = graph_of(is_shut),
                free = graph_of([&](const Move& move) { return is_open(move) && !is_shut(move); });
    const Graph free_in = reversed(free);
    std::set<const Move*> short_cuts;
    Flags cut_into(count_);
    for (const Move& move : moves_) {
      if (!is_shut(move) || free_in[move.from].empty() || !is_short_cut(move, shut, free)) continue;
      short_cuts.insert(&move);
      cut_into[move.to] = true;
    }
    cut_into = flood(shut, cut_into);
    for (const Move& move : moves_) {
      const auto add = [&](bool was_ending, bool is_ending) {
        arcs_[move.from + (was_ending ? count_ : 0)].emplace_back(move.to + (is_ending ? count_ : 0), move.ms);
      };
      if (closed_[move.from]) {
        const bool is_way_off = ways_off_.contains(move.from) && ways_off_.at(move.from).to == move.to;
        if (is_way_off || (move.is_own && !move.is_ruled_out && !closed_[move.to])) add(false, false);
      } else if (is_open(move)) {
        const bool cuts = short_cuts.contains(&move);
        const bool is_fence = cuts || (is_let_out(move.to) && !is_let_out(move.from));
        const auto is_behind = [&](uint32_t id) { return fenced[id] || is_let_in(id); };
        open_arcs_[move.from].emplace_back(move.to + (cuts ? count_ : 0), move.ms);
        if (is_shut(move)) open_arcs_[move.from + count_].emplace_back(move.to + count_, move.ms);
        add(false, is_fence);
        if ((is_shut(move) && cut_into[move.from]) || (is_behind(move.to) && (is_fence || is_behind(move.from))))
          add(true, true);
      } else {
        if (is_let_out(move.from) && out_by(move) == out_[move.from]) add(false, false);
        if (!is_let_in(move.to) || in_by(move) != in_[move.to]) continue;
        add(false, true);
        add(true, true);
      }
    }
  }

  const map::Map& map_;
  const closures::Barred& barred_;
  const uint32_t count_;
  std::vector<Move> moves_;
  Graph open_;
  Flags closed_, leaves_, reached_, lost_out_, lost_in_, cut_off_;
  Costs out_, in_, off_;
  std::map<uint32_t, Move> ways_off_;
  Arcs arcs_, open_arcs_;
};

}  // namespace kestrel::test
