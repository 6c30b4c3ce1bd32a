#include "map/region_grid.h"

#include <algorithm>
#include <cstring>
#include <set>

namespace kestrel::map {
namespace {

constexpr uint32_t kGridVersion = 1;

struct GridHeader {
  uint32_t version = kGridVersion;
  uint32_t run_count = 0;
  uint32_t region_count = 0;
};

template <typename T>
void append(std::string& bytes, std::span<const T> items) {
  bytes.append(reinterpret_cast<const char*>(items.data()), items.size_bytes());
}

template <typename T>
std::vector<T> take(std::string_view& bytes, size_t count) {
  std::vector<T> items(count);
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(items.data()), count * sizeof(T)));
  return items;
}

}  // namespace

RegionGrid::RegionGrid(std::vector<Run> runs, std::vector<RegionId> regions)
    : runs_(std::move(runs)), regions_(std::move(regions)) {
  for (uint32_t index = 0; index < runs_.size(); ++index) first_run_.resize(runs_[index].row - runs_[0].row + 1, index);
  first_run_.push_back(runs_.size());
  for (const Run& run : runs_) last_columns_.push_back(run.last_column);
}

Result<RegionGrid> RegionGrid::from_bytes(std::string_view bytes) {
  if (bytes.size() < sizeof(GridHeader)) return error(Code::kDataLoss, "the region grid is cut short");
  const GridHeader header = take<GridHeader>(bytes, 1).front();
  if (header.version != kGridVersion) {
    return error(Code::kDataLoss, "the region grid has version {}, not {}", header.version, kGridVersion);
  }
  if (bytes.size() != header.run_count * sizeof(Run) + header.region_count * sizeof(RegionId)) {
    return error(Code::kDataLoss, "the region grid has the wrong size");
  }
  std::vector<Run> runs = take<Run>(bytes, header.run_count);
  const auto fits = [&](const Run& run) {
    return uint64_t{run.first_region} + run.region_count <= header.region_count;
  };
  const auto start = [](const Run& run) { return std::pair{run.row, run.first_column}; };
  if (!std::ranges::all_of(runs, fits) || !std::ranges::is_sorted(runs, {}, start)) {
    return error(Code::kDataLoss, "the region grid is damaged");
  }
  return RegionGrid{std::move(runs), take<RegionId>(bytes, header.region_count)};
}

std::string RegionGrid::to_bytes() const {
  const GridHeader header{.run_count = static_cast<uint32_t>(runs_.size()),
                          .region_count = static_cast<uint32_t>(regions_.size())};
  std::string bytes;
  append<GridHeader>(bytes, {&header, 1});
  append<Run>(bytes, runs_);
  append<RegionId>(bytes, regions_);
  return bytes;
}

std::span<const RegionId> RegionGrid::near(Coordinate place) const {
  const std::span<const Run> runs = runs_in(place.y >> kSquareBits);
  const int column = place.x >> kSquareBits;
  if (runs.empty()) return {};
  // A binary search with no branch on the columns, which would be guessed wrong half of the time.
  size_t index = runs.data() - runs_.data();
  for (size_t left = runs.size(); left > 1; left -= left / 2)
    index += static_cast<size_t>(last_columns_[index + left / 2 - 1] < column) * (left / 2);
  const Run& run = runs_[index];
  if (column < run.first_column || column > run.last_column) return {};
  return regions_of(run);
}

std::vector<RegionId> RegionGrid::overlapping(const RegionGrid& other, RegionId region) const {
  std::set<RegionId> found;
  for (const std::span<const RegionId> near : regions_around(other, region)) found.insert(near.begin(), near.end());
  return {found.begin(), found.end()};
}

// Places with the fewest regions to choose from decide first.
std::vector<RegionId> RegionGrid::covering(const RegionGrid& other, RegionId region) const {
  std::vector<std::span<const RegionId>> places = regions_around(other, region);
  std::ranges::stable_sort(places, {}, [](std::span<const RegionId> near) { return near.size(); });
  std::set<RegionId> chosen;
  for (const std::span<const RegionId> near : places) {
    const bool is_covered = std::ranges::any_of(near, [&](RegionId one) { return chosen.contains(one); });
    if (!is_covered && !near.empty()) chosen.insert(near.front());
  }
  return {chosen.begin(), chosen.end()};
}

std::vector<std::span<const RegionId>> RegionGrid::regions_around(const RegionGrid& other, RegionId region) const {
  std::vector<std::span<const RegionId>> places;
  for (const Run& wanted : other.runs_) {
    if (std::ranges::count(other.regions_of(wanted), region) == 0) continue;
    const std::span<const Run> runs = runs_in(wanted.row);
    auto run = std::ranges::lower_bound(runs, wanted.first_column, {}, &Run::last_column);
    for (; run != runs.end() && run->first_column <= wanted.last_column; ++run) places.push_back(regions_of(*run));
  }
  return places;
}

std::span<const RegionGrid::Run> RegionGrid::runs_in(int row) const {
  if (runs_.empty()) return {};
  const auto index = static_cast<uint32_t>(row - runs_[0].row);
  if (index >= first_run_.size() - 1) return {};
  return {runs_.data() + first_run_[index], runs_.data() + first_run_[index + 1]};
}

std::vector<Coordinate> RegionGrid::corners_in(Square square) {
  constexpr int kAcross = 1 << (Square::kUnitBits - kSquareBits);
  std::vector<Coordinate> corners;
  corners.reserve(size_t{kAcross} * kAcross);
  for (int part = 0; part < kAcross * kAcross; ++part) {
    corners.push_back({(square.column() * kAcross + part % kAcross) * (1 << kSquareBits),
                       (square.row() * kAcross + part / kAcross) * (1 << kSquareBits)});
  }
  return corners;
}

std::map<Square, std::vector<RegionId>> RegionGrid::by_square() const {
  std::map<Square, std::vector<RegionId>> all;
  for (const Run& run : runs_) {
    const auto square_at = [&](int column) {
      return Square::at({column * (1 << kSquareBits), run.row * (1 << kSquareBits)});
    };
    for (Square square = square_at(run.first_column); square <= square_at(run.last_column); ++square.key) {
      std::vector<RegionId>& known = all[square];
      for (const RegionId region : regions_of(run)) {
        if (std::ranges::count(known, region) == 0) known.push_back(region);
      }
    }
  }
  return all;
}

}  // namespace kestrel::map
