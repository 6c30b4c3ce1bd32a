#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "overlay/cells/kernels.h"
#include "overlay/costs.h"

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/cells/search_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/cells/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

// All ones in the lanes from `size` on.
HWY_INLINE Vector beyond(uint32_t size) {
  return hn::VecFromMask(kTag, hn::Not(hn::FirstN(kTag, sooner(size, kLanes))));
}

HWY_INLINE uint32_t least_lane(Vector times) { return hn::GetLane(hn::MinOfLanes(kTag, times)); }

// `keep` takes a vector of times and where it starts.
HWY_INLINE std::span<const uint32_t> pick(uint32_t* out, std::span<const uint32_t> times, uint32_t limit,
                                          const auto& keep) {
  size_t count = 0;
  for (uint32_t i = 0; i < times.size(); i += kLanes) {
    const Vector some = hn::Or(hn::LoadU(kTag, times.data() + i), beyond(times.size() - i));
    const auto picked = hn::And(hn::Lt(some, hn::Set(kTag, limit + 1)), keep(some, i));
    hn::StoreU(kept_lanes(kTag, picked) + hn::Set(kTag, i), kTag, out + count);
    count += hn::CountTrue(kTag, picked);
  }
  return {out, count};
}

std::span<const uint32_t> pick_near(uint32_t* out, std::span<const uint32_t> times, uint32_t limit) {
  return pick(out, times, limit, [](Vector some, uint32_t) HWY_ATTR { return hn::Eq(some, some); });
}

std::span<const uint32_t> pick_unbeaten(uint32_t* out, std::span<const uint32_t> times, uint32_t limit,
                                        const Margin* margins, uint32_t best) {
  return pick(out, times, limit, [=](Vector some, uint32_t i) HWY_ATTR {
    const Vector margin = hn::PromoteTo(kTag, hn::LoadU(hn::Rebind<Margin, Tag>{}, margins + i));
    return hn::Or(hn::Eq(margin, hn::Set(kTag, kNoMargin)),
                  hn::Lt(some, hn::Set(kTag, best) + hn::ShiftLeft<kMarginShift>(margin)));
  });
}

// Keeps kVectors of `out` in registers. `row` maps a count to a row.
template <size_t kVectors>
HWY_INLINE void relax_panel(uint32_t* out, const uint32_t* times, Costs costs, uint32_t rows, const auto& row) {
  Vector best[kVectors];
#pragma GCC unroll 4
  for (size_t v = 0; v < kVectors; ++v) best[v] = hn::Load(kTag, out + v * kLanes);
  for (uint32_t k = 0; k < rows; ++k) {
    const uint32_t i = row(k);
#pragma GCC unroll 4
    for (size_t v = 0; v < kVectors; ++v)
      best[v] = hn::Min(best[v], hn::Set(kTag, times[i]) + hn::LoadU(kTag, costs[i] + v * kLanes));
  }
#pragma GCC unroll 4
  for (size_t v = 0; v < kVectors; ++v) hn::Store(best[v], kTag, out + v * kLanes);
}

HWY_INLINE void relax(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, const auto& row) {
  uint32_t j = 0;
  for (; j + 3 * kLanes < shape.columns; j += 4 * kLanes)
    relax_panel<4>(out + j, times, costs.from(0, j), shape.rows, row);
  for (; j + kLanes < shape.columns; j += 2 * kLanes) relax_panel<2>(out + j, times, costs.from(0, j), shape.rows, row);
  if (j < shape.columns) relax_panel<1>(out + j, times, costs.from(0, j), shape.rows, row);
}

void relax_all_rows(uint32_t* out, const uint32_t* times, Costs costs, Shape shape) {
  relax(out, times, costs, shape, [](uint32_t k) { return k; });
}

void relax_picked_rows(uint32_t* out, const uint32_t* times, Costs costs, std::span<const uint32_t> picked,
                       uint32_t columns) {
  relax(out, times, costs, Shape(picked.size(), columns), [picked](uint32_t k) { return picked[k]; });
}

