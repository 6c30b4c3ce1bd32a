#include "query/staging/shut_places.h"

#include <map>
#include <unordered_set>

#include "closures/arrival_copies.h"
#include "map/hours/judge.h"
#include "map/placing/snap_junction.h"

namespace kestrel::query {
namespace {

// A side of a turn with more segments than this counts as the main network.
constexpr size_t kMostSegments = 2000;

// The graph that answers are defined on, with its arrival copies.
struct Graph {
  void for_each_after(SegmentId id, const auto& visit) const {
    const auto weight_of = [this](SegmentId to) { return map.weight(to, map.segment(to).free_flow); };
    closures::for_each_allowed_turn(map, barriers, weight_of, id, [&](const map::Turn& turn) { visit(turn.to); });
  }
  void for_each_before(SegmentId id, const auto& visit) const {
    for (SegmentId way : map::ways_into(map, map.segment(closures::on_map(map, id)).tail)) {
      do {
        for_each_form(
            way, [&](SegmentId from) { for_each_after(from, [&](SegmentId to) { to == id ? visit(from) : void(); }); });
        way = way.next();
      } while (map.segments().contains(way) && map.segment(way).has(map::Segment::kCopy));
    }
  }
  // Visits one of the map's segments, and its arrival copy if it has one.
  void for_each_form(SegmentId id, const auto& visit) const {
    visit(id);
    if (!barriers.approaches_onto(map, id).empty()) visit(closures::arrival_copy_of(map, id));
  }

  const map::Map& map;
  const map::MapBarriers& barriers;
  const std::function<bool(RegionId)>& is_surveyed;
};

// All that can be reached from a segment, or all that can reach it.
class Flood {
 public:
  Flood(const Graph& graph, SegmentId first, bool is_forward) : graph_(graph), is_forward_(is_forward) { add(first); }

  bool is_whole() const { return next_ == found_.size(); }
  bool is_too_large() const { return is_too_large_; }
  void step() {
    const SegmentId id = found_[next_];
    is_too_large_ =
        next_ == kMostSegments || !graph_.is_surveyed(graph_.map.region_of(closures::on_map(graph_.map, id)));
    if (is_too_large_) return;
    ++next_;
    const auto visit = [this](SegmentId other) { add(other); };
    is_forward_ ? graph_.for_each_after(id, visit) : graph_.for_each_before(id, visit);
  }
  void append_to(std::vector<SegmentId>& ids) const {
    for (const SegmentId id : found_) {
      const SegmentId own = closures::on_map(graph_.map, id);
      ids.insert(ids.end(), {own, graph_.map.original_of(own)});
    }
  }

 private:
  void add(SegmentId id) {
    if (seen_.insert(id.value).second) found_.push_back(id);
  }

  const Graph& graph_;
  const bool is_forward_;
  bool is_too_large_ = false;
  size_t next_ = 0;
  std::vector<SegmentId> found_;
  std::unordered_set<uint32_t> seen_;
};

// Those that the barriers allow. Round a closure, a path may take a shut turn onto another copy of the same segment.
void for_each_shut_turn(const Graph& graph, const map::TimedRule& rule, const auto& visit) {
  const map::Map& map = graph.map;
  const SegmentId onto = map.original_of(map.turns(rule.segment)[rule.turn].to);
  graph.for_each_form(rule.segment, [&](SegmentId from) {
    graph.for_each_after(from, [&](SegmentId to) {
      if (map.original_of(closures::on_map(map, to)) == onto) visit(from, to);
    });
  });
}

}  // namespace

ShutPlaces::ShutPlaces(const map::Map& map, const map::MapBarriers& barriers, const map::RulesClock& clock,
                       const std::function<bool(RegionId)>& is_surveyed) {
  std::map<RegionId, map::Judge> judges;
  for (const map::TimedRule& rule : map.arrays().timed_rules) {
    if (rule.turn == map::TimedRule::kNone || rule.unless == map::TimedRule::kNone ||
        !is_surveyed(map.region_of(rule.segment)))
      continue;
    const RegionId region = map.region_of(map.turns(rule.segment)[rule.turn].to);
    const map::RulesTime time = clock(region);
    if (!judges.try_emplace(region, map, time.unix_ms / 1000, time.minutes).first->second.says_shut(rule)) continue;
    const Graph graph{map.of(map.profile_of(rule.segment)), barriers, is_surveyed};
    for_each_shut_turn(graph, rule, [&](SegmentId from, SegmentId to) {
      // Both sides grow in step, so the work is that of the smaller.
      Flood behind{graph, to, true}, before{graph, from, false};
      while (!behind.is_too_large() || !before.is_too_large()) {
        if (!behind.is_too_large()) behind.step();
        if (behind.is_whole()) return behind.append_to(behind_);
        if (!before.is_too_large()) before.step();
        if (before.is_whole()) return before.append_to(before_);
      }
      passages_.push_back({map.junction(map.segment(rule.segment).head), graph.map.profile()});
    });
  }
  for (std::vector<SegmentId>* ids : {&before_, &behind_}) {
    std::ranges::sort(*ids);
    ids->erase(std::ranges::unique(*ids).begin(), ids->end());
  }
}

bool ShutPlaces::has_any(std::span<const SegmentId> ids, std::span<const map::Position> positions) {
  return std::ranges::any_of(positions, [&](map::Position at) { return std::ranges::binary_search(ids, at.segment); });
}

}  // namespace kestrel::query
