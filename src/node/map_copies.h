// Getting a map file from a cluster, and giving one to it. All of these block, and throw Failures.
#pragma once

#include <filesystem>
#include <functional>

#include "cluster/view.h"
#include "map/paging/index.h"
#include "net/loop_thread.h"

namespace kestrel::node {

struct Download {
  std::filesystem::path file;
  std::string map_id;
  // The URLs of the nodes that may have the map. It is asked again whenever one has failed.
  std::function<std::vector<std::string>()> sources;
  // Hears the share that is done. If it returns false, the download ends with `canceled`.
  std::function<bool(double)> go_on = [](double) { return true; };
  // As for ChunkWriter.
  uint64_t reserve_bytes = 0;
  // If it is set, it gets the index of a large map as soon as a source gives one. A map that it gives ends the
  // download.
  std::function<std::optional<map::Map>(map::pb::Index)> instead;
  // Whether a source that lacks the file is to ask the ingest nodes, which the caller may be unable to reach.
  bool pass_on = false;
};

// The file appears only once it is whole and checked. Fails with `not_found` if no source has the map.
map::Map download_map(const net::LoopThread& caller, const Download& download);

// Does not throw. Fails if the node does not take the map to be large.
Result<map::pb::Index> index_from(const net::LoopThread& caller, const std::string& url, const std::string& map_id,
                                  Duration timeout);

// The live nodes that have a map, or if the view knows of none, `fallback`.
std::vector<std::string> holders_of(const cluster::ClusterView& view, const std::string& map_id,
                                    std::vector<std::string> fallback);

// Downloads a map from the cluster of the nodes at `urls`, which takes the admin's token. An empty id asks for the map
// being served.
map::Map fetch_map(const std::filesystem::path& file, const std::string& map_id, const std::vector<std::string>& urls,
                   const net::Credentials& credentials, const decltype(Download::instead)& instead = nullptr);

// Gives a map to one node, which keeps it for some minutes unless it is staged meanwhile. The last chunk takes longest,
// as the node then checks the whole file.
void upload_map(const net::LoopThread& caller, const std::string& url, const std::filesystem::path& file,
                const std::string& map_id, Duration chunk_timeout, const std::function<void(double)>& on_progress);

}  // namespace kestrel::node
