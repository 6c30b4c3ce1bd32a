#include "map/zone_ways.h"

#include <set>

#include "map/open_ground.h"
#include "map/spare_turns.h"

namespace kestrel::map {
namespace {

// A larger zone is not followed, which bounds the work.
constexpr size_t kMostInZone = 1000;

}  // namespace

ZoneWays::ZoneWays(OpenGround& ground) : ground_(ground), map_(ground.map()), area_of_(map_) {}

std::vector<SegmentId> ZoneWays::ways_on_from(SegmentId id) {
  std::vector<SegmentId> entrances = entrances_from(id);
  std::erase_if(entrances, [&](SegmentId to) { return !std::ranges::binary_search(way_of(id).segments, to); });
  return entrances;
}

std::vector<SegmentId> ZoneWays::ways_onto(SegmentId id) {
  std::vector<SegmentId> copies;
  if (!is_in_area(id) || map_.segment(id).has(Segment::kZoneCopy)) return copies;
  const auto leads_here = [&](const Turn& turn) { return model_of(map_, turn.to) == id; };
  for (const SegmentId model : ground_.predecessors(id)) {
    if (ground_.is_closed(model) || !ground_.is_lawful({id, model})) continue;
    for (const SegmentId copy : zone_copies_of(map_, model)) {
      const JunctionId gate = way_of(id).gate;
      if (gate.valid() && std::ranges::none_of(map_.turns(copy), leads_here) &&
          is_entered_only_at(copy, gate, area_of_[id])) {
        copies.push_back(copy);
      }
    }
  }
  return copies;
}

bool ZoneWays::is_in_area(SegmentId id) {
  return !ground_.is_closed(id) && !ground_.leaves_by_map(id) && ground_.usually_leaves(id);
}

bool ZoneWays::is_zoned(SegmentId id) const { return !zone_copies_of(map_, id).empty(); }

const ZoneWays::Way& ZoneWays::way_of(SegmentId member) {
  if (area_of_[member] != 0) return ways_[area_of_[member] - 1];
  Way& way = ways_.emplace_back();
  std::vector<SegmentId> area;
  const auto add = [&](SegmentId id) {
    if (area_of_[id] != 0 || !is_in_area(id)) return;
    area_of_[id] = ways_.size();
    area.push_back(id);
  };
  add(member);
  std::set<SegmentId> entrances;
  bool is_entered = false;
  // NOLINTNEXTLINE(modernize-loop-convert): the list grows.
  for (size_t at = 0; at < area.size(); ++at) {
    const SegmentId id = area[at];
    for (const SegmentId entrance : entrances_from(id)) entrances.insert(entrance);
    for (const Turn& turn : map_.turns(id)) {
      if (ground_.is_lawful({turn.to, id})) add(turn.to);
    }
    for (const SegmentId from : ground_.predecessors(id)) {
      if (ground_.is_closed(from) || !ground_.is_lawful({id, from})) continue;
      add(from);
      is_entered = is_entered || (!is_in_area(from) && !is_zoned(from));
    }
  }
  for (auto next = entrances.begin(); !is_entered && !way.gate.valid() && next != entrances.end(); ++next) {
    way = way_from(*next);
  }
  return way;
}

// The zones' own segments that a car in an area could turn onto, if it were not sent onto their copies.
std::vector<SegmentId> ZoneWays::entrances_from(SegmentId id) {
  std::vector<SegmentId> entrances;
  for (const Turn& turn : map_.turns(id)) {
    const SegmentId model = model_of(map_, turn.to);
    if (model == turn.to || map_.segment(id).has(Segment::kZoneCopy) || !is_in_area(id)) continue;
    if (ground_.is_lawful({turn.to, id}) && ground_.leaves_by_map(model) &&
        std::ranges::count(map_.turns(id), model, &Turn::to) == 0) {
      entrances.push_back(model);
    }
  }
  return entrances;
}

ZoneWays::Way ZoneWays::way_from(SegmentId entrance) {
  std::set<JunctionId> gates;
  std::set<SegmentId> zone{entrance};
  for (std::vector<SegmentId> open{entrance}; !open.empty();) {
    const SegmentId from = open.back();
    open.pop_back();
    for (const Turn& turn : map_.turns(from)) {
      if (!ground_.is_lawful({turn.to, from}) || !ground_.leaves_by_map(turn.to)) continue;
      if (!is_zoned(turn.to)) {
        gates.insert(map_.segment(from).head);
      } else if (zone.insert(turn.to).second) {
        open.push_back(turn.to);
      }
    }
    if (gates.size() > 1 || zone.size() > kMostInZone) return {};
  }
  return gates.empty() ? Way{} : Way{*gates.begin(), {zone.begin(), zone.end()}};
}

// Whether cars come to the copy from the gate, and from nowhere else but the area.
bool ZoneWays::is_entered_only_at(SegmentId copy, JunctionId gate, uint32_t area) {
  bool is_entered = false;
  std::set<SegmentId> zone{copy};
  for (std::vector<SegmentId> open{copy}; !open.empty();) {
    const SegmentId to = open.back();
    open.pop_back();
    for (const SegmentId from : ground_.predecessors(to)) {
      if (ground_.is_closed(from) || !ground_.is_lawful({to, from}) || area_of_[from] == area) continue;
      if (map_.segment(from).has(Segment::kZoneCopy)) {
        if (zone.insert(from).second) open.push_back(from);
      } else if (map_.segment(from).head == gate) {
        is_entered = true;
      } else {
        return false;
      }
    }
    if (zone.size() > kMostInZone) return false;
  }
  return is_entered;
}

}  // namespace kestrel::map
