// The map's turns, by whether they may be made while some things are barred.
//
// A turn is *open* if it is the map's own, is not ruled out, and neither of its segments is closed. A *last resort* is
// a turn that is withheld only to keep through traffic out: a spare turn (map/spare_turns.h), or a liftable one.
#pragma once

#include <boost/container/small_vector.hpp>

#include "closures/barred.h"
#include "map/connectivity/main_network.h"
#include "map/connectivity/reach.h"

namespace kestrel::closures {

// With the turns, or against them.
enum class Way : uint8_t { kOut, kIn };

// The segment that a step over a turn comes to.
inline SegmentId far_end(map::TurnKey turn, Way way) { return way == Way::kOut ? turn.to : turn.from; }

using Turns = boost::container::small_vector<map::TurnKey, 8>;

// A segment's original, and all the copies of that.
boost::container::small_vector<SegmentId, 4> family_of(const map::Map& map, SegmentId id);

// Borrows its arguments, and notes which parts of `barred` it has read.
class OpenRoads {
 public:
  static constexpr uint32_t kRunSegments = 4096;

  OpenRoads(const map::Map& map, map::Predecessors& predecessors, const Barred& barred);

  const map::Map& map() const { return map_; }
  FeatureLevel level() const { return barred_.level; }

  bool is_closed(SegmentId id) {
    return has(id, kClosed) || (barred_.avoid.any() && is_avoided(map_.segment(id), barred_.avoid));
  }
  // It counts as closed, but is not. So a car on it keeps to the law.
  bool is_only_avoided(SegmentId id) {
    return level() >= 2 && is_avoided(map_.segment(id), barred_.avoid) && !has(id, kClosed);
  }
  // It is closed, or a turn onto it is ruled out.
  bool is_barred(SegmentId id) { return is_closed(id) || has(id, kEndsRuledTurn); }
  bool is_ruled_out(map::TurnKey turn);
  // The turn must be one of the map's own.
  bool is_open(map::TurnKey turn) { return !is_closed(turn.from) && !is_closed(turn.to) && !is_ruled_out(turn); }
  // Whether it passes a gate, or enters a road, that its hours shut to through traffic.
  bool is_shut(map::TurnKey turn);
  // Whether it is in Barred::shut, and whether any turn onto a segment is.
  bool is_shut_but_allowed(map::TurnKey turn) {
    return ends_shut_turn(turn.to) && std::ranges::binary_search(barred_.shut, turn);
  }
  bool ends_shut_turn(SegmentId id) { return has(id, kEndsShutTurn); }

  // These give the turns out of a segment, or those into it. First the map's own, open or not.
  Turns turns(SegmentId id, Way way);
  Turns open_turns(SegmentId id, Way way);
  // None leads onto a closed segment. A way out keeps off the zones' copies, as they lead nowhere that their models do
  // not. A way in keeps to them for as long as it can.
  Turns last_resorts(SegmentId id, Way way);

  // Steps over the turns that one of those three gives.
  map::Reach::Steps steps(Turns (OpenRoads::*turns_of)(SegmentId, Way), Way way);

  // For each run of kRunSegments, whether any answer so far rests on what is barred there.
  const std::vector<bool>& runs_read() const { return runs_read_; }

 private:
  enum Mark : uint8_t { kClosed = 1 << 0, kEndsRuledTurn = 1 << 1, kEndsShutTurn = 1 << 2 };

  bool has(SegmentId id, Mark mark) {
    runs_read_[id.value / kRunSegments] = true;
    return (marks_[id] & mark) != 0;
  }
  // Searches come to further segments only through these two, which await their roads.
  std::span<const map::Turn> turns_from(SegmentId id) const;
  std::span<const SegmentId> ways_into(SegmentId id);
  bool is_last_resort(map::TurnKey turn);
  // The map's turns from a segment onto the model of `to`, or onto that one's copies.
  Turns alike(SegmentId from, SegmentId to) const;

  const map::Map& map_;
  map::Predecessors& predecessors_;
  const Barred& barred_;
  map::SegmentTable<uint8_t> marks_;
  std::vector<bool> runs_read_;
};

}  // namespace kestrel::closures
