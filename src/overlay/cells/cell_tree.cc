#include "overlay/cells/cell_tree.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <algorithm>
#include <limits>
#include <unordered_map>
#include <vector>

#include "base/error.h"
#include "base/hash.h"
#include "overlay/cells/leaf_forks.h"
#include "overlay/layout.h"

namespace kestrel::overlay {
namespace {

// A smaller matrix is read whole sooner than its margins and then a part of it.
constexpr size_t kLargeWords = 1024;
// Likewise for floors, which keep its rows from being loaded before the climb gets there.
constexpr size_t kFloorWords = 2048;

// A segment on a boundary.
struct Link {
  bool operator<(const Link& other) const { return std::pair{head, id} < std::pair{other.head, other.id}; }

  SegmentId id;
  JunctionId tail;
  JunctionId head;
};

using Boundaries = std::array<std::vector<Link>, 2>;

Link link_of(const map::Map& map, SegmentId id) { return {id, map.segment(id).tail, map.segment(id).head}; }

// The ids are a region's entries or exits.
std::vector<Link> links_of(const map::Map& map, std::span<const SegmentId> ids) {
  std::vector<Link> links;
  links.reserve(ids.size());
  for (const SegmentId id : ids) links.push_back({id, map.crossing(id).tail, map.crossing(id).head});
  return links;
}

// A layout holds no pointers, so each of its cells has one of these.
struct CellStart {
  uint32_t place = 0;
  uint32_t fork = 0;
};

static_assert(std::has_unique_object_representations_v<Cell> && std::has_unique_object_representations_v<Unit>);

size_t room_of_snapshot(size_t own_bytes, std::span<const Unit> units) {
  size_t bytes = Heap::room_for(own_bytes);
  for (const Unit& unit : units) bytes += Heap::room_for(unit.words * sizeof(uint32_t));
  return bytes;
}

// Builds a tree's layout bottom-up: each cell's boundaries follow from its children's.
class TreeBuilder {
 public:
  TreeBuilder(const map::Map& map, RegionId region, uint32_t leaf_segments)
      : map_(map), region_(region), leaf_segments_(leaf_segments) {}

  map::Layout build() {
    const CellId root = region_.valid() ? map_.region(region_).cell : CellId{0};
    if (region_.valid()) {
      list_leaf_entries(root);
    } else {
      for (const RegionId region : map_.regions()) region_at_[map_.region(region).cell] = region;
    }
    add_unit(root);
    return finish();
  }

 private:
  struct Draft {
    Cell cell;
    IdRange<JunctionId> junctions;
    size_t first_place = 0;
    size_t first_fork = 0;
    Run entries;
  };

  // `junctions` are those of the cell that needs so many.
  template <typename T>
  T checked(size_t count, std::string_view what, IdRange<JunctionId> junctions) const {
    constexpr size_t kMost = std::numeric_limits<T>::max();
    if (count <= kMost) return static_cast<T>(count);
    const auto roads_at = [&](JunctionId id) { return map_.leaving(id).size(); };
    JunctionId busiest = junctions.first;
    for (const JunctionId id : junctions) busiest = roads_at(id) > roads_at(busiest) ? id : busiest;
    const Coordinate place = map_.junction(busiest);
    fail(Code::kOutOfRange,
         "this map cannot be served: it needs {} {} near {:.5f},{:.5f}, and the limit is {}; mend the roads there, or "
         "build it with a lower --region-segments",
         count, what, place.lon(), place.lat(), kMost);
  }

  bool is_leaf(const map::Cell& cell) const {
    return region_.valid() && (cell.is_leaf() || map_.leaving(cell.junctions).size() <= leaf_segments_);
  }

  void list_leaf_entries(CellId root) {
    leaf_entries_ = links_of(map_, map_.entries(region_));
    list_exits_into_region(root);
    tbb::parallel_sort(leaf_entries_);
    for (const Link& link : leaf_entries_) leaf_entry_ids_.push_back(link.id);
  }

