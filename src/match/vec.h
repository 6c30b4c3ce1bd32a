#pragma once

#include <array>
#include <cmath>
#include <cstdint>

#include "base/geo.h"
#include "match/arithmetic.h"

namespace kestrel::match {

// Metres east and north, or a direction.
struct Vec {
  Vec operator+(Vec other) const { return {x + other.x, y + other.y}; }
  Vec operator-(Vec other) const { return {x - other.x, y - other.y}; }
  Vec operator-() const { return {-x, -y}; }
  Vec operator*(float factor) const { return {x * factor, y * factor}; }
  float dot(Vec other) const { return x * other.x + y * other.y; }
  float length() const { return std::sqrt(dot(*this)); }

  float x = 0;
  float y = 0;
};

// For each whole degree clockwise from north.
inline const std::array<Vec, 361> kHeadingVectors = [] {
  std::array<Vec, 361> vectors;
  for (size_t i = 0; i < vectors.size(); ++i) {
    const double radians = static_cast<double>(i) * kRadiansPerDegree;
    vectors[i] = {static_cast<float>(std::sin(radians)), static_cast<float>(std::cos(radians))};
  }
  return vectors;
}();

inline Vec heading_vector(float degrees) { return kHeadingVectors[static_cast<int>(std::min(degrees, 360.F))]; }

// Like Plane, but in single precision and with the scale given, as one is made for every fix.
class Frame {
 public:
  // The cosine's series is within 4e-15 up to the poles, and takes a third of the library's time.
  static float metres_per_x_at(Coordinate place) {
    const double radians = place.y * (kRadiansPerDegree / kUnitsPerDegree);
    const double r2 = radians * radians, r4 = r2 * r2, r8 = r4 * r4;
    const double low = (1 - r2 * (1 / 2.)) + r4 * (1 / 24. - r2 * (1 / 720.));
    const double middle = (1 / 40320. - r2 * (1 / 3628800.)) + r4 * (1 / 479001600. - r2 * (1 / 87178291200.));
    const double high = 1 / 20922789888000. - r2 * (1 / 6402373705728000.);
    return static_cast<float>(kMetresPerUnit * (low + r8 * (middle + r8 * high)));
  }

  Frame() = default;
  Frame(Coordinate origin, float metres_per_x) : origin_(origin), metres_per_x_(metres_per_x) {}

  Coordinate origin() const { return origin_; }
  float metres_per_x() const { return metres_per_x_; }
  Vec to_metres(Coordinate place) const {
    constexpr int64_t kHalfTurn = 1'800'000'000;
    int64_t x = int64_t{place.x} - origin_.x;
    if (std::abs(x) > kHalfTurn) [[unlikely]]
      x -= x > 0 ? 2 * kHalfTurn : -2 * kHalfTurn;
    return {static_cast<float>(x) * metres_per_x_,
            static_cast<float>(place.y - origin_.y) * static_cast<float>(kMetresPerUnit)};
  }

 private:
  Coordinate origin_;
  float metres_per_x_ = 0;
};

}  // namespace kestrel::match
