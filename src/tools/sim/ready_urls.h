// Which of several servers should get calls, as a balancer or a mesh's sidecar would judge.
#pragma once

#include <atomic>
#include <deque>
#include <span>
#include <string>

#include "net/loop_thread.h"

namespace kestrel::sim {

// Asks each URL's /ready ten times a second. All count as ready at first. Safe to share between threads.
class ReadyUrls {
 public:
  // The best is first. A server that is only late may be overloaded, like all the others.
  enum class State { kReady, kLate, kDown };

  ReadyUrls(std::span<const std::string> urls, const net::Credentials& credentials);

  State state(size_t url) const { return servers_[url].state.load(std::memory_order_relaxed); }
  // For a server that has failed a call. It is left out until it passes a check.
  void suspect(size_t url, const Error& failure) { servers_[url].state = state_after(failure); }

 private:
  struct Server {
    std::string url;
    std::atomic<State> state = State::kReady;
  };

  static State state_after(const Error& failure) {
    return failure.code == Code::kDeadlineExceeded ? State::kLate : State::kDown;
  }
  void check(Server& server);

  std::deque<Server> servers_;
  // Last, so that it stops before the servers go.
  net::LoopThread thread_;
};

}  // namespace kestrel::sim
