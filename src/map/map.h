// The static map: roads, nested cells and regions, in one immutable, memory-mapped file.
//
// Junctions are numbered in cell order and segments by their tail, so every cell and every region is one range of
// junctions and one range of segments. A segment belongs to its tail's cell.
//
// Each profile has a graph of its own, which is a run of regions that no turn leaves. Ids count through all profiles,
// so only look-ups by coordinate need to know of them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/profile.h"
#include "map/hours/locale.h"
#include "map/region_grid.h"
#include "map/roads.h"
#include "map/signs.h"
#include "map/tiles.h"

namespace kestrel::map {

// A node of the tree of bisections. Cell 0 is the whole map, and a parent comes before its children.
struct Cell {
  bool is_leaf() const { return !left.valid(); }

  IdRange<JunctionId> junctions;
  CellId left;
  CellId right;
};

// The cell that is the unit of sharding. Regions are in cell order and cover the map.
struct Region {
  CellId cell;
  IdRange<JunctionId> junctions;
  IdRange<SegmentId> segments;
  // Parts of Map::Arrays::borders.
  uint32_t first_entry = 0;
  uint32_t first_exit = 0;
  uint32_t end_exit = 0;
};

// Where one profile's part of each of these arrays ends, and the next profile's starts.
struct ProfileEnds {
  uint32_t regions = 0;
  uint32_t region_grid = 0;
  uint32_t blocks = 0;
  uint32_t first_piece = 0;
  uint64_t words = 0;
};

// See layouts.h.
enum class LayoutKind : uint16_t { kCells, kPredecessors, kPieces, kCorridors };

// One array of a region's layout.
struct StoredArray {
  RegionId region;
  LayoutKind kind{};
  uint16_t version = 0;
  // In Map::Arrays::layout_bytes.
  uint64_t first_byte = 0;
  uint64_t bytes = 0;
};

// An entry or exit of a region.
struct Crossing {
  SegmentId segment;
  JunctionId tail;
  JunctionId head;
  Coordinate head_place;
};

struct MapFile;
class Pager;

// A file has been read, and is no whole map of this format.
class UnsoundFile : public Failure {
 public:
  using Failure::Failure;
};

// Safe to share between threads. Cheap to move, and copies share the file.
class Map {
 public:
  struct Arrays {
    IdSpan<JunctionId, const Coordinate> junctions;
    std::span<const SegmentId> first_out;  // One more than junctions.
    IdSpan<SegmentId, const Segment> segments;
    std::span<const uint32_t> first_turn;  // One more than segments.
    std::span<const Turn> turns;
    IdSpan<RoadId, const Road> roads;  // One more than there are roads; the last only ends the points.
    std::span<const Coordinate> points;
    std::span<const int64_t> point_nodes;
    std::span<const uint32_t> first_name_byte;
    std::span<const char> name_bytes;
    IdSpan<CellId, const Cell> cells;
    IdSpan<RegionId, const Region> regions;
    std::span<const SegmentId> borders;
    std::span<const char> region_grid;  // RegionGrid::to_bytes.
    Tiles tiles;
    // For timed_rules.h. Both are empty if the map has no timed rules.
    std::span<const TimedRule> timed_rules;  // Ascending by segment and then by turn.
    std::span<const char> schedules;         // Texts for Schedule::parse, each ended by a zero byte.
    // For local_time.h.
    std::span<const ClockChange> clock_changes;  // Ascending by zone and then by time.
    std::span<const char> time_zones;            // Their names, with commas between.
    IdSpan<LocaleId, const Locale> locales;
    std::span<const uint16_t> junction_locales;  // For locale_in.
    std::span<const Holiday> holidays;
    // In the order of Profile. Empty if the map has only cars.
    std::span<const ProfileEnds> profiles;
    std::span<const Booth> booths;  // Ascending.
    // For layouts.h. Both may be empty.
    std::span<const StoredArray> layouts;  // Ascending by region.
    std::span<const char> layout_bytes;
  };

