// How well the roads fit one pin.
#pragma once

#include <algorithm>
#include <limits>

#include "map/hours/timed_rules.h"
#include "map/placing/snap.h"
#include "map/placing/tile_search.h"

namespace kestrel::map {

// From a piece's start to its end, in metres.
struct Step {
  float east = 0;
  float north = 0;
  // One over its length.
  float per_metre = 0;
};

// The least length that so many units of offset have on a piece's road. The spare unit and tenth cover rounding.
inline float at_least_m(const NearPiece& piece, const Step& step, uint16_t units) {
  const uint32_t offsets = piece.word(kOffsetsRow);
  return 0.9F * units / (static_cast<float>((offsets >> 16) - (offsets & 0xffff) + 1) * step.per_metre);
}

// Borrows the map and the pin.
class PinScores {
 public:
  PinScores(const Map& map, const Pin& pin) : PinScores(map, pin, Vicinity::metres_per_x_at(pin.place.y), {}) {
    if (!pin.heading) return;
    aim_ = {static_cast<float>(cos_degrees(*pin.heading - 90.0)), static_cast<float>(cos_degrees(*pin.heading)),
            kCrosswiseM};
  }
  // With what has been worked out for many pins at once.
  PinScores(const Map& map, const Pin& pin, float metres_per_x, Aim aim)
      : map_(map), pin_(pin), vicinity_(pin.place, pin.rule->version >= 4, metres_per_x), aim_(aim) {}

  const Vicinity& vicinity() const { return vicinity_; }
  const Aim& aim() const { return aim_; }

  float distance_m(Coordinate place) const {
    const float east = wrap_x(int64_t{place.x} - pin_.place.x) * vicinity_.metres_per_x();
    const float north = (place.y - pin_.place.y) * Vicinity::kMetresPerY;
    return std::sqrt(east * east + north * north);
  }

  // From 1 for a step in the direction of the pin's heading to -1 for one in the opposite direction.
  float agreement(const Step& step) const {
    return std::clamp((step.east * aim_.east + step.north * aim_.north) * step.per_metre, -1.0F, 1.0F);
  }

  Step step_of(const NearPiece& piece) const {
    const float east = piece.step().x * vicinity_.metres_per_x();
    const float north = piece.step().y * Vicinity::kMetresPerY;
    return {east, north, 1 / std::max(std::sqrt(east * east + north * north), 1e-6F)};
  }

  // How far the pin is to the right of a step's line, which passes through the place `units` away from the pin.
  float right_m(const Step& step, Coordinate units) const {
    return (units.y * Vicinity::kMetresPerY * step.east - units.x * vicinity_.metres_per_x() * step.north) *
           step.per_metre;
  }

  // How far along a step's line that place is ahead of the pin.
  float ahead_m(const Step& step, Coordinate units) const {
    return (units.x * vicinity_.metres_per_x() * step.east + units.y * Vicinity::kMetresPerY * step.north) *
           step.per_metre;
  }

  // Most pins have a heading and are on a street, and those are spared the load of a segment.
  bool minds_kind_of(uint32_t way) const { return !pin_.heading || (way & WayWord::kNoStopping) != 0; }

  // For one of a piece's way words.
  float penalty_m(uint32_t way, float agreement) const {
    return road_penalty_m(way) + aim_.crosswise_m * (1 - agreement);
  }
  // Its part that does not depend on the angle.
  float road_penalty_m(uint32_t way) const {
    return is_usual(pin_, way) ? usual_penalty_m(way) : unusual_penalty_m(way);
  }
  // A way that is absent, or else a plain street for a pin with a heading.
  static bool is_usual(const Pin& pin, uint32_t way) {
    return static_cast<int32_t>(way) <= (pin.heading ? int32_t{WayWord::kSegmentMask} : -1);
  }
  // No branch, as no predictor can guess which roads are one-way.
  static float usual_penalty_m(uint32_t way) {
    static constexpr std::array kByAbsence{0.0F, std::numeric_limits<float>::infinity()};
    return kByAbsence[way / WayWord::kAbsent];
  }

  // Whether a car on a segment has the pin on its kerb side, or as good as ahead, if the pin is this far to its right.
  // Either side will do unless both directions can always be ridden.
  bool is_at_kerb(SegmentId on, SegmentId opposite, float right_m) const {
    const auto may_be_walked = [this](SegmentId id) { return map_.is_walked(id) || has_hours_for_walking(map_, id); };
    if (row_of(map_.profile()).can_be_pushed() && pin_.rule->version >= 5 &&
        (may_be_walked(on) || may_be_walked(opposite)))
      return true;
    return (map_.drives_on_left(on) ? -right_m : right_m) > -kCentreLineM;
  }

 private:
  [[gnu::noinline]] float unusual_penalty_m(uint32_t way) const {
    const float fixed_m = stranded_penalty_m(way) + ((way & WayWord::kTunnel) != 0 ? penalties().tunnel_m : 0);
    return minds_kind_of(way) ? fixed_m + kind_penalty_m(map_.segment(WayWord::segment(way))) : fixed_m;
  }
  const RoadPenalties& penalties() const { return pin_.heading ? pin_.rule->moving : pin_.rule->standing; }

  // A car that is under way needs only a way out. On a main road it may be where it seems to be, even with none.
  float stranded_penalty_m(uint32_t way) const {
    // More than GPS errs beside the last exit, and less than a road that crosses or runs the other way scores.
    constexpr float kLeavingM = 25;
    static_assert(kLeavingM < kCrosswiseM);
    if ((way & WayWord::kIsland) == 0) return 0;
    if (!pin_.heading || !pin_.is_car()) return kIslandM;
    if (map_.is_inbound(WayWord::segment(way))) return 0;
    const Segment& segment = map_.segment(WayWord::segment(way));
    const bool is_main_road = segment.road_class <= RoadClass::kPrimary || segment.has(Segment::kNoStopping);
    return is_main_road && pin_.rule->version >= 4 ? kLeavingM : kIslandM;
  }

  float kind_penalty_m(const Segment& segment) const {
    if (segment.road_class == RoadClass::kFerry) return penalties().ferry_m;
    if (segment.road_class == RoadClass::kMotorway) return penalties().motorway_m;
    const bool trunk = segment.road_class == RoadClass::kTrunk;
    if (segment.has(Segment::kNoStopping) || (trunk && segment.has(Segment::kBridge))) return penalties().expressway_m;
    return segment.has(Segment::kBridge) || (trunk && segment.has(Segment::kLink)) ? penalties().bridge_m : 0;
  }

  const Map& map_;
  const Pin& pin_;
  Vicinity vicinity_;
  Aim aim_;
};

}  // namespace kestrel::map
