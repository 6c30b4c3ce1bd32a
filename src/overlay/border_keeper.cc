#include "overlay/border_keeper.h"

#include <tbb/parallel_for.h>

#include <cstring>

#include "overlay/border.h"
#include "overlay/cells/customizer.h"
#include "overlay/cells/leaf_forks.h"
#include "overlay/cells/packed_cells.h"
#include "overlay/side_by_side.h"

namespace kestrel::overlay {

class BorderKeeper::Units final : public CustomizedUnits {
 public:
  explicit Units(const RegionLayout& layout);

  void set_barriers(std::shared_ptr<const map::Barriers> barriers);

  BorderCosts border(std::span<const map::Speed> speeds, std::span<const map::Wait> waits) {
    KESTREL_CHECK(speeds.size() == root().segments.size() && (waits.empty() || waits.size() == speeds.size()));
    speeds_ = speeds;
    waits_ = waits;
    update(units_.front());
    return meter_.measure(*this);
  }

  size_t bytes() const {
    size_t bytes = std::span{times_}.size_bytes() + std::span{places_}.size_bytes() + std::span{leaves_}.size_bytes() +
                   std::span{leaf_entries_}.size_bytes();
    for (const State& state : states_) bytes += sizeof(Unit) + sizeof(Cell) + sizeof state + state.cells.bytes();
    return bytes;
  }

  const map::Map& map() const override { return map_; }
  std::span<const Unit> units() const override { return units_; }
  const Cell& root() const override { return tops_.front(); }
  std::span<const uint32_t> times_through() const override { return times_of(units_.front()); }
  uint64_t contents_of(const Unit& unit) const override { return states_[number_of(unit)].source; }
  CellCosts costs_of(const Unit& unit, Arena& arena) const override;

 private:
  // Fewer are not worth a task.
  static constexpr uint32_t kTaskSegments = 32'768;

  struct State {
    // Of a unit with none below it. Its words are its own weights and then its matrices.
    PackedCells cells;
    size_t first_time = 0;
    // How often barriers have changed its turns.
    uint64_t changes = 0;
    // Hashes of what its times were made from, and of them.
    uint64_t source = 0;
    uint64_t through = 0;
  };

  size_t number_of(const Unit& unit) const { return &unit - units_.data(); }
  const Cell& top_of(const Unit& unit) const { return tops_[number_of(unit)]; }
  size_t weight_words(const Unit& unit) const { return whole_lines(top_of(unit).segments.size()); }
  std::span<const uint32_t> times_of(const Unit& unit) const {
    return {&times_[states_[number_of(unit)].first_time], unit.words - unit.first_through};
  }

  PackedCells pack(const CellTree& tree, const Unit& unit) const;
  void lay_out(const CellTree::Leaf& leaf, const map::Barriers* barriers, Cell& cell, Arena& arena) const;
  SpeedSource speeds_of(const Unit& unit) const;
  uint64_t hash_speeds(const Unit& unit) const;
  // Of a unit with none below it: its top cell, and its entry-to-exit times.
  std::pair<CellCosts, kernels::Costs> fill(const Unit& unit, Arena& arena) const;
  CellTable join_children(const Unit& unit, Arena& arena) const;
  uint64_t update_children(const Unit& unit);
  void update(const Unit& unit);

