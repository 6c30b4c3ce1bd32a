#include "map/file_lease.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <future>

#include "base/error.h"

namespace kestrel::map {
namespace {

// The kernel sends it to the lease's own thread when a writer is waiting.
constexpr int kLeaseSignal = SIGIO;

// F_GETLEASE says the same of a lease that a writer is waiting for and of one that is gone, but this list does not.
// The file's time would be no guide, as `touch` sets it without waiting.
bool still_has_lease(int descriptor) {
  std::ifstream about{fmt::format("/proc/self/fdinfo/{}", descriptor)};
  return std::string{std::istreambuf_iterator{about}, {}}.find("LEASE") != std::string::npos;
}

// A map is opened as a draft and renamed afterwards, so only the kernel knows what it is called now.
std::string present_name_of(int descriptor) {
  std::error_code ignored;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), ignored);
}

void exit_if_lease_is_lost(int descriptor) {
  if (still_has_lease(descriptor)) return;
  fmt::print(stderr, "kestrel: the map {} was opened for writing before this process could copy it\n",
             present_name_of(descriptor));
  std::_Exit(EXIT_FAILURE);
}

bool is_writable(int descriptor) { return (::fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY; }

bool take_lease_for_this_thread(int descriptor) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  const f_owner_ex owner{.type = F_OWNER_TID, .pid = gettid()};
  const int type = is_writable(descriptor) ? F_WRLCK : F_RDLCK;
  return ::fcntl(descriptor, F_SETOWN_EX, &owner) == 0 && ::fcntl(descriptor, F_SETLEASE, type) == 0;
}

void log_copy_of(int descriptor) {
  const std::string name = present_name_of(descriptor);
  if (is_writable(descriptor)) return spdlog::info("{} has been opened again, so this process uses a copy", name);
  spdlog::warn("{} is being written to, so this process goes on with a copy; replace a map with mv, not cp", name);
}

void await_lease_signal() {
  sigset_t awaited;
  sigemptyset(&awaited);
  sigaddset(&awaited, kLeaseSignal);
  int received = 0;
  sigwait(&awaited, &received);
}

}  // namespace

FileLease::FileLease(int descriptor, std::function<void()> let_go) {
  std::promise<bool> granted;
  std::future<bool> answer = granted.get_future();
  thread_ = std::jthread{
      [descriptor, let_go = std::move(let_go), granted = std::move(granted)](const std::stop_token& stop) mutable {
        const bool is_held = take_lease_for_this_thread(descriptor);
        granted.set_value(is_held);
        if (!is_held) return;
        await_lease_signal();
        if (!stop.stop_requested()) {
          exit_if_lease_is_lost(descriptor);
          let_go();
          exit_if_lease_is_lost(descriptor);
          log_copy_of(descriptor);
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
