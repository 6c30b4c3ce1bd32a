#include "traffic/threads.h"

#include <tbb/parallel_for.h>

#include <future>
#include <vector>

namespace kestrel::traffic {
namespace {

constinit thread_local bool keeps_priority = false;

}  // namespace

void Threads::keep_callers_priority() { keeps_priority = true; }

void Threads::share(size_t count, size_t total_ns, const std::function<void(size_t first, size_t end)>& work) {
  // Threads that are woken for less spend more time spinning than they save.
  constexpr size_t kWorthThreadsNs = 40'000'000;
  // Each thread more takes its own share from the owners, so a follower has only as many as it needs to keep up.
  constexpr size_t kWorthNewThreadNs = 100'000'000;
  const auto threads = static_cast<size_t>(arena_.max_concurrency());
  const size_t parts = are_plain_ ? threads : std::min({threads, count, total_ns / kWorthNewThreadNs + 1});
  if (are_plain_ || (keeps_priority && parts > 1)) {
    std::vector<std::future<void>> others;
    for (size_t part = 1; part < parts; ++part)
      others.push_back(std::async(std::launch::async, work, count * part / parts, count * (part + 1) / parts));
    work(0, count / parts);
    for (std::future<void>& other : others) other.get();
  } else if (keeps_priority || total_ns < kWorthThreadsNs) {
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
