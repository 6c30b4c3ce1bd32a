#include "map/map_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <tbb/parallel_for.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <optional>

#include "base/draft_file.h"
#include "base/error.h"
#include "base/hash.h"
#include "map/file_lease.h"
#include "map/page_watch.h"

namespace kestrel::map {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::array<char, 8> kMagic{'K', 'E', 'S', 'T', 'R', 'M', 'A', 'P'};
constexpr size_t kAlignment = 64;
constexpr size_t kChunkBytes = size_t{4} << 20;

struct Section {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

struct Preamble {
  size_t section_count() const { return version == 1 ? 17 : version < 4 ? 21 : count_or_side; }

  std::array<char, 8> magic = kMagic;
  uint32_t version = kMapVersion;
  // Before version 4, 1 if traffic keeps left.
  uint32_t count_or_side = 0;
  uint64_t file_size = 0;
};

struct Header : Preamble {
  // Where the checksum is in the file.
  size_t checksum_offset() const { return sizeof(Preamble) + section_count() * sizeof(Section); }
  size_t size() const { return checksum_offset() + sizeof checksum; }

  std::vector<Section> sections;
  // The checksum covers everything above, and so the whole content.
  uint64_t checksum = 0;
};

// The one locale of a file before version 4, by its side.
constexpr std::array<Locale, 2> kOnlyLocale{{{.drives_on_left = 0}, {.drives_on_left = 1}}};

// Calls visit(index, name, array) for each section, in the file's order. Returns their number.
template <typename Arrays, typename Visit>
size_t for_each_section(Arrays& arrays, Visit visit) {
  size_t index = 0;
  visit(index++, "junctions", arrays.junctions);
  visit(index++, "first_out", arrays.first_out);
  visit(index++, "segments", arrays.segments);
  visit(index++, "first_turn", arrays.first_turn);
  visit(index++, "turns", arrays.turns);
  visit(index++, "roads", arrays.roads);
  visit(index++, "points", arrays.points);
  visit(index++, "point_nodes", arrays.point_nodes);
  visit(index++, "first_name_byte", arrays.first_name_byte);
  visit(index++, "name_bytes", arrays.name_bytes);
  visit(index++, "cells", arrays.cells);
  visit(index++, "regions", arrays.regions);
  visit(index++, "borders", arrays.borders);
  visit(index++, "region_grid", arrays.region_grid);
  visit(index++, "blocks", arrays.tiles.blocks);
  visit(index++, "first_piece", arrays.tiles.first_piece);
  visit(index++, "piece_words", arrays.tiles.words);
  visit(index++, "timed_rules", arrays.timed_rules);
  visit(index++, "schedules", arrays.schedules);
  visit(index++, "clock_changes", arrays.clock_changes);
  visit(index++, "time_zones", arrays.time_zones);
  visit(index++, "locales", arrays.locales);
  visit(index++, "junction_locales", arrays.junction_locales);
  visit(index++, "holidays", arrays.holidays);
  visit(index++, "profiles", arrays.profiles);
  visit(index++, "booths", arrays.booths);
  visit(index++, "layouts", arrays.layouts);
  visit(index++, "layout_bytes", arrays.layout_bytes);
  return index;
}

template <typename T>
std::string_view bytes_of(std::span<const T> items) {
  static_assert(std::has_unique_object_representations_v<T>, "padding would make two builds of one map differ");
  return {reinterpret_cast<const char*>(items.data()), items.size_bytes()};
}

std::string bytes_before_checksum(const Header& header) {
  return std::string{bytes_of<Preamble>({static_cast<const Preamble*>(&header), 1})}.append(
      bytes_of<Section>(header.sections));
}

// A hash of the hashes of chunks, so that all cores can help. `also` gets each chunk while it is in the cache.
uint64_t checksum_of(std::string_view bytes, const std::function<void(std::string_view)>& also = {}) {
  std::vector<uint64_t> hashes((bytes.size() + kChunkBytes - 1) / kChunkBytes);
  tbb::parallel_for(size_t{0}, hashes.size(), [&](size_t index) {
    const std::string_view chunk = bytes.substr(index * kChunkBytes, kChunkBytes);
    hashes[index] = hash64(chunk);
    if (also) also(chunk);
  });
  return hash64(bytes_of<uint64_t>(hashes));
}

// Empty sections at the end are left out, so that a new kind changes no map that has no use for it.
Header header_of(const Map::Arrays& arrays) {
  Header header;
  for_each_section(arrays, [&](size_t index, const char*, const auto& array) {
    if (!array.empty()) header.count_or_side = index + 1;
  });
  header.file_size = header.size();
  for_each_section(arrays, [&](size_t index, const char*, const auto& array) {
    if (index >= header.section_count()) return;
    const uint64_t offset = (header.file_size + kAlignment - 1) / kAlignment * kAlignment;
    header.sections.push_back({offset, array.size_bytes(), checksum_of(bytes_of(array))});
    header.file_size = offset + array.size_bytes();
  });
  header.checksum = hash64(bytes_before_checksum(header));
  return header;
}

struct OpenFile {
  OpenFile(const std::filesystem::path& file, int flags) : descriptor(::open(file.c_str(), flags | O_CLOEXEC, 0644)) {}
  ~OpenFile() {
    if (descriptor >= 0) ::close(descriptor);
  }
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;

