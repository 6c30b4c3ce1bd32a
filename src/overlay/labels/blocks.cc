#include "overlay/labels/blocks.h"

#include <vector>

#include "overlay/labels.h"

namespace kestrel::overlay {
namespace {

// Real cities need about 20, generated metros 80, and an unbroken grid 700, where labels gain nothing.
constexpr size_t kMostBytesASegment = 200;
constexpr size_t kLineBytesASegment = 3;
// Every search goes through the arrays of Blocks, so all but the smallest are rounded up to get huge pages.
constexpr size_t kHugePageBytes = 2 << 20;
constexpr size_t kLeastLineBytes = 1 << 16;

class BlockLister {
 public:
  BlockLister(const CellTree& tree, uint32_t block_segments) : root_(tree.root()), block_segments_(block_segments) {
    const uint32_t border_hubs = kFirstBorderHub + std::ranges::max(root_.boundary);
    fits = border_hubs <= UINT16_MAX;
    exits = add(root_, {.hubs = {.leaving = static_cast<uint16_t>(border_hubs)}}, 0)[kExits];
  }

  std::vector<Block> blocks;
  std::vector<BlockLeaf> leaves;
  std::vector<BlockLink> links;
  std::vector<BlockLink> exits;
  size_t label_bytes = 0;
  bool fits = true;

 private:
  using Boundaries = std::array<std::vector<BlockLink>, 2>;

  // Returns which block has each exit and entry of the cell, and where.
  Boundaries add(const Cell& cell, Block block, int depth) {
    block.above[depth] = block.hubs;
    if (cell.kind != Cell::kInner || cell.segments.size() <= block_segments_ || depth == Block::kMostDepth) {
      return add_block(cell, block);
    }
    fits &= block.hubs.leaving + block.hubs.entering + cell.cut_size() <= UINT16_MAX;
    Boundaries own, on_cut{std::vector<BlockLink>(cell.cut_size()), std::vector<BlockLink>(cell.cut_size())};
    for (const Side side : kSides) {
      Block below = block;
      below.path |= uint32_t{side} << (31 - depth);
      below.hubs.leaving += cell.leaving[side];
      below.hubs.entering += cell.leaving[opposite(side)];
      const Boundaries child = add(cell.child(side), below, depth + 1);
      for (const Boundary by : {kExits, kEntries}) {
        const Run cut = cell.cut(by, side);
        const uint16_t* const places = cell.child_places(by, side);
        for (uint32_t i = 0; i < cut.size; ++i) on_cut[by][cut.first + i] = child[by][places[i]];
        for (uint32_t i = 0; i < cell.passed(by, side).size; ++i) own[by].push_back(child[by][places[cut.size + i]]);
      }
    }
    for (uint32_t i = 0; i < cell.cut_size(); ++i) {
      const BlockLink exit = on_cut[kExits][i], entry = on_cut[kEntries][i];
      links[blocks[exit.block].first_link + exit.place] = entry;
      links[blocks[entry.block].first_link + blocks[entry.block].boundary[kExits] + entry.place] = exit;
    }
    return own;
  }

  Boundaries add_block(const Cell& cell, Block block) {
    const uint32_t index = blocks.size();
    block.cell = &cell;
    block.boundary = cell.boundary;
    block.first_link = links.size();
    block.first_leaf = leaves.size();
    block.first_byte = label_bytes;
    links.resize(links.size() + cell.boundary[kExits] + cell.boundary[kEntries]);
    label_bytes += block.end_byte() - block.first_byte;
    add_leaves(
        cell,
        {.block = index, .block_cell = static_cast<uint32_t>(&cell - &root_), .block_exits = cell.boundary[kExits]}, 0);
    label_bytes = Block::lines(label_bytes);
    blocks.push_back(block);

    Boundaries own;
    for (const Boundary by : {kExits, kEntries}) {
      for (uint32_t place = 0; place < cell.boundary[by]; ++place) own[by].push_back({index, place});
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
      leaf.first_word = cell.first_word;
      leaf.table = label_bytes;
      leaf.exits = cell.boundary[kExits];
      leaves.push_back(leaf);
      label_bytes += kLabelBytes * leaf.exits * leaf.block_exits;
    }
  }

  const Cell& root_;
  const uint32_t block_segments_;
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

template <typename T>
const T* copy_to(char*& memory, const std::vector<T>& values) {
  T* const first = reinterpret_cast<T*>(std::exchange(memory, memory + bytes_of(values)));
  std::ranges::uninitialized_copy(values, std::span{first, values.size()});
  return first;
}

}  // namespace

Blocks::Blocks(const CellTree& tree, uint32_t block_segments) : cells(&tree.root()), segments(tree.root().segments) {
  const BlockLister lister{tree, block_segments};
  const std::vector<LeafStarts> starts = index_leaves(lister.leaves, segments);
  bytes = bytes_of(lister.blocks) + bytes_of(lister.leaves) + bytes_of(starts) + bytes_of(lister.links);
  if (bytes > kHugePageBytes / 8) bytes = (bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
  memory = allocate_pages<char>(bytes);
  char* next = memory.get();
  blocks = copy_to(next, lister.blocks);
  leaves = copy_to(next, lister.leaves);
  leaf_starts = copy_to(next, starts);
  links = copy_to(next, lister.links);
  exits = lister.exits;
  first_line_byte = lister.label_bytes;
  line_bytes = kLeastLineBytes + kLineBytesASegment * segments.size();
  fits = lister.fits && first_line_byte + line_bytes < UINT32_MAX;
  pool = std::make_shared<PagePool>((first_line_byte + line_bytes) / sizeof(uint32_t) + kLineWords);
}

LabelLayout::LabelLayout(std::shared_ptr<const RegionLayout> layout, uint32_t block_segments)
    : layout_(std::move(layout)), blocks_(std::make_unique<Blocks>(layout_->tree(), block_segments)) {}

LabelLayout::~LabelLayout() = default;

bool LabelLayout::is_worth_labelling() const {
  return blocks_->fits && blocks_->first_line_byte <= kMostBytesASegment * blocks_->segments.size();
}

size_t LabelLayout::bytes() const { return blocks_->bytes; }
size_t LabelLayout::label_bytes() const { return blocks_->pool->bytes(); }

}  // namespace kestrel::overlay
