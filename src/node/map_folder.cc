#include "node/map_folder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/process.h"
#include "base/remove_file.h"
#include "map/map_file.h"
#include "node/map_neighbours.h"

namespace kestrel::node {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeToStage = 5min;
constexpr Duration kWantLasts = 3s;
// An operator who stages a map again at once has been told that the nodes still have it.
constexpr Duration kTimeToRestage = 10s;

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

// The maps that the folder has anything of, each with when it arrived. The newest comes first.
std::vector<std::pair<std::string, fs::file_time_type>> maps_in(const fs::path& folder) {
  std::map<std::string, fs::file_time_type> arrivals;
  for (const char* extension : {".map", ".index", ".parts"}) {
    for (const fs::path& file : files_in(folder, extension)) {
      std::error_code gone;
      arrivals.try_emplace(file.stem(), fs::last_write_time(file, gone));
    }
  }
  std::vector<std::pair<std::string, fs::file_time_type>> maps{arrivals.begin(), arrivals.end()};
  std::ranges::sort(maps, std::greater{}, [](const auto& map) { return map.second; });
  return maps;
}

// Any other failure, such as a lack of descriptors, says nothing of the file, which may be the cluster's last copy.
std::optional<map::Map> open_or_remove(const fs::path& file) {
  try {
    map::Map map = map::Map::open(file);
    if (map.id() == file.stem()) return map;
    spdlog::warn("removing {}, which holds map {}", file.string(), map.id());
  } catch (const map::UnsoundFile& unsound) {
    spdlog::warn("removing a damaged map: {}", unsound.what());
  }
  remove_or_throw(file);
  return std::nullopt;
}

map::Map copy_map(const fs::path& from, const fs::path& to, uint64_t reserve_bytes) {
  fs::create_directories(to.parent_path());
  ChunkReader reader{from};
  ChunkWriter writer{to, to.stem(), fs::file_size(from), reserve_bytes};
  while (!writer.is_whole()) value_or_fail(writer.append(value_or_fail(reader.read(writer.next_index()))));
  return writer.finish();
}

// Opens the whole file of a large map that this node or a neighbour has, or else has `get` put it there.
map::Map share_or_get(
    const fs::path& file, const std::function<map::Map()>& get,
    const std::function<bool()>& go_on = [] { return true; }) {
  if (fs::exists(file)) return get();
  std::optional<TurnAmongNeighbours> turn{std::in_place, file.parent_path(), go_on};
  if (!share_with_neighbours(file)) return get();
  turn.reset();
  const std::optional<map::Map> shared = open_or_remove(file);
  return shared ? *shared : get();
}

// Nodes may start in any order, so this waits for as long as it takes, or until the process is asked to stop. A file
// that appears meanwhile may be unsound only because it is still being copied.
map::Map await_map(const fs::path& missing, const std::function<map::Map()>& get) {
  constexpr Duration kPause = 500ms;
  constexpr Duration kWarningPeriod = 30s;
  bool was_there = false;
  for (Instant next_warning = BootClock::now(); !StopSignals::is_pending(); std::this_thread::sleep_for(kPause)) {
    std::string awaited;
    try {
      return get();
    } catch (const map::UnsoundFile& unsound) {
      if (!fs::exists(missing)) throw;
      awaited = fmt::format("the file to be whole: {}", unsound.what());
    } catch (const Failure& failure) {
      if (failure.code() != Code::kUnavailable && failure.code() != Code::kDeadlineExceeded) throw;
      awaited = fmt::format("a cluster to fetch it from: {}", failure.what());
    }
    const bool is_there = fs::exists(missing);
    if (std::exchange(was_there, is_there) == is_there && BootClock::now() < next_warning) continue;
    next_warning = BootClock::now() + kWarningPeriod;
    spdlog::warn("there is no map {}; waiting for {}", missing.string(), awaited);
  }
  fail(Code::kCanceled, "there is no map {}, and the node was stopped while it waited for a cluster", missing.string());
}

}  // namespace

MapFolder::MapFolder(const fs::path& initial, fs::path folder, uint64_t reserve_bytes, const LargeMapOptions& large)
    : folder_(std::move(folder)),
      reserve_bytes_(reserve_bytes),
      large_(folder_, large),
      library_(open_first(initial, large)) {
  const map::Map& first = library_.initial();
  large_.note(first);
  if (inode_of(file_of(first.id())) != 0) {
    open_reader(first.id());
  } else if (first.pager() == nullptr) {
    readers_[first.id()] = std::make_shared<ChunkReader>(initial);
  }
}

map::Map MapFolder::open_first(const fs::path& initial, const LargeMapOptions& cluster) {
  for (const fs::path& draft : files_in(folder_, ".partial")) remove_or_throw(draft);
  const bool is_given = fs::exists(initial);
  try {
    return open_given(initial);
  } catch (const Failure& failure) {
    for (const auto& [id, arrived] : maps_in(folder_)) {
      const std::optional<map::Map> kept = open_kept(id);
      if (!kept) continue;
      if (is_given) spdlog::warn("starting from {} instead: {}", file_of(id).string(), failure.what());
      return *kept;
    }
    if (is_given || cluster.ingest_urls.empty()) throw;
  }
  return fetch_first(initial, cluster);
}

