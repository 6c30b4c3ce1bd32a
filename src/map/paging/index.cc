#include "map/paging/index.h"

#include <tbb/parallel_for.h>

#include <bit>
#include <cstring>
#include <set>

#include "base/hash.h"
#include "map/map_file.h"
#include "map/placing/tile_search.h"

namespace kestrel::map {
namespace {

// An index of another version counts as damaged, and is made again.
constexpr uint64_t kVersion = 1;
constexpr uint32_t kPatchSegments = 8192;
// The largest page of memory that Linux has by default.
constexpr size_t kLeastPageBytes = 64 << 10;
// Each can be a mapping of its own, and Linux allows a process 65,530.
constexpr size_t kMostPages = 28'000;

using Numbers = google::protobuf::RepeatedField<uint32_t>;

void make_set(Numbers& numbers) {
  std::sort(numbers.begin(), numbers.end());
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
}

// Lists the pages that records lie on.
class PageList {
 public:
  PageList(std::string_view file, const pb::Index& index, Numbers& pages)
      : file_(file), page_bits_(std::countr_zero(index.page_bytes())), pages_(pages), has_(index.page_hashes_size()) {}

  void add(const auto& record) { add_all(std::span{&record, 1}); }
  template <typename T>
  void add_all(std::span<const T> records) {
    if (records.empty()) return;
    const size_t start = reinterpret_cast<const char*>(records.data()) - file_.data();
    for (size_t page = start >> page_bits_; page <= (start + records.size_bytes() - 1) >> page_bits_; ++page) {
      if (has_[page]) continue;
      has_[page] = true;
      pages_.Add(page);
    }
  }

 private:
  std::string_view file_;
  int page_bits_;
  Numbers& pages_;
  std::vector<bool> has_;
};

class IndexBuilder {
 public:
  explicit IndexBuilder(const Map& map) : map_(map), file_(map.file_bytes()) {}

  pb::Index build() && {
    index_.set_map(map_.id());
    index_.set_file_bytes(file_.size());
    index_.set_patch_segments(kPatchSegments);
    hash_pages();
    sort_sections();
    for (uint32_t first = 0; first < map_.segments().size(); first += kPatchSegments) index_.add_patches();
    tbb::parallel_for(0, index_.patches_size(), [&](int patch) { add_segments(patch); });
    add_cells();
    for (const Profile profile : map_.profiles()) add_tiles(map_.of(profile).arrays().tiles);
    for (pb::Index::Patch& patch : *index_.mutable_patches()) {
      make_set(*patch.mutable_pages());
      make_set(*patch.mutable_blocks());
    }
    add_findings();
    return std::move(index_);
  }

 private:
  pb::Index::Patch& patch_of(SegmentId id) {
    return *index_.mutable_patches(std::min<int>(id.value / kPatchSegments, index_.patches_size() - 1));
  }

  void hash_pages() {
    const size_t page_bytes = std::max(kLeastPageBytes, std::bit_ceil(file_.size() / kMostPages));
    index_.set_page_bytes(page_bytes);
    index_.mutable_page_hashes()->Resize(static_cast<int>((file_.size() + page_bytes - 1) / page_bytes), 0);
    tbb::parallel_for(0, index_.page_hashes_size(), [&](int page) {
      index_.set_page_hashes(page, hash64(file_.substr(page * page_bytes, page_bytes)));
    });
  }

  void sort_sections() {
    const Map::Arrays& arrays = map_.arrays();
    const std::set<const void*> found_by_content{arrays.turns.data(),       arrays.points.data(),
                                                 arrays.point_nodes.data(), arrays.cells.data(),
                                                 arrays.tiles.words.data(), arrays.layout_bytes.data()};
    PageList common{file_, index_, *index_.mutable_common_pages()};
    common.add(file_.front());
    common.add_all(arrays.layouts);
    for (const Records& section : sections_in(file_)) {
      const auto has_one_for_each = [&](auto ids) {
        return section.size() == ids.size() || section.size() == ids.size() + 1;
      };
      if (found_by_content.contains(section.bytes.data())) continue;
      if (has_one_for_each(map_.segments())) {
        by_segment_.push_back(section);
      } else if (has_one_for_each(map_.junctions())) {
        by_junction_.push_back(section);
      } else if (has_one_for_each(map_.roads())) {
        by_road_.push_back(section);
      } else {
        common.add_all(section.bytes);
      }
    }
  }

