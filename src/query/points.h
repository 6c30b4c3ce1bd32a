// A call's points, placed on the map.
#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>

#include "client/points.h"
#include "overlay/search.h"

namespace kestrel::query {

using Points = google::protobuf::RepeatedPtrField<v1::Point>;
using MovedPoints = google::protobuf::RepeatedPtrField<v1::Moved>;

// Most calls are single trips, whose lists then need no allocation.
template <typename T, size_t kInPlace>
using ShortList = boost::container::small_vector<T, kInPlace>;
using Snaps = ShortList<map::Snap, 2>;

template <typename T, size_t kInPlace>
std::span<const T> span_of(const ShortList<T, kInPlace>& list) {
  return {list.data(), list.size()};
}

enum class Role : uint8_t { kStart, kWaypoint, kEnd };

// The points of one call. Borrows its request.
struct CallPoints {
  CallPoints(const v1::MatrixRequest& call)
      : lists{&call.sources(), &call.targets()},
        starts(call.sources_size()),
        wants_hints(call.with_positions()),
        profile(profile_in(call)) {}
  CallPoints(const v1::PlaceRequest& call)
      : lists{&call.points()}, starts(call.points_size()), wants_hints(true), profile(profile_in(call)) {}
  CallPoints(const v1::RouteRequest& call)
      : lists{&call.points()},
        starts(1),
        wants_hints(call.with_positions() || call.with_segment_times()),
        profile(profile_in(call)) {
    // In a tour's leg, a dwell at the second point says that the vehicle goes on from there.
    if (call.points_size() > 1)
      second = call.points_size() > 2 || call.points(1).dwell_ms() != 0 ? Role::kWaypoint : Role::kEnd;
  }
  // Takes the waypoints of one source's `via`.
  CallPoints(const Points& waypoints, Profile of_source)
      : lists{&waypoints}, starts(0), wants_hints(false), profile(of_source) {}

  // The second may be null.
  std::array<const Points*, 2> lists;
  // The first so many points are starts of trips, and the rest are ends.
  int starts;
  bool wants_hints;
  Profile profile;
  // Only a route has this, which is the role of its second point.
  std::optional<Role> second;
};

// A call's points on their roads, before barriers have moved any. It is good under the snapshot of its Placer.
struct Snapped {
  // Moves a point as the barriers and its trail require, and lists it in `moved` if its place has changed. A
  // route's first point must come before its second, at which it starts if it is just past that.
  void clear_barriers(const overlay::Costs& costs, size_t point, Role role, std::string_view side, int index,
                      MovedPoints& moved);

  Profile profile = Profile::kCar;
  ShortList<map::Pin, 2> pins;
  Snaps snaps;
  // These go into the reply. The list is empty unless the call wants hints.
  std::vector<std::string> hints;
  // How many points' `previous_hint` is known to have been heeded.
  int heeded = 0;
  // As in CallPoints.
  std::optional<Role> second;
  // These ends, in ascending order, are known to stay as they are, so their roads are not read.
  std::vector<int> clear_ends;

 private:
  bool is_clear_end(size_t point) const { return std::ranges::binary_search(clear_ends, static_cast<int>(point)); }
  void start_at_second_point(const overlay::Costs& costs);
};

// Places points under one snapshot. Borrows its costs.
class Placer {
 public:
  Placer(const overlay::Costs& costs, const map::SnapRule& rule) : costs_(costs), rule_(rule) {}

  // With what the point's trail says, or its hint in place of that.
  map::Pin pin_of(const v1::Point& point, Role role, Profile profile = Profile::kCar) const;
  // Whether that spares reading the roads there. A car within a restriction needs those ahead, and so does an
  // end at a junction that leads into one, unless its hint carries a start's which shows that it stays as it is.
  bool is_placed_by_hint(const v1::Point& point, Role role, Profile profile) const;
  map::Snap snap(const v1::Point& point, Role role, Profile profile) const;
  Snapped snap_all(const CallPoints& call) const;
  // Writes snapped[i] for calls[i]. The cache misses of all their points overlap.
  void snap_all(std::span<const CallPoints> calls, std::span<Snapped> snapped) const;