map::Map MapFolder::open_given(const fs::path& initial) {
  const std::string id = map::read_map_id(initial);
  if (!large_.is_large(fs::file_size(initial))) return open_own_copy(initial, id);
  if (large_.in_parts()) return large_.open_from(initial);
  return share_or_get(file_of(id), [&] { return open_own_copy(initial, id); });
}

// A node whose disk is full must still start.
map::Map MapFolder::open_own_copy(const fs::path& initial, const std::string& map_id) {
  const fs::path own = file_of(map_id);
  try {
    const std::optional<map::Map> kept = fs::exists(own) ? open_or_remove(own) : std::nullopt;
    return kept ? *kept : copy_map(initial, own, reserve_bytes_);
  } catch (const std::runtime_error& problem) {
    map::Map map = map::Map::open(initial);
    spdlog::warn("keep {} unchanged, as this node has no copy of it: {}", initial.string(), problem.what());
    return map;
  }
}

map::Map MapFolder::fetch_first(const fs::path& initial, const LargeMapOptions& cluster) {
  spdlog::info("there is no {}: fetching the cluster's map", initial.string());
  const auto if_large = [&](map::pb::Index index) -> std::optional<map::Map> {
    if (!large_.is_large(index.file_bytes())) return std::nullopt;
    if (large_.in_parts()) return large_.open(std::move(index));
    const fs::path own = place_for(index.map());
    return share_or_get(own, [&] { return fetch_map(own, index.map(), cluster.ingest_urls, cluster.credentials); });
  };
  return await_map(initial, [&] {
    if (fs::exists(initial)) return open_given(initial);
    const map::Map fetched = fetch_map(initial, {}, cluster.ingest_urls, cluster.credentials, if_large);
    return fs::exists(initial) ? open_given(initial) : fetched;
  });
}

std::optional<map::Map> MapFolder::open_kept(const std::string& map_id) {
  try {
    if (std::optional<map::Map> in_parts = large_.reopen(map_id)) return in_parts;
  } catch (const Failure& failure) {
    if (failure.code() != Code::kUnavailable) throw;
    spdlog::warn("removing what is left of map {}: {}", map_id, failure.what());
    large_.remove(map_id);
  }
  return fs::exists(file_of(map_id)) ? open_or_remove(file_of(map_id)) : std::nullopt;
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
  large_.note(map);
  open_reader(map.id());
  library_.add(map);
}

void MapFolder::fetch(const net::LoopThread& caller, Download download) {
  download.instead = [&, whole = download](map::pb::Index index) -> std::optional<map::Map> {
    if (!large_.is_large(index.file_bytes())) return std::nullopt;
    if (large_.in_parts()) return large_.open(std::move(index));
    return share_or_get(whole.file, [&] { return download_map(caller, whole); }, [&] { return whole.go_on(0); });
  };
  add(download_map(caller, download));
}

void MapFolder::open_reader(const std::string& map_id) {
  const std::lock_guard lock{mutex_};
  if (fs::exists(file_of(map_id))) readers_[map_id] = std::make_shared<ChunkReader>(file_of(map_id));
  last_named_.erase(map_id);  // One that arrives again gets as long to be staged as a new one.
}

void MapFolder::note_want(const NoRoom& want) {
  const std::lock_guard lock{mutex_};
  room_wanted_ = want.bytes;
  wanted_until_ = BootClock::now() + kWantLasts;
}

uint64_t MapFolder::room_wanted() const {
  const std::lock_guard lock{mutex_};
  return BootClock::now() < wanted_until_ ? room_wanted_ : 0;
}

bool MapFolder::reopen(const std::string& map_id) {
  if (library_.find(map_id)) return true;
  if (!map::is_map_id(map_id)) return false;
  const std::optional<map::Map> map = open_kept(map_id);
  if (map) add(*map);
  return map.has_value();
}

void MapFolder::reopen_newest() {
  auto maps = maps_in(folder_);
  std::erase_if(maps, [this](const auto& map) { return map.first == library_.initial().id(); });
  if (!maps.empty()) reopen(maps.front().first);
}

void MapFolder::keep_only(const std::set<std::string>& map_ids,
                          const std::function<bool(const std::string&)>& has_snapshots) {
  for (const auto& [id, arrived] : maps_in(folder_)) {
    const fs::path file = file_of(id);
    // A folder with a map's name can be neither read nor removed, and must hold up no other map.
    if (fs::is_directory(file)) continue;
    const bool keeps_file = has_snapshots(id) && room_wanted() == 0;
    if (keeps_file && !reader_of(id)) open_reader(id);
    if (may_be_needed(id, map_ids.contains(id), arrived) || id == library_.initial().id()) continue;
    library_.remove(id);
    if (keeps_file) continue;
    spdlog::info("removing {}, which the cluster no longer needs", file.string());
    remove_or_throw(file);
    large_.remove(id);
    const std::lock_guard lock{mutex_};
    last_named_.erase(id);
    readers_.erase(id);
  }
}

bool MapFolder::may_be_needed(const std::string& map_id, bool is_named, fs::file_time_type arrived) {
  const Instant now = BootClock::now();
  const std::lock_guard lock{mutex_};
  if (is_named) last_named_[map_id] = now;
  if (last_named_.contains(map_id)) return now - last_named_[map_id] < kTimeToRestage;
  return fs::file_time_type::clock::now() - arrived < kTimeToStage;
}

}  // namespace kestrel::node
