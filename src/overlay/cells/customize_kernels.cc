#include <algorithm>

#include "base/priority.h"
#include "overlay/cells/kernels.h"
#include "overlay/costs.h"

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/cells/customize_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/cells/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

// The two products: the least sum a[i][k] + b[k][j], and the most by which a[k][i] exceeds b[k][j].
struct LeastSum {
  static Costs from_row(Costs a, size_t i) { return a.from(i); }
  static HWY_INLINE Vector start(const uint32_t* out) { return hn::Load(kTag, out); }
  static HWY_INLINE Vector fold(Vector best, Costs a, size_t i, size_t k, Vector b) {
    return hn::Min(best, hn::Set(kTag, a[i][k]) + b);
  }
};

struct MostExcess {
  static Costs from_row(Costs a, size_t i) { return a.from(0, i); }
  static HWY_INLINE Vector start(const uint32_t*) { return hn::Zero(kTag); }
  static HWY_INLINE Vector fold(Vector most, Costs a, size_t i, size_t k, Vector b) {
    constexpr hn::RebindToSigned<Tag> kSigned;
    return hn::BitCast(kTag, hn::Max(hn::BitCast(kSigned, most), hn::BitCast(kSigned, hn::Set(kTag, a[k][i]) - b)));
  }
};

// Keeps kRows x kVectors of `out` in registers for the whole depth.
template <typename Product, size_t kRows, size_t kVectors>
HWY_INLINE void multiply_tile(Scratch out, Costs a, Costs b, uint32_t depth) {
  const size_t lanes = hn::Lanes(kTag);
  Vector best[kRows * kVectors];
#pragma GCC unroll 16
  for (size_t t = 0; t < kRows * kVectors; ++t) best[t] = Product::start(out[t / kVectors] + t % kVectors * lanes);
  for (uint32_t k = 0; k < depth; ++k) {
#pragma GCC unroll 16
    for (size_t t = 0; t < kRows * kVectors; ++t) {
      best[t] = Product::fold(best[t], a, t / kVectors, k, hn::LoadU(kTag, b[k] + t % kVectors * lanes));
    }
  }
#pragma GCC unroll 16
  for (size_t t = 0; t < kRows * kVectors; ++t) hn::Store(best[t], kTag, out[t / kVectors] + t % kVectors * lanes);
}

template <typename Product, size_t kVectors>
HWY_INLINE void multiply_panel(Scratch out, Costs a, Costs b, uint32_t rows, uint32_t depth) {
  uint32_t i = 0;
  for (; i + 4 <= rows; i += 4) multiply_tile<Product, 4, kVectors>(out.from(i), Product::from_row(a, i), b, depth);
  for (; i < rows; ++i) multiply_tile<Product, 1, kVectors>(out.from(i), Product::from_row(a, i), b, depth);
}

template <typename Product>
HWY_INLINE void multiply_by(Scratch out, Costs a, Costs b, Shape shape, uint32_t depth) {
  const uint32_t lanes = hn::Lanes(kTag);
  uint32_t j = 0;
  for (; j + lanes < shape.columns; j += 2 * lanes)
    multiply_panel<Product, 2>(out.from(0, j), a, b.from(0, j), shape.rows, depth);
  if (j < shape.columns) multiply_panel<Product, 1>(out.from(0, j), a, b.from(0, j), shape.rows, depth);
}

void multiply(Scratch out, Costs a, Costs b, Shape shape, uint32_t depth) {
  multiply_by<LeastSum>(out, a, b, shape, depth);
}

