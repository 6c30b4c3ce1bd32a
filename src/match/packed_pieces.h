#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/huge_pages.h"
#include "base/prefetch.h"
#include "map/layouts.h"
#include "match/piece.h"

namespace kestrel::match {

// Pieces in half of the bytes. A start is rounded by up to 9 cm each way, a length by 2 cm and a direction by 0.02
// degrees. The few pieces that do not fit are kept whole.
class PackedPieces {
 public:
  static constexpr size_t kGroupPieces = 64;

  PackedPieces() = default;
  // Numbers them through all runs, each of which is of whole groups.
  static map::Layout pack(std::span<const std::span<const Piece>> runs);
  explicit PackedPieces(const map::Layout& layout) { map::unpack_layout(layout, pieces_, groups_, whole_); }

  size_t size() const { return pieces_.size(); }
  Piece operator[](PieceId id) const {
    const Packed& piece = pieces_[id.value];
    const Group& group = groups_[id.value / kGroupPieces];
    if (piece.next_count == Packed::kWhole) [[unlikely]]
      return whole_[group.first_whole + piece.segment];
    return {.start = {group.origin.x + piece.x * Packed::kPlaceUnit, group.origin.y + piece.y * Packed::kPlaceUnit},
            .east = static_cast<int16_t>(piece.east * Packed::kDirectionUnit),
            .north = static_cast<int16_t>(piece.north * Packed::kDirectionUnit),
            .length_m = static_cast<float>(piece.length) * Packed::kLengthUnitM,
            .segment = SegmentId{group.first_segment.value + piece.segment},
            .first_next = PieceId{id.value + piece.first_next},
            .turn_codes = piece.turn_codes,
            .next_count = piece.next_count,
            .free_flow = {static_cast<uint8_t>(piece.free_flow)},
            .road_class = static_cast<map::RoadClass>(piece.road_class),
            .ends_segment = piece.ends_segment,
            .signal = piece.signal};
  }
  // The piece need not exist.
  void load_ahead(PieceId id) const {
    prefetch(pieces_.data() + id.value);
    prefetch(groups_.data() + id.value / kGroupPieces);
  }

 private:
  struct Group {
    Coordinate origin;
    SegmentId first_segment;
    uint32_t first_whole = 0;
  };
  // Its start and its segment count from its group's, and the next piece from itself.
  struct alignas(16) Packed {
    static constexpr int kPlaceUnit = 16;
    static constexpr int kDirectionUnit = 16;
    static constexpr float kLengthUnitM = 1.F / 32;
    static constexpr int kSegmentBits = 7;
    static constexpr uint8_t kMostNext = 4;
    // In place of a count. `segment` is then its number among its group's whole pieces.
    static constexpr uint8_t kWhole = 7;

    int16_t x = 0;
    int16_t y = 0;
    uint32_t free_flow : 8 = 0;
    int32_t east : 12 = 0;
    int32_t north : 12 = 0;
    uint16_t length = 0;
    int16_t first_next = 0;
    uint16_t turn_codes = 0;
    uint8_t segment : kSegmentBits = 0;
    bool ends_segment : 1 = false;
    uint8_t next_count : 3 = 0;
    bool signal : 1 = false;
    uint8_t road_class : 4 = 0;
  };
  static_assert(sizeof(Packed) == 16);

  static Group group_of(std::span<const Piece> pieces);
  // Returns whether it fits.
  static bool pack_into(Packed& packed, const Piece& piece, size_t number, const Group& group);
  // Returns those that do not fit.
  static std::vector<Piece> add_run(std::span<const Piece> run, size_t first, std::span<Packed> pieces,
                                    std::span<Group> groups);

  map::SharedArray<Packed> pieces_;
  map::SharedArray<Group> groups_;
  map::SharedArray<Piece> whole_;
};

}  // namespace kestrel::match
