// The paths that stay in a target's block. From the block down, the times from a cell's exits to the target give those
// from its children's. Highway includes this file once for each vector width.
#if defined(KESTREL_BLOCK_DESCENT_H) == defined(HWY_TARGET_TOGGLE)
#ifdef KESTREL_BLOCK_DESCENT_H
#undef KESTREL_BLOCK_DESCENT_H
#else
#define KESTREL_BLOCK_DESCENT_H
#endif

#include "overlay/labels/label_fan.h"
#include "overlay/labels/label_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

// Works on what a fan keeps of the descent.
class BlockDescent {
 public:
  using Visit = LabelFan::Visit;

  explicit BlockDescent(LabelFan& fan) : fan_(fan), words_(fan.labels->words()), arena_(fan.arena) {}

  // Lists the cells that hold the feet, and queues the lines that run() reads. The climb must have been planned.
  [[gnu::flatten, gnu::noinline]] void plan(const Step& target, std::span<const LabelFan::Foot> feet) {
    const Cell& block = *target.cell.cell;
    const size_t slots = std::bit_ceil(block.segments.size());
    Visit** const leaves = arena_.take<Visit*>(slots);
    fan_.descent = {arena_.make<Visit>(&block, &target), feet, {leaves, slots}};
    fan_.descent.root->times = take_times(block.boundary[kExits], arena_);
    if (feet.empty()) return;

    const std::span segments{arena_.take<uint32_t>(feet.size()), whole_lines(feet.size())};
    hn::Store(hn::Set(kTag, feet[0].position.segment.value), kTag, &segments[(feet.size() - 1) / kLanes * kLanes]);
    for (size_t i = 0; i < feet.size(); ++i) segments[i] = feet[i].position.segment.value;
    const auto has_feet = [&, size = feet.size()](uint32_t first, uint32_t end) HWY_ATTR {
      Vector least = hn::Set(kTag, UINT32_MAX);
      for (size_t i = 0; i < size; i += kLanes)
        least = hn::Min(least, hn::Load(kTag, &segments[i]) - hn::Set(kTag, first));
      return !hn::AllFalse(kTag, hn::Lt(least, hn::Set(kTag, end - first)));
    };
    Visit* last = fan_.descent.root;
    for (Visit* visit = last; visit != nullptr; visit = visit->next) {
      const Cell& cell = *visit->cell;
      if (cell.kind != Cell::kInner) {
        slot_of(fan_.labels->blocks().leaf_of(cell.segments.first)) = visit;
        continue;
      }
      const std::array bounds{cell.segments.first.value, cell.child_split.value, cell.segments.last.value};
#pragma GCC unroll 2
      for (const Side side : kSides) {
        if (!has_feet(bounds[side], bounds[side + 1])) continue;
        last = last->next = add_child(*visit, side);
        prefetch(last->cell);
        for_each_range(*last, touch, [this](Bytes some) HWY_ATTR { fan_.lines.add(some); });
      }
    }
  }

  // Once the target has climbed. Lowers the sources' times, and goes on loading the queue.
  [[gnu::flatten, gnu::noinline]] void run(std::span<uint32_t> times) {
    for (Visit* visit = fan_.descent.root->next; visit != nullptr; visit = visit->next) {
      fan_.lines.load<4>();
      hand_down(*visit);
    }
    for (const LabelFan::Foot& foot : fan_.descent.feet) {
      const Visit& leaf = *slot_of(*foot.leaf);
      const Departure from{*fan_.labels, *foot.leaf, foot.position};
      Vector best = hn::Set(kTag, kNoPath);
      for (uint32_t i = 0, exits = foot.leaf->exits; i < exits; i += kLanes)
        best = hn::Min(best, padded(hn::LoadU(kTag, from.row + i) + hn::Load(kTag, leaf.times + i), i, exits));
      uint32_t time = from.to_head + least_lane(best);
      if (leaf.step != nullptr) time = sooner(time, path_in_leaf({&foot.position, 1}, *leaf.step).time);
      times[foot.source] = sooner(times[foot.source], time);
    }
  }

 private:
  // A block's leaves are consecutive, and no more than its segments.
  Visit*& slot_of(const BlockLeaf& leaf) const {
    return fan_.descent.leaves[(&leaf - fan_.labels->blocks().leaves) & (fan_.descent.leaves.size() - 1)];
  }

  HWY_INLINE Visit* add_child(Visit& parent, Side side) {
    const Step* const step = parent.step == nullptr ? nullptr : parent.step->children[side];
    return parent.children[side] = arena_.make<Visit>(&parent.cell->child(side), step, &parent, side);
  }

  // Visits the ranges of memory that hand_down() reads.
  HWY_INLINE void for_each_range(const Visit& child, const auto& use_places, const auto& use_times) const {
    const CellCosts cell{child.parent->cell, words_};
    const Run cut = cell->cut(kExits, child.side);
    use_places(bytes_at(cell->child_places(kExits, child.side), cut.size + cell->passed(kExits, child.side).size));
    if (child.parent->parent != nullptr)
      use_times(bytes_at(cell.with_boundary(kExits, child.side).first, size_t{cut.size} * cell->boundary[kExits]));
    if (child.parent->step != nullptr)
      use_times(bytes_at(cell.cut_to_cut()[cut.first], size_t{cut.size} * cell->cut_size() + kLineWords));
  }

  HWY_INLINE void hand_down(Visit& child) {
    const Visit& parent = *child.parent;
    const CellCosts cell{parent.cell, words_};
    const Run cut = cell->cut(kExits, child.side), passed = cell->passed(kExits, child.side);
    const uint32_t size = cut.size + passed.size, *const above = parent.times;
    // First the cut's times, and then those that are passed down.
    auto* const joined = arena_.take<uint32_t>(size + kLineWords);
    // No path leaves the block.
    const uint32_t rows = parent.parent == nullptr ? 0 : cell->boundary[kExits];
    const Costs to_exits = cell.with_boundary(kExits, child.side);
    for (uint32_t j = 0; j < cut.size; j += kLanes) {
      Vector best = hn::Set(kTag, kNoPath);
      const uint32_t* row = to_exits.first + j;
#pragma GCC unroll 2
      for (uint32_t i = 0; i < rows; ++i, row += to_exits.stride)
        best = hn::Min(best, hn::Set(kTag, above[i]) + hn::LoadU(kTag, row));
      hn::Store(best, kTag, joined + j);
    }
    if (parent.step != nullptr) close_cut(joined, *parent.step, cut, kNoLimit, arena_);
    for (uint32_t j = 0; j < passed.size; j += kLanes)
      hn::StoreU(hn::LoadU(kTag, above + passed.first + j), kTag, joined + cut.size + j);

    auto* const out = arena_.take<uint32_t>(size);
    const uint16_t* const places = cell->child_places(kExits, child.side);
    constexpr uint32_t kAtOnce = 4;
    for (uint32_t i = 0; i < size; i += kAtOnce) {
#pragma GCC unroll 4
      for (uint32_t k = 0; k < kAtOnce; ++k) {
        const uint32_t at = k == 0 ? i : sooner(i + k, size - 1);
        out[places[at]] = joined[at];
      }
    }
    child.times = out;
  }

  LabelFan& fan_;
  const uint32_t* const words_;
  Arena& arena_;
};

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