  // Checks the version and every checksum. Throws UnsoundFile, or another Failure if the file cannot be read.
  static Map open(const std::filesystem::path& file);
  // For a whole map that needs no check, such as one that is being built.
  static Map open(const MapFile& read);

  // What is found by reading all over the file. Both are ascending.
  struct Findings {
    std::vector<SegmentId> inbound;
    std::vector<Crossing> crossings;
  };
  // For a file that is there only in part, whose storage keeps `pager`.
  static Map open(const MapFile& read, std::shared_ptr<const Findings> findings, Pager* pager);
  // Null unless it was opened so. Any read may then wait for a fetch: see paging/pager.h.
  Pager* pager() const { return pager_; }
  const Findings& findings() const { return *findings_; }
  std::string_view file_bytes() const;
  // Keeps the arrays where they are.
  const std::shared_ptr<const MapFile>& file() const { return file_; }
  std::span<const char> bytes_of(const StoredArray& array) const {
    return arrays_.layout_bytes.subspan(array.first_byte, array.bytes);
  }

  // A hash of the whole content, as 16 hex digits.
  const std::string& id() const { return id_; }

  // The same map, but with that profile's tiles and region grid, so that all look-ups by coordinate find its roads.
  // They find none if the map lacks the profile. `open` gives the car's.
  const Map& of(Profile profile) const;
  const Map& of(RegionId id) const { return of(profile_of(id)); }
  const Map& of(SegmentId id) const { return of(profile_of(id)); }
  Profile profile() const { return profile_; }

  bool has(Profile profile) const { return !regions_of(profile).empty(); }
  std::vector<Profile> profiles() const;
  // Fails with `invalid_argument`, and lists those that it has, unless it has the one of that name.
  Result<Profile> profile_named(std::string_view name) const;
  IdRange<RegionId> regions_of(Profile profile) const { return of(profile).own_regions_; }
  IdRange<SegmentId> segments_of(Profile profile) const { return of(profile).own_segments_; }
  Profile profile_of(RegionId id) const;
  Profile profile_of(SegmentId id) const;
  // Whether it is a bicycle's, which must be pushed there at all hours.
  bool is_walked(SegmentId id) const {
    return segment(id).free_flow.kmh() <= kPushingSpeed.kmh() && row_of(profile_of(id)).can_be_pushed();
  }

  IdRange<JunctionId> junctions() const { return arrays_.junctions.ids(); }
  Coordinate junction(JunctionId id) const { return arrays_.junctions[id]; }
  // The segments that leave a junction. An original is followed directly by its copies.
  IdRange<SegmentId> leaving(JunctionId id) const { return leaving(IdRange<JunctionId>{id, id.next()}); }
  IdRange<SegmentId> leaving(IdRange<JunctionId> ids) const {
    return {arrays_.first_out[ids.first.value], arrays_.first_out[ids.last.value]};
  }

  IdRange<SegmentId> segments() const { return arrays_.segments.ids(); }
  const Segment& segment(SegmentId id) const { return arrays_.segments[id]; }
  std::span<const Turn> turns(SegmentId from) const {
    const uint32_t first = arrays_.first_turn[from.value];
    return arrays_.turns.subspan(first, arrays_.first_turn[from.value + 1] - first);
  }
  SegmentId original_of(SegmentId id) const {
    while (segment(id).has(Segment::kCopy)) id = SegmentId{id.value - 1};
    return id;
  }
  // Whether an original with Segment::kIsland leads off its island, as a road that comes in over the map's edge does.
  bool is_inbound(SegmentId id) const { return std::ranges::binary_search(findings_->inbound, id); }
  Weight weight(SegmentId id, Speed now) const { return weight_of(segment(id).length_cm, segment(id).free_flow, now); }

