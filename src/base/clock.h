// The two clocks. Ages, deadlines and leases use BootClock; only probes' own times and snapshot ids see the calendar.
#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

namespace kestrel {

using namespace std::chrono_literals;

// CLOCK_BOOTTIME: never steps, and keeps counting while a process is paused or a machine sleeps.
struct BootClock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;

  static time_point now() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point{std::chrono::seconds{time.tv_sec} + duration{time.tv_nsec}};
  }
};

using Instant = BootClock::time_point;
using Duration = BootClock::duration;

constexpr int64_t to_ms(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}
constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>{duration}.count(); }
constexpr Duration from_seconds(double seconds) { return Duration{static_cast<int64_t>(seconds * 1e9)}; }

inline int64_t unix_now_ms() { return to_ms(std::chrono::system_clock::now().time_since_epoch()); }

}  // namespace kestrel
