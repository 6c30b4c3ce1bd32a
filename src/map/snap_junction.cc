#include "map/snap_junction.h"

#include <boost/container/small_vector.hpp>

namespace kestrel::map {
namespace {

// Finds the pieces that end at a place, which measure exactly 0.
constexpr float kTouchingM2 = 1e-6F;

// One way into or out of a junction.
struct Arm {
  Position position;
  // The same road's other direction, if it has one.
  SegmentId opposite;
  float penalty_m = 0;
  float right_m = 0;
};

// One direction of a piece.
struct Way {
  uint32_t word = 0;
  uint32_t opposite = 0;
  // Of its segment's pieces.
  bool is_first = false;
  bool is_last = false;
  float agreement = 0;
  float right_m = 0;
};

// The arms of a junction, and of those that count as one with it. The index finds them, as the map lists no ways in.
class Arms {
 public:
  Arms(const Map& map, const Pin& pin, const PinScores& scores, JunctionId junction)
      : map_(map), pin_(pin), scores_(scores) {
    junctions_.push_back(junction);
    // NOLINTNEXTLINE(modernize-loop-convert): the list grows.
    for (size_t next = 0; next < junctions_.size(); ++next) add_arms_of(junctions_[next]);
  }

  void put_likely_ones_in(Snap& snap) const {
    if (arms_.empty()) return;
    const float most_m = least_penalty_m_ + kLikelyArmM;
    const auto is_likely = [&](SegmentId id) {
      return std::ranges::any_of(arms_,
                                 [&](const Arm& arm) { return arm.position.segment == id && arm.penalty_m <= most_m; });
    };
    snap.count = 0;
    for (const Arm& arm : arms_) {
      if (arm.penalty_m > most_m || (pin_.curb && !scores_.is_at_kerb(arm.right_m) && is_likely(arm.opposite)))
        continue;
      snap.add(arm.position);
    }
  }

 private:
  void add_arms_of(JunctionId junction) {
    const Tiles& tiles = map_.arrays().tiles;
    const Coordinate place = map_.junction(junction);
    const Coordinate from_pin{wrap_x(int64_t{place.x} - pin_.place.x), place.y - pin_.place.y};
    const Vicinity vicinity{place};
    for_each_tile(tiles, {place.x, place.x, place.y, place.y}, [&](const Tile& tile) {
      vicinity.for_each_piece(tiles, tile, kTouchingM2, [&](const NearPiece& piece) {
        const Step step = scores_.step_of(piece);
        const bool starts_road = (piece.word(kOffsetsRow) & 0xffff) == 0;
        const bool ends_road = piece.word(kOffsetsRow) >> 16 == Position::kEnd;
        const Way forward{piece.word(kForwardRow), piece.word(kBackwardRow),       starts_road, ends_road,
                          scores_.agreement(step), scores_.right_m(step, from_pin)};
        add_arm(junction, forward);
        add_arm(junction,
                {forward.opposite, forward.word, ends_road, starts_road, -forward.agreement, -forward.right_m});
      });
    });
  }

  void add_arm(JunctionId junction, const Way& way) {
    const SegmentId id = WayWord::segment(way.word);
    if (!id.valid()) return;
    const Segment& segment = map_.segment(id);
    const bool leaves = way.is_first && segment.tail == junction;
    if (!leaves && !(way.is_last && segment.head == junction)) return;
    const float penalty_m =
        scores_.penalty_m(way.word, way.agreement) + (segment.has(Segment::kDestinationOnly) ? kPrivateArmM : 0);
    arms_.push_back(
        {{id, leaves ? uint16_t{0} : Position::kEnd}, WayWord::segment(way.opposite), penalty_m, way.right_m});
    least_penalty_m_ = std::min(least_penalty_m_, penalty_m);
    const JunctionId other = leaves ? segment.head : segment.tail;
    if (segment.length_cm < 100 * pin_.rule->junction_m && std::ranges::find(junctions_, other) == junctions_.end()) {
      junctions_.push_back(other);
    }
  }

  const Map& map_;
  const Pin& pin_;
  const PinScores& scores_;
  float least_penalty_m_ = std::numeric_limits<float>::max();
  boost::container::small_vector<JunctionId, 8> junctions_;
  boost::container::small_vector<Arm, 32> arms_;
};

}  // namespace

void prefetch_arms(const Map& map, const NearPiece& piece) {
  const TilePieces& pieces = piece.pieces;
  const Coordinate end = pieces.point(piece.offset() <= Position::kEnd / 2 ? kStartRow : kEndRow, piece.index);
  PieceDistances distances;
  for (uint64_t touching = measure_pieces(pieces.row(kStartRow), pieces.row(kEndRow),
                                          std::min(pieces.size(), PieceDistances::kMaxPieces),
                                          {end.x, end.y, piece.from.metres_per_x}, kTouchingM2, distances);
       touching != 0; touching &= touching - 1) {
    prefetch_segments(map, pieces, std::countr_zero(touching));
  }
}

void move_to_junction(const Map& map, const Pin& pin, const PinScores& scores, Snap& snap) {
  const Position first = snap.slots[0];
  const auto to_end = static_cast<uint16_t>(std::min<int>(first.offset, Position::kEnd - first.offset));
  if (part_cm(map.segment(first.segment), to_end) >= 100 * pin.rule->junction_m) return;
  const JunctionId junction = nearer_end(map, first);
  const Coordinate place = map.junction(junction);
  const float east = wrap_x(int64_t{place.x} - pin.place.x) * scores.vicinity().metres_per_x();
  const float north = (place.y - pin.place.y) * Vicinity::kMetresPerY;
  const float distance_m = std::sqrt(east * east + north * north);
  if (distance_m > pin.radius_m) return;
  Arms{map, pin, scores, junction}.put_likely_ones_in(snap);
  snap.place = place;
  snap.distance_m = distance_m;
}

}  // namespace kestrel::map