  void add_segments(uint32_t patch) {
    const SegmentId first{patch * kPatchSegments};
    PageList pages{file_, index_, *patch_of(first).mutable_pages()};
    // The next record often says where this one's list ends.
    const auto add_with_next = [&](const std::vector<Records>& sections, size_t record) {
      for (const auto& [bytes, each] : sections) {
        pages.add_all(bytes.subspan(record * each, std::min(2 * each, bytes.size() - record * each)));
      }
    };
    const SegmentId end = std::min(SegmentId{first.value + kPatchSegments}, map_.segments().last);
    for (const SegmentId id : IdRange<SegmentId>{first, end}) {
      const Segment& segment = map_.segment(id);
      add_with_next(by_segment_, id.value);
      add_with_next(by_junction_, segment.tail.value);
      add_with_next(by_junction_, segment.head.value);
      add_with_next(by_road_, segment.road.value);
      pages.add_all(map_.turns(id));
      pages.add_all(map_.points(segment.road));
      pages.add_all(map_.point_nodes(segment.road));
    }
  }

  void add_cells() {
    for (const Cell& cell : map_.arrays().cells) {
      Numbers& pages = *patch_of(map_.leaving(cell.junctions).first).mutable_pages();
      const uint32_t page = (reinterpret_cast<const char*>(&cell) - file_.data()) / index_.page_bytes();
      if (pages.empty() || *pages.rbegin() != page) pages.Add(page);
    }
  }

  void add_tiles(const Tiles& tiles) {
    struct Content {
      Numbers pages;
      Numbers patches;
    };
    std::vector<Content> contents(tiles.blocks.size());
    tbb::parallel_for(size_t{0}, contents.size(), [&](size_t slot) {
      const Block& block = tiles.blocks[slot];
      if (block.key == Block::kNoKey) return;
      PageList pages{file_, index_, contents[slot].pages};
      Numbers& patches = contents[slot].patches;
      for (uint32_t tile = 0; tile < 1U << 2 * (Block::kBits - block.tile_bits); ++tile) {
        const TilePieces pieces{tiles, block.first_tile + tile};
        pages.add_all(std::span{pieces.row(kStartRow), pieces.row(kPieceRows) + Tiles::kPaddingWords});
        for (const uint32_t word : std::span{pieces.row(kForwardRow), pieces.row(kOffsetsRow)}) {
          const SegmentId segment = WayWord::segment(word);
          const uint32_t patch = segment.value / kPatchSegments;
          if (segment.valid() && std::find(patches.begin(), patches.end(), patch) == patches.end()) patches.Add(patch);
        }
      }
    });
    for (size_t slot = 0; slot < contents.size(); ++slot) {
      for (const int patch : contents[slot].patches) {
        index_.mutable_patches(patch)->mutable_pages()->MergeFrom(contents[slot].pages);
        index_.mutable_patches(patch)->add_blocks(tiles.blocks[slot].key);
      }
    }
  }

  void add_findings() {
    for (uint32_t last = 0; const SegmentId id : map_.segments()) {
      if (map_.segment(id).has(Segment::kCopy)) index_.add_steps_to_copies(id.value - std::exchange(last, id.value));
    }
    for (const SegmentId id : map_.findings().inbound) index_.add_inbound(id.value);
    for (const Crossing& crossing : map_.findings().crossings) {
      pb::Index::Crossing& stored = *index_.add_crossings();
      stored.set_segment(crossing.segment.value);
      stored.set_tail(crossing.tail.value);
      stored.set_head(crossing.head.value);
      stored.set_x(crossing.head_place.x);
      stored.set_y(crossing.head_place.y);
    }
  }

  const Map& map_;
  std::string_view file_;
  pb::Index index_;
  std::vector<Records> by_segment_;
  std::vector<Records> by_junction_;
  std::vector<Records> by_road_;
};

std::string checksum_of(std::string_view bytes) { return fmt::format("{:016x}", hash64(bytes, kVersion)); }

}  // namespace

pb::Index index_of(const Map& map) { return IndexBuilder{map}.build(); }

std::string to_bytes(const pb::Index& index) {
  const std::string bytes = index.SerializeAsString();
  return checksum_of(bytes) + bytes;
}

Result<pb::Index> index_from_bytes(std::string_view bytes, std::string_view map_id) {
  const std::string_view content = bytes.substr(std::min(bytes.size(), checksum_of({}).size()));
  pb::Index index;
  if (!bytes.starts_with(checksum_of(content)) ||
      !index.ParseFromArray(content.data(), static_cast<int>(content.size())) || index.map() != map_id) {
    return error(Code::kDataLoss, "the index of map {} is damaged", map_id);
  }
  return index;
}

}  // namespace kestrel::map
