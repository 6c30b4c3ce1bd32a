// Networks that cars can enter but not leave, and the closed roads by which they might be let out.
//
// A turn cannot know where a trip began, so a way out for a town's cars is open to everybody. Whether anybody else
// would take it depends on the speeds. This finds what is to be compared, and town_exits.h compares it for each
// snapshot.
#pragma once

#include <vector>

#include "map/ways_out.h"

namespace kestrel::map {

struct ShutInTown {
  // The two ends of a stretch that many trips by open roads share: from the head of one segment to the tail of another.
  struct Trip {
    SegmentId from;
    SegmentId to;
  };
  // A segment of the town, any stuck ones, and an open one that leads to a larger network. All of its turns are the
  // region's, except that the last may be one that is allowed already.
  using Exit = std::vector<SegmentId>;
  struct Candidate {
    Exit exit;
    // Where its cars first come onto roads that others can get to. Most often that is its own last segment.
    std::vector<SegmentId> landings;
    // Drivers may start on roads that no car gets to. From where they last have the choice to stay on those, to where
    // the exit's cars join them.
    std::vector<Trip> before_landings;
    // If its last turn is another region's: the same with each other turn there, as those cannot be banned.
    std::vector<Candidate> beside;
  };

  // Shortest first.
  std::vector<Candidate> candidates;
  // Where cars that can get to a larger network last have the choice not to enter.
  std::vector<SegmentId> approaches;
  // The open turns from those that are made in other regions, ascending.
  std::vector<TurnKey> open_beyond;
  // Where cars from outside join those of the town.
  std::vector<SegmentId> entrances;
  // From each road that leads only to the town, to where cars from outside join its own before the town.
  std::vector<Trip> on_the_way_in;
  // The turns of the detours that must stay shut while it is let out, as its exits are judged without them. Ascending.
  std::vector<TurnKey> clashing_detours;
  std::vector<TurnKey> clashing_second_looks;
};

// The towns that have an exit in this region.
std::vector<ShutInTown> find_shut_in_towns(OpenGround& ground, RegionId region, std::span<const SegmentId> affected,
                                           SegmentTable<WayOut>& ways_out, std::span<const Detour> detours);

}  // namespace kestrel::map
