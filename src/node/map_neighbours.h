// How the nodes of one machine come to share a large map's files, on disk and in memory. Nodes of one user whose data
// folders lie side by side make hard links to each other's files, so each removes its own name and needs no other node.
#pragma once

#include <filesystem>
#include <functional>

namespace kestrel::node {

// 0 if there is no such file.
uint64_t inode_of(const std::filesystem::path& file);

// Makes DATA/maps/NAME one file with the neighbours' of that name, if any has one. What it held before may be lost.
// Returns whether it exists now.
bool share_with_neighbours(const std::filesystem::path& file);

// While it lasts, neighbours do not start on a file that they could share a little later. They wait only so long,
// and only while `go_on` agrees.
class TurnAmongNeighbours {
 public:
  explicit TurnAmongNeighbours(
      const std::filesystem::path& folder, const std::function<bool()>& go_on = [] { return true; });
  TurnAmongNeighbours(const TurnAmongNeighbours&) = delete;
  ~TurnAmongNeighbours();

 private:
  int descriptor_;
};

}  // namespace kestrel::node
