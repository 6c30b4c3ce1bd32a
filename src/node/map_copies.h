// Passing the map file from node to node.
#pragma once

#include <filesystem>
#include <fstream>

#include "net/loop_thread.h"
#include "net/scope.h"

namespace kestrel::node {

// Gives peers this node's map file in hashed chunks, from a thread of its own. It keeps the file open, so replacing
// it on disk changes nothing.
class MapServer {
 public:
  MapServer(const std::filesystem::path& file, std::string map_id, net::Router& router);
  ~MapServer() { thread_.stop(); }

 private:
  std::ifstream file_;
  uint64_t file_bytes_;
  std::string map_id_;
  net::LoopThread thread_{"map-server"};
  net::Scope scope_{thread_.loop()};
};

// Writes the cluster's map to `file`, taking chunks from all of its nodes at once. The file appears only once it is
// whole and checked. Throws a Failure if no node at `ingest_urls` knows the cluster, or if the nodes stop answering.
void fetch_map(const std::filesystem::path& file, const std::vector<std::string>& ingest_urls,
               const net::Credentials& credentials);

}  // namespace kestrel::node
