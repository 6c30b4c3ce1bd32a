// Which roads still lead somewhere, and can still be got to, while some are closed.
//
// A *network* is a strong component of kOwnNetworkSegments. Where roads that used to hang together are left with none
// that has a public street, as on a small island, their largest piece is one. A piece with a public street counts as
// larger than any without. What is *usual* holds with nothing closed.
//
// A large zone is a network too, but the cars that come into it stay on its copies, which lead to no public street. So
// a car *from the streets* is one that starts in a network with a public street.
#pragma once

#include <span>
#include <vector>

#include "map/barriers.h"
#include "map/detours.h"
#include "map/main_network.h"
#include "map/reach.h"
#include "map/zone_ways.h"

namespace kestrel::map {

// Works out only what it is asked, so it changes as it answers. Its answers depend on nothing but its arguments, which
// it borrows. Both lists are of the whole map. `closed` includes copies, and `ruled_out` ascends.
class OpenGround {
 public:
  static constexpr uint32_t kRunSegments = 4096;

  OpenGround(const Map& map, std::span<const SegmentId> closed, std::span<const TurnKey> ruled_out,
             std::span<const Detour> open_detours = {});
  OpenGround(const OpenGround&) = delete;
  OpenGround& operator=(const OpenGround&) = delete;

  const Map& map() const { return map_; }
  std::span<const SegmentId> predecessors(SegmentId id) { return predecessors_.of(id); }

  bool is_closed(SegmentId id) { return has(id, kClosed); }
  // It is closed, or a turn onto it is ruled out.
  bool is_barred(SegmentId id) { return has(id, kClosed) || has(id, kEndsRuledTurn); }
  bool is_ruled_out(TurnKey turn);
  bool is_lawful(TurnKey turn) { return !is_closed(turn.to) && !is_ruled_out(turn); }
  // A car on it can get to a network, and can do so with no spare turn.
  bool leaves(SegmentId id) { return leaves_by_map(id) || to_zone_way_.is_joined(id) || has(id, kFreed); }
  bool leaves_by_map(SegmentId id) { return to_large_.is_joined(id) || to_small_.is_joined(id); }
  bool usually_leaves(SegmentId id);
  bool is_trapped(SegmentId id) { return !leaves(id) && usually_leaves(id); }
  // A car from a network can get to it by open turns.
  bool is_entered(SegmentId id);
  // The same, but a zone's own cars do not count where cars from the streets usually get to. Those of a town that only
  // hours make a zone count up to the next public street.
  bool is_reached(SegmentId id) { return is_reached_from_streets(id) || from_zones_.is_joined(id); }
  bool is_reached_from_streets(SegmentId id);
  // Some of the cars that usually get to it do not now.
  bool has_lost_way_in(SegmentId id);
  bool is_usually_reached(SegmentId id);
  // It is closed, or has lost its way to a network.
  bool is_stuck(SegmentId id);
  // It is stuck, or would be without a detour.
  bool was_stuck(SegmentId id) { return is_stuck(id) || has(id, kFreed); }
  // Anybody may make the turn.
  bool is_open(TurnKey turn) { return is_lawful(turn) && !is_stuck(turn.to); }
  std::span<const TurnKey> detours() const { return detours_; }
  bool is_detour(TurnKey turn) const { return std::ranges::binary_search(detours_, turn); }
  // The segments from which a spare turn or a detour leads onto this one. They may repeat.
  std::vector<SegmentId> added_onto(SegmentId id);

  // For each run of kRunSegments, whether any answer so far rests on what is barred there.
  const std::vector<bool>& runs_read() const { return runs_read_; }

  // Steps along the turns that `passes` accepts, and against them.
  template <typename Passes>
  Reach::Steps forward(Passes passes) {
    return [this, passes](SegmentId from, std::vector<SegmentId>& next) {
      for (const Turn& turn : map_.turns(from)) {
        if (passes({turn.to, from})) next.push_back(turn.to);
      }
    };
  }
  template <typename Passes>
  Reach::Steps backward(Passes passes) {
    return [this, passes](SegmentId to, std::vector<SegmentId>& next) {
      for (const SegmentId from : predecessors_.of(to)) {
        if (passes({to, from})) next.push_back(from);
      }
    };
  }

 private:
  enum Mark : uint16_t {
    kClosed = 1 << 0,
    kEndsRuledTurn = 1 << 1,
    kStuckKnown = 1 << 2,
    kStuck = 1 << 3,
    kUsualPieceKnown = 1 << 4,
    kLargestUsualPiece = 1 << 5,
    kPieceKnown = 1 << 6,
    kLargestPiece = 1 << 7,
    kFreed = 1 << 8,
  };

  bool has(SegmentId id, Mark mark) {
    runs_read_[id.value / kRunSegments] = true;
    return (marks_[id] & mark) != 0;
  }
  bool counts_zones_cars(TurnKey turn);
  bool is_in_small_usual_network(SegmentId id);
  bool is_in_small_network(SegmentId id);
  void mark_largest(std::span<const SegmentId> candidates, Reach& pieces, Mark mark);
  Reach::Rule to_large_with_street(Reach::Steps steps) const;
  Reach::Steps along_lawful_turns();
  Reach::Steps against_lawful_turns();
  Reach::Steps against_open_turns();
  Reach::Steps within_zones(Reach::Steps steps);
  Reach::Steps with_copies(Reach::Steps steps) const;

  const Map& map_;
  const std::span<const TurnKey> ruled_out_;
  std::vector<TurnKey> detours_;
  SegmentTable<uint16_t> marks_;
  std::vector<bool> runs_read_;
  Predecessors predecessors_;

  // Each of these asks only those above it. The first three look for large networks with nothing closed.
  Reach usually_to_large_;
  Reach usually_from_large_;
  Reach usually_to_large_streets_;
  // By turns either way, so the pieces that are not joined are whole islands.
  Reach beside_usual_large_;
  Reach usually_to_small_;
  Reach usually_from_small_;
  Reach usually_from_large_streets_;
  Reach usually_from_streets_;

  Reach to_large_;
  Reach from_large_;
  Reach to_large_streets_;
  Reach from_large_streets_;
  // By any turns, so the pieces that are not joined are roads that used to hang together.
  Reach anyhow_to_large_;
  Reach anyhow_from_large_;
  Reach to_small_;
  ZoneWays zone_ways_;
  Reach to_zone_way_;
  Reach entered_;
  Reach from_streets_;
  // These two keep to the turns on which a zone's cars count.
  Reach from_large_zones_;
  Reach from_zones_;
};

}  // namespace kestrel::map
