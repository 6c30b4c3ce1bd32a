#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "cluster/directory.h"
#include "map/library.h"
#include "node/page_sources.h"

namespace kestrel::node {

struct LargeMapOptions {
  // Any map up to this size is kept whole, by each node alone.
  uint64_t whole_bytes = uint64_t{256} << 20;
  // Whether the node keeps only parts of a larger one. Ingest nodes have all of it, for the others.
  bool in_parts = false;
  std::vector<std::string> ingest_urls;
  net::Credentials credentials;
  // Those that its role does not read.
  std::set<map::LayoutKind> unused_layouts;
};

// What a node does differently for a large map. In its MapFolder it keeps ID.index, and unless it has ID.map, the
// sparse file ID.parts. It shares all three with its neighbours. Every method may be called from any thread.
class LargeMaps {
 public:
  LargeMaps(std::filesystem::path folder, const LargeMapOptions& options);

  bool is_large(uint64_t file_bytes) const { return file_bytes > whole_bytes_; }
  bool in_parts() const { return in_parts_; }
  // As map::to_bytes gives it. Null unless the map is large and has been opened.
  std::shared_ptr<const std::string> index_bytes(const std::string& map_id) const;

  // These three open a map in parts, and may throw a Failure. The last does so only if the node keeps parts, and an
  // earlier start has left the index.
  map::Map open(map::pb::Index index);
  map::Map open_from(const std::filesystem::path& whole_file);
  std::optional<map::Map> reopen(const std::string& map_id);
  // For any map that has been opened. A large, whole one gets its index, and leaves the process's memory.
  void note(const map::Map& map);
  // Removes the index and the parts.
  void remove(const std::string& map_id);

  // Holds the node's regions, reads back what has been evicted of them, lets go of the rest in time, and keeps to the
  // neighbours' files. Until there is a view, it holds those of the last share. For one thread.
  void tend(const map::Library& library, const cluster::Directory& directory);

 private:
  std::optional<map::pb::Index> kept_index(const std::string& map_id) const;
  void keep_index(const map::pb::Index& index);
  // Null if the best file is the one that it gave last.
  std::shared_ptr<const map::PageStore> better_store(const std::string& map_id);

  bool should_read_back(const map::Library& library);

  const std::filesystem::path folder_;
  const uint64_t whole_bytes_;
  const bool in_parts_;
  const std::set<map::LayoutKind> unused_layouts_;
  const std::shared_ptr<PageSources> sources_;
  Instant shared_at_ = BootClock::now();
  Instant swept_at_ = BootClock::now();
  Instant read_back_at_ = BootClock::now();
  int64_t disk_faults_ = 0;
  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const std::string>> indexes_;
  std::map<std::string, uint64_t> store_inodes_;
};

// Added up over the library's maps. A whole one is all present.
map::PagedFile::Status status_of_maps(const map::Library& library);

}  // namespace kestrel::node
