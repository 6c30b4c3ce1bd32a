// Fills the matrices of the cells whose weights have changed, bottom-up.
#include <tbb/blocked_range.h>
#include <tbb/parallel_for.h>
#include <tbb/parallel_invoke.h>

#include <algorithm>
#include <optional>

#include "base/hash.h"
#include "overlay/border.h"
#include "overlay/cells/loose_unit.h"
#include "overlay/cells/scratch_times.h"
#include "overlay/costs.h"
#include "overlay/side_by_side.h"

namespace kestrel::overlay {
namespace {

using kernels::Scratch;

// Less work than these is not worth a task.
constexpr uint32_t kTaskSegments = 4096;
constexpr uint32_t kUpdateTaskSegments = 8192;
constexpr size_t kTaskSums = size_t{1} << 20;

constexpr size_t kPrefetchBytes = 4096;

// Tasks that a thread takes on while it waits end before the wait does, so one stack a thread serves them all.
Arena& thread_arena() {
  thread_local Arena arena;
  return arena;
}

// An inner cell's times, with a row for each cut segment and entry, and a column for each cut segment and exit.
class Table {
 public:
  Table(const Cell& cell, Arena& arena) : cell_(cell), columns_(cell.cut_size() + cell.boundary[kExits]) {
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
  // Calls `work` on bands of `rows`, in parallel if they take many sums each.
  static void for_each_band(Run rows, size_t sums_a_row, const auto& work) {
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

template <typename T>
uint64_t hash_of(std::span<const T> values) {
  return hash64({reinterpret_cast<const char*>(values.data()), values.size_bytes()});
}

uint64_t hash_of(uint64_t first, uint64_t second) { return hash_of<uint64_t>(std::array{first, second}); }

// A source gives weights, and hashes what the weights of a run of segments follow from. Indexes count from the region's
// first segment.
struct WeightSource {
  map::Weight weight(SegmentId /*id*/, size_t index) const { return weights[index]; }
  uint64_t hash(Run run) const { return hash_of(weights.subspan(run.first, run.size)); }

  std::span<const map::Weight> weights;
};

struct SpeedSource {
  map::Weight weight(SegmentId id, size_t index) const {
    return map.weight(id, speeds[index]).with(waits.empty() ? map::Wait{} : waits[index]);
  }
  uint64_t hash(Run run) const {
    return hash_of(hash_of(speeds.subspan(run.first, run.size)),
                   waits.empty() ? 0 : hash_of(waits.subspan(run.first, run.size)));
  }

  const map::Map& map;
  std::span<const map::Speed> speeds;
  std::span<const map::Wait> waits;
};

struct WordSource {
  map::Weight weight(SegmentId /*id*/, size_t index) const { return {words[index]}; }

  const uint32_t* words;
};

// Fills a subtree from its weights.
template <typename Source>
class Customizer {
 public:
  Customizer(uint32_t* words, const RegionLayout& layout, Source source)
      : words_(words),
        layout_(&layout),
        first_(layout.segments().first),
        source_(source),
        kept_bits_(layout.barriers() ? ~map::Weight::kClosedBit : ~0U) {}

  uint64_t hash(const Cell& cell) const {
    return source_.hash({cell.segments.first.value - first_.value, cell.segments.size()});
  }

  // For a unit whose earlier weights are in the words, and whose earlier matrices lie so many words from the new.
  Customizer after(std::optional<ptrdiff_t> words_to_earlier) const {
    Customizer copy = *this;
    copy.words_to_earlier_ = words_to_earlier;
    return copy;
  }

  // Each returns the cell's entry-to-exit times, which lie in `arena`.
  kernels::Costs fill(const Cell& cell, Arena& arena) const {
    return cell.kind == Cell::kInner ? fill_inner(cell, arena) : fill_leaf(cell, arena);
  }
  // This one stores only the weights.
  kernels::Costs fill_loosely(const Unit& unit, Arena& arena) const {
    for (const SegmentId id : layout_->tree().cells[unit.cells.first].segments) {
      const uint32_t index = id.value - first_.value;
      words_[index] = source_.weight(id, index).bits & kept_bits_;
    }
    return LooseUnit{*layout_, unit, words_, arena}.through;
  }

 private:
  kernels::Costs fill_inner(const Cell& cell, Arena& arena) const {
    const Table table{cell, arena};
    const auto add_child = [&](Side side, Arena& own) {
      const Arena::Mark mark = own.mark();
      table.add_child(side, fill(cell.child(side), own), own);
      own.rewind(mark);
    };
    if (cell.segments.size() > kTaskSegments) {
      tbb::parallel_invoke([&] { add_child(kRight, thread_arena()); }, [&] { add_child(kLeft, thread_arena()); });
    } else {
      for (const Side side : kSides) add_child(side, arena);
    }
    prefetch(words_ + cell.first_word, std::min(matrix_words(cell) * sizeof(uint32_t), kPrefetchBytes));
    table.close();
    table.store({&cell, words_}, arena);
    return table.entries_to_exits();
  }

  kernels::Costs fill_leaf(const Cell& cell, Arena& arena) const {
    const BasicCellCosts<uint32_t> leaf{&cell, words_};
    prefetch(leaf.matrices(), matrix_words(cell) * sizeof(uint32_t));
    prefetch(cell.forks + cell.fork_count, cell.fork_count * sizeof(Fork));  // About the next leaf's.
    // The kernel reads past the weights, where another thread may be writing the next leaf's.
    auto* const weights = arena.take<uint32_t>(cell.segments.size());
    for (uint32_t i = 0, end = cell.segments.size(); i < end; ++i) {
      weights[i] = source_.weight(cell.segments[i], cell.first_weight + i).bits & kept_bits_;
    }
    const bool is_unchanged = words_to_earlier_ && std::equal(weights, weights + cell.segments.size(), leaf.weights());
    const kernels::Costs earlier{leaf.matrices() + words_to_earlier_.value_or(0), cell.boundary[kExits]};
    if (is_unchanged) prefetch(earlier.first, matrix_words(cell) * sizeof(uint32_t));
    std::copy_n(weights, cell.segments.size(), leaf.weights());
    auto* const fork_ms = arena.take<kernels::ForkTimes>(cell.fork_count);
    kernels::time_forks(fork_ms, cell, weights);

    const size_t stride = whole_lines(cell.boundary[kExits]);
    const Scratch times{arena.take<uint32_t>(stride * (cell.vertices() + Fork::kWays)), stride};
    is_unchanged ? kernels::finish_leaf(times, cell, fork_ms, earlier) : kernels::settle_leaf(times, cell, fork_ms);
    kernels::copy(leaf.to_exits(), times, {cell.segments.size(), cell.boundary[kExits]});
    return times.from(cell.segments.size());
  }

  uint32_t* words_;
  const RegionLayout* layout_;
  SegmentId first_;
  Source source_;
  uint32_t kept_bits_;
  std::optional<ptrdiff_t> words_to_earlier_;
};

// Takes the place of a Customizer in the top overlay, whose lowest cells are regions.
struct BorderReader {
  uint64_t hash(const Cell& cell) const { return hash_of<uint32_t>(borders[cell.region]->times_ms); }
  BorderReader after(std::optional<ptrdiff_t> /*words_to_earlier*/) const { return *this; }

  kernels::Costs fill(const Cell& cell, Arena& arena) const {
    const std::vector<uint32_t>& times = borders[cell.region]->times_ms;
    KESTREL_CHECK(times.size() == size_t{cell.boundary[kEntries]} * cell.boundary[kExits]);
    auto* const padded = arena.take<uint32_t>(times.size());
    std::ranges::copy(times, padded);
    return {padded, cell.boundary[kExits]};
  }

  const Borders& borders;
};

uint32_t* words_of(const RegionCosts::Parts& parts) { return reinterpret_cast<uint32_t*>(parts.own.get()); }

Cell* cells_of(const CellTree& tree, const RegionCosts::Parts& parts) {
  return reinterpret_cast<Cell*>(words_of(parts) + tree.weight_words());
}

// Brings a copy of an earlier snapshot up to date, unit by unit. A larger unit follows from its children's
// entry-to-exit times alone, so a change climbs only as far as it alters those.
template <typename Bottom>
class Updater {
 public:
  // `bottom` fills the units that have none below them.
  Updater(const CellTree& tree, RegionCosts::Parts& parts, Bottom bottom)
      : tree_(tree), parts_(parts), words_(words_of(parts)), cells_(cells_of(tree, parts)), bottom_(bottom) {}

  void update(const Unit& unit) const {
    const uint64_t source = unit.has_units() ? update_children(unit) : bottom_.hash(shape_of(unit));
    std::shared_ptr<const UnitCosts>& costs = costs_of(unit);
    const bool has_same_turns = costs && costs->barriers == unit.barriers;
    if (has_same_turns && costs->source == source) return place_cells(unit, *costs);
    costs = make(unit, source, has_same_turns ? costs.get() : nullptr);
  }

 private:
  const Cell& shape_of(const Unit& unit) const { return tree_.cells[unit.cells.first]; }
  std::shared_ptr<const UnitCosts>& costs_of(const Unit& unit) const {
    return parts_.units[&unit - tree_.units.data()];
  }
  Scratch through(const Unit& unit, const UnitCosts& costs) const {
    return {costs.times_through(), shape_of(unit).boundary[kExits]};
  }

  uint64_t update_children(const Unit& unit) const {
    if (shape_of(unit).segments.size() > kUpdateTaskSegments) {
      side_by_side(kSides.size(), [&](size_t side) { update(unit.child(kSides[side])); });
    } else {
      for (const Side side : kSides) update(unit.child(side));
    }
    return hash_of(costs_of(unit.child(kLeft))->through, costs_of(unit.child(kRight))->through);
  }

  void place_cells(const Unit& unit, const UnitCosts& costs) const {
    const auto first_word = static_cast<int32_t>(costs.words() - words_);
    for (uint32_t i = unit.cells.first; i < unit.cells.end(); ++i) {
      std::construct_at(cells_ + i, tree_.cells[i])->first_word += first_word;
    }
  }

  std::shared_ptr<const UnitCosts> make(const Unit& unit, uint64_t source, const UnitCosts* earlier) const {
    const bool is_loose = parts_.is_for_border && !unit.has_units();
    const uint32_t left_out = is_loose ? unit.first_through : 0;
    UnitCosts costs{.memory = parts_.heap->take((unit.words - left_out) * sizeof(uint32_t)),
                    .first_through = unit.first_through - left_out,
                    .source = source,
                    .barriers = unit.barriers};
    place_cells(unit, costs);
    const Cell& cell = cells_[unit.cells.first];
    Arena& arena = thread_arena();
    const Arena::Mark mark = arena.mark();
    kernels::copy(through(unit, costs),
                  unit.has_units() ? join_children(unit, arena) : fill(unit, costs, earlier, arena),
                  {cell.boundary[kEntries], cell.boundary[kExits]});
    arena.rewind(mark);
    costs.through = hash_of<uint32_t>({costs.times_through(), unit.words - unit.first_through});
    return std::make_shared<const UnitCosts>(std::move(costs));
  }

  kernels::Costs fill(const Unit& unit, const UnitCosts& costs, const UnitCosts* earlier, Arena& arena) const {
    if constexpr (!std::is_same_v<Bottom, BorderReader>) {
      if (parts_.is_for_border) return bottom_.fill_loosely(unit, arena);
    }
    return bottom_.after(earlier == nullptr ? std::nullopt : std::optional{earlier->words() - costs.words()})
        .fill(cells_[unit.cells.first], arena);
  }

  kernels::Costs join_children(const Unit& unit, Arena& arena) const {
    const Cell& cell = cells_[unit.cells.first];
    const Table table{cell, arena};
    for (const Side side : kSides) table.add_child(side, through(unit.child(side), *costs_of(unit.child(side))), arena);
    table.close();
    table.store({&cell, words_}, arena);
    return table.entries_to_exits();
  }

  const CellTree& tree_;
  RegionCosts::Parts& parts_;
  uint32_t* words_;
  Cell* cells_;
  Bottom bottom_;
};

enum class Room : uint8_t { kOfSnapshots, kSpare, kForBorder };

auto with_room(Room room, const CellTree& tree, const auto& previous, const auto& make) {
  if (room != Room::kSpare) return tree.heaps->with_room(make);
  return tree.heaps->with_spare_room(previous ? previous->parts().heap : nullptr, make);
}

size_t unshared_bytes(const CellTree& tree, const RegionCosts::Parts& own, const RegionCosts::Parts& other) {
  size_t bytes = &own == &other ? 0 : tree.own_bytes();
  for (size_t i = 0; i < own.units.size(); ++i)
    bytes += own.units[i] == other.units[i] ? 0 : tree.units[i].words * sizeof(uint32_t);
  return bytes;
}

std::shared_ptr<const RegionCosts> customize_region(std::shared_ptr<const RegionLayout> layout, const auto& source,
                                                    std::shared_ptr<const RegionCosts> previous,
                                                    Room room = Room::kOfSnapshots) {
  const CellTree& tree = layout->tree();
  return with_room(room, tree, previous, [&](const std::shared_ptr<Heap>& heap) {
    const auto parts = std::make_shared<RegionCosts::Parts>(heap, heap->take(tree.own_bytes()));
    parts->is_for_border = room == Room::kForBorder;
    if (previous && previous->parts().heap == heap) {
      KESTREL_CHECK(previous->parts().is_for_border == parts->is_for_border);
      std::copy_n(previous->words(), layout->segments().size(), words_of(*parts));
      parts->units = previous->parts().units;
    }
    previous = nullptr;
    parts->units.resize(tree.units.size());
    Updater{tree, *parts, Customizer{words_of(*parts), *layout, source}}.update(tree.units.front());
    layout->map().check_not_overwritten();
    return std::make_shared<const RegionCosts>(layout, parts);
  });
}

std::shared_ptr<const TopCosts> customize_top(std::shared_ptr<const TopLayout> layout, Borders borders,
                                              const std::shared_ptr<const TopCosts>& previous, Room room) {
  KESTREL_CHECK(borders.size() == layout->map().regions().size());
  const CellTree& tree = layout->tree();
  return with_room(room, tree, previous, [&](const std::shared_ptr<Heap>& heap) {
    const auto parts = std::make_shared<RegionCosts::Parts>(heap, heap->take(tree.own_bytes()));
    if (previous && previous->parts().heap == heap) parts->units = previous->parts().units;
    parts->units.resize(tree.units.size());
    Updater{tree, *parts, BorderReader{borders}}.update(tree.units.front());
    return std::make_shared<const TopCosts>(std::move(layout), std::move(borders), parts);
  });
}

SpeedSource source_for(const RegionLayout& layout, std::span<const map::Speed> speeds,
                       std::span<const map::Wait> waits) {
  KESTREL_CHECK(speeds.size() == layout.segments().size() && (waits.empty() || waits.size() == speeds.size()));
  return {layout.map(), speeds, waits};
}

}  // namespace

std::shared_ptr<const RegionCosts> customize(std::shared_ptr<const RegionLayout> layout,
                                             std::span<const map::Weight> weights,
                                             std::shared_ptr<const RegionCosts> previous) {
  KESTREL_CHECK(weights.size() == layout->segments().size());
  return customize_region(std::move(layout), WeightSource{weights}, std::move(previous));
}

std::shared_ptr<const RegionCosts> customize(std::shared_ptr<const RegionLayout> layout,
                                             std::span<const map::Speed> speeds, std::span<const map::Wait> waits,
                                             std::shared_ptr<const RegionCosts> previous) {
  const SpeedSource source = source_for(*layout, speeds, waits);
  return customize_region(std::move(layout), source, std::move(previous));
}

std::shared_ptr<const RegionCosts> customize_beside(std::shared_ptr<const RegionLayout> layout,
                                                    std::span<const map::Speed> speeds,
                                                    std::span<const map::Wait> waits,
                                                    std::shared_ptr<const RegionCosts> previous) {
  const SpeedSource source = source_for(*layout, speeds, waits);
  return customize_region(std::move(layout), source, std::move(previous), Room::kSpare);
}

std::shared_ptr<const RegionCosts> customize_for_border(std::shared_ptr<const RegionLayout> layout,
                                                        std::span<const map::Speed> speeds,
                                                        std::span<const map::Wait> waits,
                                                        std::shared_ptr<const RegionCosts> previous) {
  const SpeedSource source = source_for(*layout, speeds, waits);
  return customize_region(std::move(layout), source, std::move(previous), Room::kForBorder);
}

LooseUnit::LooseUnit(const RegionLayout& layout, const Unit& unit, const uint32_t* words, Arena& arena) {
  const Cell* const shapes = &layout.tree().cells[unit.cells.first];
  const uint32_t first_weight = shapes->segments.first.value - layout.segments().first.value;
  const size_t weight_words = whole_lines(shapes->segments.size());
  auto* const own_words = arena.take<uint32_t>(weight_words + unit.first_through);
  auto* const cells = arena.take<Cell>(unit.cells.size);
  for (uint32_t i = 0; i < unit.cells.size; ++i) {
    Cell& cell = *std::construct_at(cells + i, shapes[i]);
    cell.first_word += static_cast<int32_t>(weight_words);
    if (cell.kind == Cell::kLeaf) cell.first_weight -= first_weight;
  }
  root = {cells, own_words};
  through = Customizer{own_words, layout, WordSource{words + first_weight}}.fill(*cells, arena);
}

std::shared_ptr<const TopCosts> customize(std::shared_ptr<const TopLayout> layout, Borders borders,
                                          const std::shared_ptr<const TopCosts>& previous) {
  return customize_top(std::move(layout), std::move(borders), previous, Room::kOfSnapshots);
}

std::shared_ptr<const TopCosts> customize_beside(std::shared_ptr<const TopLayout> layout, Borders borders,
                                                 const std::shared_ptr<const TopCosts>& previous) {
  return customize_top(std::move(layout), std::move(borders), previous, Room::kSpare);
}

RegionCosts::RegionCosts(std::shared_ptr<const RegionLayout> layout, std::shared_ptr<const Parts> parts)
    : layout_(std::move(layout)),
      parts_(std::move(parts)),
      words_(words_of(*parts_)),
      cells_(cells_of(layout_->tree(), *parts_)) {}

map::Weight RegionCosts::weight(SegmentId segment) const { return {words()[layout_->segments().index_of(segment)]}; }

std::span<const uint32_t> RegionCosts::times_through() const {
  const Unit& root = layout_->tree().units.front();
  return {parts_->units.front()->times_through(), root.words - root.first_through};
}

size_t RegionCosts::bytes() const { return layout_->tree().snapshot_bytes; }

size_t RegionCosts::bytes_beyond(const RegionCosts& other) const {
  return unshared_bytes(layout_->tree(), *parts_, *other.parts_);
}

size_t TopCosts::bytes_beyond(const TopCosts& other) const {
  return unshared_bytes(layout_->tree(), *parts_, *other.parts_);
}

TopCosts::TopCosts(std::shared_ptr<const TopLayout> layout, Borders borders,
                   std::shared_ptr<const RegionCosts::Parts> parts)
    : layout_(std::move(layout)),
      borders_(std::move(borders)),
      parts_(std::move(parts)),
      cells_(cells_of(layout_->tree(), *parts_)) {}

size_t TopCosts::bytes() const {
  size_t bytes = layout_->tree().snapshot_bytes;
  for (const auto& border : borders_) bytes += border->times_ms.size() * (sizeof(uint32_t) + sizeof(uint64_t));
  return bytes;
}

}  // namespace kestrel::overlay
