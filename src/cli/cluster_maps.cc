#include "cli/cluster_maps.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/draft_file.h"
#include "base/scope_exit.h"
#include "node/map_copies.h"

namespace kestrel::cli {

namespace fs = std::filesystem;

void add_maps_option(CLI::App& app, std::vector<fs::path>& files) {
  app.add_option("--map", files, "A map of the snapshots; may be repeated. Any other is fetched from the cluster")
      ->allow_extra_args(false);
}

ClusterMaps::ClusterMaps(const std::vector<fs::path>& files, const ClusterOptions& cluster)
    : urls_(cluster.urls), credentials_(cluster.credentials.read(cluster.urls)) {
  for (const fs::path& file : files) {
    const map::Map map = map::Map::open(file);
    files_.emplace(map.id(), file);
    opened_.emplace(map.id(), map);
  }
}

Result<map::Map> ClusterMaps::open(const std::string& id) {
  const std::lock_guard lock{mutex_};
  if (opened_.contains(id)) return opened_.at(id);
  const fs::path file = fs::temp_directory_path() / fmt::format("kestrel-{:08x}.map", std::random_device{}());
  // An open map needs no name.
  const ScopeExit remove{[&file] { fs::remove(file); }};
  return copy(id, file).map([&] { return opened_[id] = map::Map::open(file); });
}

Result<> ClusterMaps::copy(const std::string& id, const fs::path& file) const {
  // Updating a map may well have replaced the file since.
  if (files_.contains(id) && fs::exists(files_.at(id))) {
    const DraftFile draft{file};
    fs::copy_file(files_.at(id), draft.path(), fs::copy_options::overwrite_existing);
    if (map::Map::open(draft.path()).id() == id) {
      draft.put_in_place(DraftFile::kSynced);
      return {};
    }
  }
  try {
    spdlog::info("fetching map {} from the cluster", id);
    node::fetch_map(file, id, urls_, credentials_);
    return {};
  } catch (const Failure& failure) {
    return error(failure.code(), "{}; give its file with --map", failure.what());
  }
}

}  // namespace kestrel::cli
