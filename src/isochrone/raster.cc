#include "isochrone/raster.h"

#include "map/placing/snap_rule.h"

namespace kestrel::isochrone {
namespace {

constexpr int kMostRounds = 16;
constexpr int kStreetsFirstM = map::kSnapRule.standing.motorway_m;

// A comparison gives -1 in each lane where it holds.
using Lanes = int8_t __attribute__((vector_size(16), aligned(1), may_alias));
constexpr ptrdiff_t kLanes = sizeof(Lanes);

Lanes& lanes_at(std::vector<int8_t>& votes, ptrdiff_t at) { return *reinterpret_cast<Lanes*>(&votes[at]); }

// Gives each square that has no sign that of its vote, if that is strong enough.
void take_signs(std::vector<int8_t>& votes, int8_t least, std::vector<int8_t>& signs) {
  for (ptrdiff_t at = 0; at + kLanes <= std::ssize(votes); at += kLanes) {
    const Lanes vote = lanes_at(votes, at);
    lanes_at(signs, at) |= (lanes_at(signs, at) == 0) & ((-vote >= least) - (vote >= least));
  }
}

// Each square without a sign takes the majority of four neighbours, or of eight. In turn they make octagons.
void grow(std::vector<int8_t>& from, std::vector<int8_t>& to, ptrdiff_t width, bool with_corners) {
  for (ptrdiff_t at = width + 1; at + kLanes + width + 1 <= std::ssize(from); at += kLanes) {
    const auto both = [&](ptrdiff_t by) { return lanes_at(from, at - by) + lanes_at(from, at + by); };
    Lanes sum = both(1) + both(width);
    if (with_corners) sum += both(width - 1) + both(width + 1);
    lanes_at(to, at) = lanes_at(from, at) | ((lanes_at(from, at) == 0) & ((sum < 0) - (sum > 0)));
  }
}

}  // namespace

Raster Raster::covering(const Box& box, int least_level, int spare) {
  if (box.empty()) return {};
  for (Raster raster{.level = least_level};; ++raster.level) {
    const auto index_of = [&](double metres) { return static_cast<int>(std::floor(metres / raster.square_m())); };
    raster.west = index_of(box.west) - spare;
    raster.south = index_of(box.south) - spare;
    raster.width = index_of(box.east) + 1 + spare - raster.west;
    raster.height = index_of(box.north) + 1 + spare - raster.south;
    if (int64_t{raster.width - 2 * spare} * (raster.height - 2 * spare) > kMostSquares) continue;
    raster.votes.resize(static_cast<size_t>(raster.width) * raster.height);
    return raster;
  }
}

Raster Raster::sum_of(std::span<const Raster> parts) {
  Box all;
  int level = 0;
  for (const Raster& part : parts) {
    if (part.votes.empty()) continue;
    const Box box = part.box().widened(-part.square_m() / 2);
    all.add({box.west, box.south});
    all.add({box.east, box.north});
    level = std::max(level, part.level);
  }
  Raster sum = covering(all, level, kMostRounds + 2);
  for (const Raster& part : parts) {
    const int shift = sum.level - part.level;
    const int8_t* vote = part.votes.data();
    for (int y = part.south; y < part.south + part.height; ++y) {
      const int row = ((y >> shift) - sum.south) * sum.width - sum.west;
      for (int x = part.west; x < part.west + part.width; ++x, ++vote) sum.add(row + (x >> shift), *vote);
    }
  }
  return sum;
}

void Raster::fill_between_roads() {
  const int rounds = std::clamp(kBesideRoadM >> level, 1, kMostRounds);
  const int of_streets_alone = std::min(kStreetsFirstM >> level, rounds * 3 / 4);
  std::vector<int8_t> signs(votes.size()), next(votes.size());
  take_signs(votes, kStreetVote - 2, signs);
  for (int round = 0; round < rounds; ++round) {
    if (round == of_streets_alone) take_signs(votes, 1, signs);
    grow(signs, next, width, round % 2 == 0);
    signs.swap(next);
  }
  votes = std::move(signs);
}

}  // namespace kestrel::isochrone
