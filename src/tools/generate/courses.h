// The long lines that cut across the lattice: rivers and motorways.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "tools/generate/land.h"

namespace kestrel::generate {

// A line through *stations* about kStationSpacing apart.
using Course = std::vector<Spot>;
constexpr double kStationSpacing = 0.1;

// Winds from one spot to another, straying up to `sway` tiles to either side.
Course winding_course(Spot from, Spot to, double sway, double wavelength, Random& random);

// Courses of one width, indexed by the tiles that they come near.
class Courses {
 public:
  // The part of a course from one station to the next.
  struct Stretch {
    uint32_t course;
    uint32_t station;
  };

  Courses(std::vector<Course> courses, double half_width);

  const std::vector<Course>& all() const { return courses_; }
  std::span<const Stretch> near(Tile tile) const;
  bool cover(Spot spot) const;

 private:
  std::vector<Course> courses_;
  double half_width_;
  std::map<Tile, std::vector<Stretch>> near_;
};

// One through each metro of any size, passing beside its downtown, and a second in the large ones.
Courses plan_rivers(const Land& land);

}  // namespace kestrel::generate