  void list_exits_into_region(CellId id) {
    const map::Cell& cell = map_.cell(id);
    if (!is_leaf(cell)) {
      list_exits_into_region(cell.left);
      list_exits_into_region(cell.right);
      return;
    }
    for (const Link& link : leaf_exits(cell.junctions)) {
      if (map_.region(region_).junctions.contains(link.head)) leaf_entries_.push_back(link);
    }
  }

  std::vector<Link> leaf_exits(IdRange<JunctionId> junctions) const {
    std::vector<Link> exits;
    exits.reserve(junctions.size());
    for (const SegmentId id : map_.leaving(junctions)) {
      if (!junctions.contains(map_.segment(id).head)) exits.push_back(link_of(map_, id));
    }
    return exits;
  }

  Boundaries add_unit(CellId id) {
    const size_t index = units_.size();
    units_.push_back({.cells = {static_cast<uint32_t>(drafts_.size())}});
    const size_t parents_words = std::exchange(words_, 0);
    Boundaries boundaries = add(id);
    Unit& unit = units_[index];
    unit.cells.size = unit.has_units() ? 1 : drafts_.size() - unit.cells.first;
    unit.first_through = words_;
    unit.words = checked<int32_t>(words_ + boundaries[kEntries].size() * boundaries[kExits].size(), "times in one cell",
                                  map_.cell(id).junctions);
    words_ = parents_words;
    return boundaries;
  }

  Boundaries add(CellId id) {
    const map::Cell& source = map_.cell(id);
    const size_t index = drafts_.size();
    drafts_.push_back(
        {.cell = {.segments = map_.leaving(source.junctions), .region = region_}, .junctions = source.junctions});

    const auto region = region_at_.find(id);
    Boundaries boundaries = region != region_at_.end() ? add_region(drafts_[index].cell, region->second)
                            : is_leaf(source)          ? add_leaf(drafts_[index])
                                                       : add_inner(index, source);
    Cell& cell = drafts_[index].cell;
    for (const Boundary by : {kExits, kEntries})
      cell.boundary[by] = checked<uint16_t>(boundaries[by].size(), "roads around one cell", source.junctions);
    cell.is_large = size_t{cell.cut_size()} * cell.boundary[kExits] >= kLargeWords;
    cell.has_floors = size_t{cell.cut_size()} * cell.boundary[kExits] >= kFloorWords;
    cell.first_word = checked<int32_t>(words_, "times in one cell", source.junctions);
    words_ += matrix_words(cell);
    return boundaries;
  }

  Boundaries add_region(Cell& cell, RegionId region) const {
    cell.kind = Cell::kRegion;
    cell.region = region;
    return {links_of(map_, map_.exits(region)), links_of(map_, ordered_entries(map_, region))};
  }

  Boundaries add_leaf(Draft& draft) {
    Cell& cell = draft.cell;
    Boundaries boundaries{leaf_exits(draft.junctions)};
    draft.entries.first = next_entry_;
    while (next_entry_ < leaf_entries_.size() && draft.junctions.contains(leaf_entries_[next_entry_].head)) {
      boundaries[kEntries].push_back(leaf_entries_[next_entry_++]);
    }
    draft.entries.size = boundaries[kEntries].size();

    cell.kind = Cell::kLeaf;
    cell.first_weight = map_.region(region_).segments.index_of(cell.segments.first);
    const LeafForks::Counts counts = forks_of(draft).count();
    cell.fork_count = checked<uint16_t>(counts.forks, "groups of turns at a few junctions", draft.junctions);
    cell.swept_forks = counts.swept;
    draft.first_fork = std::exchange(fork_count_, fork_count_ + counts.forks);
    draft.first_place = places_.size();
    for (const Link& exit : boundaries[kExits]) places_.push_back(cell.segments.index_of(exit.id));
    places_.resize(places_.size() + counts.swept);
    return boundaries;
  }