  map::Map map_;
  std::shared_ptr<const map::Barriers> barriers_;
  // These three are by unit. The top cells make a tree of their own.
  std::vector<Unit> units_;
  std::vector<Cell> tops_;
  std::vector<State> states_;
  // Of the units that have others below them.
  std::vector<uint16_t> places_;
  HugeVector<uint32_t> times_;
  // As in a CellTree.
  std::vector<CellTree::Leaf> leaves_;
  std::vector<SegmentId> leaf_entries_;
  BorderMeter meter_;
  // Only during a call of `border`.
  std::span<const map::Speed> speeds_;
  std::span<const map::Wait> waits_;
};

// Kernels read and write whole vectors, so places and times end in spare room.
BorderKeeper::Units::Units(const RegionLayout& layout)
    : map_(layout.map()),
      units_(layout.tree().units),
      states_(units_.size()),
      leaves_(layout.tree().leaves),
      leaf_entries_(layout.tree().leaf_entries) {
  const CellTree& tree = layout.tree();
  size_t places = 0, times = 0;
  tops_.reserve(units_.size());
  for (const Unit& unit : units_) {
    Cell& top = tops_.emplace_back(tree.cells[unit.cells.first]);
    top.right_child = unit.right_child;
    top.first_word = 0;
    top.is_large = top.has_floors = false;
    top.forks = nullptr;
    if (unit.has_units()) places += place_count(top);
    states_[number_of(unit)].first_time = times;
    times += unit.words - unit.first_through + kLineWords;
  }
  times_.resize(times);
  places_.resize(places + kLineWords);
  for (uint16_t* next = places_.data(); const Unit& unit : units_) {
    Cell& top = tops_[number_of(unit)];
    next = std::copy_n(std::exchange(top.places, next), unit.has_units() ? place_count(top) : 0, next);
  }
  tbb::parallel_for(size_t{0}, units_.size(), [&](size_t number) {
    if (!units_[number].has_units()) states_[number].cells = pack(tree, units_[number]);
  });
}

PackedCells BorderKeeper::Units::pack(const CellTree& tree, const Unit& unit) const {
  std::vector<Cell> cells(&tree.cells[unit.cells.first], tree.cells.get() + unit.cells.end());
  for (Cell& cell : cells) {
    cell.first_word += static_cast<int32_t>(weight_words(unit));
    cell.first_weight = cell.segments.first.value - top_of(unit).segments.first.value;
    cell.is_large = cell.has_floors = false;
  }
  return PackedCells{cells};
}

void BorderKeeper::Units::set_barriers(std::shared_ptr<const map::Barriers> barriers) {
  if (barriers == barriers_) return;
  Arena arena;
  auto leaf = leaves_.begin();
  for (const Unit& unit : units_) {
    State& state = states_[number_of(unit)];
    std::span<Cell> cells;
    for (; leaf != leaves_.end() && leaf->cell < unit.cells.end(); ++leaf) {
      const IdRange<SegmentId> own = map_.leaving(leaf->junctions);
      if (TurnChanges{barriers.get(), own} == TurnChanges{barriers_.get(), own}) continue;
      if (cells.empty()) cells = state.cells.unpack(arena);
      lay_out(*leaf, barriers.get(), cells[leaf->cell - unit.cells.first], arena);
    }
    if (cells.empty()) continue;
    state.cells = PackedCells{cells};
    ++state.changes;
    arena.clear();
  }
  barriers_ = std::move(barriers);
}

void BorderKeeper::Units::lay_out(const CellTree::Leaf& leaf, const map::Barriers* barriers, Cell& cell,
                                  Arena& arena) const {
  const std::span entries = std::span{leaf_entries_}.subspan(leaf.first_entry, cell.boundary[kEntries]);
  const LeafForks turns{map_, barriers, leaf.junctions, entries};
  turns.count_into(cell);
  auto* const places = arena.take<uint16_t>(place_count(cell));
  auto* const forks = arena.take<Fork>(cell.fork_count);
  turns.write(forks, std::ranges::copy(cell.exit_vertices(), places).out);
  cell.places = places;
  cell.forks = forks;
}

SpeedSource BorderKeeper::Units::speeds_of(const Unit& unit) const {
  const IdRange<SegmentId> own = top_of(unit).segments;
  const size_t first = own.first.value - root().segments.first.value;
  return {map_, speeds_.subspan(first, own.size()), waits_.empty() ? waits_ : waits_.subspan(first, own.size())};
}

// A closed segment's weight differs by whether the region has barriers at all.
uint64_t BorderKeeper::Units::hash_speeds(const Unit& unit) const {
  const SpeedSource own = speeds_of(unit);
  const bool has_stuck =
      barriers_ && std::memchr(own.speeds.data(), map::Speed::closed().code, own.speeds.size()) != nullptr;
  return hash_of(own.hash({0, top_of(unit).segments.size()}),
                 2 * states_[number_of(unit)].changes + (has_stuck ? 1 : 0));
}

std::pair<CellCosts, kernels::Costs> BorderKeeper::Units::fill(const Unit& unit, Arena& arena) const {
  const Cell& top = states_[number_of(unit)].cells.unpack(arena).front();
  auto* const words = arena.take<uint32_t>(weight_words(unit) + unit.first_through);
  return {{&top, words}, Customizer{words, top.segments.first, barriers_.get(), speeds_of(unit)}.fill(top, arena)};
}

CellTable BorderKeeper::Units::join_children(const Unit& unit, Arena& arena) const {
  const CellTable table{top_of(unit), arena};
  for (const Side side : kSides)
    table.add_child(side, {times_of(unit.child(side)).data(), top_of(unit.child(side)).boundary[kExits]}, arena);
  table.close();
  return table;
}

CellCosts BorderKeeper::Units::costs_of(const Unit& unit, Arena& arena) const {
  if (!unit.has_units()) return fill(unit, arena).first;
  auto* const words = arena.take<uint32_t>(matrix_words(top_of(unit)));
  join_children(unit, arena).store({&top_of(unit), words}, arena);
  return {&top_of(unit), words};
}

uint64_t BorderKeeper::Units::update_children(const Unit& unit) {
  if (top_of(unit).segments.size() > kTaskSegments) {
    side_by_side(kSides.size(), [&](size_t side) { update(unit.child(kSides[side])); });
  } else {
    for (const Side side : kSides) update(unit.child(side));
  }
  return hash_of(states_[number_of(unit.child(kLeft))].through, states_[number_of(unit.child(kRight))].through);
}

void BorderKeeper::Units::update(const Unit& unit) {
  const uint64_t source = unit.has_units() ? update_children(unit) : hash_speeds(unit);
  State& state = states_[number_of(unit)];
  if (state.source == source) return;
  Arena& arena = thread_arena();
  const Arena::Mark mark = arena.mark();
  const auto [exits, entries] = top_of(unit).boundary;
  kernels::copy({&times_[state.first_time], exits},
                unit.has_units() ? join_children(unit, arena).entries_to_exits() : fill(unit, arena).second,
                {entries, exits});
  arena.rewind(mark);
  state.source = source;
  state.through = hash_of(times_of(unit));
}

BorderKeeper::BorderKeeper(const map::Map& map, RegionId region)
    : units_(std::make_unique<Units>(RegionLayout{map, region})) {}

BorderKeeper::~BorderKeeper() = default;

BorderCosts BorderKeeper::update(std::span<const map::Speed> speeds, std::span<const map::Wait> waits,
                                 std::shared_ptr<const map::Barriers> barriers) {
  units_->set_barriers(std::move(barriers));
  return units_->border(speeds, waits);
}

size_t BorderKeeper::bytes() const { return units_->bytes(); }

}  // namespace kestrel::overlay
