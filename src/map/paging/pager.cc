#include "map/paging/pager.h"

#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>

#include "map/map_file.h"
#include "map/paging/index.h"
#include "map/placing/snap.h"

namespace kestrel::map {
namespace {

// Placing looks no further than the best road so far scores. For one in the pin's own block, that is the block's
// diagonal and the greatest penalties.
constexpr double kReachNearRoadM = 3200;
// A trace may be followed a long way to a fix that has no road near it.
constexpr double kLeastReachOffRoadM = 5800;
constexpr double kBlockM = 1457;
// Near a pole.
constexpr uint32_t kMostColumns = 100;
// In blocks. So the drivers of a matching call near a border are placed here.
constexpr uint32_t kReachOfRegion = 7;
// How long a page is waited for while fetches fail. A load is tried again, but a node that cannot open its map ends.
constexpr Duration kPatienceToLoad = 1s;
constexpr Duration kPatienceToOpen = 20s;

Map::Findings findings_in(const pb::Index& index) {
  Map::Findings findings{.inbound = std::vector<SegmentId>(index.inbound().begin(), index.inbound().end())};
  for (const pb::Index::Crossing& one : index.crossings()) {
    findings.crossings.push_back(
        {SegmentId{one.segment()}, JunctionId{one.tail()}, JunctionId{one.head()}, {one.x(), one.y()}});
  }
  return findings;
}

}  // namespace

Pager::Pager(pb::Index index, std::shared_ptr<const PageStore> store, PagedFile::Source source)
    : index_(std::make_unique<pb::Index>(std::move(index))),
      page_regions_(index_->page_hashes_size()),
      known_patches_(index_->patches_size()),
      file_(index_->file_bytes(), index_->page_bytes(), {index_->page_hashes().begin(), index_->page_hashes().end()},
            std::move(store), [this, source = std::move(source)](PagedFile::Fetch fetch) {
              if (const uint32_t noted = page_regions_[fetch.extent.offset / index_->page_bytes()])
                fetch.region = noted - 1;
              return source(fetch);
            }) {
  for (int patch = 0; patch < index_->patches_size(); ++patch) {
    for (const uint32_t block : index_->patches(patch).blocks()) patches_by_block_.emplace_back(block, patch);
  }
  std::ranges::sort(patches_by_block_);
  std::partial_sum(index_->steps_to_copies().begin(), index_->steps_to_copies().end(), std::back_inserter(copies_));
}

Pager::~Pager() = default;

Map Pager::open(pb::Index index, std::shared_ptr<const PageStore> store, PagedFile::Source source,
                const std::filesystem::path& name, std::set<LayoutKind> unused) {
  const std::shared_ptr<Pager> pager{new Pager{std::move(index), std::move(store), std::move(source)}};
  pager->unused_layouts_ = std::move(unused);
  pager->file_.hold(pager->common_pages());
  pager->wait_for(pager->common_pages(), kPatienceToOpen, [] { return true; });
  const MapFile file = view_map_file(pager, pager->file_.bytes(), name);
  if (map_id_of(file.checksum) != pager->index_->map()) fail(Code::kDataLoss, "{} has another's index", name.string());
  Map map = Map::open(file, std::make_shared<Map::Findings>(findings_in(*pager->index_)), pager.get());
  pager->is_loaded_ = std::vector<std::atomic<bool>>(map.regions().size());
  pager->note_regions_of_pages(map);
  return map;
}

void Pager::for_each_page_of(std::span<const char> bytes, const auto& visit) const {
  const size_t start = bytes.data() - file_.bytes().data(), each = index_->page_bytes();
  for (size_t page = start / each; page * each < start + bytes.size(); ++page) visit(page);
}

void Pager::note_regions_of_pages(const Map& map) {
  for (const StoredArray& array : map.arrays().layouts)
    for_each_page_of(map.bytes_of(array), [&](size_t page) { page_regions_[page] = array.region.value + 1; });
  for (int patch = 0; patch < index_->patches_size(); ++patch) {
    const RegionId region = map.region_of(SegmentId{patch * index_->patch_segments()});
    for (const uint32_t page : index_->patches(patch).pages()) page_regions_[page] = region.value + 1;
  }
}

// A key has the row in its high half, and the column in its low one.
void Pager::for_each_patch_near(uint32_t block, uint32_t rows, uint32_t columns, IdRange<SegmentId> among,
                                const auto& visit) const {
  const uint32_t each = index_->patch_segments();
  for (uint32_t middle = block - (rows << 16); middle <= block + (rows << 16); middle += 1 << 16) {
    auto entry = std::ranges::lower_bound(patches_by_block_, std::pair{middle - columns, 0U});
    for (; entry != patches_by_block_.end() && entry->first <= middle + columns; ++entry) {
      const uint32_t patch = entry->second;
      if (patch >= among.first.value / each && patch * each < among.last.value) visit(patch);
    }
  }
}

void Pager::for_each_patch_around(const Map& map, Coordinate place, Reach reach, const auto& visit) const {
  const IdRange<SegmentId> own = map.segments_of(map.profile());
  const uint32_t block = Block::key_at(place);
  bool has_road = false;
  for_each_patch_near(block, 0, 0, own, [&](uint32_t /*patch*/) { has_road = true; });
  double reach_m = Pin::kMaxRadiusM;
  if (reach == Reach::kUsualRadius) reach_m = has_road ? Pin::kDefaultRadiusM : kLeastReachOffRoadM;
  if (reach == Reach::kAnyRadius && has_road) reach_m = kReachNearRoadM;
  const double block_width_m = kBlockM * std::cos(place.lat() * std::numbers::pi / 180);
  const auto rows = static_cast<uint32_t>(std::ceil(reach_m / kBlockM));
  const auto columns = static_cast<uint32_t>(std::min<double>(std::ceil(reach_m / block_width_m), kMostColumns));
  for_each_patch_near(block, rows, columns, own, visit);
}

// A region's loading ends within an era, so that is looked at before what is known.
bool Pager::holds_around(const Map& map, Coordinate place, Reach reach, BlockSet::Key key) {
  Holding least = Holding::kThere;
  if (const RegionId region = map.region_grid().at(place); !region.valid() || !is_loaded_[region.value]) {
    if (far_blocks_.has(key)) return false;
    for_each_patch_around(map, place, reach, [&](uint32_t patch) { least = std::min(least, holding_of(patch)); });
  }
  if (least != Holding::kComing) (least == Holding::kThere ? ready_blocks_ : far_blocks_).add(key);
  return least == Holding::kThere;
}

bool Pager::ask_around(const Map& map, Coordinate place, Reach reach) {
  bool is_there = true;
  for_each_patch_around(map, place, reach, [&](uint32_t patch) { is_there &= ask_for_patch(patch); });
  return is_there;
}

bool Pager::ask(std::span<const SegmentId> segments) {
  bool is_there = true;
  uint32_t last = UINT32_MAX;
  for (const SegmentId segment : segments) {
    const uint32_t patch = segment.value / index_->patch_segments();
    if (std::exchange(last, patch) == patch || std::cmp_greater_equal(patch, index_->patches_size())) continue;
    is_there &= ask_for_patch(patch);
  }
  return is_there;
}

bool Pager::holds(IdRange<SegmentId> segments) {
  const uint32_t each = index_->patch_segments();
  for (uint32_t patch = segments.first.value / each; patch * each < segments.last.value; ++patch) {
    if (holding_of(patch) != Holding::kThere) return false;
  }
  return true;
}

bool Pager::is_copy(const Map& map, SegmentId id) const {
  const Segment& segment = map.segment(id);
  const size_t offset = reinterpret_cast<const char*>(&segment.flags) - file_.bytes().data();
  return file_.holds(offset >> std::countr_zero(index_->page_bytes())) ? segment.has(Segment::kCopy)
                                                                       : std::ranges::binary_search(copies_, id.value);
}

bool Pager::ask_for_record(const Map& map, SegmentId id) {
  return ask_for_bytes(std::as_bytes(std::span{&map.segment(id), 2}));
}

bool Pager::ask_for_lines(const Map& map, std::span<const SegmentId> segments) {
  bool is_there = true;
  for (const SegmentId id : segments) {
    is_there &= ask_for_record(map, id) &&
                ask_for_bytes(std::as_bytes(std::span{&map.road(map.segment(id).road), 2})) &&
                ask_for_bytes(std::as_bytes(map.points(map.segment(id).road)));
  }
  return is_there;
}

bool Pager::ask_for_bytes(std::span<const std::byte> bytes) {
  const size_t start = reinterpret_cast<const char*>(bytes.data()) - file_.bytes().data();
  const int page_bits = std::countr_zero(index_->page_bytes());
  bool is_there = true;
  for (size_t page = start >> page_bits; page << page_bits < start + bytes.size(); ++page) is_there &= file_.ask(page);
  return is_there;
}

Pager::Holding Pager::holding_of(uint32_t patch) {
  const uint64_t era = uint64_t{file_.era()} + 1, known = known_patches_[patch];
  if (known >> 8 == era) return static_cast<Holding>(known & 0xff);
  Holding least = Holding::kThere;
  for (const uint32_t page : index_->patches(static_cast<int>(patch)).pages())
    least = std::min(least, !file_.is_held(page) ? Holding::kNotHeld : file_.has(page) ? least : Holding::kComing);
  if (least != Holding::kComing)
    known_patches_[patch].store(era << 8 | static_cast<uint8_t>(least), std::memory_order_release);
  return least;
}

// Pages that stop being held count as used, so those that are held need no asking.
bool Pager::ask_for_patch(uint32_t patch) {
  if (holding_of(patch) == Holding::kThere) return true;
  bool is_there = true;
  for (const uint32_t page : index_->patches(static_cast<int>(patch)).pages()) is_there &= file_.ask(page);
  return is_there;
}

void Pager::hold_only(const Map& map, std::span<const RegionId> regions) {
  const std::set<RegionId> wanted{regions.begin(), regions.end()};
  const std::scoped_lock lock{mutex_};
  for (const RegionId region : held_) {
    if (!wanted.contains(region)) has_all_ = is_loaded_[region.value] = false;
  }
  if (std::exchange(held_, wanted) != wanted) file_.hold(held_pages(map));
}

void Pager::load(const Map& map, RegionId region) {
  std::vector<bool> pages;
  {
    const std::scoped_lock lock{mutex_};
    if (held_.insert(region).second) file_.hold(held_pages(map));
    pages = pages_of(map, region);
  }
  wait_for(pages, kPatienceToLoad, [&] {
    const std::scoped_lock lock{mutex_};
    return held_.contains(region);
  });
  const std::scoped_lock lock{mutex_};
  is_loaded_[region.value] = held_.contains(region);
  has_all_ = std::ranges::all_of(is_loaded_, [](const std::atomic<bool>& is_loaded) { return is_loaded.load(); });
}

void Pager::wait_for(const std::vector<bool>& pages, Duration patience, const std::function<bool()>& is_wanted) const {
  for (uint32_t page = 0; page < pages.size(); ++page) {
    if (!pages[page]) continue;
    for (const Instant since = BootClock::now(); !file_.has(page); std::this_thread::sleep_for(5ms)) {
      if (!is_wanted()) fail(Code::kCanceled, "a region of map {} has gone to another node", index_->map());
      const std::string problem = BootClock::now() - since > patience ? file_.status().problem : "";
      if (!problem.empty()) fail(Code::kUnavailable, "{}", problem);
    }
  }
}

std::vector<bool> Pager::common_pages() const {
  std::vector<bool> pages(file_.page_count());
  for (const uint32_t page : index_->common_pages()) pages[page] = true;
  return pages;
}

std::vector<bool> Pager::held_pages(const Map& map) {
  std::vector<bool> pages = common_pages();
  for (const RegionId region : held_) {
    const std::vector<bool>& own = pages_of(map, region);
    for (size_t page = 0; page < pages.size(); ++page) pages[page] = pages[page] || own[page];
  }
  return pages;
}

const std::vector<bool>& Pager::pages_of(const Map& map, RegionId region) {
  std::vector<bool>& pages = region_pages_[region];
  if (!pages.empty()) return pages;
  std::vector<bool> patches(index_->patches_size());
  const IdRange<SegmentId> segments = map.region(region).segments;
  const IdRange<SegmentId> of_profile = map.segments_of(map.profile_of(region));
  const uint32_t each = index_->patch_segments();
  for (uint32_t own = segments.first.value / each; own * each < segments.last.value; ++own) {
    patches[own] = true;
    for (const uint32_t block : index_->patches(static_cast<int>(own)).blocks()) {
      for_each_patch_near(block, kReachOfRegion, kReachOfRegion, of_profile,
                          [&](uint32_t patch) { patches[patch] = true; });
    }
  }
  pages = common_pages();
  for (const StoredArray& array : map.arrays().layouts) {
    if (array.region == region && !unused_layouts_.contains(array.kind))
      for_each_page_of(map.bytes_of(array), [&](size_t page) { pages[page] = true; });
  }
  for (int patch = 0; patch < index_->patches_size(); ++patch) {
    if (!patches[patch]) continue;
    for (const uint32_t page : index_->patches(patch).pages()) pages[page] = true;
  }
  return pages;
}

std::optional<std::string_view> Pager::present(Extent extent) {
  const std::string_view all = file_.bytes();
  if (extent.size == 0 || extent.offset > all.size() || extent.size > all.size() - extent.offset) return std::nullopt;
  const uint64_t last = (extent.offset + extent.size - 1) / index_->page_bytes();
  for (uint64_t page = extent.offset / index_->page_bytes(); page <= last; ++page) {
    if (!file_.has(page) || !file_.ask(page)) return std::nullopt;
  }
  return all.substr(extent.offset, extent.size);
}

}  // namespace kestrel::map