  Boundaries add_inner(size_t index, const map::Cell& source) {
    const bool has_units = !region_.valid() || drafts_[index].cell.segments.size() > Unit::kMostLeaves * leaf_segments_;
    const size_t unit = units_.size() - 1;
    const Boundaries left = has_units ? add_unit(source.left) : add(source.left);
    if (has_units) units_[unit].right_child = units_.size() - unit;
    drafts_[index].cell.right_child = drafts_.size() - index;
    const Boundaries right = has_units ? add_unit(source.right) : add(source.right);

    drafts_[index].first_place = places_.size();
    Cell& cell = drafts_[index].cell;
    cell.child_split = map_.leaving(map_.cell(source.right).junctions).first;
    Boundaries own;
    for (const Boundary by : {kExits, kEntries}) {
      own[by].reserve(left[by].size() + right[by].size());
      const uint16_t left_cut = place_child(left[by], source.junctions, own[by]);
      cell.passed_by_left[by] = own[by].size();
      const uint16_t right_cut = place_child(right[by], source.junctions, own[by]);
      if (by == kExits) cell.leaving = {left_cut, right_cut};
    }
    return own;
  }

  // Lists the places of a child's boundary, cut first, and appends what it passes up. Returns the size of its cut part.
  uint16_t place_child(const std::vector<Link>& links, IdRange<JunctionId> parent, std::vector<Link>& passed) {
    const auto is_cut = [parent](const Link& link) { return parent.contains(link.tail) && parent.contains(link.head); };
    const size_t first = places_.size();
    for (size_t i = 0; i < links.size(); ++i) {
      if (is_cut(links[i])) places_.push_back(i);
    }
    std::sort(places_.begin() + first, places_.end(),
              [&](uint16_t a, uint16_t b) { return links[a].id < links[b].id; });
    const size_t cut = places_.size() - first;
    for (size_t i = 0; i < links.size(); ++i) {
      if (is_cut(links[i])) continue;
      places_.push_back(i);
      passed.push_back(links[i]);
    }
    return cut;
  }

  LeafForks forks_of(const Draft& leaf) const {
    return {map_, nullptr, leaf.junctions, std::span{leaf_entry_ids_}.subspan(leaf.entries.first, leaf.entries.size)};
  }

  map::Layout finish() {
    const size_t weights = region_.valid() ? whole_lines(drafts_.front().cell.segments.size()) : 0;
    checked<int32_t>(
        room_of_snapshot(weights * sizeof(uint32_t) + drafts_.size() * sizeof(Cell), units_) / sizeof(uint32_t),
        "times in one region", drafts_.front().junctions);
    // Kernels read whole vectors, so places and forks end in spare room.
    HugeVector<uint16_t> places(places_.size() + kLineWords);
    HugeVector<Fork> forks(fork_count_ + kLineWords);
    std::ranges::copy(places_, places.begin());
    tbb::parallel_for(size_t{0}, drafts_.size(), [&](size_t index) {
      const Draft& draft = drafts_[index];
      if (draft.cell.kind != Cell::kLeaf) return;
      forks_of(draft).write(&forks[draft.first_fork], &places[draft.first_place + draft.cell.boundary[kExits]]);
    });
    HugeVector<Cell> cells;
    std::vector<CellStart> starts;
    std::vector<CellTree::Leaf> leaves;
    cells.reserve(drafts_.size());
    leaves.reserve(drafts_.size() / 2 + 1);
    for (const Draft& draft : drafts_) {
      if (draft.cell.kind == Cell::kLeaf)
        leaves.push_back({static_cast<uint32_t>(cells.size()), draft.junctions, draft.entries.first});
      cells.push_back(draft.cell);
      starts.push_back({static_cast<uint32_t>(draft.first_place), static_cast<uint32_t>(draft.first_fork)});
    }
    leaf_entry_ids_.shrink_to_fit();
    return map::make_layout(std::move(cells), std::move(starts), std::move(units_), std::move(places), std::move(forks),
                            std::move(leaves), std::move(leaf_entry_ids_));
  }

