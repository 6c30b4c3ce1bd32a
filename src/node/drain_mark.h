#pragma once

#include <atomic>
#include <filesystem>

#include "cluster/directory.h"
#include "net/loop_thread.h"

namespace kestrel::node {

// A query node that is drained has its name in the file `drained` of its data folder. A leader goes by that until it
// has a confirmed snapshot, as after a power cut. Borrows the directory, whose loop must stop before this is destroyed.
class DrainMark {
 public:
  DrainMark(const std::filesystem::path& folder, cluster::Directory& directory);

 private:
  void follow(const cluster::ClusterView& view);

  const std::filesystem::path file_;
  const std::string name_;
  std::atomic<bool> is_drained_;
  // The disk may be slow, and must not hold up the directory.
  net::LoopThread thread_{"drain-mark"};
};

}  // namespace kestrel::node
