// The numbers of the snapping rule, in metres. docs/snapping.md gives the reasons.
#pragma once

#include <cstdint>
#include <initializer_list>

namespace kestrel::map {

// What is added to the distance of a road that is an unlikely place for a pin. Of those that apply, the greatest
// counts.
struct RoadPenalties {
  float ferry_m = 0;
  float motorway_m = 0;
  // A motorroad, or a trunk road on a bridge.
  float expressway_m = 0;
  // Any bridge, or a trunk road's ramp.
  float bridge_m = 0;
  // This one is added to the others.
  float tunnel_m = 0;
};

struct SnapRule {
  // Whether hints remember a driver's fixes, for `previous_hint`.
  bool has_memories() const { return version >= 6; }

  // A pin with a heading is a car under way. One without is likely an address, which is met where a car can stop.
  RoadPenalties moving;
  RoadPenalties standing;
  // A place closer than this to an end of its road counts as that junction, and junctions that are joined by a road
  // shorter than this count as one.
  float junction_m = 0;
  // This is the version of placing as a whole. A snapshot's answers keep to the version that it was published under.
  // Version 6 comes with feature level 3, and version 7 with level 4.
  uint32_t version = 7;
};

inline constexpr SnapRule kSnapRule{
    .moving = {.ferry_m = 100, .tunnel_m = 5},
    .standing = {.ferry_m = 500, .motorway_m = 100, .expressway_m = 100, .bridge_m = 20, .tunnel_m = 100},
    .junction_m = 6};

// This is the rule of release 0.11.0.
inline constexpr SnapRule kSixthSnapRule{
    .moving = kSnapRule.moving, .standing = kSnapRule.standing, .junction_m = kSnapRule.junction_m, .version = 6};

// The rule of release 0.10.0. It can move a point from a street that joins nothing onto a motorway.
inline constexpr SnapRule kFifthSnapRule{
    .moving = kSnapRule.moving, .standing = kSnapRule.standing, .junction_m = kSnapRule.junction_m, .version = 5};

// With `curb`, takes a one-way street that a bicycle can be walked back on for a two-way one.
// Lets no trail bind a car to a restriction via ways, and leaves a pickup that is moved none of its own positions.
inline constexpr SnapRule kFourthSnapRule{
    .moving = kSnapRule.moving, .standing = kSnapRule.standing, .junction_m = kSnapRule.junction_m, .version = 4};

// Takes a car off a main road that leaves the map, and knows no shut-in roads.
inline constexpr SnapRule kThirdSnapRule{
    .moving = kSnapRule.moving, .standing = kSnapRule.standing, .junction_m = kSnapRule.junction_m, .version = 3};

// Places a start as it does an end, and joins junctions along any number of short roads.
inline constexpr SnapRule kSecondSnapRule{
    .moving = kSnapRule.moving, .standing = kSnapRule.standing, .junction_m = kSnapRule.junction_m, .version = 2};

// Stays close to the nearest road, and knows no junctions.
inline constexpr SnapRule kFirstSnapRule{
    .moving = {.tunnel_m = 5}, .standing = {.ferry_m = 15, .motorway_m = 15, .tunnel_m = 40}, .version = 1};

constexpr const SnapRule& snap_rule_of(uint32_t version) {
  for (const SnapRule* rule :
       {&kFirstSnapRule, &kSecondSnapRule, &kThirdSnapRule, &kFourthSnapRule, &kFifthSnapRule, &kSixthSnapRule}) {
    if (rule->version == version) return *rule;
  }
  return kSnapRule;
}

// Junctions count as one with a pin's only if short roads lead to them from it in less than this.
constexpr uint32_t kOneJunctionCm = 1200;

// For a segment with Segment::kIsland. A pin further than this from connected roads stays on its island.
constexpr float kIslandM = 500;

// From version 6 on, a pin is taken to be on an island if a road of that is nearer by over this much than the motorway,
// tunnel or ferry that has won. It is more than GPS errs on an open road.
constexpr float kOnIslandM = 25;

// With a heading: for a road at right angles to it. It goes with 1 - cos(angle), so the opposite way costs twice this.
constexpr float kCrosswiseM = 30;

// The best road's other direction is kept too if it scores at most this much more: for a heading within 20 degrees of
// crosswise, or for none.
constexpr float kBothWaysM = 20;

// A pin at a junction gets the ways in and out whose penalty is at most this above the least: for a heading that fits
// one exactly, those within 48 degrees.
constexpr float kLikelyArmM = 10;
// At a junction, for a road that is not open to through traffic. A trip that started on it could pass through.
constexpr float kPrivateArmM = 100;

// A car with no heading may be on any way into its junction that is at most this much further off than its road.
constexpr float kAsNearM = 2;
// It gains no turn by that which its own road lacks, except one of over 140 degrees that no restriction bans.
constexpr float kHairpinCosine = -0.766;

// A pin this close to a road's centre line is on neither kerb.
constexpr float kCentreLineM = 0.5;

}  // namespace kestrel::map
