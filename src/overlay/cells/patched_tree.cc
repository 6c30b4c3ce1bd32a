// Barriers change only the turns within leaves. So a tree for other barriers has the same cells and matrices, and needs
// new forks only in the leaves where they differ.
#include <tbb/parallel_for.h>

#include "overlay/cells/cell_tree.h"
#include "overlay/cells/leaf_forks.h"

namespace kestrel::overlay {
namespace {

struct Patch {
  uint32_t cell = 0;
  LeafForks forks;
  size_t first_place = 0;
  size_t first_fork = 0;
};

}  // namespace

std::shared_ptr<const CellTree> CellTree::with_barriers(const map::Map& map,
                                                        const std::shared_ptr<const CellTree>& earlier,
                                                        std::shared_ptr<const map::Barriers> barriers) {
  const std::shared_ptr<const CellTree> base = earlier->base ? earlier->base : earlier;
  auto tree = std::make_shared<CellTree>(CellTree{.cells = allocate_pages<Cell>(base->cell_count),
                                                  .cell_count = base->cell_count,
                                                  .units = base->units,
                                                  .snapshot_bytes = base->snapshot_bytes,
                                                  .heaps = base->heaps,
                                                  .barriers = std::move(barriers),
                                                  .base = base});
  std::uninitialized_copy_n(base->cells.get(), base->cell_count, tree->cells.get());
  tree->hash_barriers();

  std::vector<Patch> patches;
  size_t places = 0, forks = 0;
  for (const Leaf& leaf : base->leaves) {
    Cell& cell = tree->cells[leaf.cell];
    if (TurnChanges{tree->barriers.get(), cell.segments} == TurnChanges{nullptr, cell.segments}) continue;
    const std::span entries = base->leaf_entries.subspan(leaf.first_entry, cell.boundary[kEntries]);
    const LeafForks own{map, tree->barriers.get(), leaf.junctions, entries};
    own.count_into(cell);
    patches.push_back({leaf.cell, own, places, forks});
    places += cell.boundary[kExits] + cell.swept_forks;
    forks += cell.fork_count;
  }

  // Kernels read whole vectors, so the places end in spare room.
  HugeVector<uint16_t> new_places(places + kLineWords);
  HugeVector<Fork> new_forks(forks + kLineWords);
  tree->bytes = base->bytes + tree->cell_count * sizeof(Cell) + places * sizeof(uint16_t) + forks * sizeof(Fork);
  tbb::parallel_for(size_t{0}, patches.size(), [&](size_t index) {
    const Patch& patch = patches[index];
    Cell& cell = tree->cells[patch.cell];
    uint16_t* const own_places = new_places.data() + patch.first_place;
    Fork* const own_forks = new_forks.data() + patch.first_fork;
    patch.forks.write(own_forks, std::ranges::copy(cell.exit_vertices(), own_places).out);
    cell.places = own_places;
    cell.forks = own_forks;
  });
  tree->places = map::SharedArray{std::move(new_places)};
  tree->forks = map::SharedArray{std::move(new_forks)};
  return tree;
}

}  // namespace kestrel::overlay
