#include "net/asio/mailbox.h"

#include <sys/eventfd.h>

namespace kestrel::net {

Mailbox::Mailbox(asio::io_context& io) : bell_(eventfd(0, EFD_CLOEXEC)), ear_(std::in_place, io, bell_) {
  await_bell();
}

Mailbox::~Mailbox() { ::close(bell_); }

void Mailbox::post(Callback<void()> work) {
  std::unique_lock lock{mutex_};
  if (!ear_) return;
  waiting_.push_back(std::move(work));
  if (is_this_thread()) return drain_after_turn();
  if (std::exchange(has_rung_, true)) return;
  const auto keep_alive = shared_from_this();  // The work may run, and end the loop, before the bell rings.
  lock.unlock();
  eventfd_write(bell_, 1);
}

void Mailbox::close() {
  std::vector<Callback<void()>> dropped;  // Outlives the lock, since their destructors may post.
  const std::lock_guard lock{mutex_};
  if (ear_) ear_->release();
  ear_.reset();
  dropped.swap(waiting_);
}

void Mailbox::await_bell() {
  ear_->async_read_some(asio::buffer(&rings_, sizeof rings_), [this](ErrorCode, size_t) {
    drain_after_turn();
    await_bell();
  });
}

void Mailbox::drain_after_turn() {
  if (!std::exchange(is_drain_posted_, true)) asio::post(ear_->get_executor(), [this] { drain(); });
}

void Mailbox::drain() {
  is_drain_posted_ = false;
  {
    const std::lock_guard lock{mutex_};
    running_.swap(waiting_);
    has_rung_ = false;
  }
  for (Callback<void()>& work : running_) std::exchange(work, nullptr)();
  running_.clear();
}

}  // namespace kestrel::net
