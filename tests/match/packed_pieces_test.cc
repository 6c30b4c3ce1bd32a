#include "match/packed_pieces.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace kestrel::match {
namespace {

// Each field is now and then too large to be packed.
Piece any_piece(uint32_t number, Random& random) {
  const auto up_to = [&](uint32_t usual) {
    return static_cast<int32_t>(random.below(random.below(20) == 0 ? 20 * usual : usual));
  };
  const Vec direction = heading_vector(static_cast<float>(random.below(24)) * 15);
  const auto next_count = static_cast<uint8_t>(random.below(random.below(20) == 0 ? Piece::kMaxNext + 1 : 5));
  return {.start = {(random.below(50) == 0 ? -1 : 1) * (1'800'000'000 - up_to(400'000)), -up_to(400'000)},
          .east = static_cast<int16_t>(direction.x * Piece::kDirectionScale),
          .north = static_cast<int16_t>(direction.y * Piece::kDirectionScale),
          .length_m = static_cast<float>(1 + up_to(100'000)) / 100,
          .segment = SegmentId{number + up_to(30)},
          .first_next = PieceId{static_cast<uint32_t>(up_to(30'000))},
          .turn_codes = static_cast<uint32_t>(0x9abc'def1 & ((uint64_t{1} << 4 * next_count) - 1)),
          .next_count = next_count,
          .free_flow = {static_cast<uint8_t>(1 + random.below(255))},
          .road_class = static_cast<map::RoadClass>(random.below(10)),
          .ends_segment = random.below(2) == 0,
          .signal = random.below(2) == 0};
}

auto exact_part(const Piece& piece) {
  return std::tuple{piece.segment,        piece.next_count == 0 ? PieceId{} : piece.first_next,
                    piece.turn_codes,     piece.next_count,
                    piece.free_flow.code, piece.road_class,
                    piece.ends_segment,   piece.signal};
}

TEST(PackedPieces, OnlyTheirShapesAreRoundedAndByCentimetres) {
  Random random{1};
  std::vector<Piece> pieces;
  while (pieces.size() < 300 * PackedPieces::kGroupPieces) pieces.push_back(any_piece(pieces.size(), random));
  const std::span<const Piece> all{pieces};
  const size_t split = 100 * PackedPieces::kGroupPieces;
  const PackedPieces packed{PackedPieces::pack(std::array{all.first(split), all.first(0), all.subspan(split)})};
  ASSERT_EQ(packed.size(), pieces.size());
  size_t rounded = 0;
  for (size_t number = 0; number < pieces.size(); ++number) {
    const Piece given = pieces[number], got = packed[PieceId{number}];
    ASSERT_TRUE(exact_part(got) == exact_part(given)) << number;
    ASSERT_LT(distance_m(got.start, given.start), 0.13) << number;
    ASSERT_NEAR(got.length_m, given.length_m, 0.022) << number;
    ASSERT_LT((got.direction() - given.direction()).length(), 5e-4) << number;
    rounded += got.start != given.start ? 1 : 0;
  }
  EXPECT_GT(rounded, pieces.size() / 2);
}

}  // namespace
}  // namespace kestrel::match
