// A map file as hashed chunks, which is how it travels.
#pragma once

#include <filesystem>

#include "base/draft_file.h"
#include "map/paging/index.h"
#include "map/paging/page_store.h"
#include "net/method.h"
#include "node/map_copies.pb.h"

namespace kestrel::node {

// Every node serves these. The first three fail with `not_found` on a node that lacks what is asked for, and may with
// `resource_exhausted` on one that is giving a map to others.
constexpr net::Method<pb::MapIndexRequest, pb::MapIndex> kMapIndex{"/kestrel.node.pb.Maps/Index", net::Access::kAdmin,
                                                                   net::Lane::kBulk};
constexpr net::Method<pb::MapPagesRequest, pb::MapPages> kMapPages{"/kestrel.node.pb.Maps/Pages", net::Access::kAdmin,
                                                                   net::Lane::kBulk};
constexpr net::Method<pb::MapChunkRequest, pb::MapChunk> kMapChunk{"/kestrel.node.pb.Maps/Chunk", net::Access::kAdmin,
                                                                   net::Lane::kBulk};
constexpr net::Method<pb::UploadMapRequest, pb::UploadMapResponse> kUploadMap{"/kestrel.node.pb.Maps/Upload",
                                                                              net::Access::kAdmin, net::Lane::kBulk};

// Keeps the file open, so replacing or removing it on disk changes nothing. Safe to share between threads.
class ChunkReader {
 public:
  explicit ChunkReader(const std::filesystem::path& file);

  uint64_t chunk_count() const;
  Result<pb::MapChunk> read(uint64_t index) const;
  Result<std::string> read(map::Extent extent) const;

 private:
  std::unique_ptr<FILE, int (*)(FILE*)> file_;
  uint64_t file_bytes_;
};

struct NoRoom : Failure {
  NoRoom(std::string message, uint64_t wanted)
      : Failure({Code::kResourceExhausted, std::move(message)}), bytes(wanted) {}

  // The free space that would do.
  uint64_t bytes;
};

// Puts a map together. The file appears only once it is whole, checked and synced. Throws Failures.
class ChunkWriter {
 public:
  // Claims the room for the file at once. Throws NoRoom unless some would be left for others, above the reserve.
  ChunkWriter(const std::filesystem::path& file, std::string map_id, uint64_t file_bytes, uint64_t reserve_bytes);

  const std::string& map_id() const { return map_id_; }
  uint64_t next_index() const { return next_index_; }
  double share_done() const { return static_cast<double>(taken_bytes_) / static_cast<double>(file_bytes_); }
  bool is_whole() const { return taken_bytes_ == file_bytes_; }

  // Fails, and can go on, if the chunk is damaged.
  Result<> append(const pb::MapChunk& chunk);
  map::Map finish();

 private:
  DraftFile draft_;
  std::unique_ptr<FILE, int (*)(FILE*)> out_;
  std::string map_id_;
  uint64_t file_bytes_;
  uint64_t taken_bytes_ = 0;
  uint64_t next_index_ = 0;
  std::string unwritten_;
};

}  // namespace kestrel::node
