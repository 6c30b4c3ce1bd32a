// What `init --from` does besides making the cluster.
#pragma once

#include <filesystem>
#include <fstream>

#include "net/loop_thread.h"
#include "snapshot/archive/backup.h"

namespace kestrel::cli {

// In a backup's folder.
constexpr const char* kStateFile = "state";

// Reads such a file to its end. Throws a Failure if the disk does not give all of it.
void read_state(std::istream& state, const std::filesystem::path& file, snapshot::BackupReader& reader);

// Its calls block, and throw a Failure.
class Restore {
 public:
  // It refuses a backup that lacks any of its blobs, unless the operator accepts that loss.
  Restore(const std::filesystem::path& folder, std::vector<std::string> ingest_urls, Duration timeout,
          bool accepts_loss);

  uint64_t hash() const { return hash_; }
  // Waits until every node is up and has the backup's map. False if they have a cluster that has made a snapshot.
  bool await_nodes(const net::LoopThread& caller) const;
  // Gives the nodes the backup, and waits for the first snapshot. The timeout starts again whenever one gets further.
  // False if the cluster turns out to have begun before, so that nothing was restored.
  bool finish(const net::LoopThread& caller) const;

 private:
  bool has_begun(const net::LoopThread& caller) const;
  Result<snapshot::pb::RestoreReply> call(const net::LoopThread& caller, const std::string& url,
                                          snapshot::pb::RestoreRequest request = {}) const;
  snapshot::pb::RestoreRequest part_at(uint64_t offset) const;
  void pause_after(const std::string& url, const Error& hindrance, Instant began) const;

  const std::vector<std::string> urls_;
  const Duration timeout_;
  const std::filesystem::path file_;
  // It stays open, as a newer backup may take its name.
  mutable std::ifstream state_;
  uint64_t hash_ = 0;
  std::string map_id_;
};

}  // namespace kestrel::cli
