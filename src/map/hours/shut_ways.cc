#include "map/hours/shut_ways.h"

#include <algorithm>
#include <map>

#include "map/hours/judge.h"

namespace kestrel::map {

std::vector<int64_t> shut_ways_on(const Map& map, std::span<const SegmentId> path, const RulesClock& clock) {
  std::map<RegionId, Judge> judges;
  const auto is_shut = [&](SegmentId from, SegmentId to) {
    const auto says_so = [&](const TimedRule& rule) {
      if (rule.turn == TimedRule::kNone || rule.unless == TimedRule::kNone) return false;
      // Round a closure, a path may take a turn onto another copy of the same segment.
      const SegmentId onto = map.turns(from)[rule.turn].to;
      if (map.original_of(onto) != map.original_of(to)) return false;
      const RegionId region = map.region_of(to);
      const RulesTime time = clock(region);
      Judge& judge = judges.try_emplace(region, map, time.unix_ms / 1000, time.minutes).first->second;
      return judge.says_shut(rule);
    };
    return std::ranges::any_of(std::ranges::equal_range(map.arrays().timed_rules, from, {}, &TimedRule::segment),
                               says_so);
  };
  std::vector<int64_t> ways;
  bool is_listed = false;
  const auto way_of = [&](SegmentId id) { return map.road(map.segment(id).road).osm_way; };
  for (size_t at = 1; at < path.size() && !map.arrays().timed_rules.empty(); ++at) {
    is_listed = is_listed && way_of(path[at]) == ways.back();
    if (is_listed || !is_shut(path[at - 1], path[at])) continue;
    ways.push_back(way_of(path[at]));
    is_listed = true;
  }
  return ways;
}

}  // namespace kestrel::map
