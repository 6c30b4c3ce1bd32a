// A pin goes to the direction of road with the least score: its distance plus the rule's penalties, all in metres.
// docs/snapping.md gives the reasons. No score is below its distance, so a search to the best score misses nothing.
#include "map/snap.h"

#include <limits>

#include "base/error.h"
#include "map/pin_scores.h"
#include "map/snap_junction.h"

namespace kestrel::map {
namespace {

// Most pins are settled within the first radius, whose tiles are prefetched.
constexpr float kFirstRadiusM = 12;
constexpr float kWidening = 3;
// Up to here a search has too few tiles for their order to matter.
constexpr float kNearM = 150;
constexpr size_t kBatchPins = TilePrefetcher::kMaxPlaces;
// Enough for memory to answer while earlier pins are placed.
constexpr size_t kPinsAhead = 3;

// The search for one pin's road.
class Snapper {
 public:
  Snapper(const Map& map, const Pin& pin, Snap& snap) : map_(map), pin_(pin), snap_(snap), scores_(map, pin) {}

  void run() {
    snap_.count = 0;
    snap_.place = pin_.place;
    snap_.distance_m = 0;
    const float radius_m = std::clamp(pin_.radius_m, 0.0F, Pin::kMaxRadiusM);
    for (float reach_m = std::min(kFirstRadiusM, radius_m);;
         reach_m = std::min({reach_m * kWidening, best_score_, radius_m})) {
      search(reach_m);
      if (best_score_ <= reach_m || reach_m >= radius_m) return;
    }
  }

  // False only for a place that is too far from both ends of its road to count as a junction. It needs no segment.
  bool may_be_at_junction() const { return to_end_at_least_m_ < pin_.rule->junction_m; }

  // The junction's roads are among those that the search came upon.
  void prefetch_segments() const {
    for (size_t index = 0; index < std::min(seen_count_, seen_.size()); ++index) {
      prefetch(map_.arrays().segments.data() + (seen_[index] & WayWord::kSegmentMask));
    }
  }

 private:
  void search(float reach_m) {
    // A square root may round down to the reach.
    const auto square = [](float metres) { return metres * metres * 1.000001F; };
    float limit_m2 = square(reach_m);
    const Tiles& tiles = map_.arrays().tiles;
    const Vicinity& vicinity = scores_.vicinity();
    const auto open = [&](const Tile& tile) {
      vicinity.for_each_piece<true>(tiles, tile, limit_m2, [&](const NearPiece& piece) {
        consider(piece);
        // Near a junction its other roads are still looked at, for prefetch_segments.
        limit_m2 = std::min(limit_m2, square(best_score_ + (may_be_at_junction() ? pin_.rule->junction_m : 0)));
      });
      reach_m = std::min(reach_m, best_score_);
    };
    if (reach_m <= kNearM) return for_each_tile(tiles, vicinity.box(reach_m), open);
    vicinity.for_each_tile_outwards(tiles, reach_m, open);
  }

