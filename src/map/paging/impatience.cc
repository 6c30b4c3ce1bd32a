#include "map/paging/impatience.h"

#include "map/paging/pager.h"

namespace kestrel::map {
namespace {

// For each page. The fetch goes on afterwards.
constexpr Duration kPatience = 250ms;

thread_local bool is_impatient = false;

bool may_give_up(const Map& map) { return map.pager() != nullptr && is_impatient && !map.pager()->has_all(); }

}  // namespace

Impatience::Impatience() { is_impatient = true; }

Impatience::~Impatience() { is_impatient = false; }

void await_roads(const Map& map, SegmentId id) {
  if (!may_give_up(map)) return;
  while (awaited(map, map.segment(id)).has(Segment::kCopy)) id = SegmentId{id.value - 1};
  for (const JunctionId end : {map.segment(id).tail, map.segment(id).head}) awaited(map, map.arrays().junctions[end]);
  do {
    await_bytes(map, std::as_bytes(map.arrays().first_turn.subspan(id.value, 2)));
    await_bytes(map, std::as_bytes(map.turns(id)));
    id = id.next();
  } while (map.segments().contains(id) && awaited(map, map.segment(id)).has(Segment::kCopy));
}

void await_bytes(const Map& map, std::span<const std::byte> bytes) {
  if (may_give_up(map) && !map.pager()->file().await(bytes, kPatience)) throw MissingRoads{};
}

}  // namespace kestrel::map
