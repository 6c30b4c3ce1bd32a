#include "map/geometry.h"

#include <cstring>
#include <optional>
#include <utility>

#include "base/prefetch.h"
#include "base/square.h"
#include "map/lines.h"

namespace kestrel::map {
namespace {

// A place on a segment's line, `share` of the way from point `index` to the next.
struct Along {
  size_t index = 0;
  double share = 0;
};

Along locate(const SegmentPoints& points, uint16_t offset) {
  const size_t last = points.size() - 2;
  if (last == 0) return {0, static_cast<double>(offset) / Position::kEnd};
  const Ruler ruler{points[0], points[last + 1]};
  double length_m = 0;
  for (size_t index = 0; index <= last; ++index) length_m += ruler.metres(points[index], points[index + 1]);
  double left_m = length_m * offset / Position::kEnd;
  for (size_t index = 0;; ++index) {
    const double step_m = ruler.metres(points[index], points[index + 1]);
    if (left_m < step_m) return {index, left_m / step_m};
    if (index == last) return {index, 1};
    left_m -= step_m;
  }
}

Coordinate place_at(const SegmentPoints& points, Along along) {
  return between(points[along.index], points[along.index + 1], along.share);
}

// A segment's points lie three dependent loads away. Taking each step for the whole path overlaps the misses.
// Returns how many points the path has.
size_t prefetch_points(const Map& map, std::span<const SegmentId> path) {
  for (const SegmentId id : path) {
    prefetch(&map.segment(id).road);
    prefetch(&map.segment(id).flags);
  }
  for (const SegmentId id : path) {
    prefetch(&map.road(map.segment(id).road));
    prefetch(&map.road(map.segment(id).road.next()).first_point);
  }
  size_t count = 1;
  for (const SegmentId id : path) {
    const std::span<const Coordinate> points = map.points(map.segment(id).road);
    count += points.size() - 1;
    prefetch(&points.front());
    prefetch(&points.back());
  }
  return count;
}

constexpr size_t kMaxPointBytes = 12;
// What write_number() may overwrite past its number.
constexpr size_t kSpareBytes = 3;
constexpr size_t kUsualSquares = 16;
constexpr int kPolylineBase = 63;
constexpr int kPolylineMore = 0x20;

int64_t units_per_step(int precision) {
  KESTREL_CHECK(precision == 5 || precision == 6);
  return precision == 5 ? 100 : 10;
}

template <int kUnits>
int64_t to_steps(int64_t units) {
  // Rounds halves away from zero, by a division that needs no sign.
  constexpr int64_t kLift = int64_t{1} << 32;
  return static_cast<int64_t>(static_cast<uint64_t>(units + (units >> 63) + kUnits / 2 + kLift * kUnits) / kUnits) -
         kLift;
}

// Nearly every number has up to three groups of five bits, and no predictor can guess how many.
inline char* write_number(int64_t number, char* out) {
  auto bits = static_cast<uint64_t>((number << 1) ^ (number >> 63));
  for (; bits >> 15 != 0; bits >>= 5) *out++ = static_cast<char>((kPolylineMore | (bits & 0x1f)) + kPolylineBase);
  const uint32_t second = bits >> 5 != 0 ? 1 : 0, third = bits >> 10 != 0 ? 1 : 0;
  const uint32_t groups = (bits & 0x1f) | (bits & 0x3e0) << 3 | (bits & 0x7c00) << 6;
  const uint32_t bytes = groups + (second + (third << 8)) * kPolylineMore + 0x010101 * kPolylineBase;
  std::memcpy(out, &bytes, sizeof bytes);
  return out + 1 + second + third;
}

std::optional<int64_t> take_number(std::string_view& text) {
  int64_t bits = 0;
  for (int shift = 0; shift < 35 && !text.empty(); shift += 5) {
    const int chunk = text.front() - kPolylineBase;
    text.remove_prefix(1);
    if (chunk < 0 || chunk > 0x3f) break;
    bits |= int64_t{chunk & 0x1f} << shift;
    if (chunk < kPolylineMore) return (bits >> 1) ^ -(bits & 1);
  }
  return std::nullopt;
}

}  // namespace

Pose pose_at(const Map& map, Position position) {
  const SegmentPoints points{map, position.segment};
  const Along along = locate(points, position.offset);
  return {place_at(points, along), heading_between(points[along.index], points[along.index + 1])};
}

[[gnu::flatten]] Coordinate place_at(const Map& map, Position position) {
  const SegmentPoints points{map, position.segment};
  return place_at(points, locate(points, position.offset));
}

SegmentId opposite_of(const Map& map, SegmentId id) {
  const Segment& segment = map.segment(id);
  for (const SegmentId other : map.leaving(segment.head)) {
    const Segment& back = map.segment(other);
    if (back.road == segment.road && back.has(Segment::kReversed) != segment.has(Segment::kReversed)) return other;
  }
  return {};
}

void append_path_points(const Map& map, std::span<const SegmentId> path, uint16_t start_offset, uint16_t end_offset,
                        std::vector<Coordinate>& line) {
  prefetch_points(map, path);
  const auto append = [&line](Coordinate point) {
    if (line.empty() || line.back() != point) line.push_back(point);
  };
  const auto append_inner = [&](const SegmentPoints& points, size_t first, size_t last) {
    for (size_t index = first; index <= last; ++index) append(points[index]);
  };
  const Along start = locate({map, path.front()}, start_offset);
  const Along end = locate({map, path.back()}, end_offset);
  append(place_at({map, path.front()}, start));
  for (size_t step = 0; step < path.size(); ++step) {
    const SegmentPoints points{map, path[step]};
    append_inner(points, step == 0 ? start.index + 1 : 1, step + 1 == path.size() ? end.index : points.size() - 1);
  }
  append(place_at({map, path.back()}, end));
}

std::string encode_polyline(std::span<const Coordinate> line, int precision) {
  // Constant divisors, because this runs for every point of every route.
  const auto steps = [fine = units_per_step(precision) == 10](int64_t units) {
    return fine ? to_steps<10>(units) : to_steps<100>(units);
  };
  std::string text(line.size() * kMaxPointBytes + kSpareBytes, '\0');
  char* out = text.data();
  int64_t x = 0;
  int64_t y = 0;
  for (const Coordinate point : line) {
    out = write_number(steps(point.y) - y, out);
    out = write_number(steps(point.x) - x, out);
    x = steps(point.x);
    y = steps(point.y);
  }
  text.resize(out - text.data());
  return text;
}

PolylineWriter::PolylineWriter(const Map& map, std::span<const SegmentId> segments, size_t encoded_bytes) : map_(map) {
  const size_t points = prefetch_points(map, segments) + 1;
  text_.resize(encoded_bytes + points * kMaxPointBytes + kSpareBytes);
  end_ = text_.data();
  passed_.reserve(kUsualSquares);
}

// Is kept in a local variable while it writes, or every byte stored might have changed its members.
class PolylineWriter::Pen {
 public:
  explicit Pen(PolylineWriter& writer) : writer_(writer), end_(writer.end_), last_(writer.last_) {}
  ~Pen() {
    writer_.end_ = end_;
    writer_.last_ = last_;
  }

