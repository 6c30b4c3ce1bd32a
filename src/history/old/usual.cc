#include "history/old/usual.h"

#include <tbb/enumerable_thread_specific.h>

#include "history/in_ranges.h"

namespace kestrel::history::old {
namespace {

// What free flow counts for in a patch's mean, and that in a flow's, in seconds of driving.
constexpr float kFreeFlowWeightS = 30;
constexpr float kPatchWeightS = 30;
// What the flow's mean counts for in a road's, in passages.
constexpr float kFlowWeight = 2;

template <typename Time, int kUnitsInSecond>
struct SumsOf {
  static constexpr bool kAddsInAnyOrder = std::is_integral_v<Time>;

  static SumsOf of(RoadMean road, float free_flow_s);
  void add(const SumsOf& more) { *this = {moving + more.moving, waiting + more.waiting, free_flow + more.free_flow}; }
  Going mean_with(Going prior, double weight_s) const {
    const auto mean = [this, weight = kUnitsInSecond * weight_s](Time sum, float expected) {
      return static_cast<float>((static_cast<double>(sum) + expected * weight) /
                                (static_cast<double>(free_flow) + weight));
    };
    return {mean(moving, prior.pace), mean(waiting, prior.wait_s)};
  }

  Time moving = 0;
  Time waiting = 0;
  Time free_flow = 0;
};
using InSeconds = SumsOf<double, 1>;
using InMicroseconds = SumsOf<int64_t, 1'000'000>;

template <>
InSeconds InSeconds::of(RoadMean road, float free_flow_s) {
  const float driven_s = road.passages() * free_flow_s;
  return {driven_s * road.going().pace, road.passages() * road.going().wait_s, driven_s};
}

template <>
InMicroseconds InMicroseconds::of(RoadMean road, float free_flow_s) {
  const auto in_all = [&](float seconds) { return static_cast<int64_t>(1e6F * road.passages() * seconds); };
  return {in_all(free_flow_s * road.going().pace), in_all(road.going().wait_s), in_all(free_flow_s)};
}

}  // namespace

UsualTraffic::UsualTraffic(const map::Map& map, RegionId region, const Week& week, FeatureLevel level)
    : segments_(map.region(region).segments), level_(level), paces_(week.patches.size() * Patch::kFlows, 1) {
  if (week.roads.empty()) return;
  roads.resize(segments_.size());
  lean_on_flows(map, week, level < 2 ? find_flows<InSeconds>(map, week) : find_flows<InMicroseconds>(map, week));
}

template <typename Sums>
std::vector<Going> UsualTraffic::find_flows(const map::Map& map, const Week& week) {
  tbb::enumerable_thread_specific<std::vector<Sums>> by_thread{std::vector<Sums>(week.patches.size() * Patch::kFlows)};
  const auto add_up = [&](size_t first, size_t end) {
    std::vector<Sums>& sums = by_thread.local();
    uint32_t key = Week::kNoPatch;
    uint32_t patch = Week::kNoPatch;
    for (size_t index = first; index < end; ++index) {
      const map::Segment& segment = map.segment(segments_[index]);
      if (const uint32_t own = patch_of(map, segment); own != key) patch = week.find_patch(key = own);
      roads[index].rhythm = kNoRhythm;
      if (patch == Week::kNoPatch || segment.road_class == map::RoadClass::kFerry) continue;
      const uint32_t flow = roads[index].rhythm = patch * Patch::kFlows + flow_of(map, segment);
      if (week.roads[index].passages_64ths != 0) sums[flow].add(Sums::of(week.roads[index], free_flow_s(segment)));
    }
  };
  Sums::kAddsInAnyOrder ? in_ranges(segments_.size(), add_up) : add_up(0, segments_.size());

  std::vector<Going> priors;
  for (size_t patch = 0; patch < week.patches.size(); ++patch) {
    std::array<Sums, Patch::kFlows> flows;
    Sums all;
    for (size_t flow = 0; flow < flows.size(); ++flow) {
      for (const std::vector<Sums>& sums : by_thread) flows[flow].add(sums[patch * Patch::kFlows + flow]);
      all.add(flows[flow]);
    }
    for (const Sums& flow : flows) {
      constexpr double kLeastWeightS = 1e-3;
      const Going mean = flow.mean_with({}, kLeastWeightS);
      paces_[priors.size()] = std::max(mean.pace + mean.wait_s, mean.pace / 2);
      priors.push_back(flow.mean_with(all.mean_with({}, kFreeFlowWeightS), kPatchWeightS));
    }
  }
  return priors;
}

void UsualTraffic::lean_on_flows(const map::Map& map, const Week& week, std::span<const Going> priors) {
  in_ranges(segments_.size(), [&](size_t first, size_t end) {
    for (size_t index = first; index < end; ++index) {
      Road& mean = roads[index];
      const map::Segment& segment = map.segment(segments_[index]);
      const RoadMean road = week.roads[segments_.index_of(map.original_of(segments_[index]))];
      if (level_ >= 2 && road.passages_64ths == 0 && segment.has_own_lane) mean.rhythm = kNoRhythm;
      if (mean.rhythm == kNoRhythm) continue;
      const float own = road.passages() / (road.passages() + kFlowWeight);
      mean.pace = own * road.going().pace + (1 - own) * priors[mean.rhythm].pace;
      mean.wait_s = own * road.going().wait_s + (1 - own) * priors[mean.rhythm].wait_s * free_flow_s(segment);
    }
  });
}

}  // namespace kestrel::history::old
