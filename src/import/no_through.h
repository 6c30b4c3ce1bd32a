// Roads and gates that trips may use to start or to end, but not to pass through.
#pragma once

#include <functional>
#include <set>

#include "import/copies.h"
#include "map/connectivity/strong_components.h"

namespace kestrel::import {

// When through traffic is barred: the index of a schedule, or one of these.
using Limit = uint32_t;
constexpr Limit kNever = map::TimedRule::kNone;
constexpr Limit kAlways = kNever - 1;

struct Limits {
  std::function<Limit(SegmentId)> of_segment;
  // This gives the limit on passing the junction at the segment's head.
  std::function<Limit(SegmentId)> of_gate_ahead = [](SegmentId) { return kNever; };
  // The turns that count. Others are left as they are, and are no way to anywhere.
  map::TurnFilter present = [](SegmentId, SegmentId) { return true; };
  // For limits that are schedules: the one that holds whenever any of these does.
  std::function<Limit(const std::set<Limit>&)> any_of;
  // With that: the schedules under which nobody may make a turn, or enter the road that it leads to.
  std::function<std::set<Limit>(SegmentId from, SegmentId to)> closings;
};

// Both borrow the network. Private roads are no way round destination-only ones.
Limits destination_limits(const map::RoadNetwork& network);
Limits private_limits(const map::RoadNetwork& network);

// A car that could have kept to the main network, and enters limited roads, drives on copies. Those lead only to places
// that cannot be reached otherwise. A car that starts inside drives on the originals, so whatever could be reached
// before still can. Where the limit has a schedule, the turn onto the original stays, with a timed rule that bans it.
// A shut road or gate that is the only kind of way to somewhere is banned too, while another such way is open.
// Needs a network without timed rules.
void keep_out_through_traffic(map::RoadNetwork& network, Copies& copies, const Limits& limits);

}  // namespace kestrel::import
