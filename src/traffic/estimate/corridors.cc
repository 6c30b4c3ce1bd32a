#include "traffic/estimate/corridors.h"

#include <tbb/parallel_for.h>

#include <bit>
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

using Link = Corridors::Link;
using Links = HugeVector<Link>;
using enum Corridors::Way;
constexpr uint32_t kEnd = Corridors::kEnd;

match::Vec direction(Coordinate from, Coordinate to, float metres_per_x) {
  const match::Vec line = match::Frame{from, metres_per_x}.to_metres(to);
  return line * (1 / std::max(line.length(), 1e-3F));
}

// What makes one segment look like the continuation of another, at one of its ends.
struct End {
  match::Vec direction;
  RoadId road;
  uint32_t name = 0;
  map::RoadClass road_class{};
  bool is_link = false;
};

End end_of(const map::Map& map, SegmentId id, Corridors::Way way) {
  const map::Segment& segment = map.segment(id);
  const map::SegmentPoints points{map, id};
  const size_t first = way == kAhead ? points.size() - 2 : 0;
  const float metres_per_x = match::Frame::metres_per_x_at(map.junction(way == kAhead ? segment.head : segment.tail));
  return {direction(points[first], points[first + 1], metres_per_x), segment.road, map.road(segment.road).name,
          segment.road_class, segment.has(map::Segment::kLink)};
}

float fit(const End& before, const End& after) {
  const int classes = std::abs(static_cast<int>(before.road_class) - static_cast<int>(after.road_class)) +
                      (before.is_link != after.is_link);
  const int same_names = static_cast<int>(before.name != 0) & static_cast<int>(before.name == after.name);
  return before.direction.dot(after.direction) - kFitPerClass * static_cast<float>(classes) +
         kSameNameFit * static_cast<float>(same_names);
}

// Calls `take` with each watched segment of another road that a car may turn onto.
void for_each_way_on(const map::Map& map, const WatchedSegments& segments, SegmentId id, auto take) {
  if (map.segment(id).has(map::Segment::kCopy)) return;
  for (const map::Turn& turn : map.turns(id)) {
    const SegmentId to = map.original_of(turn.to);
    if (segments.contains(to) && map.segment(to).road != map.segment(id).road) take(segments.index_of(to));
  }
}

// Each segment of a run picks its best continuation. Nearly all of those are in the same run.
[[gnu::flatten]] void pick_ahead(const map::Map& map, const WatchedSegments& segments, uint32_t first,
                                 std::span<Link> links) {
  std::vector<End> starts(links.size());
  for (uint32_t at = 0; at < links.size(); ++at) starts[at] = end_of(map, segments[first + at], kBehind);
  for (uint32_t at = 0; at < links.size(); ++at) {
    const SegmentId id = segments[first + at];
    const End end = end_of(map, id, kAhead);
    // The bits of positive floats are in their order, so the best is found with no branch.
    const auto rank = [](float fit, uint32_t index) { return int64_t{std::bit_cast<int32_t>(fit)} << 32 | index; };
    int64_t best = rank(kLeastFit, kEnd);
    for_each_way_on(map, segments, id, [&](uint32_t to) {
      const float its_fit =
          to - first < starts.size() ? fit(end, starts[to - first]) : fit(end, end_of(map, segments[to], kBehind));
      best = std::max(best, rank(its_fit, to));
    });
    const bool is_highway = end.road_class <= map::RoadClass::kTrunk && !end.is_link;
    links[at].next[kAhead] = static_cast<uint32_t>(best);
    links[at].start_m = std::bit_cast<float>(static_cast<int32_t>(best >> 32));
    links[at].length_m = static_cast<float>(map.segment(id).length_cm) / 100;
    links[at].halts = is_highway ? Corridors::kNever : Corridors::kAtKerb;
  }
}

// Where several segments pick the same continuation, the best of them keeps it. Until the links are measured, a start
// holds the fit of its segment's pick.
Links chained(const map::Map& map, const WatchedSegments& segments) {
  constexpr uint32_t kRunSegments = 8192;
  Links links(segments.size());
  tbb::parallel_for(uint32_t{0}, segments.size(), kRunSegments, [&](uint32_t first) {
    pick_ahead(map, segments, first, std::span{links}.subspan(first, std::min(kRunSegments, segments.size() - first)));
  });
  for (uint32_t index = 0; index < links.size(); ++index) {
    const uint32_t ahead = links[index].next[kAhead];
    if (ahead == kEnd) continue;
    const uint32_t rival = links[ahead].next[kBehind];
    const bool wins = rival == kEnd || links[index].start_m > links[rival].start_m;
    if (rival != kEnd) links[wins ? rival : index].next[kAhead] = kEnd;
    if (wins) links[ahead].next[kBehind] = index;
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
    side_roads.clear();
    for_each_way_on(map, segments, segments[index], [&](uint32_t to) {
      if (to != link.next[kAhead]) side_roads.push_back(to);
    });
    Packed& packed = all.emplace_back();
    if (pack_into(packed, index, link, side_roads, map.segment(segments[index]).length_cm)) continue;
    packed = {.corridor = static_cast<uint32_t>(wide.size()), .is_wide = 1};
    link.has_side_roads = !side_roads.empty();
    wide.push_back({link, static_cast<uint32_t>(of_wide.size()), static_cast<uint32_t>(side_roads.size())});
    of_wide.insert(of_wide.end(), side_roads.begin(), side_roads.end());
  }
  map::Layout layout = map::make_layout(std::move(all), std::move(wide), std::move(of_wide));
  layout.push_back(segments.rim().as<char>());
  return layout;
}

bool Corridors::pack_into(Packed& packed, uint32_t index, const Link& link, std::span<const uint32_t> side_roads,
                          uint32_t length_cm) {
  const auto [ahead, behind] = link.next;
  const uint32_t first_out = std::min(ahead, side_roads.empty() ? kEnd : side_roads.front());
  const auto step_to = [index](uint32_t other) { return other == kEnd ? 0 : int64_t{other} - index; };
  if (!std::in_range<int16_t>(step_to(behind)) || !std::in_range<int16_t>(step_to(first_out)) ||
      length_cm >> Packed::kLengthBits != 0 || (ahead != kEnd && ahead - first_out >= Packed::kNone)) {
    return false;
  }
  uint32_t bits = 0;
  for (const uint32_t road : side_roads) {
    if (road - first_out >= Packed::kMostOut || bits >> (road - first_out) != 0) return false;
    bits |= 1U << (road - first_out);
  }
  packed = {.corridor = link.corridor,
            .start_m = link.start_m,
            .behind = static_cast<int16_t>(step_to(behind)),
            .first_out = static_cast<int16_t>(step_to(first_out)),
            .ahead = ahead == kEnd ? Packed::kNone : ahead - first_out,
            .side_roads = bits,
            .length_cm = length_cm,
            .halts = link.halts,
            .has_lights = link.has_lights};
  return true;
}

uint32_t Corridors::segment_at(uint32_t near, float at_m) const {
  Link link = (*this)[near];
  while (link.start_m > at_m && link.next[kBehind] != kEnd) link = (*this)[near = link.next[kBehind]];
  while (link.end_m() < at_m && link.next[kAhead] != kEnd) link = (*this)[near = link.next[kAhead]];
  return near;
}

}  // namespace kestrel::traffic
