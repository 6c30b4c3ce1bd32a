// Preloaded, it moves a program's std::chrono::system_clock by $KESTREL_TEST_SHIFT_S seconds. Under libfaketime, which
// moves every clock, the store never finishes opening.
//
// To step the calendar of a running program, set $KESTREL_TEST_SHIFT_FILE instead. That file holds the seconds as one
// 64-bit integer, and is overwritten in place.
#include <fcntl.h>
#include <sys/mman.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const volatile int64_t* find_shift() {
  if (const char* path = std::getenv("KESTREL_TEST_SHIFT_FILE")) {
    void* mapped = mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, open(path, O_RDONLY | O_CLOEXEC), 0);
    if (mapped == MAP_FAILED) std::abort();
    return static_cast<const int64_t*>(mapped);
  }
  static const int64_t fixed = std::strtoll(std::getenv("KESTREL_TEST_SHIFT_S"), nullptr, 10);
  return &fixed;
}

}  // namespace

std::chrono::system_clock::time_point std::chrono::system_clock::now() noexcept {
  static const volatile int64_t* const shift = find_shift();
  const int64_t shift_s = *shift;
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return time_point{seconds{time.tv_sec + shift_s} + nanoseconds{time.tv_nsec}};
}
