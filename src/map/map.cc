#include "map/map.h"

#include <fmt/ranges.h>

#include "map/connectivity/inbound.h"
#include "map/map_file.h"

namespace kestrel::map {
namespace {

ProfileEnds ends_of(const Map::Arrays& whole, Profile profile) {
  if (const auto index = static_cast<size_t>(profile); index < whole.profiles.size()) return whole.profiles[index];
  const auto end = [](const auto& array) { return static_cast<uint32_t>(array.size()); };
  return {end(whole.regions), end(whole.region_grid), end(whole.tiles.blocks), end(whole.tiles.first_piece),
          whole.tiles.words.size()};
}

Tiles tiles_between(const Tiles& whole, const ProfileEnds& start, const ProfileEnds& end) {
  static constexpr std::array<Block, 1> kNoBlocks{};
  if (start.blocks == end.blocks) return {.blocks = kNoBlocks};
  return {whole.blocks.first(end.blocks).subspan(start.blocks),
          whole.first_piece.first(end.first_piece).subspan(start.first_piece),
          whole.words.first(end.words).subspan(start.words)};
}

std::vector<Crossing> crossings_of(const Map& map) {
  std::vector<Crossing> crossings;
  for (const RegionId region : map.regions()) {
    for (const SegmentId id : map.exits(region)) {
      const Segment& segment = map.segment(id);
      crossings.push_back({id, segment.tail, segment.head, map.junction(segment.head)});
    }
  }
  return crossings;
}

}  // namespace

Map Map::open(const std::filesystem::path& file) { return open(read_map_file(file)); }

Map Map::open(const MapFile& read) {
  const auto findings = std::make_shared<Findings>();
  Map map = open(read, findings, nullptr);
  *findings = {inbound_segments(map), crossings_of(map)};
  return map;
}

Map Map::open(const MapFile& read, std::shared_ptr<const Findings> findings, Pager* pager) {
  Map map;
  map.file_ = std::make_shared<const MapFile>(read);
  map.id_ = map_id_of(read.checksum);
  map.arrays_ = read.arrays;
  map.version_ = read.version;
  map.findings_ = std::move(findings);
  map.pager_ = pager;
  return map.make_views();
}

Map Map::make_views() const {
  const auto views = std::make_shared<Views>();
  ProfileEnds start;
  for (const Profile profile : kProfiles) {
    const ProfileEnds end = ends_of(arrays_, profile);
    Map& view = views->maps[profile] = *this;
    view.views_.all = views.get();
    view.profile_ = profile;
    view.arrays_.tiles = tiles_between(arrays_.tiles, start, end);
    const auto grid = view.arrays_.region_grid = arrays_.region_grid.first(end.region_grid).subspan(start.region_grid);
    if (end.regions > start.regions) {
      view.own_regions_ = {RegionId{start.regions}, RegionId{end.regions}};
      view.own_segments_ = {region(RegionId{start.regions}).segments.first,
                            region(RegionId{end.regions - 1}).segments.last};
      views->grids[profile] = value_or_fail(RegionGrid::from_bytes({grid.data(), grid.size()}));
    }
    start = end;
  }
  return views->maps[Profile::kCar];
}

Map::ViewsRef::ViewsRef(const ViewsRef& other)
    : all(other.all), share(all == nullptr ? nullptr : all->shared_from_this()) {}

std::vector<Profile> Map::profiles() const {
  std::vector<Profile> all;
  std::ranges::copy_if(kProfiles, std::back_inserter(all), [this](Profile one) { return has(one); });
  return all;
}

Result<Profile> Map::profile_named(std::string_view name) const {
  if (Result<Profile> profile = parse_profile(name); profile && has(*profile)) return profile;
  std::vector<std::string_view> names;
  for (const Profile profile : profiles()) names.push_back(name_of(profile));
  return error(Code::kInvalidArgument, "profile: must be one that the map has, which are: {}", fmt::join(names, ", "));
}

Profile Map::profile_of(RegionId id) const {
  return *std::find_if(kProfiles.begin(), kProfiles.end() - 1,
                       [&](Profile one) { return regions_of(one).contains(id); });
}

Profile Map::profile_of(SegmentId id) const {
  return *std::find_if(kProfiles.begin(), kProfiles.end() - 1,
                       [&](Profile one) { return segments_of(one).contains(id); });
}

std::string_view Map::file_bytes() const { return file_->bytes; }

}  // namespace kestrel::map
