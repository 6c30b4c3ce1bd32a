// What OpenStreetMap's tags mean for a vehicle.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

#include "import/conditions.h"
#include "import/tag_list.h"
#include "map/roads.h"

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
    bool has_own_lane = false;
    bool has_toll = false;
    // A key for the vehicle or the direction lets it pass the way's booths for free.
    bool is_toll_exempt = false;
  };

  std::array<Direction, 2> directions;
  map::RoadClass road_class = map::RoadClass::kResidential;
  // Some vehicle pays on it.
  bool charges_anybody = false;
  // A ferry whose own tags do not say whether it takes the vehicle.
  bool takes_it_by_default = false;
  // The key that names the vehicle itself has opened it.
  bool is_signed_open = false;
  // A ferry's time for the whole way, which then decides its speed; 0 if unknown.
  float duration_s = 0;
};

// The map::Schedules of one direction of a way.
struct Timing {
  // It is closed while any of these holds.
  std::vector<std::string> closed;
  // When it is closed to through traffic; empty for never.
  std::string limited;
  // It may only be walked while any of these holds.
  std::vector<std::string> walked;
};

struct ReadWay {
  WayRules rules;
  std::array<Timing, 2> timings;
};

struct NodeRules {
  enum class Kind : uint8_t {
    kPlain,
    kBarrier,
    kGate,  // Only trips to or from the place behind it may pass.
    kTimedGate,
    kTurningPlace,
  };

  Kind kind = Kind::kPlain;
  std::array<bool, 2> signal{};
  std::array<bool, 2> toll{};
  // By a tag, and not by default.
  bool states_toll = false;
};

struct ReadNode {
  NodeRules rules;
  // The map::Schedule of when a timed gate is shut.
  std::string shut;
};

// A relation of the ways that a ferry line takes.
struct FerryRules {
  bool takes_it = true;
  float duration_s = 0;
};

struct RestrictionRules {
  enum class Shape : uint8_t { kAny, kLeft, kRight, kStraight, kBack };

  // The turn is the only one allowed, not a banned one.
  bool only = false;
  Shape shape = Shape::kAny;
  // A map::Schedule; empty for always.
  std::string when;
};

// Whether the way is a road or a path of some kind, as opposed to a building, say.
bool is_route(const osmium::TagList& way);
bool is_restriction(const osmium::TagList& relation);
bool is_ferry(const osmium::TagList& tags);

OrSkipped<ReadWay> way_rules(const Tags& tags, Doubts& doubts);
ReadNode node_rules(const Tags& tags, Doubts& doubts);
FerryRules ferry_rules(const Tags& tags);
// Several, if the relation names different turns for different times.
OrSkipped<std::vector<RestrictionRules>> restriction_rules(const Tags& tags, Doubts& doubts);

// The road's name, or else its number.
std::string_view road_name(const osmium::TagList& tags);

}  // namespace kestrel::import
