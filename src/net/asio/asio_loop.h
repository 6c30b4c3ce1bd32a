#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "net/asio/asio.h"
#include "net/asio/mailbox.h"
#include "net/asio/turn_queue.h"
#include "net/loop.h"
#include "net/napper.h"
#include "net/overload/rounds.h"
#include "net/overload/socket_waits.h"
#include "net/security.h"

namespace kestrel::net {

class ConnectionPool;
class Wire;

// This is the Loop that runs on real sockets and the real clock.
class AsioLoop final : public Loop {
 public:
  explicit AsioLoop(const Credentials& credentials);
  ~AsioLoop() override;

  Instant now() const override { return BootClock::now(); }
  void post(Callback<void()> work) override { mailbox_->post(std::move(work)); }
  TimerId at(Instant due, Callback<void()> work) override;
  void cancel(TimerId timer) override { timers_.extract(timer); }
  void send(std::string_view url, Request request, Duration timeout, Lane lane,
            Callback<void(Result<Response>)> done) override;

  void flush() override;
  void hold_writes(bool is_held) override { are_writes_held_ = is_held; }
  std::optional<size_t> end_round() override { return rounds_.end_turn(now(), waiters_.needs_several_turns()); }

  Rounds& rounds() { return rounds_; }
  // Rounds explains the next two methods.
  void wait_for_turn(size_t last_read_bytes, Callback<void()> read_on) {
    waiters_.add(std::move(read_on), 1 + last_read_bytes / Rounds::kBytesOfAWaiter);
  }
  void wait_to_shake_hands(Callback<void()> begin) { handshakes_.add(std::move(begin)); }

  // Has the wire write at the end of this turn, or at a flush() before that.
  void write_soon(std::shared_ptr<Wire> wire);

  // Wires share their output buffers, so that the next to be written to is still in the cache. A taken one is empty.
  std::string take_buffer();
  void give_back(std::string buffer);

  SocketWaits& socket_waits() { return socket_waits_; }
  Napper& napper() { return napper_; }
  asio::io_context& io() { return *io_; }
  const std::shared_ptr<Mailbox>& mailbox() const { return mailbox_; }

  // Runs until interrupt(), which any thread may call.
  void run();
  void interrupt() { io_->stop(); }
  // After run(): drops all work and closes every socket. The Loop's methods stay safe to call, and do nothing.
  void close();

 private:
  void set_alarm(Instant due);
  void run_due_timers();

  std::optional<asio::io_context> io_{std::in_place, 1};
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>(*io_);
  // Nearly every timer is a deadline that gets cancelled, so all share one alarm, which is left to ring in vain.
  std::map<TimerId, Callback<void()>> timers_;
  std::optional<asio::basic_waitable_timer<BootClock>> alarm_{*io_};
  Instant alarm_due_ = Instant::max();
  uint64_t timers_made_ = 0;
  std::vector<std::shared_ptr<Wire>> writers_;
  std::vector<std::shared_ptr<Wire>> writing_;
  bool are_writes_held_ = false;
  std::vector<std::string> buffers_;
  Napper napper_;
  Rounds rounds_;
  SocketWaits socket_waits_;
  TurnQueue waiters_{*io_, Rounds::kWaitersInATurn};
  TurnQueue handshakes_{*io_, Rounds::kHandshakesInATurn};
  std::unique_ptr<ConnectionPool> pool_;
};

}  // namespace kestrel::net
