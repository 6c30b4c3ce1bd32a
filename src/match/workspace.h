#pragma once

#include <memory>
#include <string>

#include "map/map.h"

namespace kestrel::match {

// A thread keeps the roads that it has last followed cars on, which changes no result. So many pieces take about 12 MB.
constexpr size_t kMostPiecesKept = 250'000;

// This thread's own object of a type that is made from a map, and says how many `pieces` it has cut from it.
template <typename Workspace>
Workspace& workspace_for(const map::Map& map) {
  struct Kept {
    explicit Kept(const map::Map& on) : map(&on), map_id(on.id()), workspace(on) {}

    // It may be gone.
    const map::Map* map;
    std::string map_id;
    Workspace workspace;
  };
  thread_local ByProfile<std::unique_ptr<Kept>> all;
  std::unique_ptr<Kept>& kept = all[map.profile()];
  if (!kept || kept->map != &map || kept->map_id != map.id() || kept->workspace.pieces() > kMostPiecesKept)
    kept = std::make_unique<Kept>(map);
  return kept->workspace;
}

}  // namespace kestrel::match
