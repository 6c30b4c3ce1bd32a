#include "traffic/estimate/flow.h"

#include <algorithm>
#include <cmath>

#include "base/prefetch.h"
#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

// Weights count whole passages.
constexpr float kPaceMemoryS = 120;
constexpr float kWaitMemoryS = 1800;
constexpr float kPacePriorWeight = 1;
constexpr float kSignalPriorWeight = 6;
constexpr float kWaitPriorWeight = 10;
constexpr float kUsualWaitPriorWeight = 30;
// Less than this is no evidence, which also keeps fading sums from becoming denormal numbers.
constexpr float kLeastWeight = 0.01F;
constexpr float kEvidencePerWeight = 16;

// One passage counts as no slower than this many times what was expected, and no faster than kFastestPace.
constexpr float kSurpriseRatio = 1.8F;
constexpr float kFastestPace = 0.5F;
constexpr float kSlowestAlonePace = 2.5F;
// A longer stop is the driver's own business.
constexpr float kLongestRedS = 100;
constexpr float kLongestGiveWayS = 10;

float free_flow_m_s(map::Speed speed) { return static_cast<float>(speed.half_kmh()) * (1 / 7.2F); }

}  // namespace

Flow::Flow(const map::Map& map, RegionId region) : segments_(map.region(region).segments), zones_(map, region) {
  roads_.reserve(segments_.size());
  for (const SegmentId id : segments_) {
    const map::Segment& segment = map.segment(id);
    roads_.push_back({.length_m = std::max(static_cast<float>(segment.length_cm) / 100, 0.1F),
                      .free_flow = segment.free_flow,
                      .group = group_of(segment.road_class),
                      .signal = segment.has(map::Segment::kSignal)});
  }
}

void Flow::add(std::span<const Passage> passages) {
  constexpr size_t kAhead = 16;
  for (size_t i = 0; i < passages.size(); ++i) {
    const SegmentId later = passages[std::min(i + kAhead, passages.size() - 1)].segment;
    if (segments_.contains(later)) prefetch(&roads_[segments_.index_of(later)]);
    if (segments_.contains(passages[i].segment)) add(passages[i], roads_[segments_.index_of(passages[i].segment)]);
  }
}

void Flow::add(const Passage& passage, Road& road) {
  const float driven_m = std::max(passage.driven_m, 0.01F);
  const float share = std::min(driven_m / road.length_m, 1.F);
  const float free_flow_s = driven_m / free_flow_m_s(road.free_flow);
  const float allowed = admit(road, passage.driver, share) / share;
  const bool is_alone = road.driver_weights[1] == 0;
  const float slowest = std::min(road.expected_pace * kSurpriseRatio, is_alone ? kSlowestAlonePace : kCrawlPace);
  const float pace = std::clamp(passage.moving_s / free_flow_s, std::min(kFastestPace, slowest), slowest);
  road.pace.add(pace, allowed * share * passage.trust * faded(passage.age_s / kPaceMemoryS));

  const float wait_s = passage.stood_s + passage.moving_s - pace * free_flow_s;
  if (wait_s > (road.signal ? kLongestRedS : kLongestGiveWayS)) return;
  const float weight = allowed * passage.trust * faded(passage.age_s / kWaitMemoryS);
  for (Tally* tally : {&road.wait_s, &usual_wait_s_[road.group][road.signal]}) {
    tally->sum += (wait_s - passage.turn_s) * weight;
    tally->weight += passage.left ? weight : 0;
  }
}

// How much of `weight` counts. A driver who keeps coming back has the weight of one passage in all.
float Flow::admit(Road& road, DriverTag driver, float weight) {
  if (road.drivers[0] != driver) {
    const uint8_t held = road.drivers[1] == driver ? road.driver_weights[1] : 0;
    road.drivers = {driver, road.drivers[0]};
    road.driver_weights = {held, road.driver_weights[0]};
  }
  const float admitted = std::min(weight, 1.1F - static_cast<float>(road.driver_weights[0]) / 100);
  road.driver_weights[0] += static_cast<uint8_t>(admitted * 100);
  return admitted;
}

void Flow::restore(uint32_t index, map::Speed speed, uint8_t evidence, float age_s) {
  Road& road = roads_[index];
  const auto pace = static_cast<float>(road.free_flow.kmh() / speed.kmh());
  const float weight = static_cast<float>(evidence) / kEvidencePerWeight * faded(age_s / kPaceMemoryS);
  road.expected_pace = std::min(pace, kCrawlPace);
  road.pace.add(road.expected_pace, weight);
}

void Flow::forget(uint32_t index) { roads_[index].pace = {}; }

void Flow::fade_and_tally() {
  const float pace_kept = std::exp(-unfaded_s_ / kPaceMemoryS);
  const float wait_kept = std::exp(-unfaded_s_ / kWaitMemoryS);
  const auto weight_kept = static_cast<uint32_t>(pace_kept * 256);
  unfaded_s_ = 0;
  for (auto& group : usual_wait_s_) {
    for (Tally& wait_s : group) wait_s.fade(wait_s.weight > kLeastWeight ? wait_kept : 0);
  }
  for (Zones::Zone& zone : zones_.all()) {
    if (!zone.is_leaf) continue;
    for (Road& road : std::span{roads_}.subspan(zone.first_segment, zone.end_segment - zone.first_segment)) {
      road.pace.fade(road.pace.weight > kLeastWeight ? pace_kept : 0);
      road.wait_s.fade(road.wait_s.weight > kLeastWeight ? wait_kept : 0);
      for (uint8_t& weight : road.driver_weights) weight = weight * weight_kept >> 8;
      // However busy a segment is, it is one sample of its zone.
      const float scale = 1 / (road.pace.weight + kPacePriorWeight);
      zone.evidence[road.group].sum += road.pace.sum * scale;
      zone.evidence[road.group].weight += road.pace.weight * scale;
    }
  }
}

void Flow::estimate(Estimate& out) {
  fade_and_tally();
  zones_.settle();
  std::array<std::array<float, 2>, kRoadGroups> usual_s;
  for (size_t group = 0; group < kRoadGroups; ++group) {
    for (const bool signal : {false, true})
      usual_s[group][signal] = usual_wait_s_[group][signal].mean_with(0, kUsualWaitPriorWeight);
  }
  out.speeds.resize(roads_.size());
  out.evidence.resize(roads_.size());
  for (const Zones::Zone& zone : zones_.all()) {
    if (!zone.is_leaf) continue;
    for (uint32_t index = zone.first_segment; index < zone.end_segment; ++index) {
      Road& road = roads_[index];
      road.expected_pace = road.pace.mean_with(zone.pace[road.group], kPacePriorWeight);
      const float moving_s = road.expected_pace * road.length_m / free_flow_m_s(road.free_flow);
      const float wait_s =
          road.wait_s.mean_with(usual_s[road.group][road.signal], road.signal ? kSignalPriorWeight : kWaitPriorWeight);
      out.speeds[index] = map::Speed::from_kmh(3.6F * road.length_m / std::max(moving_s + wait_s, moving_s / 2));
      out.evidence[index] = static_cast<uint8_t>(std::min(road.pace.weight * kEvidencePerWeight, 254.F));
    }
  }
}

}  // namespace kestrel::traffic
