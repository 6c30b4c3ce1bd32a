#include "node/map_chunks.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/hash.h"

namespace kestrel::node {
namespace {

constexpr uint64_t kChunkBytes = 1 << 20;
// Linux caches a file in huge pages only if it is written so, and calls read all over the map (journal/served-call.md).
constexpr uint64_t kChunksInWrite = 2;
// One sync of the whole file would hold up the acknowledgements of an ingest node on the same disk.
constexpr uint64_t kChunksInSync = 16;
// An ingest node can spare old snapshots, which go from 1.5 GiB. Below this it also gives up the probes that a region's
// new owner would replay.
constexpr uint64_t kSpareBytes = uint64_t{1} << 30;

}  // namespace

ChunkReader::ChunkReader(const std::filesystem::path& file)
    : file_(std::fopen(file.c_str(), "re"), std::fclose), file_bytes_(std::filesystem::file_size(file)) {}

uint64_t ChunkReader::chunk_count() const { return (file_bytes_ + kChunkBytes - 1) / kChunkBytes; }

Result<pb::MapChunk> ChunkReader::read(uint64_t index) const {
  if (index >= chunk_count()) return error(Code::kOutOfRange, "the map has no chunk {}", index);
  const uint64_t start = index * kChunkBytes;
  return read({start, std::min(kChunkBytes, file_bytes_ - start)}).map([this](std::string content) {
    pb::MapChunk chunk;
    chunk.set_file_bytes(file_bytes_);
    chunk.set_hash(hash64(content));
    chunk.set_content(std::move(content));
    return chunk;
  });
}

Result<std::string> ChunkReader::read(map::Extent extent) const {
  std::string content(extent.size, '\0');
  if (!file_ || pread(fileno(file_.get()), content.data(), content.size(), static_cast<off_t>(extent.offset)) !=
                    std::ssize(content)) {
    return error(Code::kUnavailable, "the map file cannot be read");
  }
  return content;
}

ChunkWriter::ChunkWriter(const std::filesystem::path& file, std::string map_id, uint64_t file_bytes,
                         uint64_t reserve_bytes)
    : draft_(file),
      out_(std::fopen(draft_.path().c_str(), "we"), std::fclose),
      map_id_(std::move(map_id)),
      file_bytes_(file_bytes) {
  if (!out_ || std::setvbuf(out_.get(), nullptr, _IONBF, 0) != 0) draft_.fail_to_write();
  const uint64_t free_bytes = std::filesystem::space(draft_.path()).available;
  const uint64_t spare_bytes = std::max(reserve_bytes, std::min(reserve_bytes + file_bytes, kSpareBytes));
  if (free_bytes < file_bytes || free_bytes - file_bytes < spare_bytes) {
    throw NoRoom{fmt::format("map {} needs {} MiB and {} to spare, but {} has too little free", map_id_,
                             file_bytes >> 20, spare_bytes >> 20, draft_.path().parent_path().string()),
                 file_bytes + spare_bytes};
  }
  errno = posix_fallocate(fileno(out_.get()), 0, static_cast<off_t>(file_bytes));
  if (errno != 0) draft_.fail_to_write();
}

Result<> ChunkWriter::append(const pb::MapChunk& chunk) {
  const std::string& content = chunk.content();
  if (hash64(content) != chunk.hash() || content.size() != std::min(kChunkBytes, file_bytes_ - taken_bytes_)) {
    return error(Code::kDataLoss, "chunk {} of map {} arrived damaged", next_index_, map_id_);
  }
  taken_bytes_ += content.size();
  unwritten_ += content;
  if (++next_index_ % kChunksInWrite != 0 && !is_whole()) return {};
  if (std::fwrite(unwritten_.data(), 1, unwritten_.size(), out_.get()) != unwritten_.size() ||
      (next_index_ % kChunksInSync == 0 && fdatasync(fileno(out_.get())) != 0)) {
    draft_.fail_to_write();
  }
  unwritten_.clear();
  return {};
}

map::Map ChunkWriter::finish() {
  out_.reset();  // A map that is open for writing can be read only from a copy.
  map::Map map = map::Map::open(draft_.path());
  if (map.id() != map_id_) fail(Code::kDataLoss, "the map that has arrived is {}, not {}", map.id(), map_id_);
  draft_.put_in_place(DraftFile::kSynced);
  return map;
}

}  // namespace kestrel::node
