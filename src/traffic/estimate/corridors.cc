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

using Links = HugeVector<Corridors::Link>;
using enum Corridors::Way;
constexpr uint32_t kEnd = Corridors::kEnd;

// Each segment picks its best continuation, and where several pick the same one, the best of them keeps it.
Links chained(const map::Map& map, const WatchedSegments& segments) {
  Links links(segments.size());
  HugeVector<std::pair<float, uint32_t>> picks(links.size());
  tbb::parallel_for(size_t{0}, picks.size(),
                    [&](size_t index) { picks[index] = best_ahead(map, segments, segments[index]); });
  for (uint32_t index = 0; index < links.size(); ++index) {
    const map::Segment& segment = map.segment(segments[index]);
    links[index].length_m = static_cast<float>(segment.length_cm) / 100;
    if (segment.road_class <= map::RoadClass::kTrunk && !segment.has(map::Segment::kLink))
      links[index].halts = Corridors::kNever;
    const auto [best_fit, ahead] = picks[index];
    if (ahead == kEnd) continue;
    const uint32_t rival = links[ahead].next[kBehind];
    if (best_fit <= (rival == kEnd ? kLeastFit : picks[rival].first)) continue;
    if (rival != kEnd) links[rival].next[kAhead] = kEnd;
    links[ahead].next[kBehind] = index;
    links[index].next[kAhead] = ahead;
  }
  return links;
}

void measure(uint32_t first, Links& links) {
  float start_m = 0;
  for (uint32_t index = first; index != kEnd; index = links[index].next[kAhead]) {
    links[index].corridor = first;
    links[index].start_m = std::exchange(start_m, start_m + links[index].length_m);
  }
}

void measure_all(Links& links) {
  for (uint32_t index = 0; index < links.size(); ++index) {
    if (links[index].next[kBehind] == kEnd) measure(index, links);
  }
  for (uint32_t index = 0; index < links.size(); ++index) {
    if (links[index].corridor != kEnd) continue;
    links[std::exchange(links[index].next[kBehind], kEnd)].next[kAhead] = kEnd;
    measure(index, links);
  }
}

void note_lights(uint32_t at, Links& links) {
  links[at].has_lights = true;
  const float from_m = links[at].end_m() - kLightsQueueM;
  for (uint32_t index = at; index != kEnd && links[index].end_m() > from_m; index = links[index].next[kBehind])
    links[index].halts = Corridors::kForLights;
}

void list_side_roads(const map::Map& map, const WatchedSegments& segments, SegmentId id, uint32_t ahead,
                     std::vector<uint32_t>& roads) {
  roads.clear();
  if (map.segment(id).has(map::Segment::kCopy)) return;
  for (const map::Turn& turn : map.turns(id)) {
    const SegmentId to = map.original_of(turn.to);
    if (!segments.contains(to) || segments.index_of(to) == ahead) continue;
    if (map.segment(to).road != map.segment(id).road) roads.push_back(segments.index_of(to));
  }
}

}  // namespace

constinit const map::LayoutRecipe kCorridorsRecipe{map::LayoutKind::kCorridors, 1, Corridors::lay_out};

Corridors::Corridors(const map::Map& map, RegionId region)
    : Corridors(map.region(region).segments, kCorridorsRecipe.of(map, region)) {}

Corridors::Corridors(IdRange<SegmentId> own, const map::Layout& layout)
    : segments_(own, layout.back().as<SegmentId>()) {
  map::unpack_layout({layout.begin(), layout.end() - 1}, links_, wide_, side_roads_);
}

map::Layout Corridors::lay_out(const map::Map& map, RegionId region) {
  const WatchedSegments segments{map, region};
  Links links = chained(map, segments);
  measure_all(links);
  for (uint32_t index = 0; index < links.size(); ++index) {
    if (map.segment(segments[index]).has(map::Segment::kSignal)) note_lights(index, links);
  }
  HugeVector<Packed> all;
  std::vector<Wide> wide;
  std::vector<uint32_t> side_roads, of_wide;
  all.reserve(links.size());
  for (uint32_t index = 0; index < links.size(); ++index) {
    Link& link = links[index];
    list_side_roads(map, segments, segments[index], link.next[kAhead], side_roads);
    link.has_side_roads = !side_roads.empty();
    const std::optional<Packed> narrow = packed(index, link, side_roads, map.segment(segments[index]).length_cm);
    all.push_back(narrow.value_or(Packed{.corridor = static_cast<uint32_t>(wide.size()), .is_wide = 1}));
    if (narrow) continue;
    wide.push_back({link, static_cast<uint32_t>(of_wide.size()), static_cast<uint32_t>(side_roads.size())});
    of_wide.insert(of_wide.end(), side_roads.begin(), side_roads.end());
  }
  map::Layout layout = map::make_layout(std::move(all), std::move(wide), std::move(of_wide));
  layout.push_back(segments.rim().as<char>());
  return layout;
}

std::optional<Corridors::Packed> Corridors::packed(uint32_t index, const Link& link,
                                                   std::span<const uint32_t> side_roads, uint32_t length_cm) {
  const auto [ahead, behind] = link.next;
  const uint32_t first_out = std::min(ahead, side_roads.empty() ? kEnd : side_roads.front());
  const auto step_to = [index](uint32_t other) { return other == kEnd ? 0 : int64_t{other} - index; };
  if (!std::in_range<int16_t>(step_to(behind)) || !std::in_range<int16_t>(step_to(first_out)) ||
      length_cm >> Packed::kLengthBits != 0 || (ahead != kEnd && ahead - first_out >= Packed::kNone)) {
    return std::nullopt;
  }
  uint32_t bits = 0;
  for (const uint32_t road : side_roads) {
    if (road - first_out >= Packed::kMostOut || bits >> (road - first_out) != 0) return std::nullopt;
    bits |= 1U << (road - first_out);
  }
  return Packed{.corridor = link.corridor,
                .start_m = link.start_m,
                .behind = static_cast<int16_t>(step_to(behind)),
                .first_out = static_cast<int16_t>(step_to(first_out)),
                .ahead = ahead == kEnd ? Packed::kNone : ahead - first_out,
                .side_roads = bits,
                .length_cm = length_cm,
                .halts = link.halts,
                .has_lights = link.has_lights};
}

uint32_t Corridors::segment_at(uint32_t near, float at_m) const {
  Link link = (*this)[near];
  while (link.start_m > at_m && link.next[kBehind] != kEnd) link = (*this)[near = link.next[kBehind]];
  while (link.end_m() < at_m && link.next[kAhead] != kEnd) link = (*this)[near = link.next[kAhead]];
  return near;
}

}  // namespace kestrel::traffic
