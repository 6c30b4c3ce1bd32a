// Maps of which a node has only the parts that it uses. See journal/maps-in-parts.md.
//
// Such a map reads like any other, but a thread that touches a part that is not there waits for it. A thread that
// answers calls must not, so it asks first:
//
//   if (map.pager() != nullptr && !map.pager()->ask(map, place)) try_again_soon();
#pragma once

#include <map>
#include <set>

#include "base/clock.h"
#include "map/map.h"
#include "map/paging/block_set.h"
#include "map/paging/paged_file.h"

namespace kestrel::map {

namespace pb {
class Index;
}

// Every method may be called from any thread.
class Pager {
 public:
  // Gets the parts that every node needs, or throws a Failure. `name` is for messages. A region that is held comes with
  // its layouts, except for the `unused` kinds.
  static Map open(pb::Index index, std::shared_ptr<const PageStore> store, PagedFile::Source source,
                  const std::filesystem::path& name, std::set<LayoutKind> unused = {});
  ~Pager();

  // What is done at a place: a pin is placed within the default radius or any other, or barriers move it.
  enum class Reach : uint8_t { kUsualRadius, kAnyRadius, kMove };

  // Whether every region is held and has been loaded. Nothing need then be asked for.
  bool has_all() const { return has_all_; }
  // Whether a segment's region is held and has been loaded, with all the roads around it.
  bool has_region_of(const Map& map, SegmentId id) const {
    return has_all_ || (map.segments().contains(id) && is_loaded_[map.region_of(id).value]);
  }
  // Whether these segments of the map are held and there, each with its road and its turns.
  bool holds(IdRange<SegmentId> segments);
  // Whether all is there, and held, about the roads of the map's profile near a place. If so it stays for minutes.
  // Pages that are merely there do not count, or far calls would keep them in use for ever.
  bool has(const Map& map, Coordinate place, Reach reach = Reach::kUsualRadius) {
    const BlockSet::Key key = key_of(map, place, reach);
    return ready_blocks_.has(key) || holds_around(map, place, reach, key);
  }
  // These are alike, but have what is missing fetched, once: ask again while it is still wanted. They never block.
  bool ask(const Map& map, Coordinate place, Reach reach = Reach::kUsualRadius) {
    return has(map, place, reach) || ask_around(map, place, reach);
  }
  bool ask(std::span<const SegmentId> segments);
  // Only for Map::segment of it and of the next.
  bool ask_for_record(const Map& map, SegmentId id);
  // Likewise for each, and for their roads' points.
  bool ask_for_lines(const Map& map, std::span<const SegmentId> segments);

  // Has these regions and their surroundings fetched in the background, and kept in place of any others.
  void hold_only(const Map& map, std::span<const RegionId> regions);
  // Holds one more, and waits until it is there. Throws a Failure if it cannot be had now.
  void load(const Map& map, RegionId region);

  bool is_copy(const Map& map, SegmentId id) const;

  PagedFile& file() { return file_; }
  // Nothing unless all of it is there.
  std::optional<std::string_view> present(Extent extent);

 private:
  Pager(pb::Index index, std::shared_ptr<const PageStore> store, PagedFile::Source source);

  void note_regions_of_pages(const Map& map);
  // What can be said of some pages. Within one era of the file, only kComing changes.
  enum class Holding : uint8_t { kNotHeld, kComing, kThere };
  BlockSet::Key key_of(const Map& map, Coordinate place, Reach reach) const {
    static_assert(kProfiles.size() << 2 <= BlockSet::kKinds);
    const uint32_t kind = uint32_t{static_cast<uint8_t>(map.profile())} << 2 | static_cast<uint8_t>(reach);
    return {Block::key_at(place), kind, file_.era()};
  }
  // Notes what it finds under the key, unless that may change.
  bool holds_around(const Map& map, Coordinate place, Reach reach, BlockSet::Key key);
  bool ask_around(const Map& map, Coordinate place, Reach reach);
  void for_each_patch_around(const Map& map, Coordinate place, Reach reach, const auto& visit) const;
  Holding holding_of(uint32_t patch);
  bool ask_for_patch(uint32_t patch);
  bool ask_for_bytes(std::span<const std::byte> bytes);
  // Of those that have any of these segments.
  void for_each_patch_near(uint32_t block, uint32_t rows, uint32_t columns, IdRange<SegmentId> among,
                           const auto& visit) const;
  // These two need the mutex.
  std::vector<bool> held_pages(const Map& map);
  const std::vector<bool>& pages_of(const Map& map, RegionId region);
  void for_each_page_of(std::span<const char> bytes, const auto& visit) const;
  std::vector<bool> common_pages() const;
  void wait_for(const std::vector<bool>& pages, Duration patience, const std::function<bool()>& is_wanted) const;

  const std::unique_ptr<const pb::Index> index_;
  // Of each page, one region that has something on it, plus 1. They are 0 until the map is open.
  std::vector<std::atomic<uint32_t>> page_regions_;
  // A block's key, and a patch that touches it. Ascending.
  std::vector<std::pair<uint32_t, uint32_t>> patches_by_block_;
  // These blocks were ready, or not held, when they were asked for.
  BlockSet ready_blocks_;
  BlockSet far_blocks_;
  // For each patch, this has the era in which it was last found to be there or not held, and which of the two.
  std::vector<std::atomic<uint64_t>> known_patches_;
  // Ascending.
  std::vector<uint32_t> copies_;
  // For each region, whether it has been held ever since it was loaded.
  std::vector<std::atomic<bool>> is_loaded_;
  std::atomic<bool> has_all_{false};
  std::mutex mutex_;
  std::set<RegionId> held_;
  // Listing a large region's pages takes tens of milliseconds, and each change of regions needs those of all.
  std::map<RegionId, std::vector<bool>> region_pages_;
  std::set<LayoutKind> unused_layouts_;
  PagedFile file_;
};

// Whether a segment has Segment::kCopy. It reads no far page, so a trip can end where this node has no roads.
inline bool is_copy(const Map& map, SegmentId id) {
  return map.pager() == nullptr || map.pager()->has_all() ? map.segment(id).has(Segment::kCopy)
                                                          : map.pager()->is_copy(map, id);
}

}  // namespace kestrel::map