// Folds kCount vectors into one whose lanes are, in order, the least of every kCount of their lanes. For a whole
// square that is three instructions a row, where reducing each alone takes nine.
template <size_t kCount, typename V>
HWY_INLINE V fold_rows(const V* rows) {
  if constexpr (kCount == 1) {
    return *rows;
  } else {
    const V low = fold_rows<kCount / 2>(rows), high = fold_rows<kCount / 2>(rows + kCount / 2);
    return hn::Min(ConcatEven(kTag, high, low), ConcatOdd(kTag, high, low));
  }
}

uint32_t least(const uint32_t* times, uint32_t size) {
  Vector best = hn::Set(kTag, kNoPath);
  for (uint32_t i = 0; i < size; i += kLanes)
    best = hn::Min(best, hn::Or(hn::LoadU(kTag, times + i), beyond(size - i)));
  return least_lane(best);
}

template <size_t kUsual>
using Indices = boost::container::small_vector<uint32_t, kUsual>;

// Where the vectors of `times` start that hold one within the limit. The last vector of a long row ends with the row,
// and overlaps the one before.
HWY_INLINE Indices<64> pick_vectors(const uint32_t* times, uint32_t size, uint32_t limit) {
  Indices<64> picked(size / kLanes + 1, boost::container::default_init);
  uint32_t count = 0;
  for (uint32_t j = 0; j < size; j += kLanes) {
    picked[count] = std::min(j, std::max(size, kLanes) - kLanes);
    const Vector some = hn::Or(hn::LoadU(kTag, times + picked[count]), beyond(size));
    count += hn::AllFalse(kTag, hn::Lt(some, hn::Set(kTag, limit + 1))) ? 0 : 1;
  }
  picked.resize(count, boost::container::default_init);
  return picked;
}

// For kLanes rows, the least of row[j] + times[j] over some vectors. `load` takes a row's number and a column.
HWY_INLINE Vector least_sums(const uint32_t* times, uint32_t size, const Indices<64>& vectors, const auto& load) {
  const Vector past_end = beyond(size);
  Vector best[kLanes];
#pragma GCC unroll 16
  for (Vector& row : best) row = hn::Set(kTag, kNoPath);
  for (const uint32_t j : vectors) {
    const Vector some = hn::LoadU(kTag, times + j);
#pragma GCC unroll 16
    for (uint32_t r = 0; r < kLanes; ++r) best[r] = hn::Min(best[r], hn::Or(load(r, j) + some, past_end));
  }
  return fold_rows<kLanes>(best);
}

constexpr uint32_t kFewRows = 64;

// For the small cells near the leaves, where picking vectors would take longer than reading them all.
template <uint32_t kVectors>
HWY_INLINE void relax_few_columns(uint32_t* out, const uint32_t* times, Costs costs, Shape shape) {
  constexpr uint32_t kLast = (kVectors - 1) * kLanes;
  const Vector past_end = beyond(shape.columns - kLast);
  const uint32_t* const last_row = costs[shape.rows - 1];
  const uint32_t* row = costs.first;
  for (uint32_t i = 0; i < shape.rows; i += kLanes) {
    Vector best[kLanes];
#pragma GCC unroll 16
    for (Vector& least : best) {
      least = hn::Or(hn::LoadU(kTag, row + kLast) + hn::LoadU(kTag, times + kLast), past_end);
#pragma GCC unroll 4
      for (uint32_t j = 0; j < kLast; j += kLanes)
        least = hn::Min(least, hn::LoadU(kTag, row + j) + hn::LoadU(kTag, times + j));
      row = row == last_row ? row : row + costs.stride;
    }
    hn::StoreU(hn::Min(fold_rows<kLanes>(best), hn::LoadU(kTag, out + i)), kTag, out + i);
  }
}

void relax_columns(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit) {
  if (shape.columns == 0) return;
  if (shape.rows <= kFewRows) {
    if (shape.columns <= kLanes) return relax_few_columns<1>(out, times, costs, shape);
    if (shape.columns <= 2 * kLanes) return relax_few_columns<2>(out, times, costs, shape);
    if (shape.columns <= 3 * kLanes) return relax_few_columns<3>(out, times, costs, shape);
  }
  const Indices<64> vectors = pick_vectors(times, shape.columns, limit);
  if (vectors.empty()) return;
  for (uint32_t first = 0; first < shape.rows; first += kLanes) {
    // The last square of a tall matrix overlaps too. Rows past the end of a low one repeat its last.
    const uint32_t i = std::min(first, std::max(shape.rows, kLanes) - kLanes);
    constexpr uint32_t kRowsAhead = 32;
    const size_t ahead = first + kRowsAhead < shape.rows ? kRowsAhead * costs.stride : 0;
    const Vector best = least_sums(times, shape.columns, vectors, [&](uint32_t r, uint32_t j) HWY_ATTR {
      const uint32_t* const at = costs[i + sooner(r, shape.rows - 1)] + j;
      prefetch(at + ahead);
      return hn::LoadU(kTag, at);
    });
    hn::StoreU(hn::Min(best, hn::LoadU(kTag, out + i)), kTag, out + i);
  }
}

