#include "closures/ways_off.h"

#include <algorithm>

#include "closures/ties.h"

namespace kestrel::closures {
namespace {

using Stuck = map::Barriers::Stuck;

// What a last resort, or a turn against a timed rule, adds to a way.
constexpr uint64_t kUnlawfulCm = 100'000;
// What a last resort adds to the way off an avoided road, and such a road to the way off a closed one: more than any
// other way.
constexpr uint64_t kOnlyWayCm = Stuck::kInVainCm / 20;

}  // namespace

WaysOff::WaysOff(OpenRoads& roads, ProspectOf prospect_of, IsFence is_fence)
    : roads_(roads),
      prospect_of_(std::move(prospect_of)),
      is_fence_(std::move(is_fence)),
      lengths_(roads.map(), std::bind_front(&WaysOff::append_steps, this)) {}

SegmentId WaysOff::next(SegmentId closed) {
  const uint64_t least_cm = length_cm(closed);
  if (least_cm == LeastCosts::kNone) return {};
  std::vector<LeastCosts::Step> steps;
  append_steps(closed, steps);
  std::erase_if(steps, [&](LeastCosts::Step step) { return lengths_.by(step) != least_cm; });
  const map::Map& map = roads_.map();
  const auto rank = [&](LeastCosts::Step step) {
    return std::tuple{map::turn_cost_ms(map, closed, step.to), tie_rank(map, step.to)};
  };
  return std::ranges::min(steps, {}, rank).to;
}

void WaysOff::append_steps(SegmentId id, std::vector<LeastCosts::Step>& steps) {
  if (!roads_.is_closed(id)) return steps.push_back({{}, static_cast<uint64_t>(prospect_of_(id)) * Stuck::kInVainCm});
  const auto add = [&](SegmentId to, uint64_t penalty_cm) {
    // No closed segment counts as 0, so no way goes round in a circle.
    const uint32_t length_cm = roads_.is_closed(to) ? std::max(roads_.map().segment(to).length_cm, 1U) : 0;
    steps.push_back({to, length_cm + penalty_cm});
  };
  const bool is_avoided = roads_.is_only_avoided(id);
  for (const map::TurnKey turn : roads_.turns(id, Way::kOut)) {
    if (!is_avoided) {
      add(turn.to, (roads_.is_ruled_out(turn) ? kUnlawfulCm : 0) + (roads_.is_only_avoided(turn.to) ? kOnlyWayCm : 0));
    } else if (!roads_.is_ruled_out(turn) && (!roads_.is_closed(turn.to) || roads_.is_only_avoided(turn.to))) {
      add(turn.to, is_fence_(turn) ? kOnlyWayCm : 0);
    }
  }
  for (const map::TurnKey turn : roads_.last_resorts(id, Way::kOut))
    add(turn.to, is_avoided ? kOnlyWayCm : kUnlawfulCm);
  // This only saves work, or the search would follow a closed road past all its junctions.
  const auto is_out = [&](LeastCosts::Step step) {
    return step.cost == 0 && prospect_of_(step.to) == Prospect::kGetsOut;
  };
  if (std::ranges::any_of(steps, is_out)) std::erase_if(steps, std::not_fn(is_out));
}

}  // namespace kestrel::closures
