#include "map/library.h"

#include <algorithm>

namespace kestrel::map {

bool is_map_id(std::string_view text) {
  return text.size() == 16 && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

Result<Map> Library::find(std::string_view id) const {
  const std::lock_guard lock{mutex_};
  const auto found = std::ranges::find(maps_, id, &Map::id);
  if (found == maps_.end()) return error(Code::kUnavailable, "this node does not have map {} yet", id);
  return *found;
}

std::vector<std::string> Library::ids() const {
  const std::lock_guard lock{mutex_};
  std::vector<std::string> ids(maps_.size());
  std::ranges::transform(maps_, ids.begin(), &Map::id);
  return ids;
}

void Library::add(Map map) {
  const std::lock_guard lock{mutex_};
  if (std::ranges::count(maps_, map.id(), &Map::id) == 0) maps_.push_back(std::move(map));
}

void Library::remove(std::string_view id) {
  Map removed;  // Unmapped after the lock is released.
  const std::lock_guard lock{mutex_};
  const auto found = std::ranges::find(maps_, id, &Map::id);
  if (found == maps_.end() || id == initial_.id()) return;
  removed = std::move(*found);
  maps_.erase(found);
}

}  // namespace kestrel::map
