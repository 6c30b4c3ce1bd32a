#include "map/file_lease.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <future>

#include "base/error.h"

namespace kestrel::map {
namespace {

// The kernel sends it to the lease's own thread when a writer is waiting.
constexpr int kLeaseSignal = SIGIO;

// Every write changes one of these.
std::tuple<off_t, time_t, long> size_and_time_of(int descriptor) {
  struct stat status = {};
  ::fstat(descriptor, &status);
  return {status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

bool take_lease_for_this_thread(int descriptor) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  const f_owner_ex owner{.type = F_OWNER_TID, .pid = gettid()};
  return ::fcntl(descriptor, F_SETOWN_EX, &owner) == 0 && ::fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0;
}

void await_lease_signal() {
  sigset_t awaited;
  sigemptyset(&awaited);
  sigaddset(&awaited, kLeaseSignal);
  int received = 0;
  sigwait(&awaited, &received);
}

}  // namespace

FileLease::FileLease(int descriptor, std::string name, std::function<void()> let_go) {
  std::promise<bool> granted;
  std::future<bool> answer = granted.get_future();
  thread_ = std::jthread{[descriptor, name = std::move(name), let_go = std::move(let_go),
                          granted = std::move(granted)](const std::stop_token& stop) mutable {
    const bool is_held = take_lease_for_this_thread(descriptor);
    const auto as_leased = size_and_time_of(descriptor);
    granted.set_value(is_held);
    if (!is_held) return;
    const auto exit_if_written = [&] {
      if (size_and_time_of(descriptor) == as_leased) return;
      fmt::print(stderr, "kestrel: {} was overwritten while this process could not copy it\n", name);
      std::_Exit(EXIT_FAILURE);
    };
    await_lease_signal();
    if (!stop.stop_requested()) {
      exit_if_written();
      let_go();
      exit_if_written();
      spdlog::warn("{} is being written to, so this process goes on with a copy; replace a map with mv, not cp", name);
    }
    ::fcntl(descriptor, F_SETLEASE, F_UNLCK);
  }};
  was_granted_ = answer.get();
}

FileLease::~FileLease() {
  thread_.request_stop();
  pthread_kill(thread_.native_handle(), kLeaseSignal);
}

void map_copy_at(const char* address, std::string_view content) {
  void* copy = mmap(nullptr, content.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  KESTREL_CHECK(copy != MAP_FAILED);
  std::memcpy(copy, content.data(), content.size());
  KESTREL_CHECK(mprotect(copy, content.size(), PROT_READ) == 0);
  KESTREL_CHECK(mremap(copy, content.size(), content.size(), MREMAP_MAYMOVE | MREMAP_FIXED, address) == address);
}

}  // namespace kestrel::map
