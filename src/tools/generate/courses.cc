#include "tools/generate/courses.h"

#include <algorithm>

namespace kestrel::generate {
namespace {

constexpr double kRiverHalfWidth = 0.14;
constexpr double kSmallestRadiusWithRiver = 3;
constexpr double kSmallestRadiusWithTwoRivers = 25;

double squared_distance(Spot spot, Spot from, Spot to) {
  const double along = std::clamp(dot(spot - from, to - from) / dot(to - from, to - from), 0.0, 1.0);
  const Spot gap = from + along * (to - from) - spot;
  return dot(gap, gap);
}

}  // namespace

Course winding_course(Spot from, Spot to, double sway, double wavelength, Random& random) {
  const double length = std::abs(to - from);
  const int steps = std::max(2, static_cast<int>(length / kStationSpacing));
  const double long_phase = random.uniform(0, 2 * std::numbers::pi);
  const double short_phase = random.uniform(0, 2 * std::numbers::pi);
  Course course;
  for (int step = 0; step <= steps; ++step) {
    const double along = length * step / steps;
    const double angle = 2 * std::numbers::pi * along / wavelength;
    const double wave = 0.75 * std::sin(angle + long_phase) + 0.25 * std::sin(2.7 * angle + short_phase);
    const double freedom = std::tanh(4 * along / wavelength) * std::tanh(4 * (length - along) / wavelength);
    course.push_back(from + unit(to - from) * Spot{along, sway * wave * freedom});
  }
  return course;
}

Courses::Courses(std::vector<Course> courses, double half_width)
    : courses_(std::move(courses)), half_width_(half_width) {
  const Spot reach = Spot{1, 1} * (half_width + 2 * kStationSpacing);
  for (uint32_t course = 0; course < courses_.size(); ++course) {
    for (uint32_t station = 0; station + 1 < courses_[course].size(); ++station) {
      const Tile low = Tile::at(courses_[course][station] - reach);
      const Tile high = Tile::at(courses_[course][station] + reach);
      for (int y = low.y; y <= high.y; ++y) {
        for (int x = low.x; x <= high.x; ++x) near_[{x, y}].push_back({course, station});
      }
    }
  }
}

std::span<const Courses::Stretch> Courses::near(Tile tile) const {
  const auto found = near_.find(tile);
  return found == near_.end() ? std::span<const Stretch>{} : found->second;
}

bool Courses::cover(Spot spot) const {
  return std::ranges::any_of(near(Tile::at(spot)), [&](Stretch stretch) {
    const Course& course = courses_[stretch.course];
    return squared_distance(spot, course[stretch.station], course[stretch.station + 1]) < half_width_ * half_width_;
  });
}

Courses plan_rivers(const Land& land) {
  Random random = land.dice().roll(Dice::Purpose::kRivers);
  std::vector<Course> rivers;
  for (const Metro& metro : land.metros()) {
    if (metro.radius < kSmallestRadiusWithRiver) continue;
    const Spot flow = any_direction(random) * metro.radius;
    const Spot harbour = metro.centre + to_the_right(flow) * 0.25;
    const double wavelength = 6 + metro.radius / 4;
    rivers.push_back(winding_course(harbour - 1.5 * flow, harbour + 1.5 * flow, wavelength / 8, wavelength, random));
    if (metro.radius < kSmallestRadiusWithTwoRivers) continue;
    const Spot spring = metro.centre - 1.5 * to_the_right(flow);
    rivers.push_back(winding_course(spring, harbour + 0.6 * flow, wavelength / 8, wavelength, random));
  }
  return Courses{std::move(rivers), kRiverHalfWidth};
}

}  // namespace kestrel::generate
