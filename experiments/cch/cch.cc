#include "experiments/cch/cch.h"

#include "base/prefetch.h"
#include "experiments/cch/customizer.h"
#include "overlay/search/horizon.h"

namespace kestrel::experiments::cch {
namespace {

// A seed, as a search holds it.
struct Start {
  Rank rank = 0;
  uint32_t time_ms = 0;
  uint32_t source = 0;
};

// A vertex above some of a search's starts.
struct Step {
  Rank rank = 0;
  uint32_t time_ms = kNoPath;
};

// Every search works on the paths from its starts to the root, as one list by ascending rank. Ranks are a postorder,
// so at each vertex of the list, in either direction, the labels at lesser depths are those of its own ancestors.
class Cch final : public Rival {
 public:
  explicit Cch(const map::Map& map)
      : map_(map),
        hierarchy_(map),
        customizer_(map, hierarchy_),
        times_(hierarchy_.upper_ends.size()),
        forward_(hierarchy_.height, kNoPath),
        backward_(hierarchy_.height, kNoPath),
        to_target_(hierarchy_.height) {}

  void customize(Weights weights) override { customizer_.run(weights_ = weights, times_); }
  size_t layout_bytes() const override { return hierarchy_.bytes(); }
  size_t snapshot_bytes() const override { return bytes_of(times_, weights_); }

  std::vector<uint32_t> times_to(std::span<const End> sources, const End& end) override {
    prefetch_seeds(sources);
    const Target target{map_, weights_, end};
    find_starts(sources, target);
    list_ancestors(sources_, above_sources_);
    list_ancestors(targets_, above_target_);

    overlay::Horizon& horizon = sources.size() == 1 ? pair_horizon_ : fan_horizon_;
    const uint32_t guess_ms = std::min<uint64_t>(uint64_t{horizon.guess(end, sources)} + target.bias_ms(), kNoPath - 1);
    std::vector<uint32_t> times(sources.size(), kNoPath);
    search(guess_ms, times);
    const uint32_t longest_ms = times.empty() ? 0 : std::ranges::max(times);
    horizon.learn(longest_ms > guess_ms);
    if (longest_ms > guess_ms) search(std::min(longest_ms, kNoPath - 1), times);

    for (size_t i = 0; i < sources.size(); ++i) times[i] = target.answer_ms(sources[i], times[i]);
    return times;
  }

 private:
  using Direction = Hierarchy::Direction;

  void prefetch_seeds(std::span<const End> sources) const {
    for (const End& source : sources) {
      for (const map::Position at : source.positions) {
        prefetch(&weights_[at.segment]);
        prefetch(&hierarchy_.ranks[at.segment.value]);
      }
    }
  }

  void find_starts(std::span<const End> sources, const Target& target) {
    const auto start = [this](Seed seed, uint32_t source) {
      const Rank rank = hierarchy_.ranks[seed.segment.value];
      prefetch(&hierarchy_.vertices[rank]);
      return Start{rank, seed.time_ms, source};
    };
    sources_.clear();
    targets_.clear();
    for (const Seed seed : target.seeds()) targets_.push_back(start(seed, 0));
    for (uint32_t i = 0; i < sources.size(); ++i) {
      target.for_each_seed(sources[i], [&](Seed seed) { sources_.push_back(start(seed, i)); });
    }
    std::ranges::sort(sources_, {}, &Start::rank);
    std::ranges::sort(targets_, {}, &Start::rank);
  }

  // A path joins the next start's as soon as it passes that one's rank.
  void list_ancestors(std::span<const Start> starts, std::vector<Step>& steps) const {
    steps.clear();
    for (size_t i = 0; i < starts.size(); ++i) {
      const Rank end = i + 1 < starts.size() ? starts[i + 1].rank : hierarchy_.size();
      for (Rank rank = starts[i].rank; rank < end; rank = hierarchy_.vertices[rank].parent) steps.push_back({rank});
    }
  }

  // Lowers the times. Those that end up within the limit are exact.
  void search(uint32_t limit_ms, std::span<uint32_t> times) {
    if (times.size() == 1) return meet(limit_ms, times.front());
    descend(climb_from_target(limit_ms), limit_ms, times);
  }

  // Takes a vertex's label out of `labels`, with the times of any starts there.
  uint32_t take_label(Rank rank, std::vector<uint32_t>& labels, std::span<const Start>& starts) const {
    uint32_t time_ms = std::exchange(labels[hierarchy_.vertices[rank].depth], kNoPath);
    for (; !starts.empty() && starts.front().rank == rank; starts = starts.subspan(1)) {
      time_ms = std::min(time_ms, starts.front().time_ms);
    }
    return time_ms;
  }

  kernels::SparseRow row_of(Rank rank, Direction direction) const {
    const auto [first, end] = hierarchy_.arcs(rank, direction);
    return {hierarchy_.upper_ends.data() + first, times_.data() + first, end - first};
  }

  void relax(Rank rank, Direction direction, uint32_t time_ms, uint32_t* labels) const {
    kernels::relax_row(row_of(rank, direction), time_ms, labels);
  }

