// Some legs of a route as a line with one coordinate along it, and the places on it that lie near a fix.
#pragma once

#include <span>
#include <vector>

#include "map/path.h"
#include "match/fix.h"

namespace kestrel::query {

// A place on the line.
struct Spot {
  // The index counts through the segments of all the legs.
  size_t index = 0;
  uint16_t offset = 0;
  // From the line's start, and the time that this takes at free flow. Both go on counting on the roads beyond its end.
  double along_m = 0;
  double along_s = 0;
  // This is the place in the line's plane.
  Metres at;
};

// The nearest place to a fix on one straight piece.
struct Sighting {
  Spot spot;
  double distance_m = 0;
  // The cosine between the piece and the fix's heading, or 1 if that has none.
  double facing = 1;
  bool is_beyond_end = false;
  bool is_at_end_of_piece = false;
};

// Borrows the map and the legs, which follow each other in one array.
class RouteLine {
 public:
  // A driver who is up to so far past the line's end, without turning round, has arrived.
  static constexpr double kBeyondEndM = 35;

  // It will be asked only about these fixes, within this radius.
  RouteLine(const map::Map& map, std::span<const map::Path> legs, std::span<const match::Fix> fixes, double radius_m);

  size_t size() const { return stretches_.size(); }
  Metres to_metres(Coordinate place) const { return plane_.to_metres(place); }
  // An offset outside the segment's part of its leg counts as the nearer end of that part.
  Spot spot_at(size_t index, uint16_t offset) const;
  double along_m(size_t index, uint16_t offset) const { return spot_of(index, offset, {}).along_m; }
  double speed_m_s(size_t index) const { return stretches_[index].speed_m_s; }
  // Replaces the contents of `found` with the places on the line that lie within the radius of the fix.
  void find_near(const match::Fix& fix, double radius_m, std::vector<Sighting>& found) const;

 private:
  // What a leg drives of one segment.
  struct Stretch {
    SegmentId segment;
    uint16_t from = 0;
    uint16_t to = 0;
    double along_m = 0;
    double along_s = 0;
    double speed_m_s = 0;
    double metres_an_offset = 0;
  };
  // A straight part of a stretch, or of a road beyond the end.
  struct Piece {
    Metres start;
    // This unit vector gives the piece's direction.
    Metres way;
    double length_m = 0;
    size_t index = 0;
    // These are the segment's offsets at the piece's two ends.
    double from = 0;
    double to = 0;
    // How far its start lies beyond the line's end, or negative if it is on the line.
    double beyond_m = -1;
  };

  Spot spot_of(size_t index, uint16_t offset, Metres at) const;
  bool is_in_box(Metres place, double margin_m) const;
  void add_pieces(SegmentId id, uint16_t from, uint16_t to, size_t index, double beyond_m);
  void add_roads_beyond_end();

  const map::Map& map_;
  const Plane plane_;
  // The corners of a box round the fixes.
  Metres least_;
  Metres most_;
  std::vector<Stretch> stretches_;
  // Only the pieces in the box are kept.
  std::vector<Piece> pieces_;
};

inline double distance_between(Metres one, Metres other) {
  const double east = one.east - other.east, north = one.north - other.north;
  return std::sqrt(east * east + north * north);
}

}  // namespace kestrel::query
