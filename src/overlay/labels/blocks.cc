#include "overlay/labels/blocks.h"

#include <vector>

#include "overlay/labels.h"
#include "overlay/labels/block_lengths.h"
#include "overlay/search/crossing.h"

namespace kestrel::overlay {
namespace {

// Real cities need about 20, generated metros 80, and a continent's regions with 300 entries up to 145. An unbroken
// grid needs 700, and there labels gain nothing.
constexpr size_t kMostBytesASegment = 300;
constexpr size_t kLineBytesASegment = 3;
constexpr size_t kLeastLineBytes = 1 << 16;

// The segment, and its place among its leaf's exits.
std::pair<SegmentId, uint16_t> exit_segment(const Cell& cell, uint16_t place) {
  if (cell.kind != Cell::kInner) return {cell.segments[cell.exit_vertices()[place]], place};
  const ChildPlace below = in_child(cell, kExits, cell.cut_size() + place);
  return exit_segment(cell.child(below.side), *below.place);
}

class BlockLister {
 public:
  BlockLister(const CellTree& tree, BlockPlan& plan) : root_(tree.root()), units_(tree.units.data()), plan_(plan) {}

  void list() {
    const uint32_t border_hubs = kFirstBorderHub + std::ranges::max(root_.boundary);
    plan_.fits = border_hubs <= UINT16_MAX;
    plan_.exits = add(*units_, {.hubs = {.leaving = static_cast<uint16_t>(border_hubs)}}, 0)[kExits];
  }

 private:
  using Boundaries = std::array<std::vector<BlockLink>, 2>;

  // Returns which block has each exit and entry of the cell, and where.
  Boundaries add(const Unit& unit, Block block, int depth) {
    const Cell& cell = (&root_)[unit.cells.first];
    block.above[depth] = block.hubs;
    if (!unit.has_units() || cell.segments.size() <= plan_.block_segments || depth == Block::kMostDepth) {
      return add_block(unit, block);
    }
    plan_.fits &= block.hubs.leaving + block.hubs.entering + cell.cut_size() <= UINT16_MAX;
    Boundaries own, on_cut{std::vector<BlockLink>(cell.cut_size()), std::vector<BlockLink>(cell.cut_size())};
    for (const Side side : kSides) {
      Block below = block;
      below.path |= uint32_t{side} << (31 - depth);
      below.hubs.leaving += cell.leaving[side];
      below.hubs.entering += cell.leaving[opposite(side)];
      const Boundaries child = add(unit.child(side), below, depth + 1);
      for (const Boundary by : {kExits, kEntries}) {
        const Run cut = cell.cut(by, side);
        const uint16_t* const places = cell.child_places(by, side);
        for (uint32_t i = 0; i < cut.size; ++i) on_cut[by][cut.first + i] = child[by][places[i]];
        for (uint32_t i = 0; i < cell.passed(by, side).size; ++i) own[by].push_back(child[by][places[cut.size + i]]);
      }
    }
    for (uint32_t i = 0; i < cell.cut_size(); ++i) {
      BlockLink exit = on_cut[kExits][i], entry = on_cut[kEntries][i];
      const Block &from = plan_.blocks[exit.block], &to = plan_.blocks[entry.block];
      std::tie(exit.segment, exit.leaf_exit) = exit_segment(*from.cell, exit.place);
      entry.segment = exit.segment;
      plan_.links[from.first_link + exit.place] = entry;
      plan_.links[to.first_link + to.boundary[kExits] + entry.place] = exit;
    }
    return own;
  }

  Boundaries add_block(const Unit& unit, Block block) {
    const Cell& cell = (&root_)[unit.cells.first];
    const uint32_t index = plan_.blocks.size(), first_leaf = plan_.leaves.size();
    block.cell = &cell;
    block.boundary = cell.boundary;
    block.first_link = plan_.links.size();
    plan_.blocks.push_back(block);
    plan_.links.resize(plan_.links.size() + cell.boundary[kExits] + cell.boundary[kEntries]);
    inside_bytes_ = block.tables();
    add_leaves(
        cell,
        {.block = index, .block_cell = static_cast<uint32_t>(&cell - &root_), .block_exits = cell.boundary[kExits]}, 0);
    const Unit* last = &unit;
    while (last->has_units()) last = &last->child(kRight);
    const std::optional<LengthsShape> lengths =
        shape_of_lengths(root_, cell, Block::lines(inside_bytes_), plan_.leaf_parts);
    plan_.insides.push_back({{static_cast<uint32_t>(&unit - units_), static_cast<uint32_t>(last - &unit + 1)},
                             {first_leaf, static_cast<uint32_t>(plan_.leaves.size() - first_leaf)},
                             static_cast<uint32_t>(inside_bytes_),
                             plan_.with_lengths && lengths ? *lengths : LengthsShape{},
                             gates_});
    gates_ += plan_.insides.back().lengths.gates;
    plan_.length_bytes += lengths ? Block::lines(lengths->bytes()) : 0;
    size_t most_bytes = block.columns();
    for (const Boundary by : {kExits, kEntries})
      most_bytes += Block::lines(block.hub_count(by) * block.column_bytes(by));
    plan_.fits &= most_bytes <= kFar && inside_bytes_ <= UINT32_MAX && lengths;
    plan_.most_label_bytes += Heap::room_for(most_bytes) + Heap::room_for(inside_bytes_);

    Boundaries own;
    for (const Boundary by : {kExits, kEntries}) {
      for (uint16_t place = 0; place < cell.boundary[by]; ++place) own[by].push_back({index, place});
    }
    return own;
  }

