#include "map/paging/page_faults.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <mutex>

#include "base/error.h"

namespace kestrel::map {
namespace {

constexpr timespec kPause{.tv_nsec = 200'000};
constexpr int kPausesBeforeExit = 10'000;

struct Watched {
  // It is set last and cleared first.
  std::atomic<const char*> start;
  std::atomic<size_t> size;
  PageFaults::Ask ask;
  void* owner;
};

std::mutex changing;
std::array<Watched, 64> watched;
struct sigaction earlier_action;
std::atomic<bool> is_exiting;

// Returns false if trying again would be of no use.
bool wait_for(const Watched& range, const char* address) {
  // A page can arrive between a fault and its handler, but not time after time. That is a write.
  constexpr int kMostRaces = 100;
  thread_local const char* last_address = nullptr;
  thread_local int races = 0;
  races = std::exchange(last_address, address) == address ? races + 1 : 0;
  for (int pauses = 0; !range.ask(range.owner, address - range.start); races = 0) {
    if (is_exiting && ++pauses > kPausesBeforeExit) _exit(EXIT_SUCCESS);
    nanosleep(&kPause, nullptr);
  }
  return races < kMostRaces;
}

void on_fault(int number, siginfo_t* info, void* /*context*/) {
  const int saved_errno = errno;
  const auto* address = static_cast<const char*>(info->si_addr);
  const auto* const range = std::ranges::find_if(watched, [&](const Watched& one) {
    const char* start = one.start;
    return start != nullptr && start <= address && address < start + one.size && start == one.start;
  });
  if (info->si_code != SEGV_ACCERR || range == watched.end() || !wait_for(*range, address)) {
    sigaction(number, &earlier_action, nullptr);
    if (info->si_code <= 0) raise(number);  // It was sent, so it will not come again by itself.
  }
  errno = saved_errno;
}

}  // namespace

PageFaults::PageFaults(std::string_view range, Ask ask, void* owner) {
  static std::once_flag installed;
  std::call_once(installed, [] {
    struct sigaction action = {};
    action.sa_sigaction = on_fault;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    sigaction(SIGSEGV, &action, &earlier_action);
  });
  const std::scoped_lock lock{changing};
  while (slot_ < watched.size() && watched[slot_].start != nullptr) ++slot_;
  if (slot_ == watched.size()) fail(Code::kResourceExhausted, "more than {} maps are open", watched.size());
  Watched& slot = watched[slot_];
  slot.ask = ask;
  slot.owner = owner;
  slot.size = range.size();
  slot.start = range.data();
}

PageFaults::~PageFaults() { watched[slot_].start = nullptr; }

void PageFaults::exit_rather_than_wait() { is_exiting = true; }

}  // namespace kestrel::map
