#include "node/map_watch.h"

#include <condition_variable>
#include <map>

#include "base/clock.h"
#include "map/map_file.h"
#include "map/paging/pager.h"

namespace kestrel::node {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookEvery = 250ms;
// Nodes write into a map in parts all the time, so checks get only one part in so many of a core.
constexpr int kRestAfterCheck = 50;

struct Seen {
  std::array<fs::file_time_type, 2> written;
  // A write may still be under way at the first.
  int checks_due = 0;
};

std::array<fs::file_time_type, 2> last_writes(const fs::path& folder, const std::string& map_id) {
  std::error_code absent;
  return {fs::last_write_time(folder / (map_id + ".map"), absent),
          fs::last_write_time(folder / (map_id + ".parts"), absent)};
}

bool is_intact(const map::Map& map) {
  if (map.pager() != nullptr) return map.pager()->file().is_intact();
  try {
    map::check_map_bytes(map.file_bytes(), {});
  } catch (const Failure&) {
    return false;
  }
  return true;
}

void look_at(const map::Map& map, const fs::path& folder, Seen& seen) {
  if (const auto written = last_writes(folder, map.id()); written != seen.written) seen = {written, 2};
  if (seen.checks_due == 0) return;
  --seen.checks_due;
  if (is_intact(map)) return;
  fmt::print(stderr, "kestrel: the file of map {} in {} was overwritten while in use\n", map.id(), folder.string());
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

std::jthread watch_maps(const map::Library& maps, fs::path folder) {
  std::map<std::string, Seen> seen;
  for (const std::string& id : maps.ids()) seen[id].written = last_writes(folder, id);
  return std::jthread{[&maps, folder = std::move(folder), seen](const std::stop_token& stop) mutable {
    std::mutex mutex;
    std::unique_lock lock{mutex};
    std::condition_variable_any stopping;
    while (!stop.stop_requested()) {
      const Instant began = BootClock::now();
      for (const std::string& id : maps.ids()) {
        const Result<map::Map> map = maps.find(id);
        if (map) look_at(*map, folder, seen.try_emplace(id, last_writes(folder, id)).first->second);
      }
      stopping.wait_for(lock, stop, kLookEvery + kRestAfterCheck * (BootClock::now() - began), [] { return false; });
    }
  }};
}

}  // namespace kestrel::node
