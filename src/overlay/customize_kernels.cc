#include <algorithm>

#include "overlay/costs.h"
#include "overlay/kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/customize_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Tag = hn::CappedTag<uint32_t, kLineWords>;
using Vector = hn::Vec<Tag>;
constexpr Tag kTag;

// Keeps kRows x kVectors of `out` in registers for the whole depth.
template <size_t kRows, size_t kVectors>
HWY_INLINE void multiply_tile(Scratch out, Costs a, Costs b, uint32_t depth) {
  const size_t lanes = hn::Lanes(kTag);
  Vector best[kRows * kVectors];
#pragma GCC unroll 16
  for (size_t t = 0; t < kRows * kVectors; ++t) best[t] = hn::Load(kTag, out[t / kVectors] + t % kVectors * lanes);
  for (uint32_t k = 0; k < depth; ++k) {
#pragma GCC unroll 16
    for (size_t t = 0; t < kRows * kVectors; ++t) {
      best[t] = hn::Min(best[t], hn::Set(kTag, a[t / kVectors][k]) + hn::LoadU(kTag, b[k] + t % kVectors * lanes));
    }
  }
#pragma GCC unroll 16
  for (size_t t = 0; t < kRows * kVectors; ++t) hn::Store(best[t], kTag, out[t / kVectors] + t % kVectors * lanes);
}

template <size_t kVectors>
HWY_INLINE void multiply_panel(Scratch out, Costs a, Costs b, uint32_t rows, uint32_t depth) {
  uint32_t i = 0;
  for (; i + 4 <= rows; i += 4) multiply_tile<4, kVectors>(out.from(i), a.from(i), b, depth);
  for (; i < rows; ++i) multiply_tile<1, kVectors>(out.from(i), a.from(i), b, depth);
}

void multiply(Scratch out, Costs a, Costs b, Shape shape, uint32_t depth) {
  const uint32_t lanes = hn::Lanes(kTag);
  uint32_t j = 0;
  for (; j + lanes < shape.columns; j += 2 * lanes)
    multiply_panel<2>(out.from(0, j), a, b.from(0, j), shape.rows, depth);
  if (j < shape.columns) multiply_panel<1>(out.from(0, j), a, b.from(0, j), shape.rows, depth);
}

void close_rows(Scratch rows, Shape shape, uint32_t first_pivot) {
  for (uint32_t k = 0; k < shape.rows; ++k) {
    for (uint32_t i = 0; i < shape.rows; ++i) {
      const Vector to_pivot = hn::Set(kTag, rows[i][first_pivot + k]);
      for (uint32_t j = 0; j < shape.columns; j += hn::Lanes(kTag)) {
        hn::Store(hn::Min(hn::Load(kTag, rows[i] + j), to_pivot + hn::Load(kTag, rows[k] + j)), kTag, rows[i] + j);
      }
    }
  }
}

// One Bellman-Ford sweep for a vector of exits. Returns whether any time fell.
HWY_INLINE bool sweep(Scratch times, std::span<const Arc> arcs, const uint32_t* arc_ms) {
  Vector changed = hn::Zero(kTag);
  for (const Arc arc : arcs) {
    const Vector before = hn::Load(kTag, times[arc.from]);
    const Vector after = hn::Min(before, hn::Load(kTag, times[arc.to]) + hn::Set(kTag, *arc_ms++));
    hn::Store(after, kTag, times[arc.from]);
    changed = hn::Or(changed, hn::Xor(before, after));
  }
  return !hn::AllTrue(kTag, hn::Eq(changed, hn::Zero(kTag)));
}

void settle_leaf(Scratch out, const Cell& leaf, const uint32_t* arc_ms) {
  const std::span<const Arc> arcs = leaf.all_arcs();
  const std::span<const uint16_t> exits = leaf.exit_vertices();
  const size_t inner =
      std::ranges::partition_point(arcs, [&](Arc arc) { return arc.from < leaf.segments.size(); }) - arcs.begin();
  for (size_t j = 0; j < exits.size(); j += hn::Lanes(kTag)) {
    const Scratch times = out.from(0, j);
    for (uint32_t v = 0, end = leaf.vertices(); v < end; ++v) hn::Store(hn::Set(kTag, kNoPath), kTag, times[v]);
    for (size_t exit = j; exit < std::min(j + hn::Lanes(kTag), exits.size()); ++exit) {
      const auto is_other = hn::Ne(hn::Iota(kTag, 0), hn::Set(kTag, exit - j));
      hn::Store(hn::IfThenElseZero(is_other, hn::Set(kTag, kNoPath)), kTag, times[exits[exit]]);
    }
    while (sweep(times, arcs.first(inner), arc_ms)) {
    }
    sweep(times, arcs.subspan(inner), arc_ms + inner);
  }
}

