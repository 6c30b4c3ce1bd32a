// What is written on a road's signs, for spoken directions.
#pragma once

#include <array>
#include <string>
#include <string_view>

namespace kestrel::map {

// A road's entry in the map's table of names. A map of before version 4 has only `name`.
struct Signs {
  // The fields in order, parted by zero bytes, which no OSM tag holds. Empty ones at the end are left out.
  std::string pack() const;
  static Signs unpack(std::string_view entry);

  // The road's name, or else its number.
  std::string_view name;
  // Its numbers, as "A 1; E 80".
  std::string_view ref;
  // The numbers of the exit that it is.
  std::string_view exits;
  // Along the way and against it, as "A 3, A 4: Braga, Vila Real".
  std::array<std::string_view, 2> destinations;
};

}  // namespace kestrel::map
