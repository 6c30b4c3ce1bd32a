#pragma once

#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "map/map.h"

namespace kestrel::map {

// Whether a text has the form of Map::id, and so is safe as the name of a file.
bool is_map_id(std::string_view text);

// The maps that a node has open, by id. Every method may be called from any thread.
class Library {
 public:
  explicit Library(Map initial) : initial_(initial), maps_{std::move(initial)} {}

  // The map that the node was started with, which is the cluster's only if there is no snapshot yet. It stays.
  const Map& initial() const { return initial_; }
  // Fails with `unavailable`, since another node may have it and this one soon will.
  Result<Map> find(std::string_view id) const;
  // The initial one comes first.
  std::vector<std::string> ids() const;

  void add(Map map);
  // Copies that are in use stay valid.
  void remove(std::string_view id);

 private:
  const Map initial_;
  mutable std::mutex mutex_;
  std::vector<Map> maps_;
};

}  // namespace kestrel::map
