#include "tools/generate/land.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <queue>
#include <ranges>
#include <set>

#include "base/error.h"

namespace kestrel::generate {
namespace {

using enum Dice::Purpose;
using enum LandUse;

// The mean number of imported segments that a tile of each use brings, with its share of the larger roads. Measured.
constexpr std::array<uint64_t, 8> kSegmentsPerLandTile{0, 6, 30, 150, 305, 375, 390, 420};
constexpr double kMeanSegmentsPerTile = 290;
constexpr uint64_t kSegmentsPerOuterEdge = 2;

constexpr double kDowntownShare = 0.03;
// Downtown blocks are this much shorter than others.
constexpr double kDowntownSqueeze = 0.25;
// Every fifth metro grows into a larger one.
constexpr size_t kTouchingEvery = 5;

double bell(double distance, double width) { return std::exp(-(distance * distance) / (width * width)); }

// Beside a metro already placed, and clear of the others. Failures widen the search, so it ends.
Spot find_site(const std::vector<Metro>& placed, double radius, bool touching, Random& random) {
  for (double slack = 0;; slack += 0.05) {
    const Metro& neighbour = placed[random.below(placed.size())];
    const double both = neighbour.radius + radius;
    const double distance = touching ? 0.85 * both : 4 + both * random.uniform(1.45, 2.1);
    const Spot site = neighbour.centre + any_direction(random) * (distance + slack);
    const auto is_clear = [&](const Metro& other) {
      return &other == &neighbour || std::abs(site - other.centre) > 4 + 1.4 * (other.radius + radius);
    };
    if (std::ranges::all_of(placed, is_clear)) return Tile::at(site).middle();
  }
}

}  // namespace

Land::Land(uint64_t segments, uint32_t metros, uint64_t seed) : Land(seed, kCountry) {
  place_metros(segments, metros);
  lay_out_tiles();
  // Small metros first, so that a large one grows round its neighbours and makes up for their rounding.
  uint64_t planned = 0;
  uint64_t built = 0;
  for (const Metro& metro : metros_ | std::views::reverse) {
    planned += metro.segments;
    built += grow(metro, std::max(planned, built + 1) - built, kDowntown);
  }
  bend_corners();
}

double Land::radius_of(double segments) { return std::sqrt(segments / kMeanSegmentsPerTile / std::numbers::pi); }

double Land::harmonic(size_t towns) {
  double sum = 0;
  for (size_t rank = 1; rank <= towns; ++rank) sum += 1.0 / static_cast<double>(rank);
  return sum;
}

void Land::place_metros(uint64_t segments, uint32_t count) {
  const double largest = static_cast<double>(segments - count * kMinMetroSegments) / harmonic(count);
  Random random = dice_.roll(kMetros);
  for (uint32_t rank = 1; rank <= count; ++rank) {
    const double size = kMinMetroSegments + largest / rank;
    const double radius = radius_of(size);
    const Spot centre = rank == 1 ? Tile{}.middle() : find_site(metros_, radius, rank % kTouchingEvery == 3, random);
    metros_.push_back({centre, radius, static_cast<uint64_t>(size)});
  }
}

void Land::lay_out_tiles() {
  Tile first;
  Tile last;
  for (const Metro& metro : metros_) {
    const Spot reach = Spot{1, 1} * (2.5 * metro.radius + 12);
    const Tile low = Tile::at(metro.centre - reach);
    const Tile high = Tile::at(metro.centre + reach);
    first = {std::min(first.x, low.x), std::min(first.y, low.y)};
    last = {std::max(last.x, high.x), std::max(last.y, high.y)};
  }
  lay_out_tiles(first, last);
}

void Land::lay_out_tiles(Tile first, Tile last) {
  first_ = first;
  width_ = last.x - first_.x + 1;
  uses_.resize(index(last) + 1, kCountry);
  bent_corners_.resize(uses_.size());
}

// Floods outwards from the centre, faster where the noise is low, which gives one piece with a ragged outline.
uint64_t Land::grow(const Metro& metro, uint64_t segments, LandUse densest) {
  const auto remoteness = [&](Tile tile) {
    const double lobes = 0.35 * dice_.noise(kOutline, tile.middle(), 1 + metro.radius / 2);
    const double fringe = 0.15 * dice_.noise(kOutline, tile.middle(), 3);
    return std::abs(tile.middle() - metro.centre) * (1 + lobes + fringe);
  };
  using Candidate = std::pair<double, Tile>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> frontier;
  std::set<Tile> seen{Tile::at(metro.centre)};
  frontier.emplace(0, Tile::at(metro.centre));
  int64_t built = 0;
  while (built == 0 || built + kMeanSegmentsPerTile / 2 < static_cast<double>(segments)) {
    const Tile tile = frontier.top().second;
    frontier.pop();
    KESTREL_CHECK(contains(tile + Tile{2, 2}) && contains(tile + Tile{-2, -2}));
    for (const Tile step : kCompass) {
      if (seen.insert(tile + step).second) frontier.emplace(remoteness(tile + step), tile + step);
    }
    if (use(tile) != unbuilt_) continue;
    uses_[index(tile)] =
        std::min(densest, choose_use(tile, static_cast<double>(built) / static_cast<double>(segments)));
    const auto outer_edges = std::ranges::count(kCompass, unbuilt_, [&](Tile step) { return use(tile + step); });
    built += kSegmentsPerLandTile[static_cast<size_t>(use(tile))] + (2 * outer_edges - 4) * kSegmentsPerOuterEdge;
  }
  return built;
}

LandUse Land::choose_use(Tile tile, double share_built) const {
  if (share_built < kDowntownShare) return kDowntown;
  Random random = dice_.roll(kLandUse, tile);
  if (random.chance(0.02 + 0.25 * std::pow(share_built, 4))) return kPark;
  // The noise makes town centres among the suburbs, and suburbs near the core.
  const double outskirts = std::sqrt(share_built) + 0.4 * dice_.noise(kCore, tile.middle(), 4);
  if (outskirts < 0.6) return dice_.noise(kStreetPattern, tile.middle(), 7) > 0 ? kGrid : kOldTown;
  return random.chance(0.08) ? kIndustry : kSuburb;
}

void Land::bend_corners() {
  tbb::parallel_for(size_t{0}, tile_count(), [&](size_t i) { bent_corners_[i] = bend(tile(i)); });
}

// Roads wander, except in the planned middle of a metro, which is squeezed and turned to an angle of its own.
Spot Land::bend(Tile corner) const {
  Spot spot = corner.corner();
  double wildness = 1;
  for (const Metro& metro : metros_) wildness *= 1 - bell(std::abs(spot - metro.centre), 1 + 0.3 * metro.radius);
  Random jitter = dice_.roll(kJitter, corner);
  spot += wildness * 1.1 * Spot{dice_.noise(kBendEast, spot, 6), dice_.noise(kBendNorth, spot, 6)};
  spot += wildness * any_offset(jitter, use(corner) >= kGrid ? 0.08 : 0.3);
  for (const Metro& metro : metros_) {
    const double distance = std::abs(spot - metro.centre);
    if (distance > 6 + 3 * metro.radius) continue;
    const double angle = dice_.roll(kMetros, Tile::at(metro.centre), 1).uniform(-0.45, 0.45);
    const double scale = 1 - kDowntownSqueeze * bell(distance, 1 + 0.3 * metro.radius);
    spot = metro.centre + (spot - metro.centre) * std::polar(scale, angle * bell(distance, 2 + metro.radius));
  }
  return spot;
}

// A quadratic B-spline, so that roads curve and have no kinks.
Coordinate Land::place(Spot spot) const {
  const Tile nearest = Tile::at(spot + Spot{0.5, 0.5});
  KESTREL_CHECK(contains(nearest + Tile{1, 1}) && contains(nearest + Tile{-1, -1}));
  const auto weights = [](double t) {
    return std::array{(t - 0.5) * (t - 0.5) / 2, 0.75 - t * t, (t + 0.5) * (t + 0.5) / 2};
  };
  const std::array east = weights(spot.real() - nearest.x);
  const std::array north = weights(spot.imag() - nearest.y);
  Spot bent;
  for (int y = 0; y < 3; ++y) {
    for (int x = 0; x < 3; ++x) bent += east[x] * north[y] * bent_corners_[index(nearest + Tile{x - 1, y - 1})];
  }
  return on_earth({bent.real() * kTileM, bent.imag() * kTileM});
}

}  // namespace kestrel::generate
