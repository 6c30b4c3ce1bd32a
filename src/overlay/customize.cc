// Fills the matrices of the cells whose weights have changed, bottom-up.
#include <algorithm>
#include <optional>

#include "base/side_by_side.h"
#include "overlay/cells/customizer.h"
#include "overlay/costs_parts.h"

namespace kestrel::overlay {
namespace {

using kernels::Scratch;

// Fewer are not worth a task.
constexpr uint32_t kUpdateTaskSegments = 8192;

struct WeightSource {
  void weigh(uint32_t* out, SegmentId /*first*/, Run run) const {
    std::ranges::transform(weights.subspan(run.first, run.size), out, &map::Weight::bits);
  }
  uint64_t hash(Run run) const { return hash_of(weights.subspan(run.first, run.size)); }

  std::span<const map::Weight> weights;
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
    UnitCosts costs{.memory = parts_.heap->take(unit.words * sizeof(uint32_t)),
                    .first_through = unit.first_through,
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
    return bottom_.after(earlier == nullptr ? std::nullopt : std::optional{earlier->words() - costs.words()})
        .fill(cells_[unit.cells.first], arena);
  }

  kernels::Costs join_children(const Unit& unit, Arena& arena) const {
    const Cell& cell = cells_[unit.cells.first];
    const CellTable table{cell, arena};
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

enum class Room : uint8_t { kOfSnapshots, kSpare };

auto with_room(Room room, const CellTree& tree, const auto& previous, const auto& make) {
  if (room != Room::kSpare) return tree.heaps->with_room(make);
  return tree.heaps->with_spare_room(previous ? previous->parts().heap : nullptr, make);
}

std::shared_ptr<const RegionCosts> customize_region(std::shared_ptr<const RegionLayout> layout, const auto& source,
                                                    std::shared_ptr<const RegionCosts> previous,
                                                    Room room = Room::kOfSnapshots) {
  const CellTree& tree = layout->tree();
  return with_room(room, tree, previous, [&](const std::shared_ptr<Heap>& heap) {
    const auto parts = std::make_shared<RegionCosts::Parts>(heap, heap->take(tree.own_bytes()));
    if (previous && previous->parts().heap == heap) {
      std::copy_n(previous->words(), layout->segments().size(), words_of(*parts));
      parts->units = previous->parts().units;
    }
    previous = nullptr;
    parts->units.resize(tree.units.size());
    const Customizer bottom{words_of(*parts), layout->segments().first, layout->barriers().get(), source};
    Updater{tree, *parts, bottom}.update(tree.units.front());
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

std::shared_ptr<const TopCosts> customize(std::shared_ptr<const TopLayout> layout, Borders borders,
                                          const std::shared_ptr<const TopCosts>& previous) {
  return customize_top(std::move(layout), std::move(borders), previous, Room::kOfSnapshots);
}

std::shared_ptr<const TopCosts> customize_beside(std::shared_ptr<const TopLayout> layout, Borders borders,
                                                 const std::shared_ptr<const TopCosts>& previous) {
  return customize_top(std::move(layout), std::move(borders), previous, Room::kSpare);
}

}  // namespace kestrel::overlay
