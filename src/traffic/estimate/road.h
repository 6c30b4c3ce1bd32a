#pragma once

#include <array>
#include <span>

#include "traffic/arithmetic.h"
#include "traffic/estimate/observations.h"
#include "traffic/estimate/zones.h"
#include "traffic/region_traffic.h"
#include "traffic/sparse_array.h"

namespace kestrel::traffic {

// The pace of a road with no probes. Where delays that were expected stay away, its zone's pace is far below 1. That
// takes away the road's own delay, and no more.
template <typename Number>
Number presumed_pace(Number zone_pace, Number usual_pace, bool has_expected) {
  const Number pace = zone_pace * usual_pace;
  if (!has_expected) return pace;
  const Number least = usual_pace < 1 ? usual_pace : Number{} + 1;
  return pace > least ? pace : least;
}

// What Flow knows of one segment.
struct alignas(32) Road {
  // Weights count whole passages.
  static constexpr float kPaceMemoryS = 90;
  static constexpr float kWaitMemoryS = 1800;
  static constexpr float kEvidencePerWeight = 16;
  static constexpr uint8_t kMostEvidence = 254;
  // A stop or a crawl is a lone queue if under this many cars have lately driven through.
  static constexpr float kFewCars = 1;
  static constexpr float kShortestM = 0.1F;
  static constexpr uint8_t kQueueTicks = 7;

  // Makes a road that has no evidence yet.
  static Road of(const map::Segment& segment) {
    return {.length_m = std::max(static_cast<float>(segment.length_cm) / 100, kShortestM),
            .free_flow = segment.free_flow,
            .group = group_of(segment.road_class),
            .signal = segment.has(map::Segment::kSignal)};
  }
  static uint16_t in_1024ths(float pace) { return static_cast<uint16_t>(std::min<float>(pace * 1024, UINT16_MAX)); }
  bool operator==(const Road&) const = default;
  float free_flow_s() const { return length_m / metres_per_second(free_flow); }
  float expected_pace() const { return static_cast<float>(expected_1024ths) / 1024; }
  float wait_prior_weight() const;
  float mean_wait_s(const Zones::Zone& zone, history::Going usual, bool usual_has_queues) const;

  Tally pace;
  Tally wait_s;
  float length_m = 0;
  // This has the value that the last estimate used.
  uint16_t expected_1024ths = 1024;
  // The latest two drivers, and in 1/100 how much of the pace's weight each still has.
  std::array<DriverTag, 2> drivers{};
  std::array<uint8_t, 2> driver_weights{};
  // In 1/16, and fading: the pace that each claims for the road.
  std::array<uint8_t, 2> claims{};
  map::Speed free_flow;
  uint8_t group : 2 = 0;
  bool signal : 1 = false;
  // Counts down with each estimate.
  uint8_t jammed : 2 = 0;
  // This counts down from the latest queue that the pace includes. Meanwhile the road says nothing of its neighbours.
  uint8_t queue_ticks : 3 = 0;
};
static_assert(sizeof(Road) == 32);

// What an estimate needs of a segment that nobody has driven. Each estimate reads all of these, so they are a fifth of
// the size of the map's.
struct BareRoad {
  // A longer segment's speed hardly depends on its length.
  static constexpr uint32_t kLongestCm = (1U << 21) - 1;
  static constexpr int kGroupShift = 8;
  static constexpr int kLengthShift = 10;

  static BareRoad of(const map::Segment& segment) {
    const auto group = static_cast<uint32_t>(group_of(segment.road_class));
    return {segment.free_flow.code | group << kGroupShift | std::min(segment.length_cm, kLongestCm) << kLengthShift};
  }

  // The free-flow speed's code, the group and the length, from the lowest bit up.
  uint32_t bits = 0;
};

// Whether the zone's roads that nobody has driven are at free flow.
inline bool is_free(const Zones::Zone& zone, const Expected& expected) {
  return expected.roads.empty() && zone.pace == Zones::Paces{1, 1, 1} && zone.wait_share == Zones::Paces{};
}

// Fades the evidence of a zone's roads, and adds it to the zone's. Sets their speeds, waits and evidence in `out`,
// which must be at free flow. `segments` are the region's, and are read only if the zone is not free.
void estimate_zone(Zones::Zone& zone, const BareRoad* segments, const Expected& expected, SparseArray<Road>& roads,
                   Estimate& out);

}  // namespace kestrel::traffic
