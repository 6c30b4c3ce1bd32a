#include "import/ways_nearby.h"

#include <set>
#include <tuple>

#include "import/turns.h"
#include "map/hours/shut_gates.h"

namespace kestrel::import {

void mark_ways_nearby(map::RoadNetwork& network, const Copies& copies, const Limits& limits,
                      const std::function<Limit()>& no_way_round) {
  std::set<std::tuple<SegmentId, uint32_t, Limit>> banned;
  for (const map::TimedRule& rule : network.timed_rules) {
    if (rule.unless == kNever) banned.emplace(rule.segment, rule.turn, rule.when);
  }
  const auto gate_on = [&](SegmentId from, SegmentId to) {
    return turns_back(network.segments[from], network.segments[to]) ? kNever : limits.of_gate_ahead(from);
  };
  const auto steps_without = [&](Limit shut) {
    return [&, shut](SegmentId from, std::vector<SegmentId>& next) {
      for (const map::Turn& turn : network.turns_of(from)) {
        if (gate_on(from, turn.to) != shut && limits.of_segment(turn.to) != shut) next.push_back(turn.to);
      }
    };
  };
  for (const SegmentId from : network.segments.ids()) {
    for (uint32_t turn = 0; turn < network.turns_of(from).size(); ++turn) {
      const SegmentId to = network.turns_of(from)[turn].to;
      const Limit gate = gate_on(from, to);
      for (const Limit shut : {gate, limits.of_segment(to)}) {
        if (shut == kNever) continue;
        // A turn that is banned then needs no way round. It is marked all the same, as a closure may lift the ban.
        const bool has_way = shut == gate && !banned.contains({from, turn, shut}) &&
                             map::has_way_round(from, to, copies.model_of(to), steps_without(shut));
        network.timed_rules.push_back({from, turn, shut, has_way ? no_way_round() : shut});
      }
    }
  }
}

}  // namespace kestrel::import