// Lists the rows that may get a time below their best and within the limit.
HWY_INLINE std::span<const uint32_t> pick_hopeful(uint32_t* out, const uint32_t* best, const uint32_t* times,
                                                  Shape shape, uint32_t limit, Rows<const Floor> floors) {
  std::array<uint32_t, kFloorGroups> nearest{};
  for (uint32_t group = 0; group < kFloorGroups; ++group) {
    const Run columns = floor_group(shape.columns, group);
    nearest[group] = least(times + columns.first, columns.size);
  }
  return pick(out, {best, shape.rows}, kNoPath, [&](Vector so_far, uint32_t i) HWY_ATTR {
    Vector hope = hn::Set(kTag, kNoPath);
    for (uint32_t group = 0; group < kFloorGroups; ++group) {
      const Vector floor = hn::PromoteTo(kTag, hn::LoadU(hn::Rebind<Floor, Tag>{}, floors[group] + i));
      hope = hn::Min(hope, hn::Set(kTag, nearest[group]) + hn::ShiftLeft<kFloorShift>(floor));
    }
    return hn::Lt(hope, hn::Min(so_far, hn::Set(kTag, limit + 1)));
  });
}

void relax_hopeful_rows(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit,
                        Rows<const Floor> floors) {
  const Indices<64> vectors = pick_vectors(times, shape.columns, limit);
  if (vectors.empty()) return;
  Indices<1024> rows(shape.rows + kLanes, boost::container::default_init);
  const uint32_t count = pick_hopeful(rows.data(), out, times, shape, limit, floors).size();
  if (count == 0) return;
  std::fill_n(&rows[count], kLanes, rows[count - 1]);
  const size_t bytes = (vectors.back() - vectors.front()) * sizeof(uint32_t);
  for (uint32_t k = 0; k < count; ++k) prefetch(costs[rows[k]] + vectors.front(), bytes);

  for (uint32_t first = 0; first < count; first += kLanes) {
    const uint32_t* const square = &rows[first];
    const auto load = [&](uint32_t r, uint32_t j) HWY_ATTR { return hn::LoadU(kTag, costs[square[r]] + j); };
    std::array<uint32_t, kLanes> best;
    hn::StoreU(least_sums(times, shape.columns, vectors, load), kTag, best.data());
    for (uint32_t r = 0; r < kLanes; ++r) out[square[r]] = sooner(out[square[r]], best[r]);
  }
}

bool lower(uint32_t* best, const uint32_t* times, uint32_t size) {
  Vector least_best = hn::Set(kTag, kNoPath);
  uint32_t i = 0;
  for (; i + kLanes <= size; i += kLanes) {
    const Vector some = hn::LoadU(kTag, times + i), lowered = hn::Min(some, hn::LoadU(kTag, best + i));
    hn::StoreU(lowered, kTag, best + i);
    least_best = hn::IfThenElse(hn::Eq(some, lowered), hn::Min(least_best, some), least_best);
  }
  bool is_best = least_lane(least_best) != kNoPath;
  for (; i < size; ++i) {
    is_best |= times[i] <= std::min(best[i], kNoPath - 1);
    best[i] = sooner(best[i], times[i]);
  }
  return is_best;
}

uint32_t gather(uint32_t* out, const uint32_t* in, const uint16_t* places, uint32_t size) {
  uint32_t best = kNoPath;
#pragma GCC unroll 4
  for (uint32_t i = 0; i < size; ++i) best = sooner(best, out[i] = in[places[i]]);
  return best;
}

