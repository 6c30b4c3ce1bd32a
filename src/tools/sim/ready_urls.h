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
  ReadyUrls(std::span<const std::string> urls, const net::Credentials& credentials);

  bool is_ready(size_t url) const { return servers_[url].is_ready.load(std::memory_order_relaxed); }
  // For a server that has failed a call. It is left out until it passes a check.
  void suspect(size_t url) { servers_[url].is_ready = false; }

 private:
  struct Server {
    std::string url;
    std::atomic<bool> is_ready = true;
  };

  void check(Server& server);

  std::deque<Server> servers_;
  // Last, so that it stops before the servers go.
  net::LoopThread thread_;
};

}  // namespace kestrel::sim
