#include "import/turns.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <numeric>

#include "import/angles.h"

namespace kestrel::import {
namespace {

using map::RoadClass;
using map::RoadNetwork;
using map::Segment;
using map::Turn;

// A right-angled turn. The cost grows with the square of the angle, up to twice this.
constexpr double kKerbSideTurnS = 3;
constexpr double kAcrossTrafficTurnS = 6;
constexpr double kDeadEndUTurnS = 15;
constexpr double kJunctionUTurnS = 30;
// Low, as one crossing often has several signal nodes, and live speeds carry the queues.
constexpr double kSignalS = 4;
constexpr double kBoardFerryS = 600;

class TurnRules {
 public:
  TurnRules(const RoadNetwork& network, std::span<const JunctionId> barriers, const Restrictions& restrictions)
      : network_(network), barriers_(barriers), restrictions_(restrictions) {
    index_junctions();
    leaving_headings_.resize(network.segments.size());
    tbb::parallel_for(size_t{0}, network.segments.size(),
                      [&](size_t i) { leaving_headings_[SegmentId{i}] = leaving_heading(network, SegmentId{i}); });
  }

  // Calls `visit` with each segment that may follow `from`, and whether `from` is a dead end.
  template <typename Visit>
  void for_each_next(SegmentId from, Visit visit) const {
    const Segment& arriving = network_.segments[from];
    const bool blocked = std::ranges::binary_search(barriers_, arriving.head);
    SegmentId back;
    bool dead_end = true;
    for (const SegmentId to : leaving(arriving.head)) {
      if (!restrictions_.allow({&from, 1}, to)) continue;
      if (turns_back(arriving, network_.segments[to])) {
        back = to;
      } else if (!blocked) {
        visit(to, false);
        dead_end = dead_end && is_way_out_of_bounds(arriving, network_.segments[to]);
      }
    }
    if (back.valid() && (dead_end || has_room_to_turn(arriving))) visit(back, dead_end);
  }

  uint32_t cost_ms(SegmentId from_id, double arriving_heading, SegmentId to_id, bool dead_end) const {
    const Segment& from = network_.segments[from_id];
    const Segment& to = network_.segments[to_id];
    double seconds = from.has(Segment::kSignal) ? kSignalS : 0;
    if (to.road_class == RoadClass::kFerry && from.road_class != RoadClass::kFerry) seconds += kBoardFerryS;
    if (turns_back(from, to)) {
      seconds += dead_end ? kDeadEndUTurnS : kJunctionUTurnS;
    } else if (is_intersection(from.head) && !(from.has(Segment::kRoundabout) && to.has(Segment::kRoundabout))) {
      seconds += steering_s(turn_degrees(arriving_heading, leaving_headings_[to_id]));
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

  // A street that goes on only as a driveway or a ferry is a dead end to most cars.
  static bool is_way_out_of_bounds(const Segment& from, const Segment& to) {
    return (is_local(to) && !is_local(from)) ||
           (to.road_class == RoadClass::kFerry && from.road_class != to.road_class);
  }

  bool has_room_to_turn(const Segment& arriving) const {
    return is_intersection(arriving.head) && arriving.road_class > RoadClass::kTrunk && !arriving.has(Segment::kLink);
  }

  double steering_s(double degrees) const {
    const bool across_traffic = network_.drives_on_left ? degrees > 0 : degrees < 0;
    const double right_angles = degrees / 90;
    return (across_traffic ? kAcrossTrafficTurnS : kKerbSideTurnS) * std::min(right_angles * right_angles, 2.0);
  }

  const RoadNetwork& network_;
  std::span<const JunctionId> barriers_;
  const Restrictions& restrictions_;
  std::vector<uint32_t> first_leaving_;
  std::vector<SegmentId> leaving_;
  IdVector<JunctionId, uint32_t> road_ends_;
  IdVector<SegmentId, float> leaving_headings_;
};

}  // namespace

void add_turns(RoadNetwork& network, std::span<const JunctionId> barriers, const Restrictions& restrictions) {
  const TurnRules rules{network, barriers, restrictions};
  const size_t count = network.segments.size();

  network.first_turn.assign(count + 1, 0);
  tbb::parallel_for(size_t{0}, count, [&](size_t from) {
    rules.for_each_next(SegmentId{from}, [&](SegmentId, bool) { ++network.first_turn[from + 1]; });
  });
  std::partial_sum(network.first_turn.begin(), network.first_turn.end(), network.first_turn.begin());

  // With room for the turns of copies, so that adding them seldom moves the array.
  network.turns.reserve(network.first_turn.back() + network.first_turn.back() / 4);
  network.turns.resize(network.first_turn.back());
  tbb::parallel_for(size_t{0}, count, [&](size_t index) {
    const SegmentId from{index};
    const double heading = arriving_heading(network, from);
    uint32_t slot = network.first_turn[index];
    rules.for_each_next(from, [&](SegmentId to, bool dead_end) {
      network.turns[slot++] = Turn{to, rules.cost_ms(from, heading, to, dead_end)};
    });
  });
}

}  // namespace kestrel::import
