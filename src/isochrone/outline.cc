#include "isochrone/outline.h"

#include <fmt/compile.h>

#include <unordered_map>

namespace kestrel::isochrone {
namespace {

struct Spot {
  Spot operator+(Spot other) const { return {x + other.x, y + other.y}; }
  Spot operator-(Spot other) const { return {x - other.x, y - other.y}; }
  bool operator==(const Spot&) const = default;
  // Of a direction.
  Spot right() const { return {y, -x}; }
  Spot left() const { return {-y, x}; }

  int x = 0;
  int y = 0;
};

constexpr Spot kNorth{0, 1}, kSouth{0, -1};

// Five decimals are about a metre, and a corner is at least two from the next.
void append_degrees(double degrees, std::string& json) {
  const int64_t units = std::llround(std::abs(degrees) * 1e5);
  std::array<char, 32> text;
  json.append(text.data(), fmt::format_to(text.data(), FMT_COMPILE("{}{}.{:05}"), degrees < 0 ? "-" : "",
                                          units / 100'000, units % 100'000));
}

// Rings join the middles of the squares' sides, and have the inside on their left.
class Tracer {
 public:
  Tracer(const Raster& raster, Coordinate point)
      : raster_(raster),
        point_(point),
        half_lat_(raster.square_m() / 2 / kMetresPerUnit / kUnitsPerDegree),
        half_lon_(half_lat_ / std::cos(point.lat() * kRadiansPerDegree)) {}

  // Each polygon's rings. Along a row, a ring that is first met on the way in is an outer one, and on the way out a
  // hole.
  std::vector<std::string> polygons() {
    std::vector<std::string> all;
    size_t polygon = 0;
    const auto is_inside = [](int8_t vote) { return vote > 0; };
    const auto begin = raster_.votes.begin(), end = raster_.votes.end();
    for (auto at = std::find_if(begin, end, is_inside); at != end; at = std::find_if(at, end, is_inside)) {
      const Spot first = square_at(at - begin);
      const auto known = polygon_of_.find(key_of(first, kSouth));
      polygon = known != polygon_of_.end() ? known->second : all.size();
      if (polygon == all.size()) trace(first, kSouth, polygon, all.emplace_back());
      at = std::find_if_not(at, end, is_inside);
      const Spot last = square_at(at - begin - 1);
      if (!polygon_of_.contains(key_of(last, kNorth))) trace(last, kNorth, polygon, all[polygon] += ',');
    }
    return all;
  }

 private:
  int index_of(Spot square) const { return square.y * raster_.width + square.x; }
  Spot square_at(ptrdiff_t index) const {
    return {static_cast<int>(index % raster_.width), static_cast<int>(index / raster_.width)};
  }
  bool has(Spot square) const { return raster_.votes[index_of(square)] > 0; }
  int key_of(Spot square, Spot heading) const { return 2 * index_of(square) + int{heading == kNorth}; }

  // Starts along the side of a square that is on the right of the heading.
  void trace(const Spot first, const Spot first_heading, size_t polygon, std::string& json) {
    ring_.clear();
    Spot square = first, heading = first_heading;
    do {
      if (heading.x == 0) polygon_of_.emplace(key_of(square, heading), polygon);
      ring_.push_back(square + square + Spot{1, 1} + heading.right());
      if (has(square + heading + heading.right())) {
        square = square + heading + heading.right();
        heading = heading.right();
      } else if (has(square + heading)) {
        square = square + heading;
      } else {
        heading = heading.left();
      }
    } while (square != first || heading != first_heading);
    write_ring(json);
  }

  void write_ring(std::string& json) {
    ring_.push_back(ring_.front());
    for (size_t at = 0; at < ring_.size(); ++at) {
      if (at > 0 && at + 1 < ring_.size() && ring_[at] - ring_[at - 1] == ring_[at + 1] - ring_[at]) continue;
      append_degrees(point_.lon() + (ring_[at].x + 2 * raster_.west) * half_lon_, json += at == 0 ? "[[" : "],[");
      append_degrees(point_.lat() + (ring_[at].y + 2 * raster_.south) * half_lat_, json += ',');
    }
    json += "]]";
  }

  const Raster& raster_;
  const Coordinate point_;
  // Half a square in degrees.
  const double half_lat_;
  const double half_lon_;
  // For the east and west sides that have been traced.
  std::unordered_map<int, size_t> polygon_of_;
  // In half squares.
  std::vector<Spot> ring_;
};

}  // namespace

void append_outline(const Raster& raster, Coordinate point, std::string& json) {
  json += R"({"type":"MultiPolygon","coordinates":[)";
  for (const std::string& rings : Tracer{raster, point}.polygons())
    json.append(json.back() == '[' ? "[" : ",[").append(rings) += ']';
  json += "]}";
}

}  // namespace kestrel::isochrone
