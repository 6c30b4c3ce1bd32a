// The lengths of a region's ways from entry to exit. All ways through a cell are split together into ways through its
// children, most of which they share. So each cell is visited once, and each part is measured once.
#include "overlay/border.h"

#include <tbb/parallel_invoke.h>

#include <limits>

#include "base/hash.h"
#include "overlay/cells/customizer.h"
#include "overlay/search/unpack.h"

namespace kestrel::overlay {
namespace {

using Way = BorderMeter::Way;

constexpr uint64_t kUnmeasured = std::numeric_limits<uint64_t>::max();
constexpr uint32_t kTaskSegments = 200'000;
constexpr size_t kPrefetchBytes = 1024;

// Different ways through one cell.
class WaySet {
 public:
  void reset(const Cell& cell) {
    ways.clear();
    exits_ = cell.boundary[kExits];
    places_.resize(std::max(places_.size(), cell.boundary[kEntries] * exits_));
  }

  Way* find(const Way& way) {
    const uint32_t place = place_of(way);
    const bool is_there = place < ways.size() && ways[place].entry == way.entry && ways[place].exit == way.exit;
    return is_there ? &ways[place] : nullptr;
  }

  // Returns its place in `ways`.
  uint32_t add(uint32_t entry, uint32_t exit, uint32_t time_ms) {
    const Way way{static_cast<uint16_t>(entry), static_cast<uint16_t>(exit), time_ms, kUnmeasured};
    if (find(way) != nullptr) return place_of(way);
    ways.push_back(way);
    return place_of(way) = ways.size() - 1;
  }

  std::vector<Way> ways;

 private:
  uint32_t& place_of(const Way& way) { return places_[way.entry * exits_ + way.exit]; }

  size_t exits_ = 0;
  // Never cleared: a place counts only if the way there agrees.
  std::vector<uint32_t> places_;
};

// Measures the ways through one cell after another. Each level of the tree has its own, as scratch space.
class Level {
 public:
  Level(const CustomizedUnits& costs, std::span<BorderMeter::Memory> memories) : costs_(costs), memories_(memories) {}

  // `unit` is null unless the cell is one, and then only the cell's shape counts.
  void measure(CellCosts cell, const Unit* unit, WaySet& wanted) {
    std::vector<Way>* const known = unit == nullptr ? nullptr : &memories_[unit - costs_.units().data()].ways;
    for (const Way& old : known == nullptr ? std::span<Way>{} : *known) {
      if (Way* const way = wanted.find(old)) way->length_cm = old.length_cm;
    }
    unknown_.clear();
    for (Way& way : wanted.ways) {
      if (way.length_cm == kUnmeasured) unknown_.emplace_back(&way)->length_cm = 0;
    }
    if (unknown_.empty()) return;
    Arena& arena = thread_arena();
    const Arena::Mark mark = arena.mark();
    if (unit != nullptr) cell = costs_.costs_of(*unit, arena);
    cell->kind == Cell::kLeaf ? walk(cell) : add_up_parts(cell, unit);
    arena.rewind(mark);
    if (known == nullptr || cell->segments.size() > kTaskSegments) return;  // So large a cell always changes.
    for (const Way* way : unknown_) known->push_back(*way);
  }

 private:
  struct Part {
    Way* whole;
    uint32_t place;
    Side side;
  };

  void walk(CellCosts leaf) const {
    for (Way* way : unknown_) {
      for (Crossing rest = Crossing::through(leaf, way->entry, way->exit, way->time_ms); rest.time != 0;)
        way->length_cm += costs_.map().segment(advance(rest)).length_cm;
    }
  }

  void add_up_parts(CellCosts cell, const Unit* unit) {
    const bool has_units = unit != nullptr && unit->has_units();
    split_unknown(cell, !has_units);
    const auto measure_child = [&](Level& level, Side side) {
      if (!children_[side].ways.empty())
        level.measure(child_of(cell, side), has_units ? &unit->child(side) : nullptr, children_[side]);
    };
    if (!below_) below_ = std::make_unique<Level>(costs_, memories_);
    if (cell->segments.size() > kTaskSegments) {
      Level beside{costs_, memories_};
      tbb::parallel_invoke([&] { measure_child(beside, kRight); }, [&] { measure_child(*below_, kLeft); });
    } else {
      for (const Side side : kSides) measure_child(*below_, side);
    }
    for (const Part& part : parts_) part.whole->length_cm += children_[part.side].ways[part.place].length_cm;
  }

