// The maps that a tool needs to read a cluster's snapshots, which may be of several.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "cli/cluster_options.h"
#include "map/map.h"

namespace kestrel::cli {

// Adds --map, which may be repeated or left out.
void add_maps_option(CLI::App& app, std::vector<std::filesystem::path>& files);

// Takes each map from the files given, or else from the cluster. Its calls block, and may be made from any thread.
// They fail with `not_found` for a map that neither has.
class ClusterMaps {
 public:
  // Throws a Failure if a file is no map.
  ClusterMaps(const std::vector<std::filesystem::path>& files, const ClusterOptions& cluster);

  // A download goes through the folder for temporary files, and leaves nothing behind.
  Result<map::Map> open(const std::string& id);
  // `file` appears whole and synced, or not at all.
  Result<> copy(const std::string& id, const std::filesystem::path& file) const;
  // Not while another call runs.
  void use(net::Credentials credentials) { credentials_ = std::move(credentials); }

 private:
  const std::vector<std::string> urls_;
  net::Credentials credentials_;
  std::map<std::string, std::filesystem::path> files_;
  std::mutex mutex_;
  std::map<std::string, map::Map> opened_;
};

}  // namespace kestrel::cli
