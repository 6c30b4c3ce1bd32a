#include "closures/short_cuts.h"

#include "map/hours/shut_gates.h"

namespace kestrel::closures {
namespace {

// Bounds the work for each segment. A turn that leads to more shut roads stays in use.
constexpr size_t kMostSegments = 200;

}  // namespace

ShortCuts::ShortCuts(OpenRoads& roads, std::function<bool(SegmentId)> is_exempt)
    : roads_(roads),
      is_exempt_(std::move(is_exempt)),
      behind_(roads.map(), {.steps = std::bind_front(&ShortCuts::append_shut_ways_in, this),
                            .is_goal = std::bind_front(&ShortCuts::ends_one, this)}) {}

void ShortCuts::append_shut_ways_in(SegmentId id, std::vector<SegmentId>& before) {
  for (const map::TurnKey turn : roads_.turns(id, Way::kIn)) {
    if (is_shut(turn)) before.push_back(turn.from);
  }
}

bool ShortCuts::ends_one(SegmentId id) {
  return std::ranges::any_of(roads_.turns(id, Way::kIn), std::bind_front(&ShortCuts::has, this));
}

bool ShortCuts::has(map::TurnKey turn) {
  if (!is_shut(turn)) return false;
  const auto [verdict, is_new] = verdicts_.try_emplace(turn);
  if (is_new) verdict->second = judge(turn);
  return verdict->second;
}

bool ShortCuts::judge(map::TurnKey turn) {
  const map::Map& map = roads_.map();
  const Turns before = roads_.open_turns(turn.from, Way::kIn);
  if (std::ranges::all_of(before, std::bind_front(&ShortCuts::is_shut, this))) return false;

  std::vector<SegmentId> stretch{turn.to}, ways_off;
  for (size_t at = 0; at < stretch.size(); ++at) {
    if (at == kMostSegments) return false;
    for (const map::TurnKey next : roads_.open_turns(stretch[at], Way::kOut)) {
      std::vector<SegmentId>& list = is_shut(next) ? stretch : ways_off;
      if (std::ranges::count(list, next.to) == 0) list.push_back(next.to);
    }
  }
  const auto is_elsewhere = [&](SegmentId id) { return map.segment(id).tail != map.segment(turn.to).tail; };
  const auto steps = [&](SegmentId id, std::vector<SegmentId>& next) {
    for (const map::TurnKey step : roads_.open_turns(id, Way::kOut)) {
      if (!is_shut(step)) next.push_back(step.to);
    }
  };
  const auto has_way_round = [&](SegmentId id) {
    return map::has_way_round(turn.from, id, map::model_of(map, id), steps);
  };
  return std::ranges::any_of(ways_off, is_elsewhere) && std::ranges::all_of(ways_off, has_way_round) &&
         !is_exempt_(turn.from) && std::ranges::none_of(stretch, is_exempt_);
}

}  // namespace kestrel::closures
