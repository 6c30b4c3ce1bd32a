// What OpenStreetMap's tags mean for a car.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <tl/expected.hpp>

#include "map/roads.h"

namespace osmium {
class TagList;
}

namespace kestrel::import {

// Indexes what differs with the direction of travel along a way.
constexpr size_t kForward = 0;
constexpr size_t kBackward = 1;

// A value, or the reason to give in the Report.
template <typename T>
using OrSkipped = tl::expected<T, std::string_view>;
inline tl::unexpected<std::string_view> skipped(std::string_view reason) { return tl::unexpected{reason}; }

struct WayRules {
  struct Direction {
    bool open = false;
    map::Speed free_flow;
    uint16_t flags = 0;  // Of map::Segment.
  };

  std::array<Direction, 2> directions;
  map::RoadClass road_class = map::RoadClass::kResidential;
  // A ferry's time for the whole way, which then decides its speed; 0 if unknown.
  float duration_s = 0;
};

struct NodeRules {
  bool blocks_cars = false;
  std::array<bool, 2> signal{};
};

struct RestrictionRules {
  enum class Shape : uint8_t { kAny, kLeft, kRight, kStraight, kBack };

  // The turn is the only one allowed, not a banned one.
  bool only = false;
  Shape shape = Shape::kAny;
};

// Whether the way is a road or a path of some kind, as opposed to a building, say.
bool is_route(const osmium::TagList& way);
bool is_restriction(const osmium::TagList& relation);
// Whether a car's access, direction or turn depends on a condition such as the hour. No such rule is applied.
bool has_timed_rules(const osmium::TagList& tags);

OrSkipped<WayRules> way_rules(const osmium::TagList& tags);
NodeRules node_rules(const osmium::TagList& tags);
OrSkipped<RestrictionRules> restriction_rules(const osmium::TagList& tags);

// The road's name, or else its number.
std::string_view road_name(const osmium::TagList& tags);

}  // namespace kestrel::import