 private:
  map::Pin asked_pin(const v1::Point& point, Role role, bool wants_hint = false) const;
  // Completes an asked pin. Returns whether the point's hint has given the snap too. `memory` gets what the driver's
  // next fix needs.
  static bool complete(const map::Map& map, const v1::Point& point, map::Pin& pin, map::Snap& snap,
                       std::string* memory = nullptr);
  // Whether the start's hint that an end's carries shows that the barriers leave the end as it is.
  bool is_clear_by_hint(const map::Map& map, const v1::Point& point, const map::Snap& end) const;

  const overlay::Costs& costs_;
  const map::SnapRule& rule_;
};

// Why a point's `previous_hint` is of no use. Null if it has none, or if that is heeded.
const char* problem_with_previous_hint(const map::Map& map, const v1::Point& point, const map::SnapRule& rule);
// Says the same of the points in a source's `via`, and names them. Empty if there is nothing to say.
std::string problems_with_via_hints(const map::Map& map, const v1::Point& source, const map::SnapRule& rule);

void list_point(google::protobuf::RepeatedPtrField<v1::Unplaced>& list, const char* side, size_t index,
                std::string reason);
// Writes all of the placement except its positions.
void write_place(const map::Snap& snap, std::string hint, v1::Placement& placement);

// Why a point has no place.
std::string off_map_reason(const v1::Point& point);

void list_off_road(const map::Snap& snap, const char* side, size_t index,
                   google::protobuf::RepeatedPtrField<v1::OffRoad>& list);
// Lists a point of a call if its place is far from it.
inline void list_if_off_road(const map::Snap& snap, const char* side, size_t index,
                             google::protobuf::RepeatedPtrField<v1::OffRoad>& list) {
  constexpr float kBesideRoadM = 50;
  if (snap.distance_m > kBesideRoadM) list_off_road(snap, side, index, list);
}

// The positions of one point that lie in one region. A point has one part, unless it is off the map or on a border.
struct Part {
  uint32_t point = 0;
  RegionId region;
  uint32_t first_position = 0;
  uint32_t position_count = 0;
  Coordinate place;
};

// The sources or the targets of a search.
class Side {
 public:
  using Ends = ShortList<overlay::End, 1>;

  explicit Side(overlay::Direction direction) : direction_(direction) {}
  Side(const map::Map& map, std::span<const map::Snap> snaps, overlay::Direction direction);
  // One point, at exactly these positions of one original and its copies.
  Side(const map::Map& map, std::span<const map::Position> positions, Coordinate place, overlay::Direction direction);
  // A target at the very end of each segment, and on none of its copies.
  Side(const map::Map& map, std::span<const SegmentId> segments);

  // Each adds points, as the constructor with those arguments does.
  void add(const map::Map& map, std::span<const map::Snap> snaps);
  void add(const map::Map& map, const map::Snap& snap) { add(map, {&snap, 1}); }
  void add(const map::Map& map, std::span<const map::Position> positions, Coordinate place);

  overlay::Direction direction() const { return direction_; }
  size_t point_count() const { return point_count_; }
  // The parts are sorted by point, and then by region.
  std::span<const Part> parts() const { return span_of(parts_); }
  bool has_one_part_a_point() const { return one_part_a_point_; }
  std::span<const map::Position> positions(const Part& part) const {
    return {positions_.data() + part.first_position, part.position_count};
  }

  overlay::End end(const Part& part) const { return {.positions = positions(part), .place = part.place}; }
  // Returns one end for each part.
  Ends ends() const;
  bool is_held(const overlay::Costs& costs) const;

 private:
  void add_arrivals(const map::Map& map, const map::Snap& snap);

  overlay::Direction direction_;
  size_t point_count_ = 0;
  bool one_part_a_point_ = true;
  ShortList<map::Position, 8> positions_;
  ShortList<Part, 1> parts_;
};

}  // namespace kestrel::query
