#include "import/turns.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <numeric>

namespace kestrel::import {
namespace {

using map::RoadClass;
using map::RoadNetwork;
using map::Segment;
using map::Turn;

// Low, as one crossing often has several signal nodes, and live speeds carry the queues.
constexpr double kSignalS = 4;
constexpr double kBoardFerryS = 600;
// A sharper turn from one carriageway onto another is a U-turn.
constexpr double kHairpinDegrees = 140;
// Placing measures a turn over less of its roads, and may take one that is sharper than this for a hairpin.
constexpr double kSharpDegrees = 100;
// Junctions that are closer than this are parts of one crossing, such as the two sides of a median.
constexpr uint32_t kWithinCrossingCm = 3000;

enum class Move : uint8_t { kOnward, kUTurn, kUTurnWithRoom };

class TurnRules {
 public:
  TurnRules(const RoadNetwork& network, const JunctionKinds& kinds, const Restrictions& restrictions,
            const Vehicle::TurnCosts& costs)
      : network_(network), kinds_(kinds), restrictions_(restrictions), costs_(costs) {
    index_junctions();
    leaving_headings_.resize(network.segments.size());
    tbb::parallel_for(size_t{0}, network.segments.size(),
                      [&](size_t i) { leaving_headings_[SegmentId{i}] = leaving_heading(network, SegmentId{i}); });
  }

  // Calls `visit` with each segment that may follow `from`, and the kind of move.
  template <typename Visit>
  void for_each_next(SegmentId from, Visit visit) const {
    const Segment& arriving = network_.segments[from];
    const NodeRules::Kind kind = kinds_[arriving.head];
    SegmentId back;
    std::vector<SegmentId> hairpins;
    bool dead_end = true;
    for (const SegmentId to : leaving(arriving.head)) {
      if (!restrictions_.allow({&from, 1}, to)) continue;
      if (turns_back(arriving, network_.segments[to])) {
        back = to;
      } else if (kind == NodeRules::Kind::kBarrier) {
        continue;
      } else if (is_hairpin(from, to)) {
        hairpins.push_back(to);
      } else {
        visit(to, Move::kOnward);
        dead_end = dead_end && is_way_out_of_bounds(arriving, network_.segments[to]);
      }
    }
    const bool has_room = dead_end || kind != NodeRules::Kind::kPlain;
    const Move move = has_room ? Move::kUTurnWithRoom : Move::kUTurn;
    for (const SegmentId to : hairpins) {
      if (has_room || !is_fast(arriving) || !is_fast(network_.segments[to])) visit(to, move);
    }
    if (back.valid() && (has_room || may_turn_at_junction(arriving))) visit(back, move);
  }

  // Whether a restriction forbids a sharp turn from it onto another road, or one of `approaches` starts with such a
  // turn.
  bool has_hairpin_ban(SegmentId from, std::span<const Path> approaches) const {
    const Segment& arriving = network_.segments[from];
    return std::ranges::any_of(leaving(arriving.head), [&](SegmentId to) {
      const bool is_restricted =
          !restrictions_.bans({&from, 1}, to).empty() || std::ranges::binary_search(approaches, Path{from, to});
      return is_restricted && !turns_back(arriving, network_.segments[to]) &&
             std::abs(turn_degrees(arriving_heading(network_, from), leaving_headings_[to])) > kSharpDegrees;
    });
  }

  uint32_t cost_ms(SegmentId from_id, double arriving_heading, SegmentId to_id, Move move) const {
    const Segment& from = network_.segments[from_id];
    const Segment& to = network_.segments[to_id];
    double seconds = from.has(Segment::kSignal) ? kSignalS : 0;
    if (to.road_class == RoadClass::kFerry && from.road_class != RoadClass::kFerry) seconds += kBoardFerryS;
    if (move != Move::kOnward) {
      seconds += move == Move::kUTurnWithRoom ? costs_.dead_end_u_turn_s : costs_.junction_u_turn_s;
    } else if (is_intersection(from.head) && !(from.has(Segment::kRoundabout) && to.has(Segment::kRoundabout))) {
      seconds += steering_s(from.head, turn_degrees(arriving_heading, leaving_headings_[to_id]));
    }
    return static_cast<uint32_t>(std::lround(seconds * 1000));
  }

 private:
  void index_junctions() {
    first_leaving_.resize(network_.junctions.size() + 1);
    road_ends_.resize(network_.junctions.size());
    RoadId last_road;
    for (const Segment& segment : network_.segments) {
      ++first_leaving_[segment.tail.value];
      if (std::exchange(last_road, segment.road) == segment.road) continue;
      ++road_ends_[segment.tail];
      ++road_ends_[segment.head];
    }
    std::partial_sum(first_leaving_.begin(), first_leaving_.end(), first_leaving_.begin());
    leaving_.resize(network_.segments.size());
    for (size_t i = leaving_.size(); i-- > 0;) {
      leaving_[--first_leaving_[network_.segments[SegmentId{i}].tail.value]] = SegmentId{i};
    }
  }

