#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

namespace kestrel::map {

// The kernel may evict a mapped file's pages and read them back, and a bad disk then gives other bytes than were
// checked. This goes over the pages that the process has in its memory, at least once a minute and with no read of the
// disk. If one has changed it ends the process, since anything may have been worked out from that page. The next start
// checks the file, and replaces what is damaged.
class PageWatch {
 public:
  // Runs `look` while the unit at `offset` is sure to stay mapped, or not at all.
  using Steady = std::function<void(size_t offset, const std::function<void()>& look)>;

  // Borrows the bytes, which start at a page. `name` is for the message.
  PageWatch(std::string_view bytes, std::string name);

  // Notes the right content of the pages that start within `length` bytes from `offset`. `content` has the bytes from
  // that offset on. Any thread may call it.
  void note(size_t offset, size_t length, std::string_view content) const;
  // Begins to look, a unit at a time. A unit is a whole number of pages.
  void start(size_t unit_bytes = 1 << 20, Steady steady = [](size_t, const auto& look) { look(); });

 private:
  void run(const std::stop_token& stop, size_t unit_bytes, const Steady& steady) const;
  void look(int page_map, size_t offset, size_t length) const;

  const std::string_view bytes_;
  const std::string name_;
  // Each is odd once its page has been noted.
  mutable std::vector<std::atomic<uint32_t>> hashes_;
  std::jthread thread_;
};

}  // namespace kestrel::map