void place_child(Scratch out, const Cell& parent, Side side, Costs child, const uint32_t* is_cut) {
  const uint32_t lanes = hn::Lanes(kTag);
  const uint32_t cut_size = parent.cut_size();
  const uint32_t columns = cut_size + parent.boundary[kExits];
  const Run cut_in = parent.cut(kEntries, side), passed_in = parent.passed(kEntries, side);
  const Run cut_out = parent.cut(kExits, side), passed_out = parent.passed(kExits, side);
  const uint32_t exits = cut_out.size + passed_out.size;
  const uint16_t* const places = parent.child_places(kEntries, side);

  for (uint32_t i = 0; i < cut_in.size + passed_in.size; ++i) {
    uint32_t* const row = out[i < cut_in.size ? cut_in.first + i : cut_size + passed_in.first + i - cut_in.size];
    for (uint32_t j = 0; j < columns; j += lanes) hn::Store(hn::Set(kTag, kNoPath), kTag, row + j);
    uint32_t* to_cut = row + cut_out.first;
    uint32_t* to_exits = row + cut_size + passed_out.first;
    for (uint32_t j = 0; j < exits; j += lanes) {
      const Vector times = hn::LoadU(kTag, child[places[i]] + j);
      const auto real = hn::FirstN(kTag, std::min(exits - j, lanes));
      const auto passed = hn::Eq(hn::Load(kTag, is_cut + j), hn::Zero(kTag));
      const auto store = [times](auto picked, uint32_t*& to) HWY_ATTR {
        const size_t count = hn::CountTrue(kTag, picked);
        hn::BlendedStore(hn::Compress(times, picked), hn::FirstN(kTag, count), kTag, to);
        to += count;
      };
      store(hn::AndNot(passed, real), to_cut);
      store(hn::And(passed, real), to_exits);
    }
  }
}

void copy(Scratch out, Costs in, Shape shape) {
  const uint32_t lanes = hn::Lanes(kTag);
  const uint32_t whole = shape.columns / lanes * lanes;
  const auto rest = hn::FirstN(kTag, shape.columns - whole);
  for (uint32_t i = 0; i < shape.rows; ++i) {
    for (uint32_t j = 0; j < whole; j += lanes) hn::StoreU(hn::LoadU(kTag, in[i] + j), kTag, out[i] + j);
    hn::BlendedStore(hn::LoadU(kTag, in[i] + whole), rest, kTag, out[i] + whole);
  }
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay::kernels {

HWY_EXPORT(multiply);
void multiply(Scratch out, Costs a, Costs b, Shape shape, uint32_t depth) {
  HWY_DYNAMIC_DISPATCH(multiply)(out, a, b, shape, depth);
}

HWY_EXPORT(close_rows);
void close_rows(Scratch rows, Shape shape, uint32_t first_pivot) {
  HWY_DYNAMIC_DISPATCH(close_rows)(rows, shape, first_pivot);
}

HWY_EXPORT(settle_leaf);
void settle_leaf(Scratch out, const Cell& leaf, const uint32_t* arc_ms) {
  HWY_DYNAMIC_DISPATCH(settle_leaf)(out, leaf, arc_ms);
}

HWY_EXPORT(place_child);
void place_child(Scratch out, const Cell& parent, Side side, Costs child, const uint32_t* is_cut) {
  HWY_DYNAMIC_DISPATCH(place_child)(out, parent, side, child, is_cut);
}

HWY_EXPORT(copy);
void copy(Scratch out, Costs in, Shape shape) { HWY_DYNAMIC_DISPATCH(copy)(out, in, shape); }

void copy_transposed(Scratch out, Costs in, Shape shape) {
  constexpr uint32_t kBlock = 64;
  for (uint32_t first = 0; first < shape.columns; first += kBlock) {
    const uint32_t end = std::min(first + kBlock, shape.columns);
    for (uint32_t i = 0; i < shape.rows; ++i) {
      for (uint32_t j = first; j < end; ++j) out[i][j] = in[j][i];
    }
  }
}

}  // namespace kestrel::overlay::kernels
#endif
