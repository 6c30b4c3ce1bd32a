// The records that a road graph is made of, in memory and in the map file alike.
#pragma once

#include <cstdint>

#include "base/geo.h"
#include "base/ids.h"
#include "map/speed.h"

namespace kestrel::map {

enum class RoadClass : uint8_t {
  kMotorway,
  kTrunk,
  kPrimary,
  kSecondary,
  kTertiary,
  kUnclassified,
  kResidential,
  kLivingStreet,
  kService,
  kFerry,
};

// A bicycle is pushed along the segments whose free flow is no more than this.
constexpr Speed kPushingSpeed = Speed::from_kmh(4);

// The piece of one OSM way between two junctions. Its points run in the way's direction and include both ends.
struct Road {
  int64_t osm_way = 0;
  uint32_t first_point = 0;
  // Index of the road's name; 0 is the empty name.
  uint32_t name = 0;
};

// One direction of one road: the unit that has a speed, and the state of every search.
//
// A restriction via ways, or a destination-only area, makes a car's choices depend on how it came. Such a segment has
// copies: further segments with the same ends, road and speed, but other turns. A trip starts on the original and may
// end on the original or on any copy.
struct Segment {
  enum Flag : uint16_t {
    kReversed = 1 << 0,  // Runs against the order of the road's points.
    kCopy = 1 << 1,
    kSignal = 1 << 2,  // Has traffic signals at its head or along it.
    kLink = 1 << 3,
    kRoundabout = 1 << 4,
    kTunnel = 1 << 5,
    kBridge = 1 << 6,
    kDestinationOnly = 1 << 7,
    kIsland = 1 << 8,      // In a tiny strongly connected piece, which snapping avoids. Set when the map is prepared.
    kAccessRoad = 1 << 9,  // A service road that is no parking aisle or drive-through, and so may be a through road.
    // Files of version 1 have none of these.
    kZoneCopy = 1 << 10,    // A copy that keeps through traffic out. It copies the last segment before it that is none.
    kPrivate = 1 << 11,     // Trips may start or end here, and none passes through.
    kNoStopping = 1 << 12,  // A motorway, a road with its rules (`motorroad`, `expressway`), a link of one, or a ferry.
    kGateAhead = 1 << 13,   // Ends at a gate that only trips to or from the place behind it may pass.
    kTimed = 1 << 14,       // Closed, or closed to through traffic, at some times. See timed_rules.h.
    // Nor have files of version 2 this one.
    kHairpinBan = 1 << 15,  // A restriction that starts here, at any hours, turns sharply back at its head.
  };

  bool has(Flag flag) const { return (flags & flag) != 0; }
  // The same for both directions.
  JunctionId start_of_road() const { return has(kReversed) ? head : tail; }

  JunctionId tail;
  JunctionId head;
  RoadId road;
  uint32_t length_cm = 0;
  uint16_t flags = 0;
  RoadClass road_class : 6 = RoadClass::kResidential;
  // Its profile may use a bus lane here, beside the cars.
  bool has_own_lane : 1 = false;
  // Maps before version 4 do not know their tolls.
  bool has_toll : 1 = false;
  // What a car averages with no traffic. Never closed.
  Speed free_flow = Speed::from_kmh(30);
};

// An allowed move from one segment onto one that leaves its head.
struct Turn {
  SegmentId to;
  // Below 2^24.
  uint32_t cost_ms = 0;
};

// Closes a segment, or bans one turn from it, while one schedule holds and another does not.
//
// Two kinds of `unless` always hold with `when`, and so only say that the turn passes a shut gate or enters a shut
// road: `when` itself, and the schedule kNoWayRound. With the second, shut_gates.h may ban the turn.
struct TimedRule {
  static constexpr uint32_t kNone = UINT32_MAX;
  static constexpr const char* kNoWayRound = "+";

  SegmentId segment;
  // Which of the segment's turns, counting from 0; kNone closes the segment itself.
  uint32_t turn = kNone;
  // Indexes of schedules. A ban that has an `unless` is only for through traffic, and a closure may lift it.
  uint32_t when = 0;
  uint32_t unless = kNone;
};

// A place partway along a segment: offset 0 is its tail and 65535 its head.
struct Position {
  static constexpr uint16_t kEnd = 65535;
  bool operator==(const Position&) const = default;

  SegmentId segment;
  uint16_t offset = 0;
};

// Where an original that has its toll only from booths passes one.
struct Booth {
  auto operator<=>(const Booth&) const = default;

  SegmentId segment;
  // As in a Position, and never 0.
  uint32_t offset = 0;
};

// The length from a segment's tail to `offset`.
inline uint32_t part_cm(const Segment& segment, uint16_t offset) {
  return static_cast<uint32_t>(uint64_t{segment.length_cm} * offset / Position::kEnd);
}

}  // namespace kestrel::map
