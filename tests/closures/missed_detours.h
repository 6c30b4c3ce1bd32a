// Looks for a detour that a plan has left shut with no reason, by trying each turn that could be one.
#pragma once

#include <fmt/format.h>

#include <random>
#include <ranges>
#include <string>

#include "closures/country.h"
#include "closures/reference.h"
#include "map/spare_turns.h"

namespace kestrel::test {

// For a map of one region with no town let out. It borrows its arguments, whose lists of turns ascend.
class MissedDetours {
 public:
  MissedDetours(const Planned& planned, const std::vector<SegmentId>& closed,
                const std::vector<map::TurnKey>& ruled_out, const std::vector<map::TurnKey>& liftable)
      : planned_(planned), map_(planned.map), closed_(closed), ruled_out_(ruled_out), liftable_(liftable) {}

  // The turns that would let a street out, or a car to a pickup that is moved, and would be no short cut.
  std::vector<std::string> find() const {
    std::vector<std::string> missed;
    std::vector<map::TurnKey> tried;
    std::ranges::sample(candidates(), std::back_inserter(tried), kMostTried, std::mt19937{closed_.size()});
    for (const map::TurnKey turn : tried) {
      std::vector<map::TurnKey> detours = planned_.detours;
      detours.push_back(turn);
      const Reference with{map_, closed_, ruled_out_, detours};
      if (!makes_short_cut(turn, with)) {
        missed.push_back(fmt::format("{} to {}", turn.from.value, turn.to.value));
      }
    }
    return missed;
  }

 private:
  using Times = std::map<uint32_t, int64_t>;

  // Each takes a reference of its own.
  static constexpr int kMostTried = 6;
  // The planner's bounds on work let it judge at least a passage of so many segments.
  static constexpr size_t kMostInPassage = 500;

  bool is_zone_copy(SegmentId id) const { return map_.segment(id).has(map::Segment::kZoneCopy); }

  Flags leads_to_cut_off() const {
    const std::vector<SegmentId> cut_off = now_.barriers().cut_off;
    Flags is_cut_off(map_.segments().size());
    for (const SegmentId id : map_.segments()) {
      is_cut_off[id.value] = !now_.is_stuck(id.value) && std::ranges::binary_search(cut_off, map_.original_of(id));
    }
    return flood(reversed(open_turns(now_)), is_cut_off);
  }

  static Graph open_turns(const Reference& under) {
    return under.graph_of([&](uint32_t from, uint32_t to) { return !under.is_stuck(from) && under.is_open(from, to); });
  }

  // What a car can get to with no detour, whether or not it can leave again.
  Flags find_entered() const {
    Flags reached(map_.segments().size());
    for (uint32_t id = 0; id < reached.size(); ++id) reached[id] = plain_.is_reached(id);
    return flood(plain_.graph_of([&](uint32_t from, uint32_t to) { return plain_.is_lawful(from, to); }), reached);
  }

  std::set<map::TurnKey> candidates() const {
    std::set<map::TurnKey> turns{liftable_.begin(), liftable_.end()};
    for (const SegmentId from : map_.segments()) {
      for (const map::Turn& turn : map_.turns(map::model_of(map_, from))) {
        const SegmentId to = map::model_of(map_, turn.to);
        const auto is_had = [&](const map::Turn& own) {
          return (is_zone_copy(from) ? map::model_of(map_, own.to) : own.to) == to;
        };
        const map::TurnKey like{turn.to, map::model_of(map_, from)};
        if (std::ranges::none_of(map_.turns(from), is_had) &&
            (!std::ranges::binary_search(ruled_out_, like) || std::ranges::binary_search(liftable_, like))) {
          turns.insert({to, from});
        }
      }
    }
    const Flags serves = leads_to_cut_off();
    std::erase_if(turns, [&](map::TurnKey turn) {
      const uint32_t from = turn.from.value, to = turn.to.value;
      const bool leads_out =
          now_.is_stuck(from) && now_.leaves(to) && now_.usually_leaves(from) && !is_zone_copy(turn.from);
      const bool leads_in = now_.is_reached(from) && serves[to];
      return planned_.weights[turn.from].closed() || now_.is_stuck(to) || !(leads_out || leads_in);
    });
    return turns;
  }

  // From the head of `start` to the tail of each segment, or with a reversed graph the other way. Ways go on only from
  // the segments that `passes` accepts.
  Times times_from(const Graph& graph, bool is_reversed, uint32_t start,
                   const std::function<bool(uint32_t)>& passes) const {
    std::set<std::pair<int64_t, uint32_t>> open;
    const auto leave = [&](uint32_t id, int64_t ms) {
      for (const uint32_t next : graph[id]) {
        const SegmentId from{is_reversed ? next : id}, to{is_reversed ? id : next};
        open.emplace(ms + map::turn_cost_ms(map_, from, to).value(), next);
      }
    };
    Times times;
    for (leave(start, 0); !open.empty();) {
      const auto [ms, id] = open.extract(open.begin()).value();
      if (times.emplace(id, ms).second && passes(id)) leave(id, ms + ms_along(id));
    }
    return times;
  }
  int64_t ms_along(uint32_t id) const { return planned_.weights[SegmentId{id}].ms(); }

  // Whether a way over the turn, between streets that need no detour, is as quick as any by open roads.
  bool makes_short_cut(map::TurnKey turn, const Reference& with) const {
    const auto is_inner = [&](uint32_t id) {
      return map::is_zoned(map_, SegmentId{id}) || plain_.is_stuck(id) || (!entered_[id] && with.is_reached(id));
    };
    const Graph graph = open_turns(with);
    const bool leads_in = !now_.is_stuck(turn.from.value);
    bool is_excused = false;
    const auto ends_from = [&](const Graph& steps, bool is_reversed, uint32_t start) {
      if (!is_inner(start)) return Times{{start, 0}};
      Times ends = times_from(steps, is_reversed, start, is_inner);
      // A way in must not draw trips off the open one to streets that only lacked a way out.
      const auto is_regained = [&](uint32_t id) { return leads_in && entered_[id] && !plain_.is_reached(id); };
      is_excused = is_excused || ends.size() > kMostInPassage || is_regained(start) ||
                   std::ranges::any_of(ends | std::views::keys, is_regained);
      std::erase_if(ends, [&](const auto& end) { return is_inner(end.first); });
      for (auto& [id, ms] : ends) ms += ms_along(start);
      return ends;
    };
    const Times landings = ends_from(graph, false, turn.to.value);
    const Times approaches = ends_from(reversed(graph), true, turn.from.value);
    if (is_excused) return true;
    const int64_t turn_ms = map::turn_cost_ms(map_, turn.from, turn.to).value();
    for (const auto& [approach, before_ms] : approaches) {
      const Times open = times_from(open_roads_, false, approach, [](uint32_t) { return true; });
      for (const auto& [landing, after_ms] : landings) {
        if (!open.contains(landing) || before_ms + turn_ms + after_ms <= open.at(landing)) return true;
      }
    }
    return false;
  }

  const Planned& planned_;
  const map::Map& map_;
  const std::vector<SegmentId>& closed_;
  const std::vector<map::TurnKey>& ruled_out_;
  const std::vector<map::TurnKey>& liftable_;
  const Reference plain_{map_, closed_, ruled_out_};
  const Reference now_{map_, closed_, ruled_out_, planned_.detours};
  const Flags entered_ = find_entered();
  const Graph open_roads_ = plain_.graph_of([this](uint32_t from, uint32_t to) { return plain_.is_open(from, to); });
};

}  // namespace kestrel::test
