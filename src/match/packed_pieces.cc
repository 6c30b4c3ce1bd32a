#include "match/packed_pieces.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <utility>

namespace kestrel::match {
namespace {

// To the nearest. The unit is a power of two.
int64_t in_units(int64_t value, unsigned unit) { return (value + unit / 2) >> std::countr_zero(unit); }

}  // namespace

map::Layout PackedPieces::pack(std::span<const std::span<const Piece>> runs) {
  std::vector<size_t> firsts{0};
  for (const std::span<const Piece> run : runs) firsts.push_back(firsts.back() + run.size());
  HugeVector<Packed> pieces(firsts.back());
  HugeVector<Group> groups(firsts.back() / kGroupPieces);
  std::vector<std::vector<Piece>> whole(runs.size());
  tbb::parallel_for(size_t{0}, runs.size(),
                    [&](size_t run) { whole[run] = add_run(runs[run], firsts[run], pieces, groups); });
  HugeVector<Piece> all_whole;
  for (size_t run = 0; run < runs.size(); ++run) {
    for (size_t first = firsts[run]; first < firsts[run + 1]; first += kGroupPieces)
      groups[first / kGroupPieces].first_whole += all_whole.size();
    all_whole.insert(all_whole.end(), whole[run].begin(), whole[run].end());
  }
  return map::make_layout(std::move(pieces), std::move(groups), std::move(all_whole));
}

std::vector<Piece> PackedPieces::add_run(std::span<const Piece> run, size_t first, std::span<Packed> pieces,
                                         std::span<Group> groups) {
  std::vector<Piece> whole;
  for (size_t at = 0; at < run.size(); ++at) {
    Group& group = groups[(first + at) / kGroupPieces];
    if (at % kGroupPieces == 0) {
      group = group_of(run.subspan(at, kGroupPieces));
      group.first_whole = whole.size();
    }
    if (pack_into(pieces[first + at], run[at], first + at, group)) continue;
    pieces[first + at] = {.segment = static_cast<uint8_t>(whole.size() - group.first_whole),
                          .next_count = Packed::kWhole};
    whole.push_back(run[at]);
  }
  return whole;
}

PackedPieces::Group PackedPieces::group_of(std::span<const Piece> pieces) {
  uint32_t first_segment = UINT32_MAX;
  for (const Piece& piece : pieces) first_segment = std::min(first_segment, piece.segment.value);
  return {pieces[pieces.size() / 2].start, SegmentId{first_segment}};
}

bool PackedPieces::pack_into(Packed& packed, const Piece& piece, size_t number, const Group& group) {
  const int64_t x = in_units(int64_t{piece.start.x} - group.origin.x, Packed::kPlaceUnit);
  const int64_t y = in_units(int64_t{piece.start.y} - group.origin.y, Packed::kPlaceUnit);
  const int64_t length =
      std::max<int64_t>(in_units(static_cast<int64_t>(2 * piece.length_m / Packed::kLengthUnitM), 2), 1);
  const int64_t first_next = piece.next_count == 0 ? 0 : piece.first_next.value - static_cast<int64_t>(number);
  const uint32_t segment = piece.segment.value - group.first_segment.value;
  if (!std::in_range<int16_t>(x) || !std::in_range<int16_t>(y) || !std::in_range<uint16_t>(length) ||
      !std::in_range<int16_t>(first_next) || segment >> Packed::kSegmentBits != 0 ||
      piece.next_count > Packed::kMostNext) {
    return false;
  }
  const auto part = [](int16_t value) {
    return std::min(static_cast<int32_t>(in_units(value, Packed::kDirectionUnit)), INT16_MAX / Packed::kDirectionUnit);
  };
  packed = {.x = static_cast<int16_t>(x),
            .y = static_cast<int16_t>(y),
            .free_flow = piece.free_flow.code,
            .east = part(piece.east),
            .north = part(piece.north),
            .length = static_cast<uint16_t>(length),
            .first_next = static_cast<int16_t>(first_next),
            .turn_codes = static_cast<uint16_t>(piece.turn_codes),
            .segment = static_cast<uint8_t>(segment),
            .ends_segment = piece.ends_segment,
            .next_count = piece.next_count,
            .signal = piece.signal,
            .road_class = static_cast<uint8_t>(piece.road_class)};
  return true;
}

}  // namespace kestrel::match
