#pragma once

#include <functional>
#include <string_view>
#include <thread>

namespace kestrel::map {

// Keeps a file's bytes as they are while this process has them mapped. The kernel holds up any program that opens the
// file for writing until `let_go` has returned, which must leave nothing of the file mapped. So processes share one
// copy of a map, and yet none sees it change. journal/steady-maps.md has the other ways that were weighed.
//
// The kernel waits 45 s at most. If it has taken the lease away, as while this process was paused, the process ends.
class FileLease {
 public:
  // Borrows `descriptor`, which has no other lease. If that is open for writing, the lease is given only while no other
  // is open at all, and a reader ends it too. `let_go` runs on a thread of its own.
  FileLease(int descriptor, std::function<void()> let_go);
  FileLease(const FileLease&) = delete;
  ~FileLease();

  // The kernel gives no lease on a file that is another user's, is open for writing, or is on a network's disk. Nothing
  // then protects the file, so it must not be mapped.
  bool was_granted() const { return was_granted_; }

 private:
  bool was_granted_ = false;
  std::jthread thread_;
};

// Makes the memory at `address` a private, read-only copy of `content`, which may be what it holds now. The copy is
// made aside, so no reader sees half of it. It keeps its content through any `madvise` that a file's pages would.
void map_copy_at(const char* address, std::string_view content);

}  // namespace kestrel::map
