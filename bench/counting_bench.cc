// What counting a call for /metrics adds to its path.
#include "cli/command.h"
#include "net/call_counts.h"

#include <fmt/format.h>

namespace kestrel::bench {
namespace {

struct Options {};

int run(const Options&) {
  constexpr int kCalls = 20'000'000;
  constexpr size_t kRoutes = 3;
  net::CallCounter counter;
  const Instant start = BootClock::now();
  for (int call = 0; call < kCalls; ++call) {
    const Duration spread = call * 7919L % 1000 * 1us;  // Over several buckets, in no easy order.
    counter.count(call % kRoutes, call % 100 == 0 ? 429 : 200, (BootClock::now() - start) % 1us + spread);
  }
  fmt::print("count_ns {:.1f}\n", to_seconds(BootClock::now() - start) * 1e9 / kCalls);
  return cli::kExitOk;
}

void add_options(CLI::App&, Options&) {}

const cli::Command kCounting{"counting", "Time the counting of a call, with its reading of the clock", add_options,
                             run};

}  // namespace
}  // namespace kestrel::bench
