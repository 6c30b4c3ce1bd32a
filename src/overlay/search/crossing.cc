#include "overlay/search/crossing.h"

#include "overlay/cells/kernels.h"

namespace kestrel::overlay {

Reach reach_of_child(const Step& step, uint32_t vertex) {
  const ChildPlace below = in_child(*step.cell.cell, step.by, vertex);
  return {step.children[below.side], *below.place};
}

ReachParts split(Reach reach) {
  const Step& step = *reach.step;
  const uint32_t vertex = step.cell->cut_size() + reach.place;
  for (const Side side : kSides) {
    if (step.children[side] == nullptr) continue;
    const Run cut = step.cell->cut(step.by, side);
    const uint32_t* const across = step.cell.with_boundary(step.by, side)[reach.place];
    const uint32_t found = kernels::find_sum(step.inner + cut.first, across, cut.size, reach.time());
    if (found == cut.size) continue;
    const uint32_t i = cut.first + found;
    return {reach_of_child(step, i), step.by == kExits ? Crossing{step.cell, i, vertex, across[found]}
                                                       : Crossing{step.cell, vertex, i, across[found]}};
  }
  return {reach_of_child(step, vertex)};
}

std::pair<map::Position, Crossing> leave_source(Reach reach) {
  const CellCosts leaf = reach.step->cell;
  const auto crossing_from = [&](map::Position source) {
    const uint32_t vertex = leaf->segments.index_of(source.segment);
    return Crossing{leaf, vertex, reach.place, leaf.to_exits()[vertex][reach.place]};
  };
  const auto source = std::ranges::find_if(reach.step->positions, [&](map::Position position) {
    return time_to_head(leaf, position) + crossing_from(position).time == reach.time();
  });
  KESTREL_CHECK(source != reach.step->positions.end());
  return {*source, crossing_from(*source)};
}

Summit summit_at(const Step& source, const Step& target, uint32_t cut_place, uint32_t time_to_there) {
  const auto across = [&](uint32_t from) { return source.cell.cut_to_cut()[from][cut_place]; };
  const Run cut = source.cut_part();
  uint32_t first = cut.first;
  while (source.inner[first] > time_to_there || source.inner[first] + across(first) != time_to_there) {
    KESTREL_CHECK(++first < cut.end());
  }
  return {
      reach_of_child(source, first), {source.cell, first, cut_place, across(first)}, reach_of_child(target, cut_place)};
}

}  // namespace kestrel::overlay
