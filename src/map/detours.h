// Ways by zones and shut entrances, for streets that closures have left with no other way in or out.
//
// A turn is open to everybody, so one that serves such streets may also give others a way through. A *passage* is such
// a way: from an ordinary street, over nothing but zones and the streets that detours serve, to an ordinary street.
// Whether anybody would take one depends on the speeds, so detour_choice.h decides that for each snapshot.
#pragma once

#include <span>
#include <vector>

#include "map/barriers.h"

namespace kestrel::map {

class OpenGround;

// Every list ascends.
struct Detour {
  bool operator==(const Detour&) const = default;

  // A spare turn, or one that a timed rule bans only to through traffic.
  TurnKey turn;
  // Whether it gives its streets a way out, or else a way in.
  bool leads_out = false;
  std::vector<SegmentId> streets;
  // Of one that leads in: cars get to its turn only by another that does.
  bool follows_another = false;
  // Of one that leads in: its road is not cut off, but only a large zone's own cars get to it.
  bool is_within_zone = false;
  // It is tried after the others, and only for streets that those leave shut in or cut off.
  bool is_last_resort = false;
  // It is tried once all others are settled, and judged by what those have really opened. So it displaces none of them.
  // Its passages go on through streets that no car gets to.
  bool is_second_look = false;
  // Where it lets on cars that need no other detour.
  std::vector<SegmentId> entries;
  // Of one that leads out: the turns off its streets that are ruled out. A stuck car may make one, and a freed one not.
  std::vector<TurnKey> lapsed;
  // Of one that leads out: the turns onto its streets, which are banned while those are stuck.
  std::vector<TurnKey> reopened;
  // Of one that leads in: streets that lack only a way out. It must not draw trips off their usual way in.
  std::vector<SegmentId> regained;
  // What a passage over it may use, and where it may start and end, if all detours are open.
  std::vector<SegmentId> inner;
  std::vector<SegmentId> approaches;
  std::vector<SegmentId> landings;
};

// In the order in which to try them, so the second looks come last. Other regions know nothing of them, so each lies
// wholly within the region, with its passages and the closed roads that lead to it. `barriers` are those of `ground`.
// `liftable` ascends, and names the turns that are ruled out only to through traffic.
std::vector<Detour> find_detours(OpenGround& ground, RegionId region, std::span<const SegmentId> affected,
                                 const Barriers& barriers, std::span<const TurnKey> liftable);

}  // namespace kestrel::map