  void write(Coordinate point) {
    const int64_t x = to_steps<10>(point.x), y = to_steps<10>(point.y);
    end_ = write_number(x - x_, write_number(y - y_, end_));
    x_ = x;
    y_ = y;
    last_ = point;
  }
  [[gnu::always_inline]] void add(Coordinate point) {
    if (point == last_) return;
    if (((point.x ^ last_.x) | (point.y ^ last_.y)) >> Square::kUnitBits != 0)
      writer_.passed_.push_back({point.x, point.y});
    write(point);
  }

 private:
  PolylineWriter& writer_;
  char* end_;
  Coordinate last_;
  int64_t x_ = to_steps<10>(last_.x);
  int64_t y_ = to_steps<10>(last_.y);
};

void PolylineWriter::start_at(Position source) {
  const SegmentPoints points{map_, source.segment};
  const Along start = locate(points, source.offset);
  Pen pen{*this};
  pen.write(passed_.emplace_back(place_at(points, start)));
  for (size_t index = start.index + 1; index < points.size(); ++index) pen.add(points[index]);
}

LinePart PolylineWriter::add(std::span<const SegmentId> segments) {
  const char* const first = end_;
  const size_t first_passed = passed_.size();
  {
    Pen pen{*this};
    for (const SegmentId id : segments) {
      const SegmentPoints points{map_, id};
      for (size_t index = 1; index < points.size(); ++index) pen.add(points[index]);
    }
  }
  return {{first, end_}, std::span{passed_}.subspan(first_passed), last_};
}

void PolylineWriter::add(const LinePart& part) {
  end_ += part.polyline.copy(end_, part.polyline.size());
  passed_.insert(passed_.end(), part.passed.begin(), part.passed.end());
  last_ = part.last;
}

Line PolylineWriter::end_at(Position target) && {
  const SegmentPoints points{map_, target.segment};
  const Along end = locate(points, target.offset);
  {
    Pen pen{*this};
    for (size_t index = 1; index <= end.index; ++index) pen.add(points[index]);
    pen.add(place_at(points, end));
  }
  text_.resize(end_ - text_.data());
  return {std::move(text_), std::move(passed_)};
}

Result<std::vector<Coordinate>> decode_polyline(std::string_view text, int precision) {
  std::vector<Coordinate> line;
  int64_t x = 0;
  int64_t y = 0;
  while (!text.empty()) {
    const std::optional<int64_t> north = take_number(text);
    const std::optional<int64_t> east = take_number(text);
    if (!north || !east) return error(Code::kInvalidArgument, "the polyline is malformed at point {}", line.size());
    x += *east * units_per_step(precision);
    y += *north * units_per_step(precision);
    if (!Coordinate::in_range(x / kUnitsPerDegree, y / kUnitsPerDegree)) {
      return error(Code::kInvalidArgument, "point {} of the polyline is out of range; check its precision",
                   line.size());
    }
    line.push_back({static_cast<int32_t>(x), static_cast<int32_t>(y)});
  }
  return line;
}

}  // namespace kestrel::map
