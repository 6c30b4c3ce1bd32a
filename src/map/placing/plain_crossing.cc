#include "map/placing/plain_crossing.h"

#include "map/barriers.h"
#include "map/placing/snap_junction.h"

namespace kestrel::map {
namespace {

bool leaves(uint32_t arm) { return arm % 2 == 0; }
SegmentId segment_of(uint32_t arm) { return SegmentId{arm / 2}; }
Position position_of(uint32_t arm) { return {segment_of(arm), static_cast<uint16_t>(arm % 2 * Position::kEnd)}; }
uint32_t nearer_arm(Position at) { return 2 * at.segment.value + uint32_t{at.offset > Position::kEnd / 2}; }

JunctionId junction_of(const Segment& segment, uint32_t arm) { return std::array{segment.tail, segment.head}[arm % 2]; }

bool has_turn(const Map& map, SegmentId from, SegmentId to) {
  return std::ranges::count(map.turns(from), to, &Turn::to) > 0;
}

}  // namespace

[[gnu::flatten]] bool PlainCrossing::find_likely_arms(const Map& map, const Pin& pin, const PinScores& scores,
                                                      const NearPiece& best, const Snap& snap, Loads& loads) {
  const Arm own = nearer_arm(snap.slots[0]);
  const int is_forward = int{WayWord::segment(best.word(kForwardRow)) == segment_of(own)};
  const auto end = static_cast<PieceRow>(is_forward ^ int{leaves(own)});
  if (!pin.heading || !pin.is_car() || pin.curb || snap.count != 1 || !best.ends_road_at(end)) return false;
  own_opposite_ = WayWord::segment(best.word(static_cast<PieceRow>(kForwardRow + is_forward)));
  const Coordinate in_tile = best.pieces.point(end, best.index);
  place_ = {wrap_x(int64_t{pin.place.x} + in_tile.x - best.from.x), pin.place.y + in_tile.y - best.from.y};

  std::array<float, kMostArms> penalties_m;
  size_t count = 0;
  float least_m = std::numeric_limits<float>::max();
  bool is_plain = std::abs(place_.x) < kHalfTurnUnits;
  IdRange<SegmentId> ways_out = kNoWaysOut;
  for_each_piece_at(map.arrays().tiles, place_, [&](const NearPiece& piece, PieceRow here) {
    const Step step = scores.step_of(piece);
    is_plain &= count < kMostArms && piece.ends_road_at(here) &&
                at_least_m(piece, step, Position::kEnd) >= pin.rule->junction_m;
    if (!is_plain) return;
    const uint32_t out = piece.word(static_cast<PieceRow>(kForwardRow + here));
    const uint32_t in = piece.word(static_cast<PieceRow>(kBackwardRow - here));
    const float outwards = scores.agreement(step) * static_cast<float>(1 - 2 * here);
    const float out_m = scores.penalty_m(out, outwards), in_m = scores.penalty_m(in, -outwards);
    likely_[count] = 2 * (out & WayWord::kSegmentMask);
    likely_[count + 1] = 2 * (in & WayWord::kSegmentMask) + 1;
    penalties_m[count] = out_m;
    penalties_m[count + 1] = in_m;
    least_m = std::min(least_m, std::min(out_m, in_m));
    widen(ways_out, WayWord::segment(out));
    count += 2;
  });
  size_t kept = 0, owns = 0;
  for (size_t arm = 0; arm < count; ++arm) {
    const size_t is_likely = size_t{penalties_m[arm] <= least_m + kLikelyArmM};
    owns += is_likely & size_t{likely_[arm] == own};
    likely_[kept] = likely_[arm];
    kept += is_likely;
  }
  if (!is_plain || !ways_out.first.valid() || owns != 1) return false;
  likely_count_ = kept;
  ways_out_ = ways_out;

  for (const Arm arm : likely()) {
    loads.add_segment(map, segment_of(arm));
    if (!leaves(arm)) loads.add_place_of_turns(map, segment_of(arm));
  }
  loads.add_segment(map, ways_out_.last);
  return true;
}

void PlainCrossing::load_turns(const Map& map, Loads& loads) const {
  for (const Arm arm : likely()) {
    if (!leaves(arm)) loads.add_turns(map, segment_of(arm));
  }
}

// Another junction may lie at the same place.
bool PlainCrossing::has_plain_arms(const Map& map, JunctionId junction) const {
  return std::ranges::all_of(likely(), [&](Arm arm) {
    const Segment& segment = map.segment(segment_of(arm));
    return junction_of(segment, arm) == junction && segment.tail != segment.head &&
           !segment.has(Segment::kDestinationOnly);
  });
}

std::optional<bool> PlainCrossing::is_in_reach(const Map& map, Arm own, Arm arm) const {
  if (arm == own) return true;
  if (!leaves(own)) {
    const auto is_way_out = [&](SegmentId to) { return has_turn(map, segment_of(own), to); };
    return leaves(arm) ? is_way_out(segment_of(arm))
                       : std::ranges::all_of(map.turns(segment_of(arm)), is_way_out, &Turn::to);
  }
  const auto came_by_and_reaches_arm = [&](Arm way) {
    return !leaves(way) && segment_of(way) != own_opposite_ && has_turn(map, segment_of(way), segment_of(own)) &&
           (way == arm || (leaves(arm) && has_turn(map, segment_of(way), segment_of(arm))));
  };
  return std::ranges::any_of(likely(), came_by_and_reaches_arm) ? std::optional{true} : std::nullopt;
}

[[gnu::flatten]] bool PlainCrossing::move(const Map& map, const Pin& pin, const PinScores& scores, Snap& snap) const {
  const float away_m = scores.distance_m(place_);
  if (!is_near_junction(map, pin, snap.slots[0]) || away_m > pin.radius_m) return true;
  const Arm own = nearer_arm(snap.slots[0]);
  const IdRange<SegmentId> asked_about = with_last_copies(map, ways_out_);
  if (!has_plain_arms(map, junction_of(map.segment(segment_of(own)), own)) || pin.starts_under->touch(map, asked_about))
    return false;
  std::array<Arm, kMostArms> kept;
  size_t count = 0;
  for (const Arm arm : likely()) {
    const std::optional<bool> is_kept = is_in_reach(map, own, arm);
    if (!is_kept) return false;
    if (*is_kept) kept[count++] = arm;
  }
  snap.place = place_;
  snap.distance_m = away_m;
  snap.asked_about = asked_about;
  snap.count = 0;
  for (const Arm arm : std::span{kept}.first(count)) snap.add(position_of(arm));
  return true;
}

}  // namespace kestrel::map