void find_margins(Rows<Margin> out, Scratch scratch, Costs to_exits, Shape shape, Run rows) {
  constexpr hn::Rebind<Margin, Tag> kBytes;
  const Costs band = to_exits.from(0, rows.first);
  multiply_by<MostExcess>(scratch.from(rows.first), band, to_exits, {rows.size, shape.columns}, shape.rows);
  for (uint32_t i = rows.first; i < rows.end(); ++i) {
    // Narrowed in place first, since whole vectors would run into the next row.
    auto* const bytes = reinterpret_cast<Margin*>(scratch[i]);
    for (uint32_t j = 0; j < shape.columns; j += hn::Lanes(kTag)) {
      const Vector units =
          hn::ShiftRight<kMarginShift>(hn::Load(kTag, scratch[i] + j) + hn::Set(kTag, (1 << kMarginShift) - 1));
      hn::StoreU(hn::U8FromU32(hn::Min(units, hn::Set(kTag, kNoMargin))), kBytes, bytes + j);
    }
    std::copy_n(bytes, shape.columns, out[i]);
  }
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

void time_forks(ForkTimes* out, const Cell& leaf, const uint32_t* weights) {
  for (const Fork& fork : std::span{leaf.forks, leaf.fork_count}) {
    for (size_t way = 0; way < Fork::kWays; way += hn::Lanes(kWaysTag)) {
      hn::StoreU(times_of_ways(fork, weights, way), kWaysTag, &(*out)[way]);
    }
    ++out;
  }
}

// One step of Bellman-Ford, for a vector of exits. Returns the bits that changed.
HWY_INLINE Vector relax_fork(Scratch times, const Fork& fork, const ForkTimes& ms) {
  uint32_t* const from = times[fork.from];
  const Scratch to = times.from(fork.first_to);
  const auto by_way = [&](size_t way) HWY_ATTR { return hn::Load(kTag, to[way]) + hn::Set(kTag, ms[way]); };
  const Vector before = hn::Load(kTag, from);
  const Vector after = hn::Min(hn::Min(hn::Min(before, by_way(0)), by_way(1)), hn::Min(by_way(2), by_way(3)));
  hn::Store(after, kTag, from);
  return hn::Xor(before, after);
}

HWY_INLINE void settle_exits(Scratch times, const Cell& leaf, const ForkTimes* fork_ms,
                             std::span<const uint16_t> exits) {
  const Fork* const forks = leaf.forks;
  for (uint32_t v = 0, end = leaf.vertices() + Fork::kWays; v < end; ++v)
    hn::Store(hn::Set(kTag, kNoPath), kTag, times[v]);
  for (size_t lane = 0; lane < exits.size(); ++lane) {
    const auto is_other = hn::Ne(hn::Iota(kTag, 0), hn::Set(kTag, lane));
    hn::Store(hn::IfThenElseZero(is_other, hn::Set(kTag, kNoPath)), kTag, times[exits[lane]]);
  }
  for (bool again = true; again;) {
    Vector changed = hn::Zero(kTag);
    for (const uint16_t i : leaf.sweep_order()) changed = hn::Or(changed, relax_fork(times, forks[i], fork_ms[i]));
    again = !hn::AllTrue(kTag, hn::Eq(changed, hn::Zero(kTag)));
  }
  for (uint32_t i = leaf.segments.size(), end = leaf.fork_count; i < end; ++i) relax_fork(times, forks[i], fork_ms[i]);
}

void settle_leaf(Scratch out, const Cell& leaf, const ForkTimes* fork_ms) {
  const std::span<const uint16_t> exits = leaf.exit_vertices();
  // Nearly always so, and a constant stride saves a third of the instructions.
  if (out.stride == hn::Lanes(kTag)) return settle_exits({out.first, hn::Lanes(kTag)}, leaf, fork_ms, exits);
  for (size_t j = 0; j < exits.size(); j += hn::Lanes(kTag)) {
    settle_exits(out.from(0, j), leaf, fork_ms, exits.subspan(j, std::min(hn::Lanes(kTag), exits.size() - j)));
  }
}

void finish_leaf(Scratch out, const Cell& leaf, const ForkTimes* fork_ms, Costs to_exits) {
  const uint32_t segments = leaf.segments.size();
  for (uint32_t j = 0; j < leaf.boundary[kExits]; j += hn::Lanes(kTag)) {
    for (uint32_t v = 0; v < segments; ++v) hn::Store(hn::LoadU(kTag, to_exits[v] + j), kTag, out[v] + j);
    for (uint32_t v = segments, end = leaf.vertices() + Fork::kWays; v < end; ++v)
      hn::Store(hn::Set(kTag, kNoPath), kTag, out[v] + j);
    // Further forks of segments are among these, and change nothing.
    for (uint32_t i = segments; i < leaf.fork_count; ++i) relax_fork(out.from(0, j), leaf.forks[i], fork_ms[i]);
  }
}

// Packs the `kept` lanes of one vector of each of a child's rows at `column`, and returns the column after them. What
// follows them in the row must be kNoPath so far: a masked store takes AMD's AVX2 twenty times as long as a whole one.
HWY_INLINE uint32_t place_lanes(Scratch rows, uint32_t column, Costs child, std::span<const uint16_t> places,
                                decltype(hn::FirstN(kTag, 0)) kept) {
  const uint32_t count = hn::CountTrue(kTag, kept);
  if (count == 0) return column;
  const auto first = hn::FirstN(kTag, count);
  const auto order = hn::IndicesFromVec(kTag, kept_lanes(kTag, kept));
  const bool has_room = column + hn::Lanes(kTag) <= rows.stride;
  for (size_t i = 0; i < places.size(); ++i) {
    const Vector times = hn::TableLookupLanes(hn::LoadU(kTag, child[places[i]]), order);
    if (has_room) {
      hn::StoreU(hn::IfThenElse(first, times, hn::Set(kTag, kNoPath)), kTag, rows[i] + column);
    } else {
      hn::BlendedStore(times, first, kTag, rows[i] + column);
    }
  }
  return column + count;
}

void place_child(Scratch out, const Cell& parent, Side side, Costs child, const uint32_t* is_passed) {
  constexpr uint32_t kBand = 32;
  const uint32_t lanes = hn::Lanes(kTag), cut_size = parent.cut_size();
  const Run cut_in = parent.cut(kEntries, side), passed_in = parent.passed(kEntries, side);
  const Run cut_out = parent.cut(kExits, side), passed_out = parent.passed(kExits, side);
  const uint32_t exits = cut_out.size + passed_out.size;

  const auto cut_lanes = [&](uint32_t j) HWY_ATTR { return hn::Eq(hn::Load(kTag, is_passed + j), hn::Zero(kTag)); };
  const auto place_rows = [&](Scratch rows, const uint16_t* places, uint32_t count) HWY_ATTR {
    for (uint32_t* at = rows.first; at < rows[count]; at += lanes) hn::Store(hn::Set(kTag, kNoPath), kTag, at);
    for (uint32_t j = 0, column = cut_out.first; j < exits; j += lanes) {
      column = place_lanes(rows, column, child.from(0, j), {places, count}, cut_lanes(j));
    }
    for (uint32_t j = 0, column = cut_size + passed_out.first; j < exits; j += lanes) {
      const auto passed = hn::AndNot(cut_lanes(j), hn::FirstN(kTag, std::min(exits - j, lanes)));
      column = place_lanes(rows, column, child.from(0, j), {places, count}, passed);
    }
  };
  const uint16_t* places = parent.child_places(kEntries, side);
  for (const Run rows : {cut_in, Run{cut_size + passed_in.first, passed_in.size}}) {
    for (uint32_t i = 0; i < rows.size; i += kBand)
      place_rows(out.from(rows.first + i), places + i, std::min(kBand, rows.size - i));
    places += rows.size;
  }
}

void copy(Scratch out, Costs in, Shape shape) {
  const uint32_t lanes = hn::Lanes(kTag);
  const uint32_t whole = shape.columns / lanes * lanes;
  const auto rest = hn::FirstN(kTag, shape.columns - whole);
  // Where rows lie end to end, a whole vector may spill into those that are still to be written.
  const uint32_t* const spill_end = out.stride == shape.columns ? out[shape.rows] : out.first;
  for (uint32_t i = 0; i < shape.rows; ++i) {
    for (uint32_t j = 0; j < whole; j += lanes) hn::StoreU(hn::LoadU(kTag, in[i] + j), kTag, out[i] + j);
    if (out[i] + whole + lanes <= spill_end) {
      hn::StoreU(hn::LoadU(kTag, in[i] + whole), kTag, out[i] + whole);
    } else {
      hn::BlendedStore(hn::LoadU(kTag, in[i] + whole), rest, kTag, out[i] + whole);
    }
  }
}

// Squares of four. The last in each direction may overlap the one before it.
void copy_transposed(Scratch out, Costs in, Shape shape) {
#if HWY_TARGET != HWY_SCALAR
  constexpr hn::Full128<uint32_t> kFour;
  constexpr hn::Full128<uint64_t> kTwo;
  if (shape.rows >= 4 && shape.columns >= 4) {
    for (uint32_t row = 0; row < shape.rows; row += 4) {
      for (uint32_t column = 0; column < shape.columns; column += 4) {
        const uint32_t i = sooner(row, shape.rows - 4), j = sooner(column, shape.columns - 4);
        const auto a = hn::LoadU(kFour, in[j] + i), b = hn::LoadU(kFour, in[j + 1] + i);
        const auto c = hn::LoadU(kFour, in[j + 2] + i), d = hn::LoadU(kFour, in[j + 3] + i);
        const auto store_two = [&](uint32_t first, auto left, auto right) HWY_ATTR {
          const auto x = hn::BitCast(kTwo, left), y = hn::BitCast(kTwo, right);
          hn::StoreU(hn::BitCast(kFour, hn::InterleaveLower(kTwo, x, y)), kFour, out[first] + j);
          hn::StoreU(hn::BitCast(kFour, hn::InterleaveUpper(kTwo, x, y)), kFour, out[first + 1] + j);
        };
        store_two(i, hn::InterleaveLower(kFour, a, b), hn::InterleaveLower(kFour, c, d));
        store_two(i + 2, hn::InterleaveUpper(kFour, a, b), hn::InterleaveUpper(kFour, c, d));
      }
    }
    return;
  }
#endif
  for (uint32_t j = 0; j < shape.columns; ++j) {
    for (uint32_t i = 0; i < shape.rows; ++i) out[i][j] = in[j][i];
  }
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay::kernels {

HWY_EXPORT(multiply);
void multiply(Scratch out, Costs a, Costs b, Shape shape, uint32_t depth) {
  constexpr size_t kManySums = 100'000;
  if (size_t{shape.rows} * shape.columns * depth > kManySums) let_calls_in();
  KESTREL_DISPATCH(multiply)(out, a, b, shape, depth);
}

HWY_EXPORT(find_margins);
void find_margins(Rows<Margin> out, Scratch scratch, Costs to_exits, Shape shape, Run rows) {
  KESTREL_DISPATCH(find_margins)(out, scratch, to_exits, shape, rows);
}

HWY_EXPORT(close_rows);
void close_rows(Scratch rows, Shape shape, uint32_t first_pivot) {
  KESTREL_DISPATCH(close_rows)(rows, shape, first_pivot);
}

HWY_EXPORT(time_forks);
void time_forks(ForkTimes* out, const Cell& leaf, const uint32_t* weights) {
  KESTREL_DISPATCH(time_forks)(out, leaf, weights);
}

HWY_EXPORT(settle_leaf);
void settle_leaf(Scratch out, const Cell& leaf, const ForkTimes* fork_ms) {
  KESTREL_DISPATCH(settle_leaf)(out, leaf, fork_ms);
}

HWY_EXPORT(finish_leaf);
void finish_leaf(Scratch out, const Cell& leaf, const ForkTimes* fork_ms, Costs to_exits) {
  KESTREL_DISPATCH(finish_leaf)(out, leaf, fork_ms, to_exits);
}

HWY_EXPORT(place_child);
void place_child(Scratch out, const Cell& parent, Side side, Costs child, const uint32_t* is_passed) {
  KESTREL_DISPATCH(place_child)(out, parent, side, child, is_passed);
}

HWY_EXPORT(copy);
void copy(Scratch out, Costs in, Shape shape) { KESTREL_DISPATCH(copy)(out, in, shape); }

HWY_EXPORT(copy_transposed);
void copy_transposed(Scratch out, Costs in, Shape shape) { KESTREL_DISPATCH(copy_transposed)(out, in, shape); }

}  // namespace kestrel::overlay::kernels
#endif
