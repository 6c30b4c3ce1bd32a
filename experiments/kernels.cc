#include "experiments/kernels.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "experiments/kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace kestrel::experiments::kernels::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
constexpr hn::CappedTag<uint32_t, kLanes> kTag;

void relax_blocks(std::span<const RowUpdate> updates, const uint32_t* times, std::span<const uint32_t> starts) {
  for (const auto [row, time_ms] : updates) {
    const auto before = hn::Set(kTag, time_ms);
    for (const uint32_t start : starts) {
      for (uint32_t lane = 0; lane < kLanes; lane += hn::Lanes(kTag)) {
        const uint32_t j = start + lane;
        hn::Store(hn::Min(hn::Load(kTag, row + j), before + hn::Load(kTag, times + j)), kTag, row + j);
      }
    }
  }
}

HWY_INLINE bool relax(const Block& from, uint32_t time_ms, Block& to) {
  bool improved = false;
  for (uint32_t lane = 0; lane < kLanes; lane += hn::Lanes(kTag)) {
    const auto offered = hn::Load(kTag, &from.times[lane]) + hn::Set(kTag, time_ms);
    const auto known = hn::Load(kTag, &to.times[lane]);
    improved |= !hn::AllFalse(kTag, hn::Lt(offered, known));
    hn::Store(hn::Min(offered, known), kTag, &to.times[lane]);
  }
  return improved;
}

void settle(const SmallGraph& graph, std::span<Block> labels, std::span<uint8_t> changed) {
  const SmallGraph::Arc* const arcs = graph.arcs.data();
  while (std::ranges::find(changed, 1) != changed.end()) {
    for (size_t vertex = 0; vertex < labels.size(); ++vertex) {
      if (changed[vertex] == 0) continue;
      changed[vertex] = 0;
      const Block from = labels[vertex];
      for (const auto [to, time_ms] : std::span{arcs + graph.first_arc[vertex], arcs + graph.first_arc[vertex + 1]}) {
        changed[to] |= relax(from, time_ms, labels[to]) ? 1 : 0;
      }
    }
  }
}

}  // namespace kestrel::experiments::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::experiments::kernels {

HWY_EXPORT(relax_blocks);
HWY_EXPORT(settle);

void relax_blocks(std::span<const RowUpdate> updates, const uint32_t* times, std::span<const uint32_t> starts) {
  HWY_DYNAMIC_DISPATCH(relax_blocks)(updates, times, starts);
}

void settle(const SmallGraph& graph, std::span<Block> labels, std::span<uint8_t> changed) {
  HWY_DYNAMIC_DISPATCH(settle)(graph, labels, changed);
}

}  // namespace kestrel::experiments::kernels
#endif