  int descriptor;
};

bool write_at(const OpenFile& out, uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::pwrite(out.descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (written < 0) return false;
    bytes.remove_prefix(written);
    offset += written;
  }
  return true;
}

template <typename... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> format, Args&&... args) {
  throw UnsoundFile{{Code::kInvalidArgument, fmt::format(format, std::forward<Args>(args)...)}};
}

class MappedBytes {
 public:
  explicit MappedBytes(const std::filesystem::path& file) : in_(file, O_RDONLY | O_NONBLOCK) {
    struct stat status = {};
    if (in_.descriptor < 0 || ::fstat(in_.descriptor, &status) != 0) {
      fail(Code::kInvalidArgument, "cannot open the map {}: {}", file.string(), std::strerror(errno));
    }
    if (!S_ISREG(status.st_mode)) fail(Code::kInvalidArgument, "the map {} is not a file", file.string());
    const size_t size = status.st_size;
    if (size == 0) refuse("the map {} is empty", file.string());
    void* start = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, in_.descriptor, 0);
    if (start == MAP_FAILED) fail(Code::kResourceExhausted, "cannot map {}: {}", file.string(), std::strerror(errno));
    // Look-ups land all over the file, and huge pages spare them a page walk each. Only a hint.
    ::madvise(start, size, MADV_HUGEPAGE);
    bytes_ = {static_cast<const char*>(start), size};
  }
  ~MappedBytes() {
    watch_.reset();
    lease_.reset();
    ::munmap(const_cast<char*>(bytes_.data()), bytes_.size());
  }

  std::string_view bytes() const { return bytes_; }

  // From now on the bytes stay as they are, whatever is done to the file.
  void keep_steady() {
    const auto copy = [start = bytes_.data(), bytes = bytes_] { map_copy_at(start, bytes); };
    if (!lease_.emplace(in_.descriptor, copy).was_granted()) copy();
  }
  PageWatch& make_watch(const std::filesystem::path& file) { return watch_.emplace(bytes_, file.string()); }

 private:
  const OpenFile in_;
  std::string_view bytes_;
  std::optional<FileLease> lease_;
  std::optional<PageWatch> watch_;
};

Header checked_header(std::string_view bytes, const std::string& name) {
  if (!bytes.starts_with(std::string_view{kMagic.data(), kMagic.size()})) {
    refuse("{} is not a Kestrel map; make one from an OSM file with `kestrel map build`", name);
  }
  Header header;
  if (bytes.size() < sizeof(Preamble)) refuse("the map {} is truncated within its header", name);
  std::memcpy(static_cast<Preamble*>(&header), bytes.data(), sizeof(Preamble));
  if (header.version < 1 || header.version > kMapVersion) {
    refuse("the map {} has format version {}, and this program reads 1 to {}; build the map again", name,
           header.version, kMapVersion);
  }
  if (bytes.size() < header.size()) refuse("the map {} is truncated or damaged within its header", name);
  const auto* sections = reinterpret_cast<const Section*>(bytes.data() + sizeof(Preamble));
  header.sections.assign(sections, sections + header.section_count());
  std::memcpy(&header.checksum, bytes.data() + header.checksum_offset(), sizeof header.checksum);
  if (header.checksum != hash64(bytes_before_checksum(header))) {
    refuse("the map {} is damaged: its header has the wrong checksum", name);
  }
  if (bytes.size() != header.file_size) {
    refuse("the map {} is {}: it has {} bytes and should have {}", name,
           bytes.size() < header.file_size ? "truncated" : "damaged", bytes.size(), header.file_size);
  }
  return header;
}

