#pragma once

#include <filesystem>

#include "cluster/directory.h"
#include "net/loop_thread.h"

namespace kestrel::node {

// What the file `share` of a query node's data folder says that the node last served. It is only advice, so a file that
// is missing or damaged gives an empty share.
cluster::pb::Share read_last_share(const std::filesystem::path& folder);

// Keeps that file up to date. Borrows the directory, whose loop must stop before this is destroyed.
class ShareWriter {
 public:
  ShareWriter(const std::filesystem::path& folder, cluster::Directory& directory);

 private:
  void follow(const cluster::ClusterView& view);

  const std::filesystem::path file_;
  const std::string name_;
  std::string written_;
  // The disk may be slow, and must not hold up the directory.
  net::LoopThread thread_{"share"};
};

}  // namespace kestrel::node
