#pragma once

#include <map>
#include <mutex>
#include <random>

#include "cluster/view.h"
#include "map/paging/paged_file.h"
#include "net/loop_thread.h"
#include "node/map_chunks.h"

namespace kestrel::node {

// Finds the parts of maps for a node: in the file that it was started with, or on other nodes. Every method may be
// called from any thread, and all but the first two block.
class PageSources {
 public:
  PageSources(std::vector<std::string> ingest_urls, const net::Credentials& credentials);

  // The file may be replaced, overwritten or damaged later.
  void add_file(const std::string& map_id, const std::filesystem::path& file);
  void set_view(cluster::ViewPtr view);

  // From an ingest node, if one answers at once and takes the map to be large.
  std::optional<map::pb::Index> index(const std::string& map_id) const;
  Result<std::string> fetch(const std::string& map_id, const map::PagedFile::Fetch& fetch);

 private:
  std::vector<std::string> urls_for(const std::string& map_id, const map::PagedFile::Fetch& fetch);

  const std::vector<std::string> ingest_urls_;
  net::LoopThread caller_;
  std::mutex mutex_;
  std::mt19937_64 random_{std::random_device{}()};
  const uint64_t reader_ = random_() | 1;
  std::map<std::string, std::shared_ptr<const ChunkReader>> files_;
  cluster::ViewPtr view_;
  std::string last_giver_;
  std::map<std::string, Instant> shunned_until_;
};

}  // namespace kestrel::node