  void consider(const NearPiece& piece) {
    seen_[seen_count_++ % seen_.size()] = piece.word(kForwardRow);
    seen_[seen_count_++ % seen_.size()] = piece.word(kBackwardRow);
    const float distance_m = std::sqrt(piece.square_m2);
    if (distance_m > best_score_) return;
    const Step step = scores_.step_of(piece);
    const float agreement = scores_.agreement(step);
    const float forward_score = distance_m + scores_.penalty_m(piece.word(kForwardRow), agreement);
    const float backward_score = distance_m + scores_.penalty_m(piece.word(kBackwardRow), -agreement);
    const float score = std::min(forward_score, backward_score);
    if (score > best_score_) return;
    if (score < best_score_) snap_.count = 0;
    best_score_ = score;

    bool forward = forward_score <= score + kBothWaysM;
    bool backward = backward_score <= score + kBothWaysM;
    if (pin_.curb && forward && backward) {
      const float right_m = scores_.right_m(step, piece.start());
      forward = scores_.is_at_kerb(right_m);
      backward = scores_.is_at_kerb(-right_m);
    }
    const uint16_t offset = piece.offset();
    const auto mirrored = static_cast<uint16_t>(Position::kEnd - offset);
    bool is_first = forward && snap_.add({WayWord::segment(piece.word(kForwardRow)), offset});
    is_first |= backward && snap_.add({WayWord::segment(piece.word(kBackwardRow)), mirrored});
    if (!is_first) return;
    const auto part = [&](int32_t units) {
      return static_cast<int32_t>(piece.share * units + std::copysign(0.5F, units));
    };
    snap_.place = {wrap_x(int64_t{pin_.place.x} + piece.start().x + part(piece.step().x)),
                   pin_.place.y + piece.start().y + part(piece.step().y)};
    snap_.distance_m = distance_m;
    // The spare unit of offset and the spare tenth cover rounding.
    const uint32_t offsets = piece.word(kOffsetsRow);
    const auto piece_offsets = static_cast<float>((offsets >> 16) - (offsets & 0xffff) + 1);
    to_end_at_least_m_ = 0.9F * std::min(offset, mirrored) / (piece_offsets * step.per_metre);
  }

  const Map& map_;
  const Pin& pin_;
  Snap& snap_;
  PinScores scores_;
  float best_score_ = std::numeric_limits<float>::max();
  // The latest way words.
  std::array<uint32_t, 16> seen_;
  size_t seen_count_ = 0;
  float to_end_at_least_m_ = std::numeric_limits<float>::max();
};

void snap_batch(const Map& map, std::span<const Pin> pins, std::span<Snap> snaps) {
  std::array<Coordinate, kBatchPins> places;
  std::ranges::transform(pins, places.begin(), &Pin::place);
  TilePrefetcher prefetcher{map.arrays().tiles, std::span{places}.first(pins.size()), kFirstRadiusM};
  std::array<uint8_t, kBatchPins> near_ends;
  size_t near_end_count = 0;
  for (size_t index = 0; index < pins.size(); ++index) {
    prefetcher.load_through(index + kPinsAhead);
    Snapper snapper{map, pins[index], snaps[index]};
    snapper.run();
    if (!snapper.may_be_at_junction()) continue;
    snapper.prefetch_segments();
    near_ends[near_end_count++] = index;
  }
  for (const size_t index : std::span{near_ends}.first(near_end_count)) {
    prefetch(&map.arrays().junctions[nearer_end(map, snaps[index].slots[0])]);
  }
  for (const size_t index : std::span{near_ends}.first(near_end_count))
    move_to_junction(map, pins[index], snaps[index]);
}

}  // namespace

bool Snap::add(Position position) {
  size_t slot = 0;
  while (slot < count && slots[slot].segment < position.segment) ++slot;
  if (slot == kMaxPositions) return false;
  if (slot == count || slots[slot].segment != position.segment) {
    count = std::min<size_t>(count + 1, kMaxPositions);
    for (size_t last = count - 1; last > slot; --last) slots[last] = slots[last - 1];
  } else if (slots[slot].offset <= position.offset) {
    return false;
  }
  slots[slot] = position;
  return slot == 0;
}

void snap(const Map& map, std::span<const Pin> pins, std::span<Snap> snaps) {
  KESTREL_CHECK(pins.size() <= snaps.size());
  for (size_t first = 0; first < pins.size(); first += kBatchPins) {
    const size_t count = std::min(kBatchPins, pins.size() - first);
    snap_batch(map, pins.subspan(first, count), snaps.subspan(first, count));
  }
}

Snap snap(const Map& map, const Pin& pin) {
  Snap placed;
  snap(map, {&pin, 1}, {&placed, 1});
  return placed;
}

void append_arrivals(const Map& map, const Snap& snap, std::vector<Position>& arrivals) {
  for (Position position : snap.positions()) {
    do {
      arrivals.push_back(position);
      position.segment = position.segment.next();
    } while (map.segments().contains(position.segment) && map.segment(position.segment).has(Segment::kCopy));
  }
}

}  // namespace kestrel::map
