// A call's points, placed on the map.
#pragma once

#include <span>
#include <vector>

#include "client/points.h"
#include "overlay/search.h"

namespace kestrel::query {

using Points = google::protobuf::RepeatedPtrField<v1::Point>;
using MovedPoints = google::protobuf::RepeatedPtrField<v1::Moved>;

// For points that have passed check_request.
std::vector<map::Snap> snap_all(const map::Map& map, const Points& points);
// Moves a point as the snapshot's barriers require, and lists it in `moved` if its place has changed.
void clear_barriers(const overlay::Costs& costs, const v1::Point& point, overlay::Direction direction, map::Snap& snap,
                    std::string_view side, int index, MovedPoints& moved);
// Why a point has no place.
std::string off_map_reason(const v1::Point& point);

// Lists a point of a call if its place is far from it.
void list_if_off_road(const map::Snap& snap, const char* side, size_t index,
                      google::protobuf::RepeatedPtrField<v1::OffRoad>& list);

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
  Side(const map::Map& map, std::span<const map::Snap> snaps, overlay::Direction direction);
  // One point, at exactly these positions of one original and its copies.
  Side(const map::Map& map, std::vector<map::Position> positions, Coordinate place, overlay::Direction direction);

  overlay::Direction direction() const { return direction_; }
  size_t point_count() const { return point_count_; }
  // By point, and then by region.
  const std::vector<Part>& parts() const { return parts_; }
  bool has_one_part_a_point() const { return one_part_a_point_; }
  std::span<const map::Position> positions(const Part& part) const {
    return std::span{positions_}.subspan(part.first_position, part.position_count);
  }

  overlay::End end(const Part& part) const { return {.positions = positions(part), .place = part.place}; }
  // One for each part.
  std::vector<overlay::End> ends() const;
  bool is_held(const overlay::Costs& costs) const;

 private:
  overlay::Direction direction_;
  size_t point_count_;
  bool one_part_a_point_ = true;
  std::vector<map::Position> positions_;
  std::vector<Part> parts_;
};

}  // namespace kestrel::query
