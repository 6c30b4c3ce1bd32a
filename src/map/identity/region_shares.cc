#include "map/identity/region_shares.h"

namespace kestrel::map {

RegionShares shares_of(const Map& map, RegionId region, const Map& other) {
  constexpr size_t kMostSamples = 256;
  const IdRange<JunctionId> junctions = map.region(region).junctions;
  const size_t samples = std::min<size_t>(kMostSamples, junctions.size());
  const RegionGrid& grid = other.region_grids()[map.profile_of(region)];
  RegionShares shares;
  for (size_t sample = 0; sample < samples; ++sample) {
    const RegionId there = grid.at(map.junction(junctions[sample * junctions.size() / samples]));
    if (there.valid()) shares[there] += 1.0 / static_cast<double>(samples);
  }
  return shares;
}

}  // namespace kestrel::map
