#pragma once

#include <algorithm>
#include <deque>

#include "net/asio/asio.h"
#include "net/loop.h"

namespace kestrel::net {

// Work of which a loop does only so many pieces, oldest first, before it looks at its sockets again.
class TurnQueue {
 public:
  TurnQueue(asio::io_context& io, size_t most_in_a_turn) : io_(io), most_in_a_turn_(most_in_a_turn) {}

  bool needs_several_turns() const { return waiting_.size() > most_in_a_turn_; }
  void add(Callback<void()> work) {
    if (waiting_.empty()) asio::post(io_, [this] { take_turn(); });
    waiting_.push_back(std::move(work));
  }
  void clear() { waiting_.clear(); }

 private:
  // Each stays in the queue while it runs, so that one which waits again does not start a second series of turns.
  void take_turn() {
    for (size_t left = std::min(waiting_.size(), most_in_a_turn_); left > 0; --left) {
      waiting_.front()();
      waiting_.pop_front();
    }
    if (!waiting_.empty()) asio::post(io_, [this] { take_turn(); });
  }

  asio::io_context& io_;
  size_t most_in_a_turn_;
  std::deque<Callback<void()>> waiting_;
};

}  // namespace kestrel::net
