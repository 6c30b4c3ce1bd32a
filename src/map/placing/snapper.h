// A pin goes to the direction of road with the least score: its distance plus the rule's penalties, all in metres.
// docs/snapping.md gives the reasons. No score is below its distance, so a search to the best score misses nothing.
#pragma once

#include <limits>
#include <utility>

#include "map/placing/pin_scores.h"

namespace kestrel::map {

// Most pins are settled by their own tile, and most others within this radius.
constexpr float kSecondRadiusM = 64;
constexpr float kWidening = 3;
// Up to here a search has too few tiles for their order to matter.
constexpr float kNearM = 150;
// The most by which rounding their ends makes the penalties of two pieces of one line differ.
constexpr float kRoundingM = 0.05;

inline float radius_of(const Pin& pin) { return std::clamp(pin.radius_m, 0.0F, Pin::kMaxRadiusM); }

inline Coordinate place_of(const Pin& pin, const NearPiece& piece) {
  const auto part = [&](int32_t units) {
    return static_cast<int32_t>(piece.share * units + std::copysign(0.5F, units));
  };
  return {wrap_x(int64_t{pin.place.x} + piece.start().x + part(piece.step().x)),
          pin.place.y + piece.start().y + part(piece.step().y)};
}

inline bool is_at_inner_end(const NearPiece& piece) {
  return piece.share * piece.share == piece.share && !piece.ends_road_at(piece.share == 0 ? kStartRow : kEndRow);
}

// The index cuts a long line into pieces, and rounding lets one win whose end is just short of the nearest place.
[[gnu::cold]] inline float share_beyond_cut(const Map& map, const Pin& pin, const PinScores& scores,
                                            const NearPiece& piece) {
  const Step step = scores.step_of(piece);
  const float share = -scores.ahead_m(step, piece.start()) * step.per_metre;
  const float beyond_m = (share - piece.share) / step.per_metre;
  if (beyond_m * beyond_m > 2 * kRoundingM * std::sqrt(piece.square_m2) || pin.rule->version < 4) return piece.share;
  const SegmentId segment = WayWord::segment(std::min(piece.word(kForwardRow), piece.word(kBackwardRow)));
  const bool is_cut = std::ranges::count(map.points(map.segment(segment).road), place_of(pin, piece)) == 0;
  return is_cut ? std::clamp(share, -0.5F, 1.5F) : piece.share;
}

// The whole search for one pin's road.
class Snapper {
 public:
  Snapper(const Map& map, const Pin& pin, const PinScores& scores, Snap& snap)
      : map_(map), pin_(pin), snap_(snap), scores_(scores), radius_m_(radius_of(pin)) {
    snap_.count = 0;
    snap_.place = pin_.place;
    snap_.distance_m = 0;
    snap_.asked_about = {};
  }

  void consider(NearPiece piece) {
    const float distance_m = std::sqrt(piece.square_m2);
    if (distance_m > best_score_) return;
    const Step step = scores_.step_of(piece);
    const float agreement = scores_.agreement(step);
    const float forward_score = distance_m + scores_.penalty_m(piece.word(kForwardRow), agreement);
    const float backward_score = distance_m + scores_.penalty_m(piece.word(kBackwardRow), -agreement);
    const float score = std::min(forward_score, backward_score);
    if (score > best_score_) return;
    const bool ties = score == std::exchange(best_score_, score);

    bool forward = forward_score <= score + kBothWaysM;
    bool backward = backward_score <= score + kBothWaysM;
    if (pin_.curb && forward && backward) {
      const float right_m = scores_.right_m(step, piece.start());
      const SegmentId there = WayWord::segment(piece.word(kForwardRow));
      const SegmentId back = WayWord::segment(piece.word(kBackwardRow));
      forward = scores_.is_at_kerb(there, back, right_m);
      backward = scores_.is_at_kerb(back, there, -right_m);
    }
    if (is_at_inner_end(piece)) [[unlikely]]
      piece.share = share_beyond_cut(map_, pin_, scores_, NearPiece{piece});
    const uint16_t offset = piece.offset();
    const auto mirrored = static_cast<uint16_t>(Position::kEnd - offset);
    const std::array<Position, 2> ways{Position{WayWord::segment(piece.word(kForwardRow)), offset},
                                       Position{WayWord::segment(piece.word(kBackwardRow)), mirrored}};
    if (ties) {
      bool is_first = forward && snap_.add(ways[0]);
      is_first |= backward && snap_.add(ways[1]);
      if (!is_first) return;
    } else {
      // No branch, as no predictor can guess the direction.
      const int first = static_cast<int>(!forward) | (int{backward} & int{ways[1].segment < ways[0].segment});
      snap_.slots[0] = ways[first];
      snap_.slots[1] = ways[1 - first];
      snap_.count = int{forward} + int{backward};
    }
    best_ = piece;
    snap_.place = place_of(pin_, piece);
    snap_.distance_m = distance_m;
    to_end_at_least_m_ = at_least_m(piece, step, std::min(offset, mirrored));
  }

  void search_all() {
    for (float reach_m = std::min({kSecondRadiusM, best_score_, radius_m_});;
         reach_m = std::min({reach_m * kWidening, best_score_, radius_m_})) {
      search(reach_m);
      if (best_score_ <= reach_m || reach_m >= radius_m_) return;
    }
  }

  // False only for a place that is too far from both ends of its road to count as a junction. It needs no segment.
  bool may_be_at_junction() const { return to_end_at_least_m_ < pin_.rule->junction_m; }
  const NearPiece& best() const { return *best_; }

 private:
  const Tiles& tiles() const { return map_.arrays().tiles; }

  void search(float reach_m) {
    // A square root may round down to the reach.
    const auto square = [](float metres) { return metres * metres * 1.000001F; };
    float limit_m2 = square(reach_m);
    const Vicinity& vicinity = scores_.vicinity();
    const auto open = [&](const Tile& tile) {
      vicinity.for_each_piece<true>(tiles(), tile, limit_m2, [&](const NearPiece& piece) {
        consider(piece);
        limit_m2 = std::min(limit_m2, square(best_score_));
      });
      reach_m = std::min(reach_m, best_score_);
    };
    if (reach_m <= kNearM) return for_each_tile(tiles(), vicinity.box(reach_m), open);
    vicinity.for_each_tile_outwards(tiles(), reach_m, open);
  }

  const Map& map_;
  const Pin& pin_;
  Snap& snap_;
  const PinScores& scores_;
  float radius_m_;
  float best_score_ = std::numeric_limits<float>::max();
  float to_end_at_least_m_ = std::numeric_limits<float>::max();
  std::optional<NearPiece> best_;
};

}  // namespace kestrel::map
