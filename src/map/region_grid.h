#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/geo.h"
#include "base/ids.h"
#include "base/profile.h"
#include "base/square.h"

namespace kestrel::map {

// Which regions have roads near a coordinate. Small enough to send to a client that has no map, and immutable.
class RegionGrid {
 public:
  // Squares are 2^16 coordinate units wide: 729 m from south to north.
  static constexpr int kSquareBits = 16;
  static constexpr double kMarginM = 250;

  // Neighbouring squares of one row that have the same regions.
  struct Run {
    int16_t row = 0;
    int16_t first_column = 0;
    int16_t last_column = 0;
    uint16_t region_count = 0;
    uint32_t first_region = 0;
  };

  // A grid with no regions anywhere.
  RegionGrid() = default;
  // Runs go by row, then by column, and name parts of `regions`.
  RegionGrid(std::vector<Run> runs, std::vector<RegionId> regions);

  static Result<RegionGrid> from_bytes(std::string_view bytes);
  std::string to_bytes() const;

  // Every region with a segment within kMarginM of `place`, and perhaps some up to a square further away. The one
  // with the most road in the place's square comes first. Empty far from any road.
  std::span<const RegionId> near(Coordinate place) const;

  // A point in each of the grid's squares within a larger one.
  static std::vector<Coordinate> corners_in(Square square);
  // For each larger square near a road, the regions that are near some part of it.
  std::map<Square, std::vector<RegionId>> by_square() const;

  // The region that `place` most likely snaps to. Not valid far from any road.
  RegionId at(Coordinate place) const {
    const std::span<const RegionId> regions = near(place);
    return regions.empty() ? RegionId{} : regions.front();
  }

  // The regions of this grid, ascending, that are near some place that `region` of another map's grid is near too.
  std::vector<RegionId> overlapping(const RegionGrid& other, RegionId region) const;
  // Few of those, but at least one near each such place. Together they get every probe that `region` would.
  std::vector<RegionId> covering(const RegionGrid& other, RegionId region) const;

 private:
  // What near() gives at the places that `region` of the other grid is near.
  std::vector<std::span<const RegionId>> regions_around(const RegionGrid& other, RegionId region) const;
  std::span<const Run> runs_in(int row) const;
  std::span<const RegionId> regions_of(const Run& run) const {
    return std::span{regions_}.subspan(run.first_region, run.region_count);
  }

  std::vector<Run> runs_;
  // The runs' last columns, which a search reads in a sixth of the cache lines.
  std::vector<int16_t> last_columns_;
  std::vector<RegionId> regions_;
  // For each row from the first run's on, and one more: where its runs start.
  std::vector<uint32_t> first_run_;
};

// Empty for the profiles that a map lacks.
using RegionGrids = ByProfile<RegionGrid>;

}  // namespace kestrel::map
