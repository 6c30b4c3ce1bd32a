#include "map/page_watch.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <mutex>

#include "base/clock.h"
#include "base/hash.h"
#include "base/scope_exit.h"

namespace kestrel::map {
namespace {

constexpr Duration kLongestPass = 60s;
constexpr Duration kPause = 500ms;
// A small map is gone over more often.
constexpr size_t kLeastBytesBetweenPauses = 1 << 20;
// In an entry of /proc/self/pagemap.
constexpr uint64_t kPresent = uint64_t{1} << 63;

size_t page_bytes() { return getpagesize(); }
size_t pages_in(size_t bytes) { return (bytes + page_bytes() - 1) / page_bytes(); }
uint32_t hash_of_page(std::string_view from) { return hash64(from.substr(0, page_bytes())) | 1; }

}  // namespace

PageWatch::PageWatch(std::string_view bytes, std::string name)
    : bytes_(bytes), name_(std::move(name)), hashes_(pages_in(bytes.size())) {}

void PageWatch::note(size_t offset, size_t length, std::string_view content) const {
  for (size_t page = pages_in(offset); page < pages_in(offset + length); ++page)
    hashes_[page].store(hash_of_page(content.substr(page * page_bytes() - offset)), std::memory_order_relaxed);
}

void PageWatch::start(size_t unit_bytes, Steady steady) {
  thread_ = std::jthread{
      [this, unit_bytes, steady = std::move(steady)](const std::stop_token& stop) { run(stop, unit_bytes, steady); }};
}

void PageWatch::run(const std::stop_token& stop, size_t unit_bytes, const Steady& steady) const {
  pthread_setname_np(pthread_self(), "map-watch");
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  const size_t between_pauses = std::max<size_t>(kLeastBytesBetweenPauses, bytes_.size() / (kLongestPass / kPause));
  std::mutex mutex;
  std::unique_lock lock{mutex};
  std::condition_variable_any never;
  for (size_t offset = 0; !never.wait_for(lock, stop, kPause, [&] { return stop.stop_requested(); });) {
    const int page_map = ::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC);
    const ScopeExit close{[page_map] { ::close(page_map); }};
    const size_t end = std::min(offset + between_pauses, bytes_.size());
    for (; offset < end; offset += unit_bytes)
      steady(offset, [&] { look(page_map, offset, std::min(unit_bytes, bytes_.size() - offset)); });
    if (offset >= bytes_.size()) offset = 0;
  }
}

// If the kernel does not say which pages are there, all count as present.
void PageWatch::look(int page_map, size_t offset, size_t length) const {
  std::vector<uint64_t> entries(pages_in(length), kPresent);
  const size_t first_entry = reinterpret_cast<uintptr_t>(bytes_.data() + offset) / page_bytes();
  std::ignore = ::pread(page_map, entries.data(), entries.size() * sizeof(uint64_t),
                        static_cast<off_t>(first_entry * sizeof(uint64_t)));
  for (const uint64_t entry : entries) {
    const uint32_t noted = hashes_[offset / page_bytes()].load(std::memory_order_relaxed);
    if ((entry & kPresent) != 0 && noted != 0 && noted != hash_of_page(bytes_.substr(offset))) {
      fmt::print(stderr, "kestrel: the disk has given damaged bytes for the map {} at {}; start the node again\n",
                 name_, offset);
      std::_Exit(EXIT_FAILURE);
    }
    offset += page_bytes();
  }
}

}  // namespace kestrel::map
