#pragma once

#include <fmt/core.h>

#include <iterator>
#include <string>
#include <string_view>

#include "base/random.h"

namespace kestrel::generate {

// Such as "Upper Heron Street".
inline std::string road_name(Random& random, std::string_view kind) {
  static constexpr std::string_view kQualities[] = {"", "", "", "Old ", "New ", "Upper ", "Lower ", "Little "};
  static constexpr std::string_view kThings[] = {
      "Abbey",  "Alder",  "Birch",  "Bridge", "Canal",  "Castle", "Cedar",   "Chapel", "Elm",     "Falcon", "Forge",
      "Garden", "Harbor", "Hazel",  "Heron",  "Hill",   "Lark",   "Linden",  "Maple",  "Market",  "Meadow", "Mill",
      "Oak",    "Osprey", "Quarry", "School", "Spring", "Swift",  "Station", "Tower",  "Orchard", "Willow"};
  const std::string_view quality = kQualities[random.below(std::size(kQualities))];
  return fmt::format("{}{} {}", quality, kThings[random.below(std::size(kThings))], kind);
}

}  // namespace kestrel::generate