  IdRange<RoadId> roads() const { return {RoadId{0}, RoadId{arrays_.roads.size() - 1}}; }
  const Road& road(RoadId id) const { return arrays_.roads[id]; }
  // A road's points and their OSM nodes, in the way's direction. See Segment::kReversed.
  std::span<const Coordinate> points(RoadId id) const { return of_road(arrays_.points, id); }
  std::span<const int64_t> point_nodes(RoadId id) const { return of_road(arrays_.point_nodes, id); }
  std::string_view name(RoadId id) const { return signs(id).name; }
  Signs signs(RoadId id) const {
    const uint32_t* bytes = &arrays_.first_name_byte[road(id).name];
    return Signs::unpack({arrays_.name_bytes.data() + bytes[0], bytes[1] - bytes[0]});
  }

  IdRange<CellId> cells() const { return arrays_.cells.ids(); }
  const Cell& cell(CellId id) const { return arrays_.cells[id]; }

  IdRange<RegionId> regions() const { return arrays_.regions.ids(); }
  const Region& region(RegionId id) const { return arrays_.regions[id]; }
  RegionId region_of(SegmentId id) const {
    const auto ends_before = [id](const Region& region) { return region.segments.last <= id; };
    return RegionId(std::ranges::partition_point(arrays_.regions, ends_before) - arrays_.regions.begin());
  }
  // Other regions' segments that end in this one, and its own that end in another. Both ascending.
  std::span<const SegmentId> entries(RegionId id) const {
    return arrays_.borders.subspan(region(id).first_entry, region(id).first_exit - region(id).first_entry);
  }
  std::span<const SegmentId> exits(RegionId id) const {
    return arrays_.borders.subspan(region(id).first_exit, region(id).end_exit - region(id).first_exit);
  }
  // For one of those. Unlike segment(), it needs no part of any region.
  const Crossing& crossing(SegmentId id) const {
    return *std::ranges::lower_bound(findings_->crossings, id, {}, &Crossing::segment);
  }

  // Which regions lie at or near a coordinate.
  const RegionGrid& region_grid() const { return region_grids()[profile_]; }
  const RegionGrids& region_grids() const;

  IdRange<LocaleId> locales() const { return arrays_.locales.ids(); }
  const Locale& locale(LocaleId id) const { return arrays_.locales[id]; }
  LocaleId locale_of(JunctionId id) const { return locale_in(arrays_.junction_locales, id); }
  LocaleId locale_of(SegmentId id) const { return locale_of(segment(id).start_of_road()); }
  bool drives_on_left(SegmentId id) const { return locale(locale_of(id)).drives_on_left != 0; }

  // Returns the version of the file's format.
  uint32_t version() const { return version_; }

  // For prefetching and for code that reads whole arrays.
  const Arrays& arrays() const { return arrays_; }

 private:
  template <typename T>
  std::span<const T> of_road(std::span<const T> all, RoadId id) const {
    return all.subspan(road(id).first_point, road(id.next()).first_point - road(id).first_point);
  }
  struct Views;
  // Shares in owning the views, except within them, where that would be a cycle. A copy always does.
  struct ViewsRef {
    ViewsRef() = default;
    ViewsRef(const ViewsRef& other);
    ViewsRef(ViewsRef&&) = default;
    ViewsRef& operator=(const ViewsRef& other) { return *this = ViewsRef{other}; }
    ViewsRef& operator=(ViewsRef&&) = default;

    const Views* all = nullptr;
    std::shared_ptr<const Views> share;
  };

  // Call this on a map that has the file's whole arrays. It returns the car's view.
  Map make_views() const;

  std::shared_ptr<const MapFile> file_;
  std::string id_;
  Arrays arrays_;
  ViewsRef views_;
  Profile profile_ = Profile::kCar;
  IdRange<RegionId> own_regions_;
  IdRange<SegmentId> own_segments_;
  std::shared_ptr<const Findings> findings_;
  Pager* pager_ = nullptr;
  uint32_t version_ = 0;
};

struct Map::Views : std::enable_shared_from_this<Views> {
  ByProfile<Map> maps;
  RegionGrids grids;
};

inline const Map& Map::of(Profile profile) const { return views_.all->maps[profile]; }
inline const RegionGrids& Map::region_grids() const { return views_.all->grids; }

}  // namespace kestrel::map