  void split_unknown(CellCosts cell, bool owns_children) {
    parts_.clear();
    for (const Side side : kSides) children_[side].reset(cell->child(side));
    for (Way* way : unknown_) {
      crossings_.clear();
      split(Crossing::through(cell, way->entry, way->exit, way->time_ms), crossings_);
      for (const Crossing& part : crossings_) {
        const Side side = part.cell.cell == &cell->child(kLeft) ? kLeft : kRight;
        if (owns_children && children_[side].ways.empty()) start_loading(part.cell);
        const Crossing first = Crossing::through(part.cell, 0, 0, 0);
        parts_.push_back({way, children_[side].add(part.from - first.from, part.to - first.to, part.time), side});
      }
    }
  }

  static void start_loading(CellCosts cell) {
    prefetch(cell.matrices(), std::min(matrix_words(*cell.cell) * sizeof(uint32_t), kPrefetchBytes));
    if (cell->kind != Cell::kLeaf) return prefetch(cell->places);
    prefetch(cell->forks, cell->fork_count * sizeof(Fork));
    prefetch(cell.weights(), cell->segments.size() * sizeof(uint32_t));
  }

  const CustomizedUnits& costs_;
  std::span<BorderMeter::Memory> memories_;
  std::vector<Way*> unknown_;
  std::vector<Crossing> crossings_;
  std::vector<Part> parts_;
  std::array<WaySet, 2> children_;
  std::unique_ptr<Level> below_;
};

class WholeUnits final : public CustomizedUnits {
 public:
  explicit WholeUnits(const RegionCosts& costs) : costs_(costs) {}

  const map::Map& map() const override { return costs_.layout().map(); }
  std::span<const Unit> units() const override { return costs_.layout().tree().units; }
  std::span<const uint32_t> times_through() const override { return costs_.times_through(); }
  const Cell& root() const override { return *costs_.cells(); }
  uint64_t contents_of(const Unit& unit) const override {
    return hash_of(costs_.parts().units[&unit - units().data()]->source, unit.barriers);
  }
  CellCosts costs_of(const Unit& unit, Arena& /*arena*/) const override {
    return {costs_.cells() + unit.cells.first, costs_.words()};
  }

 private:
  const RegionCosts& costs_;
};

}  // namespace

BorderCosts BorderMeter::measure(const RegionCosts& costs) { return measure(WholeUnits{costs}); }

BorderCosts BorderMeter::measure(const CustomizedUnits& costs) {
  forget_changed(costs);
  const uint32_t exits = costs.root().boundary[kExits];
  const std::span<const uint32_t> times = costs.times_through();
  WaySet all;
  all.reset(costs.root());
  all.ways.reserve(times.size());
  for (uint32_t pair = 0; pair < times.size(); ++pair) {
    if (times[pair] != kNoPath) all.add(pair / exits, pair % exits, times[pair]);
  }
  Level{costs, memories_}.measure({&costs.root()}, costs.units().data(), all);

  BorderCosts border{{times.begin(), times.end()}, std::vector<uint64_t>(times.size())};
  for (const Way& way : all.ways) border.lengths_cm[size_t{way.entry} * exits + way.exit] = way.length_cm;
  return border;
}

// Equal times are not enough, as another path may take as long.
void BorderMeter::forget_changed(const CustomizedUnits& costs) {
  const std::span<const Unit> units = costs.units();
  memories_.resize(units.size());
  for (size_t at = units.size(); at-- > 0;) {
    const Unit& unit = units[at];
    const uint64_t contents = unit.has_units()
                                  ? mix64(mix64(memories_[at + 1].contents) + memories_[at + unit.right_child].contents)
                                  : costs.contents_of(unit);
    if (std::exchange(memories_[at].contents, contents) != contents) memories_[at].ways.clear();
  }
}

BorderCosts border_costs(const RegionCosts& costs) { return BorderMeter{}.measure(costs); }

}  // namespace kestrel::overlay
