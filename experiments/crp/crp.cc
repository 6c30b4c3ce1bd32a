#include "experiments/crp/crp.h"

#include "experiments/crp/customizer.h"
#include "experiments/crp/frontier.h"

namespace kestrel::experiments::crp {
namespace {

// A search opens the cells that hold a seed, and crosses the largest closed cell ahead of each vertex by its shortcuts.
class Crp final : public Rival {
 public:
  Crp(const map::Map& map, std::span<const uint32_t> cell_sizes)
      : map_(map),
        levels_(map, cell_sizes),
        customizer_(levels_),
        frontiers_{Frontier{map.segments().size()}, Frontier{map.segments().size()}} {
    for (const Level& level : levels_.levels) opened_in_.emplace_back(level.cell_count());
  }

  void customize(Weights weights) override { customizer_.run(weights_ = weights, times_); }
  size_t layout_bytes() const override { return levels_.bytes(); }
  size_t snapshot_bytes() const override { return bytes_of(times_.weights, times_.shortcuts); }

  std::vector<uint32_t> times_to(std::span<const End> sources, const End& end) override {
    const Target target{map_, weights_, end};
    ++call_;
    starts_.clear();
    for (const Seed seed : target.seeds()) offer(kBackward, open_cells(seed.segment), seed.time_ms);
    for (uint32_t i = 0; i < sources.size(); ++i) {
      target.for_each_seed(sources[i],
                           [&](Seed seed) { starts_.push_back({open_cells(seed.segment), seed.time_ms, i}); });
    }
    std::vector<uint32_t> times = sources.size() == 1 ? std::vector{meet()} : fan_in(sources.size());
    for (Frontier& frontier : frontiers_) frontier.clear();
    for (size_t i = 0; i < sources.size(); ++i) times[i] = target.answer_ms(sources[i], times[i]);
    return times;
  }

 private:
  struct Start {
    Vertex vertex = 0;
    uint32_t time_ms = 0;
    uint32_t source = 0;
  };

  Vertex open_cells(SegmentId segment) {
    uint32_t cell = levels_.cells[map_.segment(segment).tail.value];
    for (size_t level = 0; level < opened_in_.size() && opened_in_[level][cell] != call_; ++level) {
      opened_in_[level][cell] = call_;
      cell = levels_.levels[level].parents[cell];
    }
    return levels_.vertices[segment.value];
  }

  // How many levels of cells ahead of the vertex are closed.
  size_t closed_levels(Direction direction, Vertex vertex) const {
    size_t level = 0;
    for (; level < opened_in_.size(); ++level) {
      const HugeVector<Level::Row>& rows = levels_.levels[level].rows[direction];
      if (vertex >= rows.size() || opened_in_[level][rows[vertex].cell] == call_) break;
    }
    return level;
  }

  void offer(Direction direction, Vertex vertex, uint32_t time_ms) {
    if (time_ms < frontiers_[direction].time_ms(vertex)) frontiers_[direction].lower(vertex, time_ms);
  }

  // Settles the nearest vertex, and calls lowered(vertex, time) for each label that this improves.
  template <Direction kDirection>
  void step(const auto& lowered) {
    Frontier& frontier = frontiers_[kDirection];
    const uint32_t time_ms = frontier.nearest_ms();
    const Vertex vertex = frontier.pop();
    const auto relax = [&](Vertex next, uint32_t arc_ms) {
      if (time_ms + arc_ms >= frontier.time_ms(next)) return;
      frontier.lower(next, time_ms + arc_ms);
      lowered(next, time_ms + arc_ms);
    };
    for_each_arc(levels_, times_, closed_levels(kDirection, vertex), kDirection, vertex, relax);
  }

  uint32_t meet() {
    uint32_t best_ms = kNoPath;
    const auto meeting = [&](const Frontier& other) {
      return [&](Vertex vertex, uint32_t time_ms) { best_ms = std::min(best_ms, time_ms + other.time_ms(vertex)); };
    };
    const auto& [forward, backward] = frontiers_;
    for (const Start& start : starts_) {
      offer(kForward, start.vertex, start.time_ms);
      meeting(backward)(start.vertex, start.time_ms);
    }
    for (bool is_forward = true; forward.nearest_ms() + backward.nearest_ms() < best_ms; is_forward = !is_forward) {
      is_forward ? step<kForward>(meeting(backward)) : step<kBackward>(meeting(forward));
    }
    return best_ms;
  }

  // One backward search, which goes on until it can improve no source's time.
  std::vector<uint32_t> fan_in(size_t sources) {
    const Frontier& backward = frontiers_[kBackward];
    std::vector<uint32_t> times(sources, kNoPath);
    for (auto first = starts_.begin(), last = first; first != starts_.end(); first = last) {
      last = std::find_if(first, starts_.end(), [&](const Start& start) { return start.source != first->source; });
      uint32_t& best_ms = times[first->source];
      for (;; step<kBackward>([](Vertex, uint32_t) {})) {
        for (auto at = first; at != last; ++at) best_ms = std::min(best_ms, at->time_ms + backward.time_ms(at->vertex));
        if (best_ms <= backward.nearest_ms()) break;
      }
    }
    return times;
  }

  const map::Map& map_;
  Levels levels_;
  Customizer customizer_;
  Weights weights_;
  Times times_;

  uint32_t call_ = 0;
  // By level and cell: the last call that opened it.
  std::vector<HugeVector<uint32_t>> opened_in_;
  std::vector<Start> starts_;
  std::array<Frontier, 2> frontiers_;
};

}  // namespace
}  // namespace kestrel::experiments::crp

namespace kestrel::experiments {

std::unique_ptr<Rival> make_crp(const map::Map& map, std::span<const uint32_t> cell_sizes) {
  return std::make_unique<crp::Crp>(map, cell_sizes);
}

}  // namespace kestrel::experiments
