#include "traffic/threads.h"

#include <tbb/parallel_for.h>

#include <thread>
#include <vector>

namespace kestrel::traffic {

void Threads::share(size_t count, size_t total_ns, const std::function<void(size_t first, size_t end)>& work) {
  // Threads that are woken for less spend more time spinning than they save.
  constexpr size_t kWorthThreadsNs = 40'000'000;
  if (are_plain_) {
    const auto parts = static_cast<size_t>(arena_.max_concurrency());
    std::vector<std::jthread> threads(parts);
    for (size_t part = 0; part < parts; ++part)
      threads[part] = std::jthread{work, count * part / parts, count * (part + 1) / parts};
  } else if (total_ns < kWorthThreadsNs) {
    work(0, count);
  } else {
    const auto do_part = [&](const tbb::blocked_range<size_t>& part) { work(part.begin(), part.end()); };
    arena_.execute([&] { tbb::parallel_for(tbb::blocked_range<size_t>{0, count}, do_part); });
  }
}

void Threads::share(size_t total_ns, std::initializer_list<std::function<void()>> jobs) {
  share(jobs.size(), total_ns, [&](size_t first, size_t end) {
    for (size_t job = first; job < end; ++job) jobs.begin()[job]();
  });
}

}  // namespace kestrel::traffic
