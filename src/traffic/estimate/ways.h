#pragma once

#include <array>
#include <compare>
#include <span>
#include <vector>

#include "traffic/estimate/corridors.h"

namespace kestrel::traffic {

// A place where a held car is, or may be.
struct Stand {
  auto operator<=>(const Stand&) const = default;

  uint32_t index = 0;
  // This counts from the start of that segment.
  float along_m = 0;
  uint32_t driver = 0;
  // Whether its fixes fit another place better, though they cannot rule out this one.
  bool is_guess = false;
};

// Segments that a car can drive in order. It begins at one stand and ends at another.
struct Way {
  std::vector<uint32_t> indexes;
  // These count from the start of the first segment and of the last.
  float from_m = 0;
  float to_m = 0;
  std::array<uint32_t, 3> drivers{};
};

// Searches a region's watched segments by the turns that the map allows, other than turning back. Unlike a corridor, a
// way may take any of them. Borrows the corridors.
class Ways {
 public:
  explicit Ways(const Corridors& corridors) : corridors_(corridors) {}

  // The shortest way from each stand past the next two drivers in each direction, if it is at most `most_m` long and
  // at most one stand is a guess. Any three drivers on such a way include three that follow one another. The stands
  // must be sorted.
  std::vector<Way> past_three_drivers(std::span<const Stand> stands, float most_m) const;

  // Whether one segment starts within that distance of the end of another.
  bool leads_to(uint32_t from, uint32_t to, float within_m) const;

 private:
  void for_each_next(uint32_t index, auto take) const;
  void search_from(const Stand& last, std::span<const Stand> stands, float most_m, std::vector<Way>& ways) const;

  const Corridors& corridors_;
};

}  // namespace kestrel::traffic