// Whether a section lies in the file, has its checksum, and follows `start` after a gap of zeros.
bool is_sound(std::string_view bytes, uint64_t start, const Section& section, const PageWatch& watch) {
  const auto note = [&](std::string_view chunk) {
    const size_t offset = chunk.data() - bytes.data();
    watch.note(offset, chunk.size(), bytes.substr(offset));
  };
  return start <= section.offset && section.offset <= bytes.size() && section.size <= bytes.size() - section.offset &&
         bytes.substr(start, section.offset - start).find_first_not_of('\0') == std::string_view::npos &&
         checksum_of(bytes.substr(section.offset, section.size), note) == section.checksum;
}

void check_map_bytes(std::string_view bytes, const std::filesystem::path& file, const PageWatch& watch) {
  const Header header = checked_header(bytes, file.string());
  uint64_t end = header.size();
  watch.note(0, end, bytes);
  const Map::Arrays names;
  for_each_section(names, [&](size_t index, const char* name, const auto&) {
    if (index >= header.section_count()) return;
    const Section& section = header.sections[index];
    if (!is_sound(bytes, end, section, watch)) {
      refuse("the map {} is damaged: its section \"{}\" has the wrong checksum; copy or build it again", file.string(),
             name);
    }
    end = section.offset + section.size;
  });
}

}  // namespace

void write_map_file(const Map::Arrays& arrays, const std::filesystem::path& file,
                    const std::function<void(const std::filesystem::path&)>& check) {
  const Header header = header_of(arrays);
  const DraftFile draft{file};
  std::optional<OpenFile> out{std::in_place, draft.path(), O_WRONLY | O_CREAT | O_TRUNC};
  const std::string start = bytes_before_checksum(header).append(bytes_of(std::span{&header.checksum, 1}));
  if (out->descriptor < 0 || !write_at(*out, 0, start)) draft.fail_to_write();
  for_each_section(arrays, [&](size_t index, const char*, const auto& array) {
    if (!array.empty() && !write_at(*out, header.sections[index].offset, bytes_of(array))) draft.fail_to_write();
  });
  out.reset();  // A map that is open for writing can be read only from a copy.
  check(draft.path());
  draft.put_in_place(DraftFile::kSynced);
}

std::string map_id_of(uint64_t checksum) { return fmt::format("{:016x}", checksum); }

std::string read_map_id(const std::filesystem::path& file) {
  return map_id_of(checked_header(MappedBytes{file}.bytes(), file.string()).checksum);
}

MapFile read_map_file(const std::filesystem::path& file) {
  const auto mapped = std::make_shared<MappedBytes>(file);
  // A file that is no map is refused before it can be copied.
  checked_header(mapped->bytes(), file.string());
  mapped->keep_steady();
  PageWatch& watch = mapped->make_watch(file);
  check_map_bytes(mapped->bytes(), file, watch);
  watch.start();
  return view_map_file(mapped, mapped->bytes(), file);
}

std::vector<Records> sections_in(std::string_view bytes) {
  std::vector<Records> sections;
  const Map::Arrays arrays = view_map_file(nullptr, bytes, {}).arrays;
  for_each_section(arrays, [&]<typename Array>(size_t, const char*, const Array& array) {
    const std::string_view section = bytes_of(array);
    const bool is_in_file = std::less{}(bytes.data(), section.data()) && std::less{}(section.data(), bytes.end());
    if (is_in_file && !section.empty()) sections.push_back({section, sizeof(typename Array::element_type)});
  });
  return sections;
}

MapFile view_map_file(std::shared_ptr<const void> storage, std::string_view bytes, const std::filesystem::path& file) {
  const Header header = checked_header(bytes, file.string());
  MapFile read{.storage = std::move(storage), .bytes = bytes, .version = header.version, .checksum = header.checksum};
  const size_t known = for_each_section(read.arrays, [&]<typename Array>(size_t index, const char*, Array& array) {
    if (index >= header.section_count()) return;
    const Section& section = header.sections[index];
    using Item = typename Array::element_type;
    array = std::span{reinterpret_cast<Item*>(bytes.data() + section.offset), section.size / sizeof(Item)};
  });
  if (header.section_count() > known) {
    refuse(
        "the map {} is from a newer release: it has {} sections, and this program knows {}; upgrade the program, or "
        "build the map with it",
        file.string(), header.section_count(), known);
  }
  if (header.version < 4) read.arrays.locales = std::span{&kOnlyLocale[header.count_or_side & 1], 1};
  return read;
}

}  // namespace kestrel::map
