#include "import/ways_nearby.h"

#include <algorithm>
#include <map>
#include <set>

#include "import/turns.h"
#include "import/ways_round.h"

namespace kestrel::import {
namespace {

using map::TimedRule;
using Needs = WaysRound::Needs;

// This bounds the work for each gate. With a longer way round, it stays in use.
constexpr size_t kMostSteps = 2000;

class Surveyor {
 public:
  Surveyor(const map::RoadNetwork& network, const Limits& limits) : network_(network), limits_(limits) {
    for (const TimedRule& rule : network.timed_rules) rules_[{rule.segment, rule.turn}].push_back(rule);
  }

  // When the turn passes a shut gate, unless a rule bans it all that time.
  Limit when_shut(SegmentId from, uint32_t turn) const {
    const Limit shut = gate_on(from, network_.turns_of(from)[turn].to);
    const auto bans_it = [&](const TimedRule& rule) { return rule.when == shut && rule.unless == kNever; };
    return std::ranges::any_of(rules_of(from, turn), bans_it) ? kNever : shut;
  }

  // Those that do without `shut`. A way needs all that may shut, close or ban a part of it.
  WaysRound ways_from(SegmentId start, Limit shut) const {
    WaysRound ways;
    size_t steps = 0;
    const auto go_on = [&](SegmentId from, const Needs& before) {
      if (++steps > kMostSteps) return;
      for (uint32_t turn = 0; turn < network_.turns_of(from).size(); ++turn) {
        const SegmentId to = network_.turns_of(from)[turn].to;
        Needs needs = before;
        needs.merge(limits_.closings(from, to));
        needs.insert({limits_.of_segment(to), gate_on(from, to)});
        for (const TimedRule& rule : rules_of(from, turn)) needs.insert(rule.when);
        needs.erase(kNever);
        if (!needs.contains(shut)) ways.offer(to, needs);
      }
    };
    go_on(start, {});
    ways.spread(go_on);
    return ways;
  }

 private:
  std::span<const TimedRule> rules_of(SegmentId from, uint32_t turn) const {
    const auto found = rules_.find({from, turn});
    return found == rules_.end() ? std::span<const TimedRule>{} : found->second;
  }

  Limit gate_on(SegmentId from, SegmentId to) const {
    return turns_back(network_.segments[from], network_.segments[to]) ? kNever : limits_.of_gate_ahead(from);
  }

  const map::RoadNetwork& network_;
  const Limits& limits_;
  std::map<std::pair<SegmentId, uint32_t>, std::vector<TimedRule>> rules_;
};

}  // namespace

void prefer_ways_nearby(map::RoadNetwork& network, const Copies& copies, const Limits& limits) {
  const Surveyor surveyor{network, limits};
  for (const SegmentId from : network.segments.ids()) {
    if (limits.of_gate_ahead(from) == kNever) continue;
    for (uint32_t turn = 0; turn < network.turns_of(from).size(); ++turn) {
      const Limit shut = surveyor.when_shut(from, turn);
      if (shut == kNever) continue;
      const WaysRound ways = surveyor.ways_from(from, shut);
      const SegmentId to = network.turns_of(from)[turn].to;
      // A model leads wherever its copy does.
      for (const SegmentId end : std::set{to, copies.model_of(to)}) {
        for (const Needs& needs : ways.to(end)) {
          network.timed_rules.push_back({from, turn, shut, needs.empty() ? kNever : limits.any_of(needs)});
        }
      }
    }
  }
}

}  // namespace kestrel::import