uint32_t find_least(const uint32_t* times, uint32_t size) {
  const Vector best = hn::Set(kTag, least(times, size));
  for (uint32_t i = 0;; i += kLanes) {
    const auto equal = hn::Eq(hn::LoadU(kTag, times + i), best);
    if (!hn::AllFalse(kTag, equal)) return i + hn::FindFirstTrue(kTag, equal);
  }
}

void fill_no_path(uint32_t* out, uint32_t size) {
  for (uint32_t i = 0; i < size; i += kLanes) hn::Store(hn::Set(kTag, kNoPath), kTag, out + i);
}

uint32_t least_sum(const uint32_t* a, const uint32_t* b, uint32_t size) {
  Vector best = hn::Set(kTag, kNoPath);
  for (uint32_t i = 0; i < size; i += kLanes) {
    best = hn::Min(best, hn::Or(hn::LoadU(kTag, a + i) + hn::LoadU(kTag, b + i), beyond(size - i)));
  }
  return least_lane(best);
}

uint32_t find_sum(const uint32_t* a, const uint32_t* b, uint32_t size, uint32_t sum) {
  for (uint32_t i = 0; i < size; i += kLanes) {
    const auto equal = hn::Eq(hn::LoadU(kTag, a + i) + hn::LoadU(kTag, b + i), hn::Set(kTag, sum));
    if (!hn::AllFalse(kTag, equal)) return std::min<uint32_t>(size, i + hn::FindFirstTrue(kTag, equal));
  }
  return size;
}

uint32_t find_ways(CellCosts leaf, const Fork& fork, const uint32_t* times, uint32_t time) {
  const uint32_t exits = leaf->boundary[kExits], last = leaf->segments.size() - 1;
  ForkTimes onto;
  for (size_t way = 0; way < Fork::kWays; way += hn::Lanes(kWaysTag))
    hn::StoreU(times_of_ways(fork, leaf.weights(), way), kWaysTag, &onto[way]);
  const auto row_of = [&, rows = leaf.to_exits()](uint32_t way) { return rows[sooner(fork.first_to + way, last)]; };
  // For each way a bit in each lane that attains the time, and one in each that needs no more of it.
  Vector found = hn::Zero(kTag);
  for (uint32_t i = 0; i < exits; i += kLanes) {
    const Vector onwards = hn::LoadU(kTag, times + i);
    const auto in_time = hn::And(hn::FirstN(kTag, sooner(exits - i, kLanes)), hn::Lt(onwards, hn::Set(kTag, time + 1)));
    const Vector left = hn::Set(kTag, time) - onwards;
    Vector ways = hn::Zero(kTag);
#pragma GCC unroll 4
    for (uint32_t way = Fork::kWays; way > 0; --way) {
      const Vector row = hn::LoadU(kTag, row_of(way - 1) + i);
      const Vector bits =
          hn::IfThenElse(hn::Eq(row, hn::Zero(kTag)), hn::Set(kTag, 1 + (1 << Fork::kWays)), hn::Set(kTag, 1));
      ways = ways + ways + hn::IfThenElseZero(hn::Eq(row + hn::Set(kTag, onto[way - 1]), left), bits);
    }
    found = hn::Or(found, hn::IfThenElseZero(in_time, ways));
  }
  const auto halve = []<typename V>(V some) HWY_ATTR {
#if HWY_TARGET != HWY_SCALAR
    constexpr hn::Half<hn::DFromV<V>> kHalf;
    if constexpr (hn::MaxLanes(hn::DFromV<V>{}) > 1)
      return hn::Or(hn::LowerHalf(kHalf, some), hn::UpperHalf(kHalf, some));
    else
#endif
      return some;
  };
  return hn::GetLane(halve(halve(halve(halve(found)))));
}

void transpose(Scratch out, std::span<const uint32_t* const> rows, uint32_t size) {
  for (size_t j = 0; j < rows.size(); j += kLanes) {
    for (size_t ahead = j + kLanes; ahead < std::min(j + 2 * kLanes, rows.size()); ++ahead)
      prefetch_exactly(rows[ahead], size * sizeof(uint32_t));
    for (uint32_t k = 0; k < size; k += kLanes) {
      Vector square[kLanes];
#pragma GCC unroll 16
      for (uint32_t r = 0; r < kLanes; ++r) square[r] = hn::LoadU(kTag, rows[std::min(j + r, rows.size() - 1)] + k);
      transpose_square(square);
#pragma GCC unroll 16
      for (uint32_t r = 0; r < kLanes; ++r) {
        if (k + r < size) hn::Store(square[r], kTag, out[k + r] + j);
      }
    }
  }
}

