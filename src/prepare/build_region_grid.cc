#include "prepare/build_region_grid.h"

#include <tbb/enumerable_thread_specific.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <map>
#include <unordered_map>

#include "map/lines.h"
#include "prepare/build_regions.h"

namespace kestrel::prepare {
namespace {

using map::Region;
using map::RegionGrid;

// One region in one square of the grid.
struct Presence {
  auto operator<=>(const Presence&) const = default;

  int16_t row = 0;
  int16_t column = 0;
  RegionId region;
};

// How many of the region's pieces start in the square. Zero if some are only near it.
using PieceCounts =
    std::unordered_map<Presence, uint32_t, decltype([](Presence key) { return std::bit_cast<uint64_t>(key); })>;

void count_piece(const Piece& piece, RegionId region, PieceCounts& counts) {
  constexpr int kBits = RegionGrid::kSquareBits;
  constexpr auto kMarginY = static_cast<int32_t>(RegionGrid::kMarginM / kMetresPerUnit) + 1;
  constexpr double kLeastSqueeze = 0.001;
  const auto [west, east] = std::minmax(piece.start.x, piece.end.x);
  const auto [south, north] = std::minmax(piece.start.y, piece.end.y);
  const double squeeze = map::squeeze_at(std::max(std::abs(south), std::abs(north)) + kMarginY);
  const auto margin_x = static_cast<int32_t>(kMarginY / std::max(squeeze, kLeastSqueeze));
  const auto count_between = [&](int64_t first_x, int64_t last_x) {
    for (int32_t row = (south - kMarginY) >> kBits; row <= (north + kMarginY) >> kBits; ++row) {
      for (int64_t column = first_x >> kBits; column <= last_x >> kBits; ++column) {
        const bool starts_here = row == piece.start.y >> kBits && column == piece.start.x >> kBits;
        counts[{static_cast<int16_t>(row), static_cast<int16_t>(column), region}] += starts_here ? 1 : 0;
      }
    }
  };
  map::for_each_side(int64_t{west} - margin_x, int64_t{east} + margin_x,
                     [&](int32_t first_x, int32_t last_x, int64_t) { count_between(first_x, last_x); });
}

// Each square's regions, the one with the most road first.
std::map<std::pair<int16_t, int16_t>, std::vector<RegionId>> regions_by_square(const RoadPieces& roads,
                                                                               std::span<const Region> regions) {
  tbb::enumerable_thread_specific<PieceCounts> thread_counts;
  tbb::parallel_for(tbb::blocked_range<size_t>{0, roads.pieces.size(), 4096}, [&](tbb::blocked_range<size_t> range) {
    PieceCounts& counts = thread_counts.local();
    for (const Piece& piece : std::span{roads.pieces}.subspan(range.begin(), range.size())) {
      const Ways ways = roads.ways[piece.road];
      for (const SegmentId id : {ways.forward, ways.backward}) {
        if (id.valid()) count_piece(piece, region_holding(regions, &Region::segments, id), counts);
      }
    }
  });
  PieceCounts counts;
  for (const PieceCounts& some : thread_counts) {
    for (const auto& [presence, count] : some) counts[presence] += count;
  }
  std::vector<std::pair<Presence, uint32_t>> sorted(counts.begin(), counts.end());
  std::ranges::sort(sorted, {}, [](const auto& entry) { return std::pair{~entry.second, entry.first}; });
  std::map<std::pair<int16_t, int16_t>, std::vector<RegionId>> squares;
  for (const auto& [presence, count] : sorted) squares[{presence.row, presence.column}].push_back(presence.region);
  return squares;
}

}  // namespace

RegionGrid build_region_grid(const RoadPieces& roads, std::span<const Region> regions) {
  std::vector<RegionGrid::Run> runs;
  std::vector<RegionId> lists;
  std::map<std::vector<RegionId>, uint32_t> start_of_list;
  for (const auto& [square, list] : regions_by_square(roads, regions)) {
    const auto [row, column] = square;
    const auto [entry, is_new] = start_of_list.emplace(list, lists.size());
    if (is_new) lists.insert(lists.end(), list.begin(), list.end());
    if (!runs.empty() && runs.back().row == row && runs.back().last_column + 1 == column &&
        runs.back().first_region == entry->second) {
      runs.back().last_column = column;
    } else {
      runs.push_back({row, column, column, static_cast<uint16_t>(list.size()), entry->second});
    }
  }
  return {std::move(runs), std::move(lists)};
}

}  // namespace kestrel::prepare