  const map::Map& map_;
  RegionId region_;
  uint32_t leaf_segments_;
  std::unordered_map<CellId, RegionId> region_at_;
  // The entries of all leaves, leaf by leaf.
  std::vector<Link> leaf_entries_;
  std::vector<SegmentId> leaf_entry_ids_;
  uint32_t next_entry_ = 0;
  std::vector<Draft> drafts_;
  std::vector<Unit> units_;
  std::vector<uint16_t> places_;
  size_t fork_count_ = 0;
  // This counts the words of the unit that is being added.
  size_t words_ = 0;
};

// Only the cells and units are copied, which are an eighth of the bytes.
std::shared_ptr<const CellTree> tree_from(const map::Layout& layout) {
  const auto tree = std::make_shared<CellTree>();
  map::SharedArray<Cell> cells;
  map::SharedArray<CellStart> starts;
  map::SharedArray<Unit> units;
  map::unpack_layout(layout, cells, starts, units, tree->places, tree->forks, tree->leaves, tree->leaf_entries);
  tree->cells = allocate_pages<Cell>(cells.size());
  tree->cell_count = cells.size();
  for (size_t index = 0; index < cells.size(); ++index) {
    Cell& cell = *std::construct_at(&tree->cells[index], cells[index]);
    cell.places = tree->places.data() + starts[index].place;
    cell.forks = tree->forks.data() + starts[index].fork;
  }
  tree->units.assign(units.begin(), units.end());
  tree->bytes = cells.size_bytes() + tree->places.size_bytes() + tree->forks.size_bytes() + tree->leaves.size_bytes() +
                tree->leaf_entries.size_bytes();
  tree->snapshot_bytes = room_of_snapshot(tree->own_bytes(), units);
  tree->heaps = std::make_shared<HeapSource>(tree->snapshot_bytes);
  if (!tree->leaves.empty()) tree->hash_barriers();
  return tree;
}

map::Layout lay_out_cells(const map::Map& map, RegionId region) {
  return TreeBuilder{map, region, RegionLayout::kLeafSegments}.build();
}

}  // namespace

constinit const map::LayoutRecipe kCellsRecipe{map::LayoutKind::kCells, 1, lay_out_cells};

std::shared_ptr<const CellTree> CellTree::of_region(const map::Map& map, RegionId region,
                                                    std::shared_ptr<const map::Barriers> barriers,
                                                    uint32_t leaf_segments) {
  std::shared_ptr<const CellTree> open =
      tree_from(leaf_segments == RegionLayout::kLeafSegments ? kCellsRecipe.of(map, region)
                                                             : TreeBuilder{map, region, leaf_segments}.build());
  return barriers ? with_barriers(map, open, std::move(barriers)) : open;
}

std::shared_ptr<const CellTree> CellTree::above_regions(const map::Map& map) {
  return tree_from(TreeBuilder{map, RegionId{}, 0}.build());
}

// A closed segment is stuck, and its weight differs by whether its region has barriers at all.
void CellTree::hash_barriers() {
  const auto hash_of = [](auto values) {
    return hash64({reinterpret_cast<const char*>(values.data()), values.size_bytes()});
  };
  for (Unit& unit : units) {
    if (unit.has_units()) continue;
    const IdRange<SegmentId> own = cells[unit.cells.first].segments;
    const auto stuck_from = [&](SegmentId id) {
      return std::ranges::lower_bound(barriers->stuck, id, {}, &map::Barriers::Stuck::segment);
    };
    const bool has_stuck = barriers && stuck_from(own.first) != stuck_from(own.last);
    const TurnChanges changes{barriers.get(), own};
    const std::array<uint64_t, 3> parts{hash_of(changes.banned), hash_of(changes.added), has_stuck ? 1U : 0U};
    unit.barriers = hash_of(std::span{parts});
  }
}

std::vector<SegmentId> ordered_entries(const map::Map& map, RegionId region) {
  std::vector<Link> links = links_of(map, map.entries(region));
  std::sort(links.begin(), links.end());
  std::vector<SegmentId> entries(links.size());
  std::ranges::transform(links, entries.begin(), &Link::id);
  return entries;
}

}  // namespace kestrel::overlay
