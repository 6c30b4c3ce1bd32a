#include "map/plain_crossing.h"

#include "map/barriers.h"
#include "map/snap_junction.h"

namespace kestrel::map {
namespace {

bool leaves(Position arm) { return arm.offset == 0; }

Position nearer_arm(Position at) {
  return {at.segment, at.offset <= Position::kEnd / 2 ? uint16_t{0} : Position::kEnd};
}

bool has_turn(const Map& map, SegmentId from, SegmentId to) {
  return std::ranges::count(map.turns(from), to, &Turn::to) > 0;
}

}  // namespace

bool PlainCrossing::find_likely_arms(const Map& map, const Pin& pin, const PinScores& scores, const NearPiece& best,
                                     const Snap& snap, Loads& loads) {
  const Position own = nearer_arm(snap.slots[0]);
  const bool is_forward = WayWord::segment(best.word(kForwardRow)) == own.segment;
  const PieceRow end = is_forward == leaves(own) ? kStartRow : kEndRow;
  if (!pin.heading || !pin.is_car() || pin.curb || snap.count != 1 || !best.ends_road_at(end)) return false;
  own_opposite_ = WayWord::segment(best.word(is_forward ? kBackwardRow : kForwardRow));
  const Coordinate in_tile = best.pieces.point(end, best.index);
  place_ = {wrap_x(int64_t{pin.place.x} + in_tile.x - best.from.x), pin.place.y + in_tile.y - best.from.y};

  std::array<Position, kMostArms> arms;
  std::array<float, kMostArms> penalties_m;
  size_t count = 0;
  float least_m = std::numeric_limits<float>::max();
  bool is_plain = std::abs(place_.x) < kHalfTurnUnits;
  ways_out_ = kNoWaysOut;
  for_each_piece_at(map.arrays().tiles, place_, [&](const NearPiece& piece, PieceRow here) {
    const Step step = scores.step_of(piece);
    is_plain &= count < kMostArms && piece.ends_road_at(here) &&
                at_least_m(piece, step, Position::kEnd) >= pin.rule->junction_m;
    if (!is_plain) return;
    const bool starts = here == kStartRow;
    const uint32_t out = piece.word(starts ? kForwardRow : kBackwardRow);
    const uint32_t in = piece.word(starts ? kBackwardRow : kForwardRow);
    const float outwards = scores.agreement(step) * (2 * int{starts} - 1);
    arms[count] = {WayWord::segment(out), 0};
    arms[count + 1] = {WayWord::segment(in), Position::kEnd};
    penalties_m[count] = scores.penalty_m(out, outwards);
    penalties_m[count + 1] = scores.penalty_m(in, -outwards);
    least_m = std::min({least_m, penalties_m[count], penalties_m[count + 1]});
    widen(ways_out_, arms[count].segment);
    count += 2;
  });
  for (size_t arm = 0; arm < count; ++arm) {
    if (penalties_m[arm] <= least_m + kLikelyArmM) likely_.push_back(arms[arm]);
  }
  if (!is_plain || !ways_out_.first.valid() || std::ranges::count(likely_, own) != 1) return false;

  for (const Position arm : likely_) {
    loads.add_segment(map, arm.segment);
    if (!leaves(arm)) loads.add_place_of_turns(map, arm.segment);
  }
  loads.add_segment(map, ways_out_.last);
  return true;
}

void PlainCrossing::load_turns(const Map& map, Loads& loads) const {
  for (const Position arm : likely_) {
    if (!leaves(arm)) loads.add_turns(map, arm.segment);
  }
}

// Another junction may lie at the same place.
bool PlainCrossing::has_plain_arms(const Map& map, JunctionId junction) const {
  return std::ranges::all_of(likely_, [&](Position arm) {
    const Segment& segment = map.segment(arm.segment);
    return nearer_end(map, arm) == junction && segment.tail != segment.head && !segment.has(Segment::kDestinationOnly);
  });
}

std::optional<bool> PlainCrossing::is_in_reach(const Map& map, Position own, Position arm) const {
  if (arm == own) return true;
  if (!leaves(own)) {
    const auto is_way_out = [&](SegmentId to) { return has_turn(map, own.segment, to); };
    return leaves(arm) ? is_way_out(arm.segment) : std::ranges::all_of(map.turns(arm.segment), is_way_out, &Turn::to);
  }
  const auto came_by_and_reaches_arm = [&](Position way) {
    return !leaves(way) && way.segment != own_opposite_ && has_turn(map, way.segment, own.segment) &&
           (way == arm || (leaves(arm) && has_turn(map, way.segment, arm.segment)));
  };
  return std::ranges::any_of(likely_, came_by_and_reaches_arm) ? std::optional{true} : std::nullopt;
}

bool PlainCrossing::move(const Map& map, const Pin& pin, const PinScores& scores, Snap& snap) const {
  const float away_m = scores.distance_m(place_);
  if (!is_near_junction(map, pin, snap.slots[0]) || away_m > pin.radius_m) return true;
  const Position own = nearer_arm(snap.slots[0]);
  Snap moved{.place = place_, .distance_m = away_m, .asked_about = with_last_copies(map, ways_out_)};
  if (!has_plain_arms(map, nearer_end(map, own)) || pin.starts_under->touch(map, moved.asked_about)) return false;
  for (const Position arm : likely_) {
    const std::optional<bool> is_kept = is_in_reach(map, own, arm);
    if (!is_kept) return false;
    if (*is_kept) moved.add(arm);
  }
  snap = moved;
  return true;
}

}  // namespace kestrel::map
