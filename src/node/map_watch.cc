#include "node/map_watch.h"

#include <condition_variable>
#include <map>

#include "base/clock.h"
#include "map/map_file.h"
#include "map/paging/pager.h"

namespace kestrel::node {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookAtMapsEvery = 250ms;
// Nodes write into a map in parts all the time, so checks get only one part in so many of a core.
constexpr int kRestAfterCheck = 50;

struct Seen {
  std::array<fs::file_time_type, 2> written;
  // A write may still be under way at the first.
  int checks_due = 0;
};

struct Files {
  std::array<fs::file_time_type, 2> last_writes(const std::string& map_id) const {
    if (borrowed && map_id == initial_id) return {borrowed->last_write()};
    std::error_code absent;
    return {fs::last_write_time(folder / (map_id + ".map"), absent),
            fs::last_write_time(folder / (map_id + ".parts"), absent)};
  }
  std::string place_of(const std::string& map_id) const {
    return borrowed && map_id == initial_id ? "that --map names" : "in " + folder.string();
  }

  fs::path folder;
  std::string initial_id;
  std::shared_ptr<const ChunkReader> borrowed;
};

bool is_intact(const map::Map& map) {
  if (map.pager() != nullptr) return map.pager()->file().is_intact();
  try {
    map::check_map_bytes(map.file_bytes(), {});
  } catch (const Failure&) {
    return false;
  }
  return true;
}

void look_at(const map::Map& map, const Files& files, Seen& seen) {
  if (const auto written = files.last_writes(map.id()); written != seen.written) seen = {written, 2};
  if (seen.checks_due == 0) return;
  --seen.checks_due;
  if (is_intact(map)) return;
  fmt::print(stderr, "kestrel: the file of map {} {} was overwritten while in use\n", map.id(),
             files.place_of(map.id()));
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

std::jthread watch_maps(const map::Library& maps, fs::path folder, std::shared_ptr<const ChunkReader> borrowed) {
  const Files files{std::move(folder), maps.initial().id(), std::move(borrowed)};
  std::map<std::string, Seen> seen;
  for (const std::string& id : maps.ids()) seen[id].written = files.last_writes(id);
  return std::jthread{[&maps, files, seen](const std::stop_token& stop) mutable {
    std::mutex mutex;
    std::unique_lock lock{mutex};
    std::condition_variable_any stopping;
    while (!stop.stop_requested()) {
      const Instant began = BootClock::now();
      for (const std::string& id : maps.ids()) {
        const Result<map::Map> map = maps.find(id);
        if (map) look_at(*map, files, seen.try_emplace(id, files.last_writes(id)).first->second);
      }
      stopping.wait_for(lock, stop, kLookAtMapsEvery + kRestAfterCheck * (BootClock::now() - began),
                        [] { return false; });
    }
  }};
}

}  // namespace kestrel::node
