#include "history/usual.h"

#include <tbb/parallel_for.h>

#include "history/rhythm.h"

namespace kestrel::history {
namespace {

// What free flow counts for in a patch's mean, and that in a flow's, in seconds of driving.
constexpr float kFreeFlowWeightS = 30;
constexpr float kPatchWeightS = 30;
// What the flow's mean counts for in a road's, in passages.
constexpr float kFlowWeight = 2;

struct Sums {
  void add(const Sums& more) {
    *this = {moving_s + more.moving_s, waiting_s + more.waiting_s, free_flow_s + more.free_flow_s};
  }
  Going mean_with(Going prior, double weight_s) const {
    return {static_cast<float>((moving_s + prior.pace * weight_s) / (free_flow_s + weight_s)),
            static_cast<float>((waiting_s + prior.wait_s * weight_s) / (free_flow_s + weight_s))};
  }

  double moving_s = 0;
  double waiting_s = 0;
  double free_flow_s = 0;
};

void in_ranges(size_t count, auto work) {
  constexpr size_t kLeastRange = 32'768;
  tbb::parallel_for(tbb::blocked_range<size_t>{0, count, kLeastRange},
                    [&](const auto& range) { work(range.begin(), range.end()); });
}

// A wait that is negative only takes back part of a turn's cost, which is the same at any hour.
Going in_hour(Going mean, float free_flow_s, Beat beat) {
  const float wait_s = mean.wait_s > 0 ? mean.wait_s * beat.ratio : mean.wait_s;
  const float pace = mean.pace * beat.ratio + (mean.wait_s * beat.ratio - wait_s) / free_flow_s;
  return {1 + beat.known * (std::max(pace, mean.pace * beat.ratio / 2) - 1), beat.known * wait_s};
}

}  // namespace

UsualTraffic::UsualTraffic(const map::Map& map, RegionId region, const Week& week)
    : map_(map), segments_(map.region(region).segments), week_(week), flows_(segments_.size(), kNoFlow) {
  if (!week.roads.empty()) find_flows();
  average_flows();
}

void UsualTraffic::find_flows() {
  in_ranges(segments_.size(), [this](size_t first, size_t end) {
    uint32_t key = Week::kNoPatch;
    uint32_t patch = Week::kNoPatch;
    for (size_t index = first; index < end; ++index) {
      const map::Segment& segment = map_.segment(segments_[index]);
      if (const uint32_t own = Patch::key_of(map_, segment); own != key) patch = week_.find_patch(key = own);
      if (patch != Week::kNoPatch && segment.road_class != map::RoadClass::kFerry)
        flows_[index] = patch * Patch::kFlows + Patch::flow_of(map_, segment);
    }
  });
}

void UsualTraffic::average_flows() {
  std::vector<Sums> sums(week_.patches().size() * Patch::kFlows);
  for (size_t index = 0; index < week_.roads.size(); ++index) {
    const RoadMean road = week_.roads[index];
    if (road.passages_64ths == 0 || flows_[index] == kNoFlow) continue;
    const float driven_s = road.passages() * free_flow_s(map_.segment(segments_[index]));
    sums[flows_[index]].add({driven_s * road.going().pace, road.passages() * road.going().wait_s, driven_s});
  }
  for (size_t first = 0; first < sums.size(); first += Patch::kFlows) {
    const std::span<const Sums> flows{&sums[first], Patch::kFlows};
    Sums patch;
    for (const Sums& flow : flows) patch.add(flow);
    for (const Sums& flow : flows) {
      constexpr double kLeastWeightS = 1e-3;
      const Going mean = flow.mean_with({}, kLeastWeightS);
      paces_.push_back(std::max(mean.pace + mean.wait_s, mean.pace / 2));
      priors_.push_back(flow.mean_with(patch.mean_with({}, kFreeFlowWeightS), kPatchWeightS));
    }
  }
}

std::vector<Going> UsualTraffic::at(Slot slot) const {
  const std::vector<Beat> beats = beats_at(map_, week_, paces_, slot);
  std::vector<Going> usual(segments_.size());
  in_ranges(usual.size(), [&](size_t first, size_t end) {
    for (size_t index = first; index < end; ++index) {
      const uint32_t flow = flows_[index];
      if (flow == kNoFlow) continue;
      const float seconds = free_flow_s(map_.segment(segments_[index]));
      const RoadMean road = week_.roads[segments_.index_of(map_.original_of(segments_[index]))];
      const float own = road.passages() / (road.passages() + kFlowWeight);
      const Going mean{own * road.going().pace + (1 - own) * priors_[flow].pace,
                       own * road.going().wait_s + (1 - own) * priors_[flow].wait_s * seconds};
      usual[index] = in_hour(mean, seconds, beats[flow]);
    }
  });
  return usual;
}

}  // namespace kestrel::history