uint32_t find_place(const uint16_t* places, uint32_t place) {
  constexpr hn::CappedTag<uint16_t, kLineWords> kPlaces;
  for (uint32_t i = 0;; i += hn::Lanes(kPlaces)) {
    const intptr_t lane = hn::FindFirstTrue(kPlaces, hn::Eq(hn::LoadU(kPlaces, places + i), hn::Set(kPlaces, place)));
    if (lane >= 0) return i + lane;
  }
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay::kernels {

HWY_EXPORT(pick_near);
std::span<const uint32_t> pick_rows(uint32_t* out, std::span<const uint32_t> times, uint32_t limit) {
  return KESTREL_DISPATCH(pick_near)(out, times, limit);
}

HWY_EXPORT(pick_unbeaten);
std::span<const uint32_t> pick_rows(uint32_t* out, std::span<const uint32_t> times, uint32_t limit,
                                    const Margin* margins, uint32_t best) {
  return KESTREL_DISPATCH(pick_unbeaten)(out, times, limit, margins, best);
}

HWY_EXPORT(relax_all_rows);
void relax_rows(uint32_t* out, const uint32_t* times, Costs costs, Shape shape) {
  KESTREL_DISPATCH(relax_all_rows)(out, times, costs, shape);
}

HWY_EXPORT(relax_picked_rows);
void relax_rows(uint32_t* out, const uint32_t* times, Costs costs, std::span<const uint32_t> picked, uint32_t columns) {
  KESTREL_DISPATCH(relax_picked_rows)(out, times, costs, picked, columns);
}

HWY_EXPORT(relax_columns);
void relax_columns(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit) {
  KESTREL_DISPATCH(relax_columns)(out, times, costs, shape, limit);
}

HWY_EXPORT(relax_hopeful_rows);
void relax_columns(uint32_t* out, const uint32_t* times, Costs costs, Shape shape, uint32_t limit,
                   Rows<const Floor> floors) {
  KESTREL_DISPATCH(relax_hopeful_rows)(out, times, costs, shape, limit, floors);
}

HWY_EXPORT(find_least);
uint32_t find_least(const uint32_t* times, uint32_t size) { return KESTREL_DISPATCH(find_least)(times, size); }

HWY_EXPORT(lower);
bool lower(uint32_t* best, const uint32_t* times, uint32_t size) { return KESTREL_DISPATCH(lower)(best, times, size); }

HWY_EXPORT(gather);
uint32_t gather(uint32_t* out, const uint32_t* in, const uint16_t* places, uint32_t size) {
  return KESTREL_DISPATCH(gather)(out, in, places, size);
}

HWY_EXPORT(fill_no_path);
void fill_no_path(uint32_t* out, uint32_t size) { KESTREL_DISPATCH(fill_no_path)(out, size); }

HWY_EXPORT(least);
uint32_t least(const uint32_t* times, uint32_t size) { return KESTREL_DISPATCH(least)(times, size); }

HWY_EXPORT(least_sum);
uint32_t least_sum(const uint32_t* a, const uint32_t* b, uint32_t size) {
  return KESTREL_DISPATCH(least_sum)(a, b, size);
}

HWY_EXPORT(find_ways);
uint32_t find_ways(CellCosts leaf, const Fork& fork, const uint32_t* times, uint32_t time) {
  return KESTREL_DISPATCH(find_ways)(leaf, fork, times, time);
}

HWY_EXPORT(transpose);
void transpose(Scratch out, std::span<const uint32_t* const> rows, uint32_t size) {
  KESTREL_DISPATCH(transpose)(out, rows, size);
}

HWY_EXPORT(find_place);
uint32_t find_place(const uint16_t* places, uint32_t place) { return KESTREL_DISPATCH(find_place)(places, place); }

HWY_EXPORT(find_sum);
uint32_t find_sum(const uint32_t* a, const uint32_t* b, uint32_t size, uint32_t sum) {
  return KESTREL_DISPATCH(find_sum)(a, b, size, sum);
}

}  // namespace kestrel::overlay::kernels
#endif
