// Lets a thread that touches unreadable memory wait until it is readable. It handles SIGSEGV for the process, and
// passes on any that is not for a watched range.
#pragma once

#include <cstddef>
#include <string_view>

namespace kestrel::map {

class PageFaults {
 public:
  // Returns whether the byte at this offset is readable, and if not asks for it. It is called in a signal handler,
  // again and again until it returns true.
  using Ask = bool (*)(void* owner, size_t offset);

  PageFaults(std::string_view range, Ask ask, void* owner);
  PageFaults(const PageFaults&) = delete;
  ~PageFaults();

  // For a process that has done its work and is about to join its threads: one that waits for long now ends it.
  static void exit_rather_than_wait();

 private:
  size_t slot_ = 0;
};

}  // namespace kestrel::map
