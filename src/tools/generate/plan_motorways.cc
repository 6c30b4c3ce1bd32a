#include <algorithm>
#include <optional>

#include "tools/generate/motorways.h"

namespace kestrel::generate {
namespace {

constexpr double kHalfWidth = 40 / kTileM;
constexpr double kSmallestRadiusWithRing = 4.5;
constexpr double kTilesBetweenRings = 17;
constexpr double kTilesBetweenSpokeEnds = 30;
constexpr double kWavelength = 22;
constexpr double kSway = 1.2;

class Planner {
 public:
  Planner(const Land& land, const Arterials& arterials)
      : land_(land), arterials_(arterials), random_(land.dice().roll(Dice::Purpose::kMotorways)) {}

  std::vector<Course> run() && {
    const std::vector<Metro>& metros = land_.metros();
    for (size_t later = 1; later < metros.size(); ++later) {
      for (size_t earlier = 0; earlier < later; ++earlier) {
        if (are_neighbours(metros[earlier], metros[later])) add_link(metros[earlier], metros[later]);
      }
    }
    for (const Metro& metro : metros) {
      if (metro.radius < kSmallestRadiusWithRing) continue;
      add_rings(metro);
      add_spokes(metro);
    }
    return std::move(courses_);
  }

 private:
  // The Gabriel graph, which is connected and has no crossings.
  bool are_neighbours(const Metro& a, const Metro& b) const {
    return std::ranges::none_of(
        land_.metros(), [&](const Metro& other) { return dot(a.centre - other.centre, b.centre - other.centre) < 0; });
  }

  // The connected corner nearest to `wanted` on the way from there to the metro's centre.
  std::optional<Spot> end_near(const Metro& metro, Spot wanted) const {
    const int steps = 1 + static_cast<int>(2 * std::abs(wanted - metro.centre));
    for (int step = steps; step >= 0; --step) {
      const Tile corner = Tile::at(metro.centre + (wanted - metro.centre) * (1.0 * step / steps) + Spot{0.5, 0.5});
      if (arterials_.is_connected(corner)) return corner.corner();
    }
    return std::nullopt;
  }

  static Spot into_downtown(const Metro& metro, Spot direction) {
    return metro.centre + direction * (0.5 + 0.09 * metro.radius);
  }

  void add(std::optional<Spot> from, std::optional<Spot> to) {
    if (from && to && from != to) courses_.push_back(winding_course(*from, *to, kSway, kWavelength, random_));
  }

  void add_link(const Metro& a, const Metro& b) {
    const Spot direction = unit(b.centre - a.centre);
    add(end_near(a, into_downtown(a, direction)), end_near(b, into_downtown(b, -direction)));
  }

  void add_rings(const Metro& metro) {
    const int count = 1 + static_cast<int>(0.6 * metro.radius / kTilesBetweenRings);
    for (int ring = 1; ring <= count; ++ring) {
      const double radius = metro.radius * 0.9 * (ring + 0.3) / (count + 1);
      const int steps = static_cast<int>(2 * std::numbers::pi * radius / kStationSpacing);
      const double phase = random_.uniform(0, 2 * std::numbers::pi);
      Course& course = courses_.emplace_back();
      for (int step = 0; step < steps; ++step) {
        const double angle = 2 * std::numbers::pi * step / steps;
        const double bulge = 0.07 * std::sin(2 * angle + phase) + 0.04 * std::sin(5 * angle + 2 * phase);
        course.push_back(metro.centre + std::polar(radius * (1 + bulge), angle));
      }
      course.push_back(course.front());
    }
  }

  // In the directions that no link serves.
  void add_spokes(const Metro& metro) {
    const int count = 3 + static_cast<int>(2 * std::numbers::pi * metro.radius / kTilesBetweenSpokeEnds);
    const Spot first = any_direction(random_);
    for (int spoke = 0; spoke < count; ++spoke) {
      const Spot direction = first * std::polar(1.0, 2 * std::numbers::pi * spoke / count);
      const auto is_served = [&](const Metro& other) {
        return &other != &metro && are_neighbours(metro, other) &&
               dot(direction, unit(other.centre - metro.centre)) > std::cos(4.5 / count);
      };
      if (std::ranges::any_of(land_.metros(), is_served)) continue;
      const Spot start =
          spoke % 2 == 0 ? into_downtown(metro, direction) : metro.centre + direction * metro.radius * 0.25;
      add(end_near(metro, start), end_near(metro, metro.centre + direction * metro.radius * 1.05));
    }
  }

  const Land& land_;
  const Arterials& arterials_;
  Random random_;
  std::vector<Course> courses_;
};

}  // namespace

Courses plan_motorways(const Land& land, const Arterials& arterials) {
  return Courses{Planner{land, arterials}.run(), kHalfWidth};
}

}  // namespace kestrel::generate
