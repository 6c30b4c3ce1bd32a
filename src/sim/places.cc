#include "sim/places.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace kestrel::sim {
namespace {

constexpr int kTileBits = 16;  // 730 m from south to north.
constexpr uint32_t kRunsWanted = 1'000'000;
constexpr uint32_t kLongestRun = 16;
constexpr int kTries = 48;

// A downtown is the densest spot within this distance, and not far sparser than the densest of all.
constexpr double kMetroSpacingM = 15'000;
constexpr double kLeastPeakShare = 0.3;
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

struct Peak {
  Coordinate place;
  double density = 0;
};

// The peaks that no denser one is near, densest first.
std::vector<Coordinate> summits(std::vector<Peak> peaks) {
  std::ranges::sort(peaks, std::greater{},
                    [](const Peak& peak) { return std::tuple{peak.density, peak.place.x, peak.place.y}; });
  std::vector<Coordinate> found;
  for (auto peak = peaks.begin(); peak != peaks.end() && found.size() < kMostMetros; ++peak) {
    if (peak->density < kLeastPeakShare * peaks.front().density) break;
    const Plane around{peak->place};
    const auto is_near = [&](const Peak& other) { return flat_distance_m(around, other.place) < kMetroSpacingM; };
    if (std::none_of(peaks.begin(), peak, is_near)) found.push_back(peak->place);
  }
  return found;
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
    : map_(map), run_length_(std::clamp(map.segments().size() / kRunsWanted, 1U, kLongestRun)) {
  if (map.segments().empty()) fail(Code::kInvalidArgument, "the map has no roads to drive on");
  index_runs();
  find_metros();
}

void Places::index_runs() {
  std::vector<std::pair<uint64_t, SegmentId>> by_tile(map_.segments().size() / run_length_);
  tbb::parallel_for(size_t{0}, by_tile.size(), [&](size_t run) {
    const SegmentId first{run * run_length_};
    by_tile[run] = {tile_of(start_of(map_, first)), first};
  });
  tbb::parallel_sort(by_tile);
  runs_.reserve(by_tile.size());
  for (const auto& [tile, first] : by_tile) {
    runs_.push_back(first);
    std::span<const SegmentId>& runs = tiles_[tile];
    runs = {&runs_.back() - runs.size(), runs.size() + 1};
  }
}

void Places::find_metros() {
  std::vector<Peak> peaks;
  for (const auto& [tile, runs] : tiles_) {
    Peak peak{start_of(map_, runs[runs.size() / 2])};
    for (int east = -2; east <= 2; ++east) {
      for (int north = -2; north <= 2; ++north) {
        const auto neighbour = tiles_.find(tile_of(peak.place, east, north));
        const double weight = (3 - std::abs(east)) * (3 - std::abs(north));
        if (neighbour != tiles_.end()) peak.density += weight * neighbour->second.size();
      }
    }
    peaks.push_back(peak);
  }
  for (const Coordinate centre : summits(std::move(peaks))) metros_.push_back({centre});

  for (const auto& [tile, runs] : tiles_) metros_[nearest_metro(start_of(map_, runs.front()))].share += runs.size();
  std::ranges::stable_sort(metros_, std::greater{}, &Metro::share);
  for (Metro& metro : metros_) {
    metro.share /= runs_.size();
    metro.downtown_radius_m = downtown_radius_m(metro.share * map_.segments().size());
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
  for (int attempt = 0; attempt < kTries; ++attempt) {
    id = segments[random.below(segments.size())];
    if (is_ordinary(map_.segment(id))) break;
  }
  return {map_.original_of(id), static_cast<uint16_t>(random())};
}

std::optional<map::Position> Places::around(Coordinate centre, double least_m, double most_m, Random& random) const {
  const Plane plane{centre};
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const Metres aim{random.uniform(-most_m, most_m), random.uniform(-most_m, most_m)};
    if (aim.east * aim.east + aim.north * aim.north > most_m * most_m) continue;
    const auto tile = tiles_.find(tile_of(plane.to_coordinate(aim)));
    if (tile == tiles_.end()) continue;
    const SegmentId first = tile->second[random.below(tile->second.size())];
    const SegmentId id{first.value + random.below(run_length_)};
    const double away_m = flat_distance_m(plane, start_of(map_, id));
    if (is_ordinary(map_.segment(id)) && away_m >= least_m && away_m <= most_m) {
      return map::Position{id, static_cast<uint16_t>(random())};
    }
  }
  return std::nullopt;
}

map::Position Places::downtown(const Metro& metro, Random& random) const {
  const auto found = around(metro.centre, 0, metro.downtown_radius_m, random);
  return found ? *found : anywhere(random);
}

}  // namespace kestrel::sim
