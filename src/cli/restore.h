// What `init --from` does besides making the cluster.
#pragma once

#include <filesystem>

#include "base/hash.h"
#include "net/loop_thread.h"
#include "snapshot/backup.h"

namespace kestrel::cli {

// In a backup's folder.
constexpr const char* kStateFile = "state";

// Its calls block, and throw a Failure.
class Restore {
 public:
  Restore(const std::filesystem::path& folder, std::vector<std::string> ingest_urls, Duration timeout);

  uint64_t hash() const { return hash64(state_); }
  // Waits until every node is up and has the backup's map. False if they have a cluster that has made a snapshot.
  bool await_nodes(const net::LoopThread& caller) const;
  // Gives the nodes the backup, and waits for the first snapshot.
  void finish(const net::LoopThread& caller) const;

 private:
  Result<snapshot::pb::RestoreReply> send(const net::LoopThread& caller, const std::string& url,
                                          std::string_view state) const;
  void pause_after(const std::string& url, const Error& hindrance, Instant began) const;

  const std::vector<std::string> urls_;
  const Duration timeout_;
  std::string state_;
  std::string map_id_;
};

}  // namespace kestrel::cli
