#include "node/map_folder.h"

#include <spdlog/spdlog.h>

namespace kestrel::node {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeToStage = 5min;

// The files that are named after a map and have this extension.
std::vector<fs::path> files_in(const fs::path& folder, std::string_view extension) {
  std::vector<fs::path> files;
  std::error_code no_folder;
  for (const fs::directory_entry& entry : fs::directory_iterator{folder, no_folder}) {
    const std::string name = entry.path().filename();
    if (name.ends_with(extension) && map::is_map_id(name.substr(0, name.find('.')))) files.push_back(entry.path());
  }
  return files;
}

}  // namespace

MapFolder::MapFolder(const fs::path& initial, fs::path folder)
    : folder_(std::move(folder)), library_(map::Map::open(initial)) {
  readers_[library_.initial().id()] = std::make_shared<ChunkReader>(initial);
  for (const fs::path& draft : files_in(folder_, ".partial")) fs::remove(draft);
}

std::shared_ptr<ChunkReader> MapFolder::reader_of(const std::string& map_id) const {
  const std::lock_guard lock{mutex_};
  return readers_.contains(map_id) ? readers_.at(map_id) : nullptr;
}

fs::path MapFolder::place_for(const std::string& map_id) const {
  if (!map::is_map_id(map_id)) fail(Code::kInvalidArgument, "a map's id is 16 hexadecimal digits");
  fs::create_directories(folder_);
  return file_of(map_id);
}

void MapFolder::add(const map::Map& map) {
  const std::lock_guard lock{mutex_};
  readers_[map.id()] = std::make_shared<ChunkReader>(file_of(map.id()));
  library_.add(map);
}

void MapFolder::reopen(const std::string& map_id) {
  if (reader_of(map_id) || !fs::exists(file_of(map_id))) return;
  try {
    const map::Map map = map::Map::open(file_of(map_id));
    if (map.id() != map_id) fail(Code::kDataLoss, "{} holds map {}", file_of(map_id).string(), map.id());
    add(map);
  } catch (const Failure& failure) {
    spdlog::warn("removing a damaged map: {}", failure.what());
    fs::remove(file_of(map_id));
  }
}

void MapFolder::keep_only(const std::set<std::string>& map_ids) {
  for (const fs::path& file : files_in(folder_, ".map")) {
    const std::string id = file.stem();
    const bool is_new = fs::file_time_type::clock::now() - fs::last_write_time(file) < kTimeToStage;
    if (map_ids.contains(id) || id == library_.initial().id() || is_new) continue;
    spdlog::info("removing map {}, which the cluster no longer needs", id);
    library_.remove(id);
    fs::remove(file);
    const std::lock_guard lock{mutex_};
    readers_.erase(id);
  }
}

}  // namespace kestrel::node
