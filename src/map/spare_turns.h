// Turns that the map leaves out to keep through traffic out of zones, and that a closure may call for.
//
// A car enters a zone on copies, which have no turns back to the public streets. A spare turn leads from a street onto
// what such a copy stands for, or from a copy onto the street that its model leads to.
#pragma once

#include <algorithm>
#include <optional>

#include "map/map.h"

namespace kestrel::map {

// What a zone's copy stands for. Any other segment stands for itself.
inline SegmentId model_of(const Map& map, SegmentId id) {
  while (map.segment(id).has(Segment::kZoneCopy)) id = SegmentId{id.value - 1};
  return id;
}

// The zones' copies of a segment. They follow it directly.
inline IdRange<SegmentId> zone_copies_of(const Map& map, SegmentId model) {
  SegmentId end = model.next();
  if (map.segment(model).has(Segment::kZoneCopy)) return {end, end};
  while (map.segments().contains(end) && map.segment(end).has(Segment::kZoneCopy)) end = end.next();
  return {model.next(), end};
}

// Whether it is a zone's copy, or has one.
inline bool is_zoned(const Map& map, SegmentId id) {
  return map.segment(id).has(Segment::kZoneCopy) || !zone_copies_of(map, id).empty();
}

// Of one of the map's turns, or else of the one that a spare turn is made from. Nothing if it is neither.
inline std::optional<uint32_t> turn_cost_ms(const Map& map, SegmentId from, SegmentId to) {
  const std::span<const Turn> turns = map.turns(from);
  if (const auto own = std::ranges::find(turns, to, &Turn::to); own != turns.end()) return own->cost_ms;
  const std::span<const Turn> models = map.turns(model_of(map, from));
  const auto like = std::ranges::find(models, to, [&](const Turn& turn) { return model_of(map, turn.to); });
  return like == models.end() ? std::nullopt : std::optional{like->cost_ms};
}

}  // namespace kestrel::map
