#include "overlay/labels/near_search.h"

#include <algorithm>
#include <numeric>

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/near_search.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/gate_lengths.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {
namespace {

// A search that has passed so many gates has cost about as much as the hubs would.
constexpr size_t kMostPasses = 1200;
constexpr size_t kMostPassesAFoot = 20;
// For sources in more blocks the hubs are faster. See journal/near-search.md and calls-near-borders.md.
constexpr size_t kMostBlocks = 3;
// Hubs cannot serve sources in another region, and the cells take several times as long.
constexpr size_t kMostBlocksAcross = 8;

// One position of a source.
struct NearFoot {
  map::Position at;
  uint32_t source = 0;
  uint32_t leaf = 0;
};

class NearFan {
 public:
  NearFan(const overlay::Costs& costs, const RegionLabels& labels, GateRoom& room, Arena& arena)
      : blocks_(labels.blocks()),
        arena_(arena),
        search_(labels, costs, room, arena),
        paths_(costs.map(), search_, room, arena) {}

  HWY_INLINE bool run(std::span<const End> sources, std::span<const LateTarget> targets, std::span<uint32_t> times,
                      std::span<uint64_t> lengths_cm, std::vector<RegionId>& regions) {
    NearLeaves& leaves = search_.leaves();
    blocks_.prefetch_leaf_of(targets.front().segment);
    if (!list_feet(sources)) return false;
    for (const LateTarget& target : {targets.front(), targets.back()}) {
      const uint32_t leaf = leaves.leaf_of(target.segment);
      if (leaf == leaves.outside()) return false;
      prefetch(&leaves[leaf].part());
    }
    const auto is_outside = [&](const LateTarget& target) {
      return leaves.leaf_of(target.segment) == leaves.outside();
    };
    if (leaves.has_left_home() && std::ranges::any_of(targets, is_outside)) return false;
    for (NearFoot& foot : feet_) {
      foot.leaf = leaves.leaf_of(foot.at.segment);
      if (foot.leaf == leaves.outside()) return false;
      prefetch(&leaves[foot.leaf].shape());
      prefetch(&leaves[foot.leaf].part());
    }
    if (feet_.size() > kMostBlocks && count_blocks() > (leaves.has_left_home() ? kMostBlocksAcross : kMostBlocks))
      return false;
    search_.start(targets);
    for (const NearFoot& foot : feet_) {
      const NearLeaves::Leaf leaf = leaves[foot.leaf];
      prefetch(leaf.labels->words() + leaf.labels->blocks().segments.index_of(foot.at.segment));
      touch(bytes_at(row_of(*leaf.labels, leaf.shape(), foot.at.segment), leaf.shape().exits + kLanes));
      search_.open(foot.leaf);
    }
    if (search_.is_full()) return false;
    paths_.expect_last_leaves(targets);
    find_times(times);
    measure(times, lengths_cm);
    if (leaves.has_left_home()) paths_.add_regions_entered(regions);
    return true;
  }

 private:
  HWY_INLINE bool list_feet(std::span<const End> sources) {
    size_t count = 0;
    for (const End& source : sources) count += source.positions.size();
    NearFoot* const feet = arena_.take<NearFoot>(count);
    count = 0;
    for (uint32_t source = 0; source < sources.size(); ++source) {
      if (sources[source].label != nullptr) return false;
      for (const map::Position at : sources[source].positions) {
        if (blocks_.segments.contains(at.segment)) blocks_.prefetch_leaf_of(at.segment);
        feet[count++] = {at, source};
      }
    }
    feet_ = {feet, count};
    return true;
  }

  // A few may count as one.
  HWY_INLINE size_t count_blocks() {
    uint64_t seen = 0;
    for (const NearFoot& foot : feet_) seen |= uint64_t{1} << search_.leaves()[foot.leaf].shape().block % 64;
    return std::popcount(seen);
  }

  // Only the first source that has no time yet is looked at after each wave.
  HWY_INLINE void find_times(std::span<uint32_t> times) {
    std::ranges::fill(times, kNoPath);
    const size_t most_passes = kMostPasses + kMostPassesAFoot * feet_.size();
    for (std::span<const NearFoot> left = feet_;; search_.pass()) {
      search_.gather();
      const bool is_last = !search_.can_go_on() || search_.passes() > most_passes;
      while (!left.empty()) {
        GateSearch::Estimate all;
        size_t own = 0;
        for (; own < left.size() && left[own].source == left.front().source; ++own) {
          const GateSearch::Estimate one = search_.estimate(left[own].leaf, left[own].at);
          all = {sooner(all.best, one.best), sooner(all.least_unknown, one.least_unknown)};
        }
        if (!all.is_exact() && !is_last) break;
        if (all.is_exact()) times[left.front().source] = all.best;
        left = left.subspan(own);
      }
      if (left.empty()) return;
    }
  }

  [[gnu::noinline]] void measure(std::span<const uint32_t> times, std::span<uint64_t> lengths_cm) {
    std::ranges::fill(lengths_cm, PathTree::kUntold);
    for (const NearFoot& foot : feet_) {
      if (times[foot.source] == kNoPath) continue;
      lengths_cm[foot.source] = PathTree::kUnmeasured;
      paths_.add_foot(foot.leaf, foot.at, foot.source, times[foot.source]);
    }
    paths_.walk();
    paths_.measure_feet(lengths_cm);
  }

  const Blocks& blocks_;
  Arena& arena_;
  GateSearch search_;
  GateLengths paths_;
  std::span<NearFoot> feet_;
};

}  // namespace

bool run_near_fan(const overlay::Costs& costs, const RegionLabels& labels, GateRoom& room, Arena& arena,
                  std::span<const End> sources, std::span<const LateTarget> targets, std::span<uint32_t> times,
                  std::span<uint64_t> lengths_cm, std::vector<RegionId>& regions) {
  return NearFan{costs, labels, room, arena}.run(sources, targets, times, lengths_cm, regions);
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay {
namespace kernels {

HWY_EXPORT(run_near_fan);
static bool run_near_fan(auto&&... arguments) { return KESTREL_DISPATCH(run_near_fan)(arguments...); }

}  // namespace kernels

namespace {

// So many sources show by their blocks whether they are near. Fewer must lie within this distance.
constexpr size_t kTellingSources = 12;
constexpr double kNearTripM = 1200;

}  // namespace

bool NearSearch::run(const Costs& costs, std::span<const End> sources, const End& target, std::span<uint32_t> times,
                     std::span<uint64_t> lengths_cm, std::vector<RegionId>& regions) {
  if (target.label != nullptr) return false;
  targets_.clear();
  for (const map::Position at : target.positions) targets_.push_back({at});
  return run_to_targets(costs, sources, target.place, times, lengths_cm, regions);
}

std::optional<ChosenStop> NearSearch::best_stop(const Costs& costs, const End& source, std::span<const TimedEnd> stops,
                                                std::vector<RegionId>& regions) {
  if (stops.empty() || stops.size() > UINT8_MAX) return std::nullopt;
  const uint32_t least_ms = std::ranges::min(stops, {}, &TimedEnd::head_start_ms).head_start_ms;
  // A stop's tag is its rank in a tie.
  boost::container::small_vector<uint32_t, 16> ranked(stops.size());
  std::iota(ranked.begin(), ranked.end(), 0);
  std::ranges::sort(ranked, {}, [&](uint32_t stop) { return uint64_t{~stops[stop].head_start_ms} << 32 | stop; });
  targets_.clear();
  for (uint32_t tag = 0; tag < ranked.size(); ++tag) {
    const auto& [end, onwards_ms] = stops[ranked[tag]];
    if (end.label != nullptr) return std::nullopt;
    if (onwards_ms >= kNoPath) continue;
    for (const map::Position at : end.positions) targets_.push_back({at, onwards_ms - least_ms, tag});
  }
  uint32_t time = kNoPath;
  uint64_t length_cm = PathTree::kUntold;
  run_to_targets(costs, {&source, 1}, stops.front().end.place, {&time, 1}, {&length_cm, 1}, regions);
  if (length_cm == PathTree::kUntold) return std::nullopt;
  const uint32_t stop = ranked[length_cm >> kTagShift];
  return ChosenStop{stop, time - (stops[stop].head_start_ms - least_ms), length_cm % (uint64_t{1} << kTagShift)};
}

bool NearSearch::run_to_targets(const Costs& costs, std::span<const End> sources, std::optional<Coordinate> place,
                                std::span<uint32_t> times, std::span<uint64_t> lengths_cm,
                                std::vector<RegionId>& regions) {
  if (costs.labels.empty() || targets_.empty()) return false;
  const auto is_far = [&](const End& end) { return place && end.place && distance_m(*place, *end.place) > kNearTripM; };
  if (sources.size() < kTellingSources && std::ranges::any_of(sources, is_far)) return false;
  std::ranges::sort(targets_, {}, &map::Position::segment);
  const RegionLabels* const labels = costs.labels[costs.map().region_of(targets_.front().segment)].get();
  if (labels == nullptr || labels->blocks().leaf_parts == nullptr) return false;
  arena_.clear();
  return kernels::run_near_fan(costs, *labels, room_, arena_, sources, targets_, times, lengths_cm, regions);
}

}  // namespace kestrel::overlay
#endif
