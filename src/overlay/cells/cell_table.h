#pragma once

#include <tbb/parallel_for.h>

#include <algorithm>

#include "overlay/cells/scratch_times.h"

namespace kestrel::overlay {

// An inner cell's times, with a row for each cut segment and entry, and a column for each cut segment and exit.
class CellTable {
 public:
  CellTable(const Cell& cell, Arena& arena) : cell_(cell), columns_(cell.cut_size() + cell.boundary[kExits]) {
    times_.stride = whole_lines(columns_);
    times_.first = arena.take<uint32_t>(times_.stride * (cell.cut_size() + cell.boundary[kEntries]));
  }

  // The two children write different rows, so they may do it at once.
  void add_child(Side side, kernels::Costs through_child, Arena& arena) const {
    const Run cut = cell_.cut(kExits, side);
    uint32_t* const is_passed = take_times(cut.size + cell_.passed(kExits, side).size, arena);
    for (const uint16_t place : std::span{cell_.child_places(kExits, side), cut.size}) is_passed[place] = 0;
    kernels::place_child(times_, cell_, side, through_child, is_passed);
  }

  // Floyd-Warshall with the cut as pivots. A path crosses the cut in turn rightwards and leftwards, so only one half of
  // the cut needs closing, and every other row is one product away: half the sums of the plain method.
  void close() const {
    const Run rightwards = cell_.cut(kExits, kLeft), leftwards = cell_.cut(kExits, kRight);
    const Run right_entries = cell_.passed(kEntries, kRight);
    extend(rightwards, leftwards);
    close(rightwards);
    extend({leftwards.first, leftwards.size + right_entries.first}, rightwards);
    extend({cell_.cut_size() + right_entries.first, right_entries.size}, leftwards);
  }

  void store(BasicCellCosts<uint32_t> out, Arena& arena) const {
    const uint32_t cut = cell_.cut_size();
    for (const Side side : kSides) {
      const Run from = cell_.cut(kExits, side), to = cell_.cut(kEntries, side);
      kernels::copy_transposed(out.with_boundary(kExits, side), times_.from(from.first, cut),
                               {cell_.boundary[kExits], from.size});
      kernels::copy(out.with_boundary(kEntries, side), times_.from(cut, to.first), {cell_.boundary[kEntries], to.size});
    }
    const Scratch cut_to_cut = out.cut_to_cut();
    kernels::copy(cut_to_cut, times_, {cut, cut});
    for (uint32_t i = 0; i < cut; ++i) cut_to_cut[i][i] = 0;
    if (cell_.is_large) store_margins(out, arena);
    if (cell_.has_floors) store_floors(out, arena);
  }

  kernels::Costs entries_to_exits() const { return times_.from(cell_.cut_size(), cell_.cut_size()); }

 private:
  using Scratch = kernels::Scratch;

  // Calls `work` on bands of `rows`, in parallel if they take many sums each.
  static void for_each_band(Run rows, size_t sums_a_row, const auto& work) {
    constexpr size_t kTaskSums = size_t{1} << 20;
    if (rows.size * sums_a_row < kTaskSums) return work(rows);
    constexpr uint32_t kBand = 16;
    tbb::parallel_for(rows.first, rows.end(), kBand,
                      [&](uint32_t first) { work(Run{first, std::min(kBand, rows.end() - first)}); });
  }

  // Lets the paths of `rows` go on by way of the cut segments `via`.
  void extend(Run rows, Run via) const {
    for_each_band(rows, size_t{columns_} * via.size, [&](Run band) {
      kernels::multiply(times_.from(band.first), times_.from(band.first, via.first), times_.from(via.first),
                        {band.size, columns_}, via.size);
    });
  }

  void store_margins(BasicCellCosts<uint32_t> out, Arena& arena) const {
    const uint32_t cut = cell_.cut_size(), exits = cell_.boundary[kExits];
    const Scratch scratch{arena.take<uint32_t>(exits * whole_lines(exits)), whole_lines(exits)};
    for_each_band({0, exits}, size_t{cut} * exits, [&](Run band) {
      kernels::find_margins(out.margins(), scratch, times_.from(0, cut), {cut, exits}, band);
    });
  }

  void store_floors(BasicCellCosts<uint32_t> out, Arena& arena) const {
    auto* const zeros = arena.take<uint32_t>(cell_.cut_size());
    std::fill_n(zeros, cell_.cut_size(), 0);
    for (const Boundary by : {kExits, kEntries}) {
      for (const Side side : kSides) {
        for (uint32_t group = 0; group < kFloorGroups; ++group) {
          const Run columns = floor_group(cell_.cut(by, side).size, group);
          uint32_t* const least = take_times(cell_.boundary[by], arena);
          kernels::relax_columns(least, zeros, out.with_boundary(by, side).from(0, columns.first),
                                 {cell_.boundary[by], columns.size}, 0);
          std::transform(least, least + cell_.boundary[by], out.floors(by, side)[group],
                         [](uint32_t time) { return sooner(time >> kFloorShift, std::numeric_limits<Floor>::max()); });
        }
      }
    }
  }

  void close(Run pivots) const {
    constexpr uint32_t kFewPivots = 4;
    if (pivots.size <= 1) return;
    if (pivots.size <= kFewPivots) {
      return kernels::close_rows(times_.from(pivots.first), {pivots.size, columns_}, pivots.first);
    }
    const Run low{pivots.first, (pivots.size / 2 + kFewPivots - 1) / kFewPivots * kFewPivots};
    const Run high{low.end(), pivots.size - low.size};
    close(low);
    extend(high, low);
    close(high);
    extend(low, high);
  }

  const Cell& cell_;
  uint32_t columns_;
  Scratch times_;
};

}  // namespace kestrel::overlay
