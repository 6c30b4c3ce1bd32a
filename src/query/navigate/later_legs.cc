#include "query/navigate/later_legs.h"

#include <map>

#include "closures/open_places.h"
#include "map/placing/waypoints.h"

namespace kestrel::query {
namespace {

// At the place that was asked for, and at that to which closures move it.
std::vector<map::Halt> halts_for(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& stop) {
  const map::Snap asked = map::snap(map, stop);
  map::Snap moved = asked;
  if (barriers.any()) closures::waypoint_clear_of(map, barriers, stop, moved);
  std::vector<map::Halt> halts;
  for (const map::Snap& snap : {moved, asked}) {
    if (snap.placed()) std::ranges::copy(map::halts_at(map, barriers, snap), std::back_inserter(halts));
  }
  return halts;
}

// Where one leg may end and the next start.
struct Split {
  // This is the index of the next leg's first segment.
  size_t index = 0;
  uint16_t arrival = 0;
  uint16_t departure = 0;
  // What the turns that are not made would cost, here and at the best splits for the earlier stops. -1 if none fit.
  int64_t spared_ms = -1;
  const Split* before = nullptr;
};

// A junction offers several splits, and stops near each other share them. So all are chosen together, as those that
// make the route fastest.
class Splitter {
 public:
  Splitter(const map::Map& map, const map::Path& route, bool starts_at_stop)
      : map_(map), route_(route), starts_at_stop_(starts_at_stop), breaks_(route.segments.size()) {
    for (size_t at = 1; at < route.segments.size(); ++at)
      breaks_[at] = breaks_[at - 1] + (route.turn_ms(map, at - 1) ? 0 : 1);
    originals_.reserve(route.segments.size());
    for (const SegmentId id : route.segments) originals_.push_back(map.original_of(id));
  }

  void add_stop(std::span<const map::Position> positions) {
    std::map<SegmentId, uint16_t> places;
    for (const map::Position at : positions) places.emplace(at.segment, at.offset);
    std::vector<Split> splits;
    for (const auto& [segment, offset] : places) {
      auto at = originals_.begin();
      while ((at = std::find(at + 1, originals_.end(), segment)) != originals_.end() && splits.size() < kMostSplits) {
        const auto index = static_cast<size_t>(at - originals_.begin());
        const auto arrival = places.find(originals_[index - 1]);
        if (arrival != places.end()) splits.push_back(linked({index, arrival->second, offset}));
      }
    }
    by_stop_.push_back(std::move(splits));
  }

  std::vector<map::Path> legs() const {
    const Split end = linked({route_.segments.size(), route_.end_offset});
    std::vector<map::Path> all;
    for (const Split* to = &end; to != nullptr && end.spared_ms >= 0; to = to->before) {
      const Split from = to->before != nullptr ? *to->before : Split{};
      all.push_back({route_.segments.subspan(from.index, to->index - from.index), from.departure, to->arrival});
    }
    std::ranges::reverse(all);
    return all;
  }

 private:
  // Enough for a route that comes back to one place after each other stop.
  static constexpr size_t kMostSplits = 512;
  // Where there is no turn. It is more than any costs.
  static constexpr uint32_t kBreakMs = UINT32_MAX;

  Split linked(Split split) const {
    const int64_t own_ms = route_.turn_ms(map_, split.index - 1).value_or(kBreakMs);
    // On the first segment the stop may lie behind the driver, who then has to turn back to it.
    const bool is_doubtful = split.index == 1 && own_ms != kBreakMs && !starts_at_stop_;
    if (by_stop_.empty()) return {split.index, split.arrival, split.departure, is_doubtful ? 0 : own_ms + 1};
    for (const Split& from : by_stop_.back()) {
      const bool is_leg = from.index < split.index && breaks_[from.index] == breaks_[split.index - 1] &&
                          (from.index + 1 < split.index || from.departure <= split.arrival);
      if (!is_leg || from.spared_ms < 0 || from.spared_ms + own_ms <= split.spared_ms) continue;
      split.spared_ms = from.spared_ms + own_ms;
      split.before = &from;
    }
    return split;
  }

  const map::Map& map_;
  const map::Path route_;
  const bool starts_at_stop_;
  // For each segment, how many up to it no turn leads onto.
  std::vector<uint32_t> breaks_;
  // This has the original segment for each of the route's segments.
  std::vector<SegmentId> originals_;
  std::vector<std::vector<Split>> by_stop_;
};

}  // namespace

std::vector<map::Position> places_of_stop(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& stop) {
  std::vector<map::Position> places;
  for (const map::Halt& halt : halts_for(map, barriers, stop)) {
    for (const map::Snap* side : {&halt.arrivals, &halt.departures}) {
      for (const map::Position at : side->positions()) places.push_back({map.original_of(at.segment), at.offset});
    }
  }
  return places;
}

std::vector<map::Path> split_at_stops(const map::Map& map, const map::MapBarriers& barriers,
                                      std::span<const map::Pin> stops, map::Path route, bool starts_at_stop) {
  if (stops.empty()) return {route};
  Splitter splitter{map, route, starts_at_stop};
  for (const map::Pin& stop : stops) splitter.add_stop(places_of_stop(map, barriers, stop));
  return splitter.legs();
}

bool may_halt_between(const map::Map& map, SegmentId arrival, SegmentId departure) {
  const map::Segment &from = map.segment(arrival), &to = map.segment(departure);
  for (const JunctionId one : {from.tail, from.head}) {
    for (const JunctionId other : {to.tail, to.head}) {
      if (100 * distance_m(map.junction(one), map.junction(other)) <= 2 * map::kOneJunctionCm) return true;
    }
  }
  return false;
}

}  // namespace kestrel::query
