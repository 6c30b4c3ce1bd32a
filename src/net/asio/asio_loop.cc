#include "net/asio/asio_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <thread>

#include "net/asio/connection_pool.h"

namespace kestrel::net {

AsioLoop::AsioLoop(const Credentials& credentials) : pool_(std::make_unique<ConnectionPool>(*this, credentials)) {}

AsioLoop::~AsioLoop() { close(); }

TimerId AsioLoop::at(Instant due, Callback<void()> work) {
  if (!alarm_) return {};
  const TimerId timer{due, ++timers_made_};
  timers_.emplace(timer, std::move(work));
  if (due < alarm_due_) set_alarm(due);
  return timer;
}

void AsioLoop::send(std::string_view url, Request request, Duration timeout, Lane lane,
                    Callback<void(Result<Response>)> done) {
  if (pool_) pool_->send(url, request, timeout, lane, std::move(done));
}

void AsioLoop::write_soon(std::shared_ptr<Wire> wire) {
  if (writers_.empty()) {
    asio::post(*io_, [this] {
      if (!are_writes_held_) flush();
    });
  }
  writers_.push_back(std::move(wire));
}

void AsioLoop::flush() {
  // A wire that has written may go on to other requests. Their responses wait for the next flush.
  writing_.swap(writers_);
  for (const std::shared_ptr<Wire>& wire : writing_) wire->write_now();
  writing_.clear();
}

std::string AsioLoop::take_buffer() {
  if (buffers_.empty()) return {};
  std::string buffer = std::move(buffers_.back());
  buffers_.pop_back();
  return buffer;
}

void AsioLoop::give_back(std::string buffer) {
  constexpr size_t kMostBuffers = 64;
  constexpr size_t kMostBytes = size_t{256} << 10;
  if (buffers_.size() == kMostBuffers || buffer.capacity() > kMostBytes) return;
  buffer.clear();
  buffers_.push_back(std::move(buffer));
}

void AsioLoop::run() {
  mailbox_->claim_this_thread();
  const auto keep_running = asio::make_work_guard(*io_);
  while (io_->run_one() != 0) {
    if (!napper_.naps()) continue;
    const Instant start = now();
    napper_.review(start);
    io_->poll();
    std::this_thread::sleep_for(start + Napper::kPeriod - now());
  }
}

void AsioLoop::close() {
  mailbox_->close();
  alarm_.reset();
  pool_.reset();
  writers_.clear();
  waiters_.clear();
  handshakes_.clear();
  std::exchange(timers_, {});
  io_.reset();
}

void AsioLoop::set_alarm(Instant due) {
  alarm_due_ = due;
  alarm_->expires_at(due);
  alarm_->async_wait([this](ErrorCode cancelled) {
    if (!cancelled) run_due_timers();
  });
}

void AsioLoop::run_due_timers() {
  const Instant time = now();
  const uint64_t newest = timers_made_;  // A timer that keeps setting overdue timers must not starve the sockets.
  alarm_due_ = Instant::min();
  while (!timers_.empty() && timers_.begin()->first.due <= time && timers_.begin()->first.number <= newest) {
    timers_.extract(timers_.begin()).mapped()();
  }
  alarm_due_ = Instant::max();
  if (!timers_.empty()) set_alarm(timers_.begin()->first.due);
}

}  // namespace kestrel::net
