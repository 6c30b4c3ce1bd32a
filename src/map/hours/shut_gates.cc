#include "map/hours/shut_gates.h"

#include <algorithm>
#include <unordered_set>

#include "map/paging/impatience.h"
#include "map/spare_turns.h"

namespace kestrel::map {
namespace {

// This bounds the work for each gate. With a longer way round, it stays in use.
constexpr size_t kMostSteps = 2000;

}  // namespace

bool has_way_round(SegmentId from, SegmentId to, SegmentId model, const Reach::Steps& steps, FeatureLevel level) {
  std::vector<SegmentId> open{from}, next;
  std::unordered_set<SegmentId> seen{from};
  // From level 2 on it ends only after a whole round, so that the order of the turns, and so the size of regions, has
  // no say.
  for (size_t at = 0, next_round = 0; at < open.size(); ++at) {
    if (at == next_round || level < 2) {
      if (at >= kMostSteps) break;
      next_round = open.size();
    }
    next.clear();
    steps(open[at], next);
    for (const SegmentId id : next) {
      if (id == to || id == model) return true;
      if (seen.insert(id).second) open.push_back(id);
    }
  }
  return false;
}

InForce with_needless_gates_banned(const Map& map, InForce in_force, std::span<const SegmentId> closed,
                                   FeatureLevel level) {
  if (in_force.gate_turns.empty()) return in_force;
  const Map::Arrays& arrays = map.arrays();
  SegmentTable<bool> is_closed{map};
  for (const SegmentId id : closed) is_closed[id] = true;
  const auto open_steps = [&](SegmentId from, std::vector<SegmentId>& next) {
    await_roads(map, from);
    for (uint32_t turn = arrays.first_turn[from.value]; turn < arrays.first_turn[from.value + 1]; ++turn) {
      const SegmentId to = arrays.turns[turn].to;
      if (!std::ranges::binary_search(in_force.shut_turns, turn) &&
          !std::ranges::binary_search(in_force.banned_turns, turn) && !is_closed[to]) {
        next.push_back(to);
      }
    }
  };
  std::vector<uint32_t> needless;
  std::ranges::copy_if(in_force.gate_turns, std::back_inserter(needless), [&](uint32_t turn) {
    const SegmentId to = arrays.turns[turn].to;
    await_roads(map, to);
    return !std::ranges::binary_search(in_force.banned_turns, turn) &&
           has_way_round(start_of_turn(map, turn), to, model_of(map, to), open_steps, level);
  });
  for (std::vector<uint32_t>* turns : {&in_force.banned_turns, &in_force.liftable_turns}) {
    std::ranges::inplace_merge(*turns, turns->insert(turns->end(), needless.begin(), needless.end()));
  }
  return in_force;
}

}  // namespace kestrel::map
