// A pin goes to the direction of road with the least score: its distance plus the penalties below, all in metres.
// docs/snapping.md gives the reasons. No score is below its distance, so a search to the best score misses nothing.
#include "map/snap.h"

#include <limits>

#include "base/error.h"
#include "map/snap_rule.h"
#include "map/tile_search.h"

namespace kestrel::map {
namespace {

// Most pins are settled within the first radius, whose tiles are prefetched.
constexpr float kFirstRadiusM = 16;
constexpr float kWidening = 3;
// Up to here a search has too few tiles for their order to matter.
constexpr float kNearM = 150;
constexpr size_t kBatchPins = TilePrefetcher::kMaxPlaces;
// Enough for memory to answer while earlier pins are placed.
constexpr size_t kPinsAhead = 3;

// The search for one pin.
class Snapper {
 public:
  Snapper(const Map& map, const Pin& pin, Snap& snap) : map_(map), pin_(pin), snap_(snap), vicinity_(pin.place) {
    if (!pin.heading) return;
    heading_east_ = static_cast<float>(cos_degrees(*pin.heading - 90.0));
    heading_north_ = static_cast<float>(cos_degrees(*pin.heading));
  }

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

 private:
  void search(float reach_m) {
    // A square root may round down to the reach.
    const float limit_m2 = reach_m * reach_m * 1.000001F;
    const Tiles& tiles = map_.arrays().tiles;
    const auto open = [&](const Tile& tile) {
      vicinity_.for_each_piece(tiles, tile, limit_m2, [this](const NearPiece& piece) { consider(piece); });
      reach_m = std::min(reach_m, best_score_);
    };
    if (reach_m <= kNearM) return for_each_tile(tiles, vicinity_.box(reach_m), open);
    vicinity_.for_each_tile_outwards(tiles, reach_m, open);
  }

  void consider(const NearPiece& piece) {
    const float distance_m = std::sqrt(piece.square_m2);
    if (distance_m > best_score_) return;
    const float east = piece.step().x * vicinity_.metres_per_x();
    const float north = piece.step().y * Vicinity::kMetresPerY;
    const float per_metre = 1 / std::max(std::sqrt(east * east + north * north), 1e-6F);
    const float agreement = std::clamp((east * heading_east_ + north * heading_north_) * per_metre, -1.0F, 1.0F);
    const float forward_score = distance_m + penalty_m(piece.word(kForwardRow), agreement);
    const float backward_score = distance_m + penalty_m(piece.word(kBackwardRow), -agreement);
    const float score = std::min(forward_score, backward_score);
    if (score > best_score_) return;
    if (score < best_score_) snap_.count = 0;
    best_score_ = score;

    bool forward = forward_score <= score + kBothWaysM;
    bool backward = backward_score <= score + kBothWaysM;
    if (pin_.curb && forward && backward) {
      const float right_m =
          (piece.start().y * Vicinity::kMetresPerY * east - piece.start().x * vicinity_.metres_per_x() * north) *
          per_metre;
      const float kerb_side_m = map_.drives_on_left() ? -right_m : right_m;
      forward = kerb_side_m > -kCentreLineM;
      backward = kerb_side_m < kCentreLineM;
    }
    if (forward) keep({WayWord::segment(piece.word(kForwardRow)), piece.offset()}, piece, distance_m);
    if (backward) keep(mirrored({WayWord::segment(piece.word(kBackwardRow)), piece.offset()}), piece, distance_m);
  }

  static Position mirrored(Position position) {
    return {position.segment, static_cast<uint16_t>(Position::kEnd - position.offset)};
  }

  float penalty_m(uint32_t way, float agreement) const {
    const float absent = (way & WayWord::kAbsent) != 0 ? std::numeric_limits<float>::infinity() : 0;
    const float island = (way & WayWord::kIsland) != 0 ? kIslandM : 0;
    const bool tunnel = (way & WayWord::kTunnel) != 0;
    if (pin_.heading) return absent + island + (tunnel ? kMovingInTunnelM : 0) + kCrosswiseM * (1 - agreement);
    return absent + island + (tunnel ? kStandingInTunnelM : 0) + ((way & WayWord::kNoStopping) != 0 ? kNoStoppingM : 0);
  }

  // Of ties, keeps the lowest segments and each one's lowest offset, so that the order of the pieces does not matter.
  void keep(Position position, const NearPiece& piece, float distance_m) {
    size_t slot = 0;
    while (slot < snap_.count && snap_.slots[slot].segment < position.segment) ++slot;
    if (slot == Snap::kMaxPositions) return;
    if (slot == snap_.count || snap_.slots[slot].segment != position.segment) {
      snap_.count = std::min<size_t>(snap_.count + 1, Snap::kMaxPositions);
      for (size_t last = snap_.count - 1; last > slot; --last) snap_.slots[last] = snap_.slots[last - 1];
    } else if (snap_.slots[slot].offset <= position.offset) {
      return;
    }
    snap_.slots[slot] = position;
    if (slot > 0) return;
    const auto part = [&](int32_t units) {
      return static_cast<int32_t>(piece.share * units + std::copysign(0.5F, units));
    };
    snap_.place = {wrap_x(int64_t{pin_.place.x} + piece.start().x + part(piece.step().x)),
                   pin_.place.y + piece.start().y + part(piece.step().y)};
    snap_.distance_m = distance_m;
  }

  const Map& map_;
  const Pin& pin_;
  Snap& snap_;
  Vicinity vicinity_;
  float heading_east_ = 0;
  float heading_north_ = 0;
  float best_score_ = std::numeric_limits<float>::max();
};

}  // namespace

void snap(const Map& map, std::span<const Pin> pins, std::span<Snap> snaps) {
  KESTREL_CHECK(pins.size() <= snaps.size());
  for (size_t first = 0; first < pins.size(); first += kBatchPins) {
    const size_t count = std::min(kBatchPins, pins.size() - first);
    std::array<Coordinate, kBatchPins> places;
    std::ranges::transform(pins.subspan(first, count), places.begin(), &Pin::place);
    TilePrefetcher prefetcher{map.arrays().tiles, std::span{places}.first(count), kFirstRadiusM};
    for (size_t index = 0; index < count; ++index) {
      prefetcher.load_through(index + kPinsAhead);
      Snapper{map, pins[first + index], snaps[first + index]}.run();
    }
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
