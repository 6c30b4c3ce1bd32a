#include "history/flow_scale.h"

#include <cmath>

namespace kestrel::history {
namespace {

struct MeanPace {
  void add(double pace, double more_s) { *this = {seconds + pace * more_s, free_flow_s + more_s}; }
  double value() const { return seconds / free_flow_s; }

  double seconds = 0;
  double free_flow_s = 0;
};

// With the wait.
float pace_of(const map::Segment& segment, RoadMean road) {
  return std::max(road.going().pace + road.going().wait_s / free_flow_s(segment), road.going().pace / 2);
}

// A lesson's factor is mostly far less than a step, and would be rounded away.
void scale_hours(uint32_t flow, double factor, Week& week) {
  const double wanted = factor * week.unscaled[flow];
  const int64_t steps = std::lrint(std::log(wanted) / std::log(HourMean::kPaceStep));
  week.unscaled[flow] = static_cast<float>(wanted / std::pow(HourMean::kPaceStep, steps));
  for (int at = 0; steps != 0 && at < kKindsOfDay * kSlotsInDay; ++at) {
    const Hour hour{static_cast<map::DayKind>(at % kKindsOfDay), at / kKindsOfDay};
    if (const HourMean mean = week.mean(flow, hour); mean.minutes_code != 0)
      week.edit_mean(flow, hour).pace_code = std::clamp<int64_t>(mean.pace_code + steps, 1, UINT8_MAX);
  }
}

}  // namespace

std::vector<float> rescale_for(const map::Map& map, RegionId region, std::span<const Lesson::Road> driven, Week& week) {
  const IdRange<SegmentId> segments = map.region(region).segments;
  const size_t flows = week.roads.empty() ? 0 : week.patches().size() * Patch::kFlows;
  const auto flow_of = [&](const map::Segment& segment) {
    return size_t{week.find_patch(Patch::key_of(map, segment))} * Patch::kFlows + Patch::flow_of(map, segment);
  };
  std::vector<MeanPace> before(flows);
  for (size_t index = 0; index < week.roads.size(); ++index) {
    const RoadMean road = week.roads[index];
    if (road.passages_64ths == 0) continue;
    const map::Segment& segment = map.segment(segments[index]);
    if (const size_t flow = flow_of(segment); flow < flows)
      before[flow].add(pace_of(segment, road), road.passages() * free_flow_s(segment));
  }

  std::vector<MeanPace> after = before;
  std::vector<MeanPace> of_driven(flows);
  for (const Lesson::Road& one : driven) {
    const map::Segment& segment = map.segment(segments[one.index]);
    const size_t flow = flow_of(segment);
    if (flow >= flows || before[flow].free_flow_s == 0) continue;
    const RoadMean road = week.roads[one.index];
    const double usual = std::lerp(before[flow].value(), pace_of(segment, road), road.own_share());
    const float passages = std::min(one.passages, RoadMean::kMostInSlot);
    of_driven[flow].add(usual, passages * free_flow_s(segment));
    after[flow].add(usual, std::min(passages, RoadMean::kMostPassages - road.passages()) * free_flow_s(segment));
  }

  std::vector<float> factors(flows, 1);
  week.unscaled.resize(flows, 1);
  for (uint32_t flow = 0; flow < flows; ++flow) {
    if (of_driven[flow].free_flow_s == 0) continue;
    scale_hours(flow, after[flow].value() / before[flow].value(), week);
    factors[flow] = static_cast<float>(after[flow].value() / of_driven[flow].value());
  }
  return factors;
}

}  // namespace kestrel::history
