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
// For sources in more blocks the hubs are faster. See journal/near-search.md.
constexpr size_t kMostBlocks = 3;

// One position of a source.
struct NearFoot {
  map::Position at;
  uint32_t source = 0;
  uint32_t leaf = 0;
};

class NearFan {
 public:
  NearFan(const map::Map& map, const RegionLabels& labels, GateRoom& room, Arena& arena)
      : labels_(labels),
        blocks_(labels.blocks()),
        room_(room),
        arena_(arena),
        search_(labels, {0, blocks_.leaf_exits.outside}, room, arena),
        paths_(map, search_, room, arena) {}

  HWY_INLINE bool run(std::span<const End> sources, std::span<const LateTarget> targets, std::span<uint32_t> times,
                      std::span<uint64_t> lengths_cm) {
    blocks_.prefetch_leaf_of(targets.front().segment);
    if (!list_feet(sources)) return false;
    prefetch(&blocks_.leaf_parts[blocks_.leaf_number(targets.front().segment)]);
    for (NearFoot& foot : feet_) {
      foot.leaf = blocks_.leaf_number(foot.at.segment);
      prefetch(&blocks_.leaves[foot.leaf]);
      prefetch(&blocks_.leaf_parts[foot.leaf]);
    }
    if (count_blocks() > kMostBlocks) return false;
    search_.start(targets);
    for (const NearFoot& foot : feet_) {
      const BlockLeaf& leaf = blocks_.leaves[foot.leaf];
      prefetch(labels_.words() + blocks_.segments.index_of(foot.at.segment));
      touch(bytes_at(row_of(labels_, leaf, foot.at.segment), leaf.exits + kLanes));
      search_.open(foot.leaf);
    }
    if (search_.is_full()) return false;
    paths_.expect_last_leaves(targets);
    find_times(times);
    measure(times, lengths_cm);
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
        if (!blocks_.segments.contains(at.segment)) return false;
        blocks_.prefetch_leaf_of(at.segment);
        feet[count++] = {at, source};
      }
    }
    feet_ = {feet, count};
    return true;
  }

  // A few may count as one.
  HWY_INLINE size_t count_blocks() const {
    uint64_t seen = 0;
    for (const NearFoot& foot : feet_) seen |= uint64_t{1} << blocks_.leaves[foot.leaf].block % 64;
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

  const RegionLabels& labels_;
  const Blocks& blocks_;
  GateRoom& room_;
  Arena& arena_;
  GateSearch search_;
  GateLengths paths_;
  std::span<NearFoot> feet_;
};

}  // namespace

bool run_near_fan(const map::Map& map, const RegionLabels& labels, GateRoom& room, Arena& arena,
                  std::span<const End> sources, std::span<const LateTarget> targets, std::span<uint32_t> times,
                  std::span<uint64_t> lengths_cm) {
  return NearFan{map, labels, room, arena}.run(sources, targets, times, lengths_cm);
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
                     std::span<uint64_t> lengths_cm) {
  if (target.label != nullptr) return false;
  targets_.clear();
  for (const map::Position at : target.positions) targets_.push_back({at});
  return run_to_targets(costs, sources, target.place, times, lengths_cm);
}

std::optional<ChosenStop> NearSearch::best_stop(const Costs& costs, const End& source,
                                                std::span<const TimedEnd> stops) {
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
  run_to_targets(costs, {&source, 1}, stops.front().end.place, {&time, 1}, {&length_cm, 1});
  if (length_cm == PathTree::kUntold) return std::nullopt;
  const uint32_t stop = ranked[length_cm >> kTagShift];
  return ChosenStop{stop, time - (stops[stop].head_start_ms - least_ms), length_cm % (uint64_t{1} << kTagShift)};
}

// Each search would begin by waiting for five loads in a row. Here all ends take each of those steps together.
void NearSearch::expect(const Costs& costs, std::span<const ComingTrip> trips) {
  struct ComingEnd {
    const RegionLabels* labels;
    SegmentId segment;
    bool is_target;
    uint32_t leaf = 0;
  };
  if (costs.labels.empty()) return;
  arena_.clear();
  ComingEnd* const first = arena_.take<ComingEnd>(2 * trips.size());
  ComingEnd* last = first;
  for (const ComingTrip& trip : trips) {
    const RegionLabels* const labels = costs.labels[costs.map().region_of(trip.target)].get();
    if (labels == nullptr || labels->blocks().leaf_parts == nullptr || !labels->blocks().segments.contains(trip.source))
      continue;
    *last++ = {labels, trip.source, false};
    *last++ = {labels, trip.target, true};
  }
  const std::span ends{first, last};
  for (const ComingEnd& end : ends) end.labels->blocks().prefetch_leaf_of(end.segment);
  for (ComingEnd& end : ends) {
    const Blocks& blocks = end.labels->blocks();
    end.leaf = blocks.leaf_number(end.segment);
    prefetch(&blocks.leaves[end.leaf]);
    prefetch(&blocks.leaf_parts[end.leaf]);
  }
  for (const auto& [labels, segment, is_target, leaf] : ends) {
    const Blocks& blocks = labels->blocks();
    prefetch(labels->lengths(blocks.leaf_parts[leaf]).links);
    prefetch(labels->words() + blocks.segments.index_of(segment));
    prefetch(is_target ? static_cast<const void*>(blocks.cells + blocks.leaf_parts[leaf].cell)
                       : row_of(*labels, blocks.leaves[leaf], segment));
  }
  for (const auto& [labels, segment, is_target, leaf] : ends) {
    const Blocks& blocks = labels->blocks();
    if (is_target) prefetch_start({blocks.cells + blocks.leaf_parts[leaf].cell, labels->words()}, kEntries, {segment});
  }
}

bool NearSearch::run_to_targets(const Costs& costs, std::span<const End> sources, std::optional<Coordinate> place,
                                std::span<uint32_t> times, std::span<uint64_t> lengths_cm) {
  if (costs.labels.empty() || targets_.empty()) return false;
  const auto is_far = [&](const End& end) { return place && end.place && distance_m(*place, *end.place) > kNearTripM; };
  if (sources.size() < kTellingSources && std::ranges::any_of(sources, is_far)) return false;
  const RegionLabels* const labels = costs.labels[costs.map().region_of(targets_.front().segment)].get();
  if (labels == nullptr || labels->blocks().leaf_parts == nullptr) return false;
  std::ranges::sort(targets_, {}, &map::Position::segment);
  const IdRange<SegmentId> region = labels->blocks().segments;
  if (!region.contains(targets_.front().segment) || !region.contains(targets_.back().segment)) return false;
  arena_.clear();
  return kernels::run_near_fan(costs.map(), *labels, room_, arena_, sources, targets_, times, lengths_cm);
}

}  // namespace kestrel::overlay
#endif
