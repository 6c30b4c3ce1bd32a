#include "tools/sim/nearby.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>

namespace kestrel::sim {
namespace {

constexpr int kNearbyCellBits = 16;  // 730 m from south to north.
constexpr int32_t kNearbyCellUnits = 1 << kNearbyCellBits;
// A search of the full reach does not meet itself in the smallest grid, up to 80 degrees of latitude.
constexpr unsigned kLeastNearbySide = 256;
constexpr unsigned kMostNearbySide = 1024;

// How many units lie between a coordinate and the nearer edge of its cell.
int32_t units_to_edge(int32_t units) {
  const int32_t inside = units & (kNearbyCellUnits - 1);
  return std::min(inside, kNearbyCellUnits - inside);
}

}  // namespace

Nearby::Nearby(size_t things)
    : side_(static_cast<int>(
          std::clamp(std::bit_ceil(static_cast<unsigned>(std::sqrt(things))), kLeastNearbySide, kMostNearbySide))),
      cells_(static_cast<size_t>(side_) * side_) {}

Nearby::Cell& Nearby::cell_at(Coordinate place, int east, int north) const {
  const int column = ((place.x >> kNearbyCellBits) + east) & (side_ - 1);
  const int row = ((place.y >> kNearbyCellBits) + north) & (side_ - 1);
  return cells_[row * side_ + column];
}

void Nearby::add(uint32_t thing, Coordinate place) {
  Cell& cell = cell_at(place);
  const std::lock_guard lock{cell.mutex};
  cell.entries.push_back({place, thing});
}

void Nearby::move(uint32_t thing, Coordinate from, Coordinate to) {
  Cell& cell = cell_at(from);
  if (&cell != &cell_at(to)) {
    remove(thing, from);
    return add(thing, to);
  }
  const std::lock_guard lock{cell.mutex};
  std::ranges::find(cell.entries, thing, &Entry::thing)->place = to;
}

void Nearby::remove(uint32_t thing, Coordinate from) {
  Cell& cell = cell_at(from);
  const std::lock_guard lock{cell.mutex};
  *std::ranges::find(cell.entries, thing, &Entry::thing) = cell.entries.back();
  cell.entries.pop_back();
}

std::vector<uint32_t> Nearby::nearest(Coordinate place, size_t count) const {
  const Plane plane{place};
  const double metres_per_x = kMetresPerUnit * std::cos(place.lat() * kRadiansPerDegree);
  // The high half of each is the square of its distance, whose bits sort as the number does. The low half is the thing.
  thread_local std::vector<uint64_t> found;
  found.clear();
  const auto square_key = [](double square) {
    return uint64_t{std::bit_cast<uint32_t>(static_cast<float>(square))} << 32;
  };

  for (int ring = 0; ring < side_ / 2; ++ring) {
    for (int north = -ring; north <= ring; ++north) {
      const int step = std::abs(north) == ring ? 1 : 2 * ring;
      for (int east = -ring; east <= ring; east += step) {
        Cell& cell = cell_at(place, east, north);
        const std::lock_guard lock{cell.mutex};
        for (const Entry& entry : cell.entries) {
          const Metres away = plane.to_metres(entry.place);
          const double square = away.east * away.east + away.north * away.north;
          if (square <= kReachM * kReachM) found.push_back(square_key(square) | entry.thing);
        }
      }
    }
    // Everything within this distance has been seen.
    const double sure_m = std::min((ring * kNearbyCellUnits + units_to_edge(place.x)) * metres_per_x,
                                   (ring * kNearbyCellUnits + units_to_edge(place.y)) * kMetresPerUnit);
    const auto is_sure = [limit = square_key(sure_m * sure_m)](uint64_t key) { return key < limit; };
    if (sure_m >= kReachM) break;
    if (static_cast<size_t>(std::ranges::count_if(found, is_sure)) >= count) {
      std::erase_if(found, std::not_fn(is_sure));
      break;
    }
  }

  const auto last = found.begin() + static_cast<ptrdiff_t>(std::min(count, found.size()));
  std::nth_element(found.begin(), last, found.end());
  std::sort(found.begin(), last);
  std::vector<uint32_t> things;
  things.reserve(count);
  for (auto key = found.begin(); key != last; ++key) {
    // One that changed its cell during the search may have been seen in both.
    const auto thing = static_cast<uint32_t>(*key);
    if (std::ranges::count(things, thing) == 0) things.push_back(thing);
  }
  return things;
}

}  // namespace kestrel::sim
