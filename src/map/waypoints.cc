#include "map/waypoints.h"

#include <algorithm>
#include <utility>

namespace kestrel::map {
namespace {

// More segments than a restriction has via ways, and so few that a large zone costs no more than a small one.
constexpr size_t kMaxSegmentsCompared = 64;

// A file of version 1 does not say what a copy is for, but its turns do. Let two cars, one on each segment, drive the
// same roads. A restriction ends, and they meet on one segment. In a zone they never do, and the copy has no turn of
// its own.
bool is_zone_copy_of(const Map& map, SegmentId copy, SegmentId model) {
  std::vector<std::pair<SegmentId, SegmentId>> cars{{copy, model}};
  for (size_t at = 0; at < std::min(cars.size(), kMaxSegmentsCompared); ++at) {
    const std::span<const Turn> models = map.turns(cars[at].second);
    for (const Turn& turn : map.turns(cars[at].first)) {
      const auto alike =
          std::ranges::find(models, map.original_of(turn.to), [&](const Turn& one) { return map.original_of(one.to); });
      if (alike == models.end() || alike->to == turn.to) return false;
      if (const std::pair next{turn.to, alike->to}; std::ranges::find(cars, next) == cars.end()) cars.push_back(next);
    }
  }
  return true;
}

// In version 1 a zone's copies come last, in the order of the segments that they copy.
SegmentId model_by_turns(const Map& map, SegmentId arrived) {
  SegmentId unmatched = map.original_of(arrived);
  SegmentId first_of_zone = arrived;
  for (const SegmentId copy : IdRange<SegmentId>{unmatched.next(), arrived.next()}) {
    for (const SegmentId model : IdRange<SegmentId>{unmatched, std::min(copy, first_of_zone)}) {
      if (!is_zone_copy_of(map, copy, model)) continue;
      if (copy == arrived) return model;
      first_of_zone = std::min(first_of_zone, copy);
      unmatched = model.next();
      break;
    }
  }
  return arrived;
}

}  // namespace

SegmentId segment_after_stop(const Map& map, SegmentId arrived) {
  if (map.version() == 1) return model_by_turns(map, arrived);
  while (map.segment(arrived).has(Segment::kZoneCopy)) arrived = SegmentId{arrived.value - 1};
  return arrived;
}

std::vector<Pass> passes_at(const Map& map, const Snap& snap) {
  std::vector<Position> arrivals;
  append_arrivals(map, snap, arrivals);
  std::vector<Pass> passes;
  for (const Position arrival : arrivals) {
    const Position departure{segment_after_stop(map, arrival.segment), arrival.offset};
    auto pass = std::ranges::find(passes, departure, &Pass::departure);
    if (pass == passes.end()) pass = passes.insert(pass, {.departure = departure});
    pass->arrivals.push_back(arrival);
  }
  return passes;
}

}  // namespace kestrel::map