  // Starts loading the first arcs of the vertex a few steps on.
  void prefetch_arcs(std::span<const Step> steps, size_t step, Direction direction) const {
    if (step >= steps.size()) return;
    const uint32_t first = hierarchy_.arcs(steps[step].rank, direction).first;
    prefetch(hierarchy_.upper_ends.data() + first);
    prefetch(times_.data() + first);
    prefetch(times_.data() + first + kernels::kLanes);
  }

  // Climbs from both ends in step, and passes over the vertices that are too far to improve the best time.
  void meet(uint32_t limit_ms, uint32_t& best_ms) {
    std::span<const Start> sources{sources_}, targets{targets_};
    for (size_t ahead = 0, behind = 0; ahead < above_sources_.size() || behind < above_target_.size();) {
      const Rank from_source = ahead < above_sources_.size() ? above_sources_[ahead].rank : Hierarchy::kNone;
      const Rank from_target = behind < above_target_.size() ? above_target_[behind].rank : Hierarchy::kNone;
      const Rank rank = std::min(from_source, from_target);
      uint32_t forward_ms = kNoPath, backward_ms = kNoPath;
      if (rank == from_source) forward_ms = take_label(above_sources_[ahead++].rank, forward_, sources);
      if (rank == from_target) backward_ms = take_label(above_target_[behind++].rank, backward_, targets);
      best_ms = std::min(best_ms, forward_ms + backward_ms);
      limit_ms = std::min(limit_ms, best_ms);
      if (forward_ms <= limit_ms) {
        prefetch_arcs(above_sources_, ahead + kLookahead, Hierarchy::kOut);
        relax(rank, Hierarchy::kOut, forward_ms, forward_.data());
      }
      if (backward_ms <= limit_ms) {
        prefetch_arcs(above_target_, behind + kLookahead, Hierarchy::kIn);
        relax(rank, Hierarchy::kIn, backward_ms, backward_.data());
      }
    }
  }

  // Returns the highest rank within the limit. No path within the limit goes above it.
  Rank climb_from_target(uint32_t limit_ms) {
    std::span<const Start> targets{targets_};
    Rank highest = 0;
    for (size_t i = 0; i < above_target_.size(); ++i) {
      Step& step = above_target_[i];
      step.time_ms = take_label(step.rank, backward_, targets);
      if (step.time_ms > limit_ms) continue;
      prefetch_arcs(above_target_, i + kLookahead, Hierarchy::kIn);
      relax(step.rank, Hierarchy::kIn, step.time_ms, backward_.data());
      highest = step.rank;
    }
    return highest;
  }

  // Passes over the arcs that lead above `least_depth`.
  uint32_t best_arc_out(Rank rank, Depth least_depth, uint32_t limit_ms) const {
    kernels::SparseRow row = row_of(rank, Hierarchy::kOut);
    if (row.size >= kernels::kLanes) {
      const uint32_t skipped = std::lower_bound(row.indexes, row.indexes + row.size, least_depth) - row.indexes;
      return kernels::least_in_row({row.indexes + skipped, row.times + skipped, row.size - skipped}, to_target_.data(),
                                   limit_ms);
    }
    uint32_t best_ms = kNoPath;
    for (uint32_t i = 0; i < row.size; ++i) best_ms = std::min(best_ms, row.times[i] + to_target_[row.indexes[i]]);
    return best_ms;
  }

  // Gives each vertex above the sources its time to the target, from the top down.
  void descend(Rank highest, uint32_t limit_ms, std::span<uint32_t> times) {
    Depth least_depth = UINT16_MAX;
    auto climbed = above_target_.rbegin();
    auto source = sources_.rbegin();
    for (size_t i = above_sources_.size(); i-- > 0;) {
      const Rank rank = above_sources_[i].rank;
      while (climbed != above_target_.rend() && climbed->rank > rank) ++climbed;
      const bool is_shared = climbed != above_target_.rend() && climbed->rank == rank;
      uint32_t time_ms = is_shared ? climbed->time_ms : kNoPath;
      if (!is_shared || rank <= highest) {
        prefetch_arcs(above_sources_, i - kLookahead, Hierarchy::kOut);
        time_ms = std::min(time_ms, best_arc_out(rank, least_depth, limit_ms));
      }
      const Depth depth = hierarchy_.vertices[rank].depth;
      to_target_[depth] = time_ms;
      if (time_ms <= limit_ms) least_depth = std::min(least_depth, depth);
      for (; source != sources_.rend() && source->rank == rank; ++source) {
        times[source->source] = std::min(times[source->source], source->time_ms + time_ms);
      }
    }
  }

  static constexpr size_t kLookahead = 8;

  const map::Map& map_;
  Hierarchy hierarchy_;
  Customizer customizer_;
  Weights weights_;
  HugeVector<uint32_t> times_;

  overlay::Horizon pair_horizon_;
  overlay::Horizon fan_horizon_;
  std::vector<Start> sources_;
  std::vector<Start> targets_;
  std::vector<Step> above_sources_;
  std::vector<Step> above_target_;
  // By depth. The first two are all kNoPath between searches.
  std::vector<uint32_t> forward_;
  std::vector<uint32_t> backward_;
  std::vector<uint32_t> to_target_;
};

}  // namespace
}  // namespace kestrel::experiments::cch

namespace kestrel::experiments {

std::unique_ptr<Rival> make_cch(const map::Map& map) { return std::make_unique<cch::Cch>(map); }

}  // namespace kestrel::experiments
