#include "query/navigate/carry_route.h"

#include <set>

#include "map/geometry.h"
#include "map/identity/common_stretch.h"
#include "map/placing/snap.h"

namespace kestrel::query {
namespace {

// Carries one leg. Borrows its arguments.
class LegCarrier {
 public:
  LegCarrier(const map::Map& from, const map::Path& leg, const map::Map& to) : from_(from), leg_(leg), to_(to) {
    for (const SegmentId id : leg.segments) {
      const map::Segment& old = from.segment(id);
      std::vector<SegmentId>& heirs = heirs_.emplace_back();
      for (const map::Overlap& overlap : map::find_road(to, map::OsmRoad::of(from, old.road))) {
        const SegmentId heir = old.has(map::Segment::kReversed) ? overlap.backward : overlap.forward;
        if (heir.valid()) heirs.push_back(heir);
      }
    }
  }

  // Appends the leg's segments, and returns its two offsets.
  std::optional<std::pair<uint16_t, uint16_t>> carry(std::vector<SegmentId>& out) const {
    const std::optional<map::Position> start = same_place(0, leg_.start_offset);
    const std::optional<map::Position> end = same_place(heirs_.size() - 1, leg_.end_offset);
    if (!start || !end) return std::nullopt;
    const std::vector<SegmentId> way = way_between(start->segment, end->segment);
    if (way.empty()) return std::nullopt;
    const map::Path path{way, start->offset, way.size() == 1 ? std::max(start->offset, end->offset) : end->offset};
    // A new junction may offer a short cut between two passes over one road, and that is another route.
    const auto old_cm = static_cast<double>(leg_.length_cm(from_));
    if (std::abs(static_cast<double>(path.length_cm(to_)) - old_cm) > 200 * map::kMaxMoveM + old_cm / 50)
      return std::nullopt;
    out.insert(out.end(), way.begin(), way.end());
    return std::pair{path.start_offset, path.end_offset};
  }

 private:
  bool is_heir(SegmentId id, size_t at) const { return std::ranges::count(heirs_[at], to_.original_of(id)) > 0; }

  std::optional<map::Position> same_place(size_t at, uint16_t offset) const {
    const map::Segment& old = from_.segment(leg_.segments[at]);
    if (heirs_[at].size() == 1 &&
        std::ranges::equal(from_.points(old.road), to_.points(to_.segment(heirs_[at][0]).road)))
      return map::Position{heirs_[at][0], offset};
    const map::Pin pin{.place = map::pose_at(from_, {leg_.segments[at], offset}).place};
    for (const map::NearPosition& near : map::positions_near(to_, pin, map::kMaxMoveM)) {
      if (is_heir(near.position.segment, at)) return near.position;
    }
    return std::nullopt;
  }

  // The old segment after this one. One that a moved junction has swallowed has no heirs, and is skipped.
  size_t next_after(size_t at) const {
    do {
      ++at;
    } while (at + 1 < heirs_.size() && heirs_[at].empty() &&
             from_.segment(leg_.segments[at]).length_cm < 100 * map::kMaxMoveM);
    return at;
  }

  // A depth-first search by the new map's turns that keeps to the heirs, in their order. So it takes the copies that
  // the new map's restrictions and zones call for, and a spare turn only where there is no other.
  std::vector<SegmentId> way_between(SegmentId first, SegmentId last) const {
    struct Visit {
      SegmentId segment;
      // The old segment that it is an heir of, and the visit before.
      size_t at = 0;
      size_t before = SIZE_MAX;
      // It is the same segment as there, since two roads have been joined.
      bool is_joined = false;
    };
    std::vector<Visit> visits, open{{first}};
    std::set<std::pair<SegmentId, size_t>> seen;
    while (!open.empty()) {
      const Visit visit = open.back();
      open.pop_back();
      if (!seen.emplace(visit.segment, visit.at).second) continue;
      visits.push_back(visit);
      if (visit.at + 1 == heirs_.size() && to_.original_of(visit.segment) == last) break;
      // What is pushed last is tried first.
      for (const size_t at : {next_after(visit.at), visit.at}) {
        if (at == heirs_.size()) continue;
        for (const SegmentId onto : to_.leaving(to_.segment(visit.segment).head)) {
          if (is_heir(onto, at) && map::turn_cost_ms(to_, visit.segment, onto))
            open.push_back({onto, at, visits.size() - 1});
        }
        for (const map::Turn& turn : to_.turns(visit.segment)) {
          if (is_heir(turn.to, at)) open.push_back({turn.to, at, visits.size() - 1});
        }
        if (at != visit.at && is_heir(visit.segment, at)) open.push_back({visit.segment, at, visits.size() - 1, true});
      }
    }
    std::vector<SegmentId> way;
    if (visits.back().at + 1 != heirs_.size() || to_.original_of(visits.back().segment) != last) return way;
    for (size_t at = visits.size() - 1; at != SIZE_MAX; at = visits[at].before) {
      if (!visits[at].is_joined) way.push_back(visits[at].segment);
    }
    std::ranges::reverse(way);
    return way;
  }

  const map::Map& from_;
  const map::Path& leg_;
  const map::Map& to_;
  // For each of the leg's segments, the originals of the new map that lie on it, in no order.
  std::vector<std::vector<SegmentId>> heirs_;
};

}  // namespace

std::optional<CarriedRoute> carry_route(const map::Map& from, std::span<const map::Path> legs, const map::Map& to) {
  CarriedRoute route;
  std::vector<size_t> ends;
  for (const map::Path& leg : legs) {
    const auto offsets = LegCarrier{from, leg, to}.carry(route.segments);
    if (!offsets) return std::nullopt;
    route.legs.push_back({{}, offsets->first, offsets->second});
    ends.push_back(route.segments.size());
  }
  for (size_t leg = 0, first = 0; leg < ends.size(); first = ends[leg++])
    route.legs[leg].segments = std::span{route.segments}.subspan(first, ends[leg] - first);
  return route;
}

}  // namespace kestrel::query
