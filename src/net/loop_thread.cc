#include "net/loop_thread.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>

#include "base/slabs.h"
#include "net/asio/asio_loop.h"

namespace kestrel::net {
namespace {

// Linux doubles a process's table of open files as it fills. Once there are threads, each doubling holds up every
// accept() and socket() for some 20 ms, and their loops with them. So it is grown before any call depends on it.
std::unique_ptr<AsioLoop> make_loop_with_room_for_sockets(const Credentials& credentials) {
  constexpr long kFiles = 32'768;
  const int last = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(kFiles, sysconf(_SC_OPEN_MAX)) - 1);
  if (last >= 0) close(last);
  return std::make_unique<AsioLoop>(credentials);
}

}  // namespace

LoopThread::LoopThread(const std::string& name, const Credentials& credentials)
    : loop_(make_loop_with_room_for_sockets(credentials)), thread_([this] {
        const SlabUser slab_user;
        loop_->run();
      }) {
  constexpr size_t kLongestName = 15;
  pthread_setname_np(thread_.native_handle(), name.substr(0, kLongestName).c_str());
}

LoopThread::~LoopThread() { stop(); }

Loop& LoopThread::loop() const { return *loop_; }

void LoopThread::stop() {
  if (!thread_.joinable()) return;
  loop_->interrupt();
  thread_.join();
  loop_->close();
}

Result<Response> LoopThread::send(std::string_view url, Request request, Duration timeout, Lane lane) const {
  std::promise<Result<Response>> promise;
  auto response = promise.get_future();
  run([&] {
    loop_->send(
        url, std::move(request), timeout, lane,
        [promise = std::move(promise)](Result<Response> result) mutable { promise.set_value(std::move(result)); });
  });
  return response.get();
}

}  // namespace kestrel::net
