#include "overlay/border_keeper.h"

#include <cstring>

#include "base/side_by_side.h"
#include "overlay/border.h"
#include "overlay/cells/customizer.h"

namespace kestrel::overlay {

class BorderKeeper::Units final : public CustomizedUnits {
 public:
  explicit Units(RegionLayout layout);

  void set_barriers(std::shared_ptr<const map::Barriers> barriers) {
    if (barriers != layout_.barriers()) layout_ = RegionLayout{layout_, std::move(barriers)};
  }

  BorderCosts border(std::span<const map::Speed> speeds, std::span<const map::Wait> waits) {
    KESTREL_CHECK(speeds.size() == root().segments.size() && (waits.empty() || waits.size() == speeds.size()));
    speeds_ = speeds;
    waits_ = waits;
    update(units_.front());
    return meter_.measure(*this);
  }

  size_t bytes() const {
    return layout_.bytes() + std::span{times_}.size_bytes() +
           units_.size() * (sizeof(Unit) + sizeof(Cell) + sizeof(State));
  }

  const map::Map& map() const override { return layout_.map(); }
  std::span<const Unit> units() const override { return units_; }
  const Cell& root() const override { return tops_.front(); }
  std::span<const uint32_t> times_through() const override { return times_of(units_.front()); }
  uint64_t contents_of(const Unit& unit) const override { return states_[number_of(unit)].source; }
  CellCosts costs_of(const Unit& unit, Arena& arena) const override;

 private:
  // Fewer are not worth a task.
  static constexpr uint32_t kTaskSegments = 32'768;

  struct State {
    size_t first_time = 0;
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

  SpeedSource speeds_of(const Unit& unit) const;
  uint64_t hash_speeds(const Unit& unit) const;
  // Computes the top cell and the entry-to-exit times of a unit that has no units below it.
  std::pair<CellCosts, kernels::Costs> fill(const Unit& unit, Arena& arena) const;
  CellTable join_children(const Unit& unit, Arena& arena) const;
  uint64_t update_children(const Unit& unit);
  void update(const Unit& unit);

  RegionLayout layout_;
  // These three are by unit. The top cells make a tree of their own.
  std::vector<Unit> units_;
  std::vector<Cell> tops_;
  std::vector<State> states_;
  HugeVector<uint32_t> times_;
  BorderMeter meter_;
  // These are valid only during a call of `border`.
  std::span<const map::Speed> speeds_;
  std::span<const map::Wait> waits_;
};

// Kernels read and write whole vectors, so times end in spare room. The tops' places outlast any change of barriers.
BorderKeeper::Units::Units(RegionLayout layout)
    : layout_(std::move(layout)), units_(layout_.tree().units), states_(units_.size()) {
  size_t times = 0;
  tops_.reserve(units_.size());
  for (const Unit& unit : units_) {
    Cell& top = tops_.emplace_back(layout_.tree().cells[unit.cells.first]);
    top.right_child = unit.right_child;
    top.first_word = 0;
    top.is_large = top.has_floors = false;
    states_[number_of(unit)].first_time = times;
    times += unit.words - unit.first_through + kLineWords;
  }
  times_.resize(times);
}

SpeedSource BorderKeeper::Units::speeds_of(const Unit& unit) const {
  const IdRange<SegmentId> own = top_of(unit).segments;
  const size_t first = own.first.value - root().segments.first.value;
  return {map(), speeds_.subspan(first, own.size()), waits_.empty() ? waits_ : waits_.subspan(first, own.size())};
}

// A closed segment's weight differs by whether the region has barriers at all.
uint64_t BorderKeeper::Units::hash_speeds(const Unit& unit) const {
  const SpeedSource own = speeds_of(unit);
  const bool has_stuck =
      layout_.barriers() && std::memchr(own.speeds.data(), map::Speed::closed().code, own.speeds.size()) != nullptr;
  return hash_of(own.hash({0, top_of(unit).segments.size()}),
                 layout_.tree().units[number_of(unit)].barriers + (has_stuck ? 1 : 0));
}

std::pair<CellCosts, kernels::Costs> BorderKeeper::Units::fill(const Unit& unit, Arena& arena) const {
  // Its words are its own weights and then its matrices.
  const std::span cells{arena.take<Cell>(unit.cells.size), unit.cells.size};
  std::uninitialized_copy_n(&layout_.tree().cells[unit.cells.first], cells.size(), cells.begin());
  const Cell& top = cells.front();
  for (Cell& cell : cells) {
    cell.first_word += static_cast<int32_t>(weight_words(unit));
    cell.first_weight = cell.segments.first.value - top.segments.first.value;
    cell.is_large = cell.has_floors = false;
  }
  auto* const words = arena.take<uint32_t>(weight_words(unit) + unit.first_through);
  return {{&top, words},
          Customizer{words, top.segments.first, layout_.barriers().get(), speeds_of(unit)}.fill(top, arena)};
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
