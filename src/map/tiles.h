// The spatial index. The world is cut into blocks, found by hash, and each block into tiles, smaller where roads are
// dense. A tile holds a copy of every straight piece of road that touches it, with all that snapping needs to know,
// so a look-up is three dependent loads: the block, the tile's start, and its pieces.
#pragma once

#include <cstdint>
#include <span>

#include "base/geo.h"
#include "base/ids.h"

namespace kestrel::map {

// A square of 2^17 coordinate units: 1,457 m from south to north.
struct Block {
  static constexpr int kBits = 17;
  static constexpr int kMinTileBits = 12;
  static constexpr int kMaxTileBits = 15;
  static constexpr uint32_t kNoKey = 0;

  static constexpr uint32_t key_of(int32_t column, int32_t row) {
    return static_cast<uint32_t>(row + 0x8000) << 16 | static_cast<uint32_t>(column + 0x8000);
  }
  static constexpr uint32_t key_at(Coordinate place) { return key_of(place.x >> kBits, place.y >> kBits); }
  // Where the search for a key starts, in a table whose size is a power of two.
  static constexpr size_t home_slot(uint32_t key, size_t slots) { return uint64_t{key * 0x9e3779b1U} * slots >> 32; }

  constexpr Coordinate south_west() const {
    return {(static_cast<int32_t>(key & 0xffff) - 0x8000) << kBits, (static_cast<int32_t>(key >> 16) - 0x8000)
                                                                        << kBits};
  }

  uint32_t key = kNoKey;
  // Its tiles go by row, then by column.
  uint32_t first_tile : 28 = 0;
  // Each is 2^tile_bits units wide.
  uint32_t tile_bits : 4 = 0;
};

// A tile of n pieces is five rows of n 32-bit words, so that one vector load reads one field of many pieces.
enum PieceRow : uint8_t {
  kStartRow,     // Signed 16-bit units from the tile's centre: east in the low half, north in the high half.
  kEndRow,       // Likewise.
  kForwardRow,   // A way word for the segment that runs from start to end.
  kBackwardRow,  // A way word for the segment that runs from end to start.
  kOffsetsRow,   // Offsets along the forward segment: the start's in the low half, the end's in the high half.
  kPieceRows,
};

// No piece reaches further east or north, so that its ends fit 16 bits from the centre of any tile that it touches.
constexpr int32_t kMaxPieceUnits = 16000;

// One direction of a piece: an original segment, and the reasons not to snap to it.
struct WayWord {
  static constexpr uint32_t kAbsent = 1U << 31;  // The road is one-way, the other way.
  static constexpr uint32_t kIsland = 1U << 30;
  static constexpr uint32_t kTunnel = 1U << 29;
  static constexpr uint32_t kNoStopping = 1U << 28;  // Motorways, their ramps, and ferries.
  static constexpr uint32_t kSegmentMask = (1U << 28) - 1;

  static SegmentId segment(uint32_t word) {
    return (word & kAbsent) != 0 ? SegmentId{} : SegmentId{word & kSegmentMask};
  }
};

struct Tiles {
  // Words after the last tile, so that a whole vector can be loaded from any row.
  static constexpr size_t kPaddingWords = 16;

  // Null if no road touches the block.
  const Block* find(uint32_t key) const {
    for (size_t slot = Block::home_slot(key, blocks.size());; slot = (slot + 1) & (blocks.size() - 1)) {
      if (blocks[slot].key == key) return &blocks[slot];
      if (blocks[slot].key == Block::kNoKey) return nullptr;
    }
  }

  // A hash table with linear probing, at most half full.
  std::span<const Block> blocks;
  // One more than tiles. Tile t starts at words[kPieceRows * first_piece[t]].
  std::span<const uint32_t> first_piece;
  std::span<const uint32_t> words;
};

}  // namespace kestrel::map