  void add_leaves(const Cell& cell, BlockLeaf leaf, size_t depth) {
    if (cell.kind == Cell::kInner) {
      for (const Side side : kSides) {
        if (depth < leaf.steps.size()) leaf.steps[depth] = std::min<size_t>(&cell.child(side) - &cell, UINT8_MAX);
        add_leaves(cell.child(side), leaf, depth + 1);
      }
    } else if (!cell.segments.empty()) {
      leaf.first_segment = cell.segments.first;
      leaf.table = inside_bytes_ / sizeof(uint32_t);
      leaf.exits = cell.boundary[kExits];
      plan_.leaves.push_back(leaf);
      inside_bytes_ += (kLabelBytes * leaf.exits * leaf.block_exits + 3) / sizeof(uint32_t) * sizeof(uint32_t);
    }
  }

  const Cell& root_;
  const Unit* units_;
  BlockPlan& plan_;
  // This counts the bytes inside the block that is being added.
  size_t inside_bytes_ = 0;
  uint32_t gates_ = 0;
};

std::vector<Blocks::LeafStarts> index_leaves(const std::vector<BlockLeaf>& leaves, IdRange<SegmentId> segments) {
  std::vector<Blocks::LeafStarts> starts(segments.size() / 32 + 1);
  for (uint32_t leaf = 0; leaf < leaves.size(); ++leaf) {
    const uint32_t first = segments.index_of(leaves[leaf].first_segment);
    const uint32_t end = leaf + 1 < leaves.size() ? segments.index_of(leaves[leaf + 1].first_segment) : segments.size();
    if (first % 32 != 0) starts[first / 32].starts |= 1U << first % 32;
    for (uint32_t word = (first + 31) / 32; word * 32 < end; ++word) starts[word].first_leaf = leaf;
  }
  return starts;
}

template <typename T>
size_t bytes_of(const std::vector<T>& values) {
  return Block::lines(values.size() * sizeof(T));
}

}  // namespace

BlockPlan::BlockPlan(const CellTree& tree, uint32_t block_segments, bool with_lengths)
    : block_segments(block_segments), with_lengths(with_lengths) {
  BlockLister{tree, *this}.list();
  leaves.shrink_to_fit();
  leaf_starts = index_leaves(leaves, tree.root().segments);
  leaf_exits.outside = leaves.size();
  for (const BlockLeaf& leaf : leaves)
    leaf_exits.exit_bits = std::max<uint32_t>(leaf_exits.exit_bits, std::bit_width(leaf.exits));
  fits &= leaves.size() << leaf_exits.exit_bits <= UINT32_MAX;
  length_bytes += bytes_of(leaf_parts) + kCacheLine;
  if (!with_lengths) leaf_parts.clear();
  leaf_parts.shrink_to_fit();
  bytes = bytes_of(blocks) + bytes_of(leaves) + bytes_of(leaf_starts) + bytes_of(links);
  line_bytes = kLeastLineBytes + kLineBytesASegment * tree.root().segments.size();
  const size_t snapshot_bytes =
      Heap::room_for(bytes + line_bytes) + most_label_bytes + (with_lengths ? length_bytes : 0);
  fits &= snapshot_bytes <= Heap::kMostBytes;
  if (with_lengths && fits) gates = join_gates(*this);
  heaps = std::make_unique<HeapSource>(snapshot_bytes, Heap::Kind::kLabels);
}

LabelLayout::LabelLayout(std::shared_ptr<const RegionLayout> layout, uint32_t block_segments, bool with_lengths)
    : layout_(std::move(layout)), plan_(std::make_unique<BlockPlan>(layout_->tree(), block_segments, with_lengths)) {}

LabelLayout::~LabelLayout() = default;

bool LabelLayout::is_worth_labelling() const {
  return plan_->fits && plan_->most_label_bytes <= kMostBytesASegment * layout_->segments().size();
}

bool LabelLayout::has_lengths() const { return plan_->with_lengths; }
size_t LabelLayout::bytes() const { return plan_->bytes + bytes_of(plan_->gates); }
size_t LabelLayout::most_label_bytes() const { return plan_->bytes + plan_->line_bytes + plan_->most_label_bytes; }
size_t LabelLayout::length_bytes() const { return plan_->length_bytes; }

}  // namespace kestrel::overlay
