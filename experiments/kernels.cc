#include "experiments/kernels.h"

#include <algorithm>

#include "overlay/costs.h"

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

// Whether a vector's worth of arcs has consecutive indexes, as most of a long row's have.
HWY_INLINE bool is_run(const uint16_t* indexes) {
  return size_t{indexes[hn::Lanes(kTag) - 1]} - indexes[0] == hn::Lanes(kTag) - 1;
}

void relax_row(SparseRow row, uint32_t time_ms, uint32_t* labels) {
  const auto relax_one = [&](size_t i) {
    labels[row.indexes[i]] = std::min(labels[row.indexes[i]], time_ms + row.times[i]);
  };
  size_t i = 0;
  while (i + hn::Lanes(kTag) <= row.size) {
    if (is_run(row.indexes + i)) {
      uint32_t* const run = labels + row.indexes[i];
      hn::StoreU(hn::Min(hn::LoadU(kTag, run), hn::Set(kTag, time_ms) + hn::LoadU(kTag, row.times + i)), kTag, run);
      i += hn::Lanes(kTag);
    } else {
#pragma GCC unroll 16
      for (size_t lane = 0; lane < hn::Lanes(kTag); ++lane) relax_one(i++);
    }
  }
  while (i < row.size) relax_one(i++);
}

uint32_t least_in_row(SparseRow row, const uint32_t* labels, uint32_t limit_ms) {
  const hn::RebindToSigned<decltype(kTag)> wide;
  const hn::Rebind<uint16_t, decltype(kTag)> narrow;
  auto least = hn::Set(kTag, overlay::kNoPath);
  size_t i = 0;
  for (; i + hn::Lanes(kTag) <= row.size; i += hn::Lanes(kTag)) {
    const auto onward = is_run(row.indexes + i)
                            ? hn::LoadU(kTag, labels + row.indexes[i])
                            : hn::GatherIndex(kTag, labels, hn::PromoteTo(wide, hn::LoadU(narrow, row.indexes + i)));
    if (hn::AllTrue(kTag, hn::Gt(onward, hn::Set(kTag, limit_ms)))) continue;
    least = hn::Min(least, onward + hn::LoadU(kTag, row.times + i));
  }
  uint32_t least_ms = hn::GetLane(hn::MinOfLanes(kTag, least));
  for (; i < row.size; ++i) least_ms = std::min(least_ms, row.times[i] + labels[row.indexes[i]]);
  return least_ms;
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
HWY_EXPORT(relax_row);
HWY_EXPORT(least_in_row);
HWY_EXPORT(settle);

void relax_row(SparseRow row, uint32_t time_ms, uint32_t* labels) {
  HWY_DYNAMIC_DISPATCH(relax_row)(row, time_ms, labels);
}

uint32_t least_in_row(SparseRow row, const uint32_t* labels, uint32_t limit_ms) {
  return HWY_DYNAMIC_DISPATCH(least_in_row)(row, labels, limit_ms);
}

void relax_blocks(std::span<const RowUpdate> updates, const uint32_t* times, std::span<const uint32_t> starts) {
  HWY_DYNAMIC_DISPATCH(relax_blocks)(updates, times, starts);
}

void settle(const SmallGraph& graph, std::span<Block> labels, std::span<uint8_t> changed) {
  HWY_DYNAMIC_DISPATCH(settle)(graph, labels, changed);
}

}  // namespace kestrel::experiments::kernels
#endif
