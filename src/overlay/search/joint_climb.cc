#include "overlay/search/joint_climb.h"

#include "overlay/cells/scratch_times.h"

namespace kestrel::overlay {
namespace {

// For fewer, packing the rows costs more than the product saves.
constexpr size_t kFewMembers = 8;

// out[i][j] = min(out[i][j], member i's time for k + by_cut[k][j]) over the cut segments k.
void multiply_cuts(kernels::Scratch out, Members members, kernels::Costs by_cut, uint32_t columns, Arena& arena) {
  const Arena::Mark mark = arena.mark();
  const uint32_t cut = members.front().step->cell->cut_size();
  const kernels::Scratch times = take_rows(members.size(), cut, arena);
  uint32_t first = cut, end = 0;
  for (size_t i = 0; i < members.size(); ++i) {
    const Run own = members[i].step->cut_part();
    std::copy_n(members[i].step->inner + own.first, own.size, times[i] + own.first);
    first = std::min(first, own.first);
    end = std::max(end, own.end());
  }
  kernels::multiply(out, times.from(0, first), by_cut.from(first), kernels::Shape(members.size(), columns),
                    end - first);
  arena.rewind(mark);
}

void extend_jointly(Members members, Arena& arena) {
  const Arena::Mark mark = arena.mark();
  const CellCosts cell = members.front().step->cell;
  const Boundary by = members.front().step->by;
  const uint32_t boundary = cell->boundary[by];
  const kernels::Scratch by_cut = take_blank_rows(cell->cut_size(), boundary, arena);
  const std::span rows{arena.take<const uint32_t*>(boundary), boundary};
  for (const Side side : kSides) {
    const Run cut = cell->cut(by, side);
    for (uint32_t place = 0; place < boundary; ++place) rows[place] = cell.with_boundary(by, side)[place];
    kernels::transpose(by_cut.from(cut.first), rows, cut.size);
  }
  const kernels::Scratch out = take_blank_rows(kBatchMembers, boundary, arena);
  for (size_t first = 0; first < members.size(); first += kBatchMembers) {
    const Members batch = batch_from(members, first);
    for (size_t i = 0; i < batch.size(); ++i) std::copy_n(batch[i].step->boundary, boundary, out[i]);
    multiply_cuts(out, batch, by_cut, boundary, arena);
    for (size_t i = 0; i < batch.size(); ++i) std::copy_n(out[i], boundary, batch[i].step->boundary);
  }
  arena.rewind(mark);
}

void prefetch_children(const Step& step) {
  for (const Step* child : step.children) {
    if (child != nullptr) prefetch_exactly(child->boundary, child->cell->boundary[step.by] * sizeof(uint32_t));
  }
}

}  // namespace

void take_steps(Members members, Arena& arena) {
  const bool jointly = members.size() > kFewMembers && members.front().step->cell->is_large;
  for (size_t i = 0; i < members.size(); ++i) {
    if (i + 1 < members.size()) prefetch_children(*members[i + 1].step);
    members[i].step->gather(arena);
    if (!jointly) members[i].step->extend(kNoLimit);
  }
  if (jointly) extend_jointly(members, arena);
}

void close_cuts(kernels::Scratch out, Members sources, Run part, Arena& arena) {
  multiply_cuts(out, sources, sources.front().step->cell.cut_to_cut().from(0, part.first), part.size, arena);
}

}  // namespace kestrel::overlay
