// From roads to coordinates. An offset is a share of the length of the road's line of points.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "map/map.h"

namespace kestrel::map {

// A segment's points in driving order, both ends included. Borrows the map.
class SegmentPoints {
 public:
  SegmentPoints(const Map& map, SegmentId id)
      : SegmentPoints(map.points(map.segment(id).road), map.segment(id).has(Segment::kReversed) ? 1 : 0) {}

  size_t size() const { return size_; }
  Coordinate operator[](size_t index) const { return first_[static_cast<ptrdiff_t>(index) * step_]; }

 private:
  // Has no branch, since no predictor can guess the direction.
  SegmentPoints(std::span<const Coordinate> points, ptrdiff_t reversed)
      : first_(points.data() + reversed * (std::ssize(points) - 1)), step_(1 - 2 * reversed), size_(points.size()) {}

  const Coordinate* first_;
  ptrdiff_t step_;
  size_t size_;
};

struct Pose {
  Coordinate place;
  // The driving direction, in degrees clockwise from north.
  double heading = 0;
};

Pose pose_at(const Map& map, Position position);
// Its place alone, which takes a third as long.
Coordinate place_at(const Map& map, Position position);

// The original segment that runs the other way along the same road. Not valid on a one-way road.
SegmentId opposite_of(const Map& map, SegmentId id);

// The same place in that direction.
inline Position turned_round(const Map& map, Position at) {
  return {opposite_of(map, at.segment), static_cast<uint16_t>(Position::kEnd - at.offset)};
}

// Appends the line from `start_offset` on the first segment of a path to `end_offset` on its last. Never repeats the
// point before, so that legs join up. The path must not be empty.
void append_path_points(const Map& map, std::span<const SegmentId> path, uint16_t start_offset, uint16_t end_offset,
                        std::vector<Coordinate>& line);

// Google's encoded polyline, with 5 or 6 decimal places.
std::string encode_polyline(std::span<const Coordinate> line, int precision = 6);
Result<std::vector<Coordinate>> decode_polyline(std::string_view text, int precision = 6);

// A polyline of precision 6, and the first point in each Square that it passes, once for each time that it does.
struct Line {
  std::string polyline;
  std::vector<Coordinate> passed;
};

// What some whole segments add to a Line. Borrows it.
struct LinePart {
  std::string_view polyline;
  std::span<const Coordinate> passed;
  Coordinate last;
};

// Writes a path's polyline of precision 6 part by part. A polyline holds differences, so the same segments after the
// same one have the same bytes in every path, and those can be kept.
//
// Gives the bytes of append_path_points and encode_polyline, for a path of two or more segments. Borrows the map.
class PolylineWriter {
 public:
  // Takes all the segments that it will be given, and how many encoded bytes.
  PolylineWriter(const Map& map, std::span<const SegmentId> segments, size_t encoded_bytes);

  // Up to the end of the first segment.
  void start_at(Position source);
  // Whole segments. What it returns is good until the next call.
  LinePart add(std::span<const SegmentId> segments);
  // What add() has returned.
  void add(const LinePart& part);
  // From the start of the last segment.
  Line end_at(Position target) &&;

 private:
  class Pen;

  const Map& map_;
  std::string text_;
  std::vector<Coordinate> passed_;
  char* end_ = nullptr;
  Coordinate last_;
};

}  // namespace kestrel::map
