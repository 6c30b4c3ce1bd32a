#include "tools/sim/places.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <unordered_map>

#include "base/error.h"
#include "base/prefetch.h"

namespace kestrel::sim {
namespace {

constexpr int kTileBits = 16;  // 730 m from south to north.
constexpr uint32_t kRunsWanted = 1'000'000;
constexpr uint32_t kLongestRun = 16;
constexpr int kPlaceTries = 48;

// A metro is an unbroken area that is not far sparser than the densest spot of all, and its downtown is its own
// densest.
constexpr int kSmoothingTiles = 3;
constexpr double kLeastDensityShare = 0.1;
constexpr double kLeastMetroShare = 0.01;  // This is a share of the largest metro.
constexpr size_t kMostMetros = 64;

uint64_t tile_of(Coordinate place, int east = 0, int north = 0) {
  const auto column = static_cast<uint32_t>((place.x >> kTileBits) + east);
  const auto row = static_cast<uint32_t>((place.y >> kTileBits) + north);
  return uint64_t{column} << 32 | row;
}

Coordinate start_of(const map::Map& map, SegmentId id) { return map.junction(map.segment(id).tail); }

double flat_distance_m(const Plane& around, Coordinate place) {
  const Metres away = around.to_metres(place);
  return std::sqrt(away.east * away.east + away.north * away.north);
}

struct Spot {
  Coordinate place;
  double density = 0;
  size_t runs = 0;
};
using Spots = std::unordered_map<uint64_t, Spot>;

template <typename Visit>
void for_tiles_around(Coordinate place, int reach, Visit visit) {
  for (int east = -reach; east <= reach; ++east) {
    for (int north = -reach; north <= reach; ++north) visit(tile_of(place, east, north), east, north);
  }
}

void smooth(Spots& spots) {
  for (auto& [tile, spot] : spots) {
    for_tiles_around(spot.place, kSmoothingTiles, [&spots, &spot = spot](uint64_t other, int east, int north) {
      const auto found = spots.find(other);
      const double weight = (kSmoothingTiles + 1 - std::abs(east)) * (kSmoothingTiles + 1 - std::abs(north));
      if (found != spots.end()) spot.density += weight * found->second.runs;
    });
  }
}

// Removes the spots that hang together with the one at `start`, and returns their runs.
size_t take_area(Spots& spots, Coordinate start) {
  size_t runs = 0;
  for (std::vector<Coordinate> edge{start}; !edge.empty();) {
    const Coordinate place = edge.back();
    edge.pop_back();
    for_tiles_around(place, 1, [&](uint64_t tile, int /*east*/, int /*north*/) {
      const auto taken = spots.extract(tile);
      if (!taken) return;
      runs += taken.mapped().runs;
      edge.push_back(taken.mapped().place);
    });
  }
  return runs;
}

// Largest first, with sizes that are not yet shares.
std::vector<Metro> dense_areas(Spots spots) {
  std::vector<Spot> densest_first;
  for (const auto& [tile, spot] : spots) densest_first.push_back(spot);
  std::ranges::sort(densest_first, std::greater{},
                    [](const Spot& spot) { return std::pair{spot.density, tile_of(spot.place)}; });
  const double least = kLeastDensityShare * densest_first.front().density;
  std::erase_if(spots, [&](const auto& entry) { return entry.second.density < least; });

  std::vector<Metro> areas;
  for (const Spot& peak : densest_first) {
    if (spots.contains(tile_of(peak.place)))
      areas.push_back({peak.place, 0, static_cast<double>(take_area(spots, peak.place))});
  }
  std::ranges::stable_sort(areas, std::greater{}, &Metro::share);
  return areas;
}

// 1 km for a city like Porto, and twice that for one 16 times its size.
double downtown_radius_m(double segments) { return 1000 * std::pow(segments / 150'000, 0.25); }

}  // namespace

bool is_ordinary(const map::Segment& segment) {
  return !segment.has(map::Segment::kCopy) && !segment.has(map::Segment::kIsland) &&
         segment.road_class != map::RoadClass::kFerry;
}

Coordinate scatter(Coordinate from, double distance_m, Random& random) {
  const double angle = random.uniform(0, 2 * std::numbers::pi);
  return Plane{from}.to_coordinate({distance_m * std::sin(angle), distance_m * std::cos(angle)});
}

Places::Places(const map::Map& map)
    : map_(map), run_length_(std::clamp(segments_.size() / kRunsWanted, 1U, kLongestRun)) {
  if (segments_.empty()) fail(Code::kInvalidArgument, "the map has no roads to drive on");
  index_runs();
  find_metros();
}

void Places::index_runs() {
  std::vector<std::pair<uint64_t, SegmentId>> by_tile(segments_.size() / run_length_);
  tbb::parallel_for(size_t{0}, by_tile.size(), [&](size_t run) {
    const SegmentId first = segments_[run * run_length_];
    by_tile[run] = {tile_of(start_of(map_, first)), first};
  });
  tbb::parallel_sort(by_tile);
  std::vector<Tile> tiles;
  runs_.reserve(by_tile.size());
  for (const auto& [key, first] : by_tile) {
    if (tiles.empty() || tiles.back().key != key) tiles.push_back({key, static_cast<uint32_t>(runs_.size())});
    ++tiles.back().runs;
    runs_.push_back(first);
  }
  tiles_.resize(std::bit_ceil(2 * tiles.size()));
  for (const Tile& tile : tiles) tiles_[slot_of(tile.key)] = tile;
}

size_t Places::slot_of(uint64_t key) const {
  size_t slot = first_slot_of(key);
  while (tiles_[slot].runs > 0 && tiles_[slot].key != key) slot = (slot + 1) & (tiles_.size() - 1);
  return slot;
}

void Places::find_metros() {
  Spots spots;
  for (const Tile& tile : tiles_) {
    if (tile.runs > 0) spots[tile.key] = {start_of(map_, runs_[tile.first_run + tile.runs / 2]), 0, tile.runs};
  }
  smooth(spots);
  metros_ = dense_areas(std::move(spots));
  std::erase_if(metros_,
                [least = kLeastMetroShare * metros_.front().share](const Metro& metro) { return metro.share < least; });
  metros_.resize(std::min(metros_.size(), kMostMetros));

  double total = 0;
  for (const Metro& metro : metros_) total += metro.share;
  for (Metro& metro : metros_) {
    metro.share /= total;
    metro.downtown_radius_m = downtown_radius_m(metro.share * segments_.size());
    planes_.emplace_back(metro.centre);
  }
}

size_t Places::nearest_metro(Coordinate place) const {
  const Plane around{place};
  const auto distance = [&](const Metro& metro) { return flat_distance_m(around, metro.centre); };
  return std::ranges::min_element(metros_, {}, distance) - metros_.begin();
}

bool Places::is_downtown(Coordinate place) const {
  for (size_t i = 0; i < metros_.size(); ++i) {
    const double radius_m = metros_[i].downtown_radius_m;
    const bool near_in_latitude = std::abs(place.y - metros_[i].centre.y) * kMetresPerUnit < radius_m;
    if (near_in_latitude && flat_distance_m(planes_[i], place) < radius_m) return true;
  }
  return false;
}

const Metro& Places::any_metro(Random& random) const {
  double left = random.uniform();
  for (const Metro& metro : metros_) {
    left -= metro.share;
    if (left < 0) return metro;
  }
  return metros_.front();
}

map::Position Places::among(IdRange<SegmentId> segments, Random& random) const {
  SegmentId id;
  for (int attempt = 0; attempt < kPlaceTries; ++attempt) {
    id = segments[random.below(segments.size())];
    if (is_ordinary(map_.segment(id))) break;
  }
  return {map_.original_of(id), static_cast<uint16_t>(random())};
}

// Tries for a road in one ring. Each step of a throw prefetches what the next one reads, and does nothing once the
// throw has missed.
class Places::Dart {
 public:
  Dart(const Places& places, const Ring& ring, std::optional<map::Position>& hit)
      : places_(&places), ring_(&ring), plane_(ring.centre), hit_(&hit) {}

  void aim(Random& random) {
    const double most_m = ring_->most_m;
    const Metres aim{random.uniform(-most_m, most_m), random.uniform(-most_m, most_m)};
    missed_ = aim.east * aim.east + aim.north * aim.north > most_m * most_m;
    if (missed_) return;
    tile_ = tile_of(plane_.to_coordinate(aim));
    prefetch(&places_->tiles_[places_->first_slot_of(tile_)]);
  }

  void pick_run(Random& random) {
    if (missed_) return;
    const Tile& tile = places_->tiles_[places_->slot_of(tile_)];
    missed_ = tile.runs == 0;
    if (missed_) return;
    run_ = &places_->runs_[tile.first_run + random.below(tile.runs)];
    prefetch(run_);
  }

  void pick_segment(Random& random) {
    if (missed_) return;
    segment_ = SegmentId{run_->value + random.below(places_->run_length_)};
    prefetch(&segment().tail);
    prefetch(&segment().flags);
  }

  void find_start() const {
    if (!missed_) prefetch(&places_->map_.arrays().junctions[segment().tail]);
  }

  void land(Random& random) const {
    if (missed_ || !is_ordinary(segment())) return;
    const double away_m = flat_distance_m(plane_, start_of(places_->map_, segment_));
    if (away_m >= ring_->least_m && away_m <= ring_->most_m) {
      *hit_ = map::Position{segment_, static_cast<uint16_t>(random())};
    }
  }

  bool has_hit() const { return hit_->has_value(); }

 private:
  const map::Segment& segment() const { return places_->map_.segment(segment_); }

  const Places* places_;
  const Ring* ring_;
  Plane plane_;
  std::optional<map::Position>* hit_;
  bool missed_ = false;
  uint64_t tile_ = 0;
  const SegmentId* run_ = nullptr;
  SegmentId segment_;
};

std::vector<std::optional<map::Position>> Places::around(std::span<const Ring> rings, Random& random) const {
  std::vector<std::optional<map::Position>> hits(rings.size());
  std::vector<Dart> darts;
  darts.reserve(rings.size());
  for (size_t i = 0; i < rings.size(); ++i) darts.emplace_back(*this, rings[i], hits[i]);
  for (int attempt = 0; attempt < kPlaceTries && !darts.empty(); ++attempt) {
    for (Dart& dart : darts) dart.aim(random);
    for (Dart& dart : darts) dart.pick_run(random);
    for (Dart& dart : darts) dart.pick_segment(random);
    for (const Dart& dart : darts) dart.find_start();
    for (const Dart& dart : darts) dart.land(random);
    std::erase_if(darts, [](const Dart& dart) { return dart.has_hit(); });
  }
  return hits;
}

std::optional<map::Position> Places::around(Coordinate centre, double least_m, double most_m, Random& random) const {
  const Ring ring{centre, least_m, most_m};
  return around({&ring, 1}, random).front();
}

map::Position Places::downtown(const Metro& metro, Random& random) const {
  const auto found = around(metro.centre, 0, metro.downtown_radius_m, random);
  return found ? *found : anywhere(random);
}

}  // namespace kestrel::sim
