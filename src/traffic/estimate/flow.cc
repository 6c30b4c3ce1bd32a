#include "traffic/estimate/flow.h"

#include <algorithm>
#include <cmath>

namespace kestrel::traffic {
namespace {

// Weights count whole passages.
constexpr float kPaceMemoryS = 120;
constexpr float kWaitMemoryS = 1800;
constexpr float kPacePriorWeight = 1;
constexpr float kSignalPriorWeight = 6;
constexpr float kWaitPriorWeight = 10;
constexpr float kUsualWaitPriorWeight = 30;
constexpr float kEvidencePerWeight = 16;

// One passage counts as no slower than this many times what was expected, and no faster than kFastestPace.
constexpr float kSurpriseRatio = 1.8F;
constexpr float kFastestPace = 0.5F;
constexpr float kSlowestAlonePace = 2.5F;
// Beyond these multiples of what was expected, a passage is a crawl, and several crawls are a jam.
constexpr float kCrawlRatio = 3;
constexpr float kUnusualRatio = 3.2F;
// A longer stop is the driver's own business.
constexpr float kLongestRedS = 100;
constexpr float kLongestGiveWayS = 15;
// When a feed comes back, the time that it was away is made up for by halves, up to this much.
constexpr float kLongestPauseS = 2 * kPaceMemoryS;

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

void Flow::add(const std::vector<Passage>& passages) {
  for_each_in(segments_, passages, roads_, [this](const Passage& passage, Road& road) { add(passage, road); });
}

void Flow::add(const Passage& passage, Road& road) {
  const float driven_m = std::max(passage.driven_m, 0.01F);
  const float share = std::min(driven_m / road.length_m, 1.F);
  const float free_flow_s = driven_m / metres_per_second(road.free_flow);
  // A crawl is left to Jams, but at lights it may be a wait that fell between two fixes.
  if (passage.moving_s > kCrawlRatio * road.expected_pace * free_flow_s && !(road.signal && passage.left)) return;

  const bool is_back = road.drivers[0] == passage.driver && share > 0.9F;
  const float trust = passage.trust * admit(road, passage.driver, share) / share;
  const bool is_alone = road.driver_weights[1] == 0;
  const float slowest = std::min(road.expected_pace * kSurpriseRatio, is_alone ? kSlowestAlonePace : kCrawlPace);
  const float pace = std::clamp(passage.moving_s / free_flow_s, std::min(kFastestPace, slowest), slowest);
  road.pace.add(pace, trust * share * faded(passage.age_s / kPaceMemoryS));

  // Waits are remembered for so long that a driver who keeps coming back would pile them up.
  const float wait_s = passage.stood_s + passage.moving_s - pace * free_flow_s;
  if (is_back || passage.was_held_up || wait_s > (road.signal ? kLongestRedS : kLongestGiveWayS)) return;
  const float weight = trust * faded(passage.age_s / kWaitMemoryS);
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

bool Flow::is_unusual(uint32_t index, float pace) const { return pace > kUnusualRatio * roads_[index].expected_pace; }

// An estimate does not say how a time divides. At lights, what the zone's pace leaves over is taken for the wait.
void Flow::restore(const Estimate& estimate) {
  const auto for_known = [&](bool signal, auto take) {
    for (size_t index = 0; index < roads_.size(); ++index) {
      const uint8_t evidence = estimate.evidence[index];
      Road& road = roads_[index];
      if (evidence == 0 || evidence > kMostEvidence || estimate.speeds[index].is_closed() || road.signal != signal)
        continue;
      take(road, road.length_m / metres_per_second(estimate.speeds[index]),
           static_cast<float>(evidence) / kEvidencePerWeight);
    }
  };
  for_known(false, [](Road& road, float time_s, float weight) {
    road.pace.add(std::clamp(time_s / road.free_flow_s(), kFastestPace, kCrawlPace), weight);
  });
  // The first round settles the zones, and the second what is expected of each road.
  for (int round = 0; round < 2; ++round) estimate_zones([](Zones::Zone&) { return 0.F; });
  for_known(true, [this](Road& road, float time_s, float weight) {
    const float wait_s = std::min(time_s - road.expected_pace * road.free_flow_s(), kLongestRedS);
    road.wait_s.add(wait_s, weight + kSignalPriorWeight);
    usual_wait_s_[road.group][1].add(wait_s, weight);
  });
}

struct Flow::Fading {
  float pace_kept = 1;
  float wait_kept = 1;
  std::array<std::array<float, 2>, kRoadGroups> usual_wait_s{};
};

Estimate Flow::estimate(const Places& places) {
  return estimate_zones([&, elapsed_s = std::exchange(unfaded_s_, 0)](Zones::Zone& zone) {
    zone.unfaded_s = std::min(zone.unfaded_s + elapsed_s, kLongestPauseS);
    if (std::ranges::none_of(zone.squares, [&](Square square) { return places.is_fed(square); })) return 0.F;
    const float seconds = std::min((zone.unfaded_s + elapsed_s) / 2, zone.unfaded_s);
    zone.unfaded_s -= seconds;
    return seconds;
  });
}

// One pass over the roads, with the zones' paces from the estimate before.
Estimate Flow::estimate_zones(const std::function<float(Zones::Zone&)>& seconds_to_fade) {
  Fading fading;
  for (size_t group = 0; group < kRoadGroups; ++group) {
    for (const size_t signal : {0, 1}) {
      fading.usual_wait_s[group][signal] = usual_wait_s_[group][signal].mean_with(0, kUsualWaitPriorWeight);
    }
  }
  Estimate estimate{std::vector<map::Speed>(roads_.size()), std::vector<uint8_t>(roads_.size())};
  float least_kept = 1;
  for (Zones::Zone& zone : zones_.all()) {
    if (!zone.is_leaf) continue;
    const float seconds = seconds_to_fade(zone);
    fading.pace_kept = std::exp(-seconds / kPaceMemoryS);
    fading.wait_kept = std::exp(-seconds / kWaitMemoryS);
    least_kept = std::min(least_kept, fading.wait_kept);
    estimate_zone(zone, fading, estimate);
  }
  for (auto& group : usual_wait_s_) {
    for (Tally& usual : group) usual.fade(least_kept);
  }
  zones_.settle();
  return estimate;
}

void Flow::estimate_zone(Zones::Zone& zone, const Fading& fading, Estimate& out) {
  const auto weight_kept = static_cast<uint32_t>(fading.pace_kept * 256);
  const std::span<Road> roads = roads_;
  const std::span<map::Speed> speeds = out.speeds;
  const std::span<uint8_t> evidence = out.evidence;
  for (uint32_t index = zone.first_segment, end = zone.end_segment; index < end; ++index) {
    Road& road = roads[index];
    road.pace.fade(fading.pace_kept);
    road.wait_s.fade(fading.wait_kept);
    for (uint8_t& weight : road.driver_weights) weight = weight * weight_kept >> 8;

    // However busy a segment is, it is one sample of its zone.
    const float scale = 1 / (road.pace.weight + kPacePriorWeight);
    zone.evidence[road.group].sum += road.pace.sum * scale;
    zone.evidence[road.group].weight += road.pace.weight * scale;
    road.expected_pace = (road.pace.sum + zone.pace[road.group] * kPacePriorWeight) * scale;

    const float moving_s = road.expected_pace * road.free_flow_s();
    const float wait_s = road.wait_s.mean_with(fading.usual_wait_s[road.group][road.signal],
                                               road.signal ? kSignalPriorWeight : kWaitPriorWeight);
    speeds[index] = map::Speed::from_kmh(3.6F * road.length_m / std::max(moving_s + wait_s, moving_s / 2));
    evidence[index] = static_cast<uint8_t>(std::min<float>(road.pace.weight * kEvidencePerWeight, kMostEvidence));
  }
}

}  // namespace kestrel::traffic
