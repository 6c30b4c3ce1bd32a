#include "cli/map_summary.h"

#include <fmt/format.h>

#include <set>

#include "map/map.h"

namespace kestrel::cli {
namespace {

// The median longitude and latitude of a region's junctions.
Coordinate middle_of(const map::Map& map, RegionId id) {
  std::vector<Coordinate> places;
  for (const JunctionId junction : map.region(id).junctions) places.push_back(map.junction(junction));
  const auto median = [&places](int32_t Coordinate::* axis) {
    std::ranges::nth_element(places, places.begin() + places.size() / 2, {}, axis);
    return places[places.size() / 2].*axis;
  };
  return {median(&Coordinate::x), median(&Coordinate::y)};
}

// That of most junctions.
const char* driving_side(const map::Map& map) {
  size_t left = 0;
  for (const JunctionId id : map.junctions()) left += map.locale(map.locale_of(id)).drives_on_left;
  return 2 * left > map.junctions().size() ? "left" : "right";
}

bool has_both_sides(const map::Map& map) {
  const auto [least, most] = std::ranges::minmax(map.arrays().locales, {}, &map::Locale::drives_on_left);
  return least.drives_on_left != most.drives_on_left;
}

std::string countries(const map::Map& map) {
  std::set<std::string_view> codes;
  for (const map::Locale& locale : map.arrays().locales) {
    if (locale.country[0] != 0) codes.emplace(locale.country.data(), locale.country.size());
  }
  return fmt::to_string(fmt::join(codes, ","));
}

std::string_view time_zones(const map::Map& map) {
  return {map.arrays().time_zones.data(), map.arrays().time_zones.size()};
}

void print_json(const map::Map& map, uintmax_t bytes) {
  std::vector<std::string> regions;
  for (const RegionId id : map.regions()) {
    const Coordinate middle = middle_of(map, id);
    regions.push_back(fmt::format(R"({{"profile":"{}","segments":{},"entries":{},"exits":{},"lon":{},"lat":{}}})",
                                  name_of(map.profile_of(id)), map.region(id).segments.size(), map.entries(id).size(),
                                  map.exits(id).size(), middle.lon(), middle.lat()));
  }
  fmt::print(R"({{"id":"{}","bytes":{},"segments":{},"junctions":{},"cells":{},"drivingSide":"{}",)"
             R"("timedRules":{},"timeZones":"{}","countries":"{}","regions":[{}]}})"
             "\n",
             map.id(), bytes, map.segments().size(), map.junctions().size(), map.cells().size(), driving_side(map),
             map.arrays().timed_rules.size(), time_zones(map), countries(map), fmt::join(regions, ","));
}

void print_regions(const map::Map& map) {
  fmt::print("\n{:>6} {:>10} {:>8} {:>6} {:>10}  {}\n", "region", "segments", "entries", "exits", "profile",
             "middle (lon,lat)");
  for (const RegionId id : map.regions()) {
    const Coordinate middle = middle_of(map, id);
    fmt::print("{:>6} {:>10} {:>8} {:>6} {:>10}  {:.5f},{:.5f}\n", id.value, map.region(id).segments.size(),
               map.entries(id).size(), map.exits(id).size(), name_of(map.profile_of(id)), middle.lon(), middle.lat());
  }
}

}  // namespace

void print_map_summary(const std::filesystem::path& file, SummaryStyle style) {
  const map::Map map = map::Map::open(file);
  const uintmax_t bytes = std::filesystem::file_size(file);
  if (style.json) return print_json(map, bytes);
  fmt::print("Map {}: {} segments, {} junctions, {} region{}, {}driving on the {}, {:.1f} MB in {}\n", map.id(),
             map.segments().size(), map.junctions().size(), map.regions().size(), map.regions().size() == 1 ? "" : "s",
             has_both_sides(map) ? "mostly " : "", driving_side(map), static_cast<double>(bytes) / 1e6, file.string());
  if (!map.arrays().profiles.empty()) {
    std::vector<std::string> sizes;
    for (const Profile one : map.profiles())
      sizes.push_back(fmt::format("{} {}", name_of(one), map.segments_of(one).size()));
    fmt::print("Segments by profile: {}\n", fmt::join(sizes, ", "));
  }
  if (!time_zones(map).empty()) {
    fmt::print("{} timed rules. Local time is that of {}{}{}\n", map.arrays().timed_rules.size(), time_zones(map),
               countries(map).empty() ? "" : ", with the holidays of ", countries(map));
  }
  if (style.list_regions) print_regions(map);
}

}  // namespace kestrel::cli
