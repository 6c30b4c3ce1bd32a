#include "traffic/estimate/corridors.h"

#include <tbb/parallel_for.h>

#include <utility>

#include "map/geometry.h"
#include "match/vec.h"

namespace kestrel::traffic {
namespace {

// A right angle is another road, and so is a change of four classes.
constexpr float kLeastFit = 0.3F;
constexpr float kFitPerClass = 0.2F;
constexpr float kSameNameFit = 0.3F;
// How far back the cars wait for one red light.
constexpr float kLightsQueueM = 150;

match::Vec direction(Coordinate from, Coordinate to, float metres_per_x) {
  const match::Vec line = match::Frame{from, metres_per_x}.to_metres(to);
  return line * (1 / std::max(line.length(), 1e-3F));
}

// How much `to` looks like the continuation of `from`.
float fit(const map::Map& map, SegmentId from, SegmentId to, float metres_per_x) {
  const map::Segment& before = map.segment(from);
  const map::Segment& after = map.segment(to);
  if (before.road == after.road) return 0;
  const map::SegmentPoints in{map, from};
  const map::SegmentPoints out{map, to};
  const float cosine =
      direction(in[in.size() - 2], in[in.size() - 1], metres_per_x).dot(direction(out[0], out[1], metres_per_x));
  const int classes = std::abs(static_cast<int>(before.road_class) - static_cast<int>(after.road_class)) +
                      (before.has(map::Segment::kLink) != after.has(map::Segment::kLink));
  const uint32_t name = map.road(before.road).name;
  const bool same_name = name != 0 && name == map.road(after.road).name;
  return cosine - kFitPerClass * static_cast<float>(classes) + (same_name ? kSameNameFit : 0);
}

// How well its best continuation fits, and which that is.
std::pair<float, uint32_t> best_ahead(const map::Map& map, const WatchedSegments& segments, SegmentId id) {
  std::pair<float, uint32_t> best{kLeastFit, Corridors::kEnd};
  if (map.segment(id).has(map::Segment::kCopy)) return best;
  const float metres_per_x = match::Frame::metres_per_x_at(map.junction(map.segment(id).head));
  for (const map::Turn& turn : map.turns(id)) {
    const SegmentId to = map.original_of(turn.to);
    if (segments.contains(to)) best = std::max(best, {fit(map, id, to, metres_per_x), segments.index_of(to)});
  }
  return best;
}

}  // namespace

// Each segment picks its best continuation, and where several pick the same one, the best of them keeps it.
Corridors::Corridors(const map::Map& map, RegionId region) : segments_(map, region), links_(segments_.size()) {
  std::vector<std::pair<float, uint32_t>> picks(links_.size());
  tbb::parallel_for(size_t{0}, picks.size(),
                    [&](size_t index) { picks[index] = best_ahead(map, segments_, segments_[index]); });
  for (uint32_t index = 0; index < links_.size(); ++index) {
    const map::Segment& segment = map.segment(segments_[index]);
    links_[index].length_m = static_cast<float>(segment.length_cm) / 100;
    if (segment.road_class <= map::RoadClass::kTrunk && !segment.has(map::Segment::kLink)) links_[index].halts = kNever;
    const auto [best_fit, ahead] = picks[index];
    if (ahead == kEnd) continue;
    const uint32_t rival = links_[ahead].next[kBehind];
    if (best_fit <= (rival == kEnd ? kLeastFit : picks[rival].first)) continue;
    if (rival != kEnd) links_[rival].next[kAhead] = kEnd;
    links_[ahead].next[kBehind] = index;
    links_[index].next[kAhead] = ahead;
  }
  for (uint32_t index = 0; index < links_.size(); ++index) {
    if (links_[index].next[kBehind] == kEnd) measure(index);
  }
  for (uint32_t index = 0; index < links_.size(); ++index) {
    if (links_[index].corridor != kEnd) continue;
    links_[std::exchange(links_[index].next[kBehind], kEnd)].next[kAhead] = kEnd;
    measure(index);
  }
  for (uint32_t index = 0; index < links_.size(); ++index) {
    if (map.segment(segments_[index]).has(map::Segment::kSignal)) note_lights(index);
    list_side_roads(map, index);
  }
  side_roads_.shrink_to_fit();
}

void Corridors::list_side_roads(const map::Map& map, uint32_t index) {
  const map::Segment& segment = map.segment(segments_[index]);
  Link& link = links_[index];
  KESTREL_CHECK(side_roads_.size() >> kSideRoadBits == 0);
  link.first_side_road = side_roads_.size();
  if (segment.has(map::Segment::kCopy)) return;
  for (const map::Turn& turn : map.turns(segments_[index])) {
    const SegmentId to = map.original_of(turn.to);
    if (!segments_.contains(to) || segments_.index_of(to) == link.next[kAhead]) continue;
    if (map.segment(to).road != segment.road) side_roads_.push_back(segments_.index_of(to));
  }
  link.has_side_roads = side_roads_.size() != link.first_side_road;
}

uint32_t Corridors::segment_at(uint32_t near, float at_m) const {
  while (links_[near].start_m > at_m && links_[near].next[kBehind] != kEnd) near = links_[near].next[kBehind];
  while (links_[near].end_m() < at_m && links_[near].next[kAhead] != kEnd) near = links_[near].next[kAhead];
  return near;
}

void Corridors::note_lights(uint32_t at) {
  links_[at].has_lights = true;
  const float from_m = links_[at].end_m() - kLightsQueueM;
  for (uint32_t index = at; index != kEnd && links_[index].end_m() > from_m; index = links_[index].next[kBehind])
    links_[index].halts = kForLights;
}

void Corridors::measure(uint32_t first) {
  float start_m = 0;
  for (uint32_t index = first; index != kEnd; index = links_[index].next[kAhead]) {
    links_[index].corridor = first;
    links_[index].start_m = std::exchange(start_m, start_m + links_[index].length_m);
  }
}

}  // namespace kestrel::traffic
