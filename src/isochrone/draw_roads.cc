#include "isochrone/draw_roads.h"

#include <set>

#include "closures/arrival_copies.h"
#include "map/geometry.h"
#include "map/open_turns.h"

namespace kestrel::isochrone {
namespace {

using map::Segment;
constexpr uint16_t kEnd = map::Position::kEnd;

// Segments are numbered by cell, so this many in a row are near each other.
constexpr uint32_t kRunSegments = 32;
constexpr double kRunM = 1000;

// A part of a road.
struct Stroke {
  SegmentId segment;
  uint16_t from = 0;
  uint16_t to = kEnd;
  int8_t vote = 0;
};

class Drawing {
 public:
  Drawing(const overlay::Costs& costs, const overlay::Spread& spread, Coordinate point, const ClearBarriers& clear)
      : map_(costs.map()),
        barriers_(costs.barriers),
        costs_(*costs.regions[spread.region]),
        spread_(spread),
        clear_(clear),
        is_outbound_(spread.direction == overlay::Direction::kFromSource),
        segments_(map_.region(spread.region).segments),
        plane_(point),
        reached_(segments_.size()),
        is_drawn_(map_.roads().size()) {}

  Raster draw(std::span<const map::Position> starts, const Crossings& known, Crossings& onward) {
    for (const SegmentId id : segments_) {
      if (time_of(id) < spread_.limit_ms) reach(id, time_of(id));
    }
    if (is_outbound_ && barriers_.has_approaches()) pass_gates(starts, known, onward);
    starts_ = starts;
    for (const map::Position at : starts) add_start(at);
    for (const SegmentId id : segments_) {
      if (reached(id) > 0) add_reached(id);
    }
    Box box;
    for (const Stroke& stroke : strokes_) {
      for (const Coordinate place : stroke.vote > 0 ? line_of(stroke) : Line{}) box.add(plane_.to_metres(place));
    }
    if (box.empty()) return {};
    // A square is about what a car drives in a five-hundredth of the time.
    const int level = std::max<int>(2, std::bit_width(spread_.limit_ms / 64'000));
    Raster raster = Raster::covering(box.widened(2 * kBesideRoadM), level, 0);
    add_unreached(raster.box(), box);
    for (const Stroke& stroke : strokes_) paint(line_of(stroke), stroke.vote, raster);
    return raster;
  }

 private:
  using Line = std::span<const Coordinate>;

  uint32_t time_of(SegmentId id) const { return spread_.times_ms[segments_.index_of(id)]; }
  uint16_t reached(SegmentId id) const { return segments_.contains(id) ? reached_[segments_.index_of(id)] : 0; }
  uint16_t share_in(SegmentId id, int64_t time_ms) const {
    const uint32_t whole_ms = costs_.weight(id).driving_ms();
    return time_ms >= whole_ms ? kEnd : std::max<int64_t>(time_ms, 0) * kEnd / whole_ms;
  }
  int8_t vote_of(SegmentId id) const {
    return map_.segment(id).has(Segment::kNoStopping) || map_.segment(id).has(Segment::kTunnel) ? 1 : kStreetVote;
  }

  // True once for each road.
  bool is_new(SegmentId id) {
    const size_t road = map_.segment(id).road.value;
    const bool was_drawn = is_drawn_[road];
    is_drawn_[road] = true;
    return !was_drawn;
  }

  // A trip may end on a copy, but starts on none.
  void reach(SegmentId id, uint32_t time_ms) {
    const SegmentId original = map_.original_of(id);
    if (!is_outbound_ && original != id) return;
    uint16_t& share = reached_[segments_.index_of(original)];
    share = std::max(
        share, share_in(id, int64_t{spread_.limit_ms} - time_ms - (is_outbound_ ? 0 : costs_.weight(id).wait_ms())));
  }

  // Searches on along the arrival copies, which the overlay lacks.
  void pass_gates(std::span<const map::Position> starts, const Crossings& known, Crossings& onward) {
    // By the time to their heads.
    std::set<std::pair<uint32_t, SegmentId>> open;
    for (const auto [id, offset] : starts) open.emplace(costs_.weight(id).ms() - costs_.weight(id).part_ms(offset), id);
    const auto leave = [&](SegmentId from) {
      if (segments_.contains(from) && time_of(from) < spread_.limit_ms)
        open.emplace(time_of(from) + costs_.weight(from).ms(), from);
    };
    const auto enter_copy = [&](SegmentId id, uint32_t time_ms) {
      reach(id, time_ms);
      open.emplace(time_ms + costs_.weight(id).ms(), closures::arrival_copy_of(map_, id));
    };
    std::ranges::for_each(map_.exits(spread_.region), leave);
    if (const auto& own = barriers_.of(spread_.region))
      std::ranges::for_each(own->approaches, leave, &map::TurnKey::from);
    for (const auto& [id, time_ms] : known) {
      if (segments_.contains(id)) enter_copy(id, time_ms);
    }
    std::set<SegmentId> settled;
    while (!open.empty()) {
      const std::pair<uint32_t, SegmentId> head = open.extract(open.begin()).value();
      if (!settled.insert(head.second).second) continue;
      const auto any_weight = [](SegmentId /*id*/) { return map::Weight{}; };
      closures::for_each_allowed_turn(map_, barriers_, any_weight, head.second, [&](const map::Turn& turn) {
        const SegmentId id = closures::on_map(map_, turn.to);
        const uint32_t time_ms = head.first + turn.cost_ms;
        if (id == turn.to || time_ms >= spread_.limit_ms) return;
        if (segments_.contains(id)) return enter_copy(id, time_ms);
        if (!onward.contains(id) || time_ms < onward[id]) onward[id] = time_ms;
      });
    }
  }

  // The way along the point's own segment. It outvotes the stroke that may call all of that unreached.
  void add_start(map::Position at) {
    const int share = share_in(at.segment, spread_.limit_ms);
    const uint16_t end = std::clamp<int>(at.offset + (is_outbound_ ? share : -share), 0, kEnd);
    strokes_.push_back({at.segment, std::min(at.offset, end), std::max(at.offset, end), 3 * kStreetVote});
  }

  // A road is reached from each end by one of its directions.
  void add_reached(SegmentId id) {
    if (!is_new(id)) return;
    if (is_moved_off(id)) return add_where_moved(id);
    const SegmentId opposite = reached(id) == kEnd ? SegmentId{} : map::opposite_of(map_, id);
    const uint16_t own = reached(id), other = reached(opposite);
    const auto add = [&](uint16_t from, uint16_t to, int sign) {
      if (!is_outbound_) std::tie(from, to) = std::pair{kEnd - to, kEnd - from};
      if (from < to) strokes_.push_back({id, from, to, static_cast<int8_t>(sign * vote_of(id))});
    };
    if (own + other >= kEnd) return add(0, kEnd, 1);
    add(0, own, 1);
    if (!opposite.valid() || segments_.contains(opposite)) add(own, kEnd - other, -1);
    add(kEnd - other, kEnd, 1);
  }

  // Whether barriers change where a trip from the road starts, or where one to it ends. No pickup is put on a motorway.
  bool is_moved_off(SegmentId id) const {
    if (!clear_ || !barriers_.any()) return false;
    const auto is_barred = [&](SegmentId way) {
      return is_outbound_ ? barriers_.is_cut_off(map_, way) : map::is_stuck(map_, barriers_, way);
    };
    if (is_outbound_ && (!is_barred(id) || vote_of(id) < kStreetVote)) return false;
    const SegmentId opposite = map::opposite_of(map_, id);
    if (!opposite.valid()) return is_barred(id);
    return is_outbound_ ? is_barred(opposite) : is_barred(id) || is_barred(opposite);
  }

  bool is_in_time(map::Position at) const {
    const int share = reached(map_.original_of(at.segment));
    const auto is_along = [&](map::Position start) {
      const int ahead = is_outbound_ ? at.offset - start.offset : start.offset - at.offset;
      return start.segment == at.segment && ahead >= 0 && ahead <= share_in(at.segment, spread_.limit_ms);
    };
    return (share > 0 && (is_outbound_ ? at.offset : kEnd - at.offset) <= share) ||
           std::ranges::any_of(starts_, is_along);
  }

  // 1 if a trip from or to the place is in time, -1 if not, and 0 if that rests on another region's segments.
  int sign_at(map::Position place) const {
    map::Snap snap{.place = map::pose_at(map_, place).place};
    snap.add(place);
    if (const map::Position turned = map::turned_round(map_, place); turned.segment.valid()) snap.add(turned);
    clear_(snap);
    if (std::ranges::any_of(snap.positions(), [&](map::Position at) { return is_in_time(at); })) return 1;
    return std::ranges::all_of(snap.positions(), [&](map::Position at) { return segments_.contains(at.segment); }) ? -1
                                                                                                                   : 0;
  }

  // A driver on a closed road takes the nearer way out, not the faster, and a pickup there moves to the nearest open
  // road. The time can then jump anywhere along the road, so it is cut into slices, which count as their worse end
  // does.
  void add_where_moved(SegmentId id) {
    // Moving a pickup takes a search, and moving a driver only a look at the road.
    const uint32_t slice_cm = is_outbound_ ? 6000 : 500, most_slices = is_outbound_ ? 8 : 256;
    const uint32_t slices = std::min(map_.segment(id).length_cm / slice_cm + 1, most_slices);
    // The ends are kept off the junctions, where other rules hold.
    const auto offset_at = [&](uint32_t cut) { return static_cast<uint16_t>(1 + (kEnd - 2) * cut / slices); };
    int before = sign_at({id, offset_at(0)});
    for (uint32_t slice = 0; slice < slices; ++slice) {
      const int after = sign_at({id, offset_at(slice + 1)});
      const auto vote = static_cast<int8_t>(std::min(std::exchange(before, after), after) * vote_of(id));
      if (slice > 0 && strokes_.back().vote == vote) {
        strokes_.back().to = offset_at(slice + 1);
      } else {
        strokes_.push_back({id, offset_at(slice), offset_at(slice + 1), vote});
      }
    }
  }

  // Leaves out the roads that no point is placed on, and those that another region may reach.
  void add_unreached(const Box& drawn, const Box& of_reached) {
    const Box box = drawn.widened(kRunM);
    const IdRange<JunctionId> junctions = map_.region(spread_.region).junctions;
    const auto is_near = [&](SegmentId id) { return box.has(plane_.to_metres(map_.junction(map_.segment(id).tail))); };
    for (uint32_t first = segments_.first.value; first < segments_.last.value; first += kRunSegments) {
      const IdRange<SegmentId> run{SegmentId{first}, std::min(SegmentId{first + kRunSegments}, segments_.last)};
      if (!is_near(run.first) && !is_near(SegmentId{run.last.value - 1})) continue;
      for (const SegmentId id : run) {
        if (!is_new(id) || map_.segment(id).has(Segment::kIsland) || !junctions.contains(map_.segment(id).head))
          continue;
        if (is_outbound_ && barriers_.is_cut_off(map_, id)) {
          const Segment& segment = map_.segment(id);
          const bool may_show = of_reached.widened(kBesideRoadM + segment.length_cm / 100.0)
                                    .has(plane_.to_metres(map_.junction(segment.tail)));
          if (may_show && is_moved_off(id)) add_where_moved(id);
          continue;
        }
        strokes_.push_back({.segment = id, .vote = static_cast<int8_t>(-vote_of(id))});
      }
    }
  }

  // Good until the next call.
  Line line_of(const Stroke& stroke) {
    if (stroke.from == 0 && stroke.to == kEnd) return map_.points(map_.segment(stroke.segment).road);
    line_.clear();
    map::append_path_points(map_, {&stroke.segment, 1}, stroke.from, stroke.to, line_);
    return line_;
  }

  // Votes once for each square's width of road. What is left over counts towards the next road.
  void paint(Line line, int vote, Raster& raster) {
    double to_next = to_next_vote_;
    const double scale = 1.0 / (1 << raster.level);
    const auto in_squares = [&](Coordinate place) {
      const auto [east, north] = plane_.to_metres(place);
      return Metres{east * scale - raster.west, north * scale - raster.south};
    };
    Metres from = in_squares(line.front());
    for (const Coordinate place : line.subspan(1)) {
      const Metres to = in_squares(place);
      const double east = to.east - from.east, north = to.north - from.north;
      const double length = std::sqrt(east * east + north * north);
      for (; to_next < length; ++to_next) {
        const double share = to_next / length, x = from.east + share * east, y = from.north + share * north;
        if (x >= 0 && y >= 0 && x < raster.width && y < raster.height)
          raster.add(static_cast<int>(y) * raster.width + static_cast<int>(x), vote);
      }
      to_next -= length;
      from = to;
    }
    to_next_vote_ = to_next;
  }

  const map::Map& map_;
  const map::MapBarriers& barriers_;
  const overlay::RegionCosts& costs_;
  const overlay::Spread& spread_;
  const ClearBarriers& clear_;
  const bool is_outbound_;
  const IdRange<SegmentId> segments_;
  const Plane plane_;
  // For each original, how much of it is reached: from its tail if outbound, and else from its head.
  std::vector<uint16_t> reached_;
  std::span<const map::Position> starts_;
  std::vector<bool> is_drawn_;
  std::vector<Stroke> strokes_;
  std::vector<Coordinate> line_;
  double to_next_vote_ = 0;
};

}  // namespace

Raster draw_roads(const overlay::Costs& costs, const overlay::Spread& spread, Coordinate point,
                  std::span<const map::Position> starts, const ClearBarriers& clear, const Crossings& known,
                  Crossings& onward) {
  return Drawing{costs, spread, point, clear}.draw(starts, known, onward);
}

}  // namespace kestrel::isochrone
