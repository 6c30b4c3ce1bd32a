// Preloaded, it moves a program's std::chrono::system_clock by $KESTREL_TEST_SHIFT_S seconds. Under libfaketime, which
// moves every clock, the store never finishes opening.
#include <chrono>
#include <cstdlib>
#include <ctime>

std::chrono::system_clock::time_point std::chrono::system_clock::now() noexcept {
  static const seconds shift{std::strtoll(std::getenv("KESTREL_TEST_SHIFT_S"), nullptr, 10)};
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return time_point{seconds{time.tv_sec} + nanoseconds{time.tv_nsec} + shift};
}
