#include "net/loop_thread.h"

#include <pthread.h>

#include "net/asio/asio_loop.h"

namespace kestrel::net {

LoopThread::LoopThread(const std::string& name, const Credentials& credentials)
    : loop_(std::make_unique<AsioLoop>(credentials)), thread_([this] { loop_->run(); }) {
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