  std::span<const SegmentId> leaving(JunctionId junction) const {
    return {leaving_.begin() + first_leaving_[junction.value], leaving_.begin() + first_leaving_[junction.value + 1]};
  }

  bool is_intersection(JunctionId junction) const { return road_ends_[junction] >= 3; }

  // A street that goes on only as a driveway, a ferry or a road that closes at times is a dead end to many cars.
  bool is_way_out_of_bounds(const Segment& from, const Segment& to) const {
    const bool same_way = network_.roads[from.road].osm_way == network_.roads[to.road].osm_way;
    const auto begins = [&](Segment::Flag flag) { return to.has(flag) && !from.has(flag); };
    return (is_local(to) && !is_local(from)) || begins(Segment::kDestinationOnly) || begins(Segment::kPrivate) ||
           (to.has(Segment::kTimed) && !same_way) ||
           (to.road_class == RoadClass::kFerry && from.road_class != to.road_class);
  }

  static bool is_fast(const Segment& segment) { return segment.road_class <= RoadClass::kTrunk; }

  bool may_turn_at_junction(const Segment& arriving) const {
    const bool within_crossing = is_intersection(arriving.tail) && arriving.length_cm < kWithinCrossingCm;
    return is_intersection(arriving.head) && !is_fast(arriving) && !arriving.has(Segment::kLink) && !within_crossing;
  }

  // The two directions of a road are neighbours.
  bool is_one_way(SegmentId id) const {
    const auto same_road = [&](SegmentId other) {
      return network_.segments.ids().contains(other) && network_.segments[other].road == network_.segments[id].road;
    };
    return !same_road(id.next()) && !same_road(SegmentId{id.value - 1});
  }

  // Where two carriageways merge into a two-way road.
  bool is_hairpin(SegmentId from, SegmentId to) const {
    const auto one_way = [&](SegmentId id) { return is_one_way(id); };
    return one_way(from) && one_way(to) && !std::ranges::all_of(leaving(network_.segments[from].head), one_way) &&
           !network_.segments[to].has(Segment::kRoundabout) && !network_.segments[from].has(Segment::kRoundabout) &&
           std::abs(turn_degrees(arriving_heading(network_, from), leaving_headings_[to])) > kHairpinDegrees;
  }

  double steering_s(JunctionId at, double degrees) const {
    const bool across_traffic = network_.drives_on_left(at) ? degrees > 0 : degrees < 0;
    const double right_angles = degrees / 90;
    return (across_traffic ? costs_.across_traffic_s : costs_.kerb_side_s) * std::min(right_angles * right_angles, 2.0);
  }

  const RoadNetwork& network_;
  const JunctionKinds& kinds_;
  const Restrictions& restrictions_;
  Vehicle::TurnCosts costs_;
  std::vector<uint32_t> first_leaving_;
  std::vector<SegmentId> leaving_;
  IdVector<JunctionId, uint32_t> road_ends_;
  IdVector<SegmentId, float> leaving_headings_;
};

}  // namespace

void add_turns(RoadNetwork& network, const JunctionKinds& kinds, const Restrictions& restrictions,
               const Vehicle::TurnCosts& costs) {
  const TurnRules rules{network, kinds, restrictions, costs};
  const size_t count = network.segments.size();

  network.first_turn.assign(count + 1, 0);
  tbb::parallel_for(size_t{0}, count, [&](size_t from) {
    rules.for_each_next(SegmentId{from}, [&](SegmentId, Move) { ++network.first_turn[from + 1]; });
  });
  std::partial_sum(network.first_turn.begin(), network.first_turn.end(), network.first_turn.begin());

  // With room for the turns of copies, so that adding them seldom moves the array.
  network.turns.reserve(network.first_turn.back() + network.first_turn.back() / 4);
  network.turns.resize(network.first_turn.back());
  tbb::parallel_for(size_t{0}, count, [&](size_t index) {
    const SegmentId from{index};
    const double heading = arriving_heading(network, from);
    uint32_t slot = network.first_turn[index];
    rules.for_each_next(from, [&](SegmentId to, Move move) {
      network.turns[slot++] = Turn{to, rules.cost_ms(from, heading, to, move)};
    });
  });

  const std::vector<Path> approaches = restrictions.approaches();
  for (const SegmentId from : restrictions.starts()) {
    if (rules.has_hairpin_ban(from, approaches)) network.segments[from].flags |= Segment::kHairpinBan;
  }
}

}  // namespace kestrel::import
