#pragma once

#include <deque>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"

namespace kestrel::net {

// Accepted sockets that wait for a loop to have time for them.
//
// An HTTP/1.1 caller that times out connects again. In an overload a loop would do nothing but start and close such
// connections, and every call on it would time out. Here a caller that gives up costs the loops nothing.
class Lobby {
 public:
  // By then a caller has sent its first bytes. Health checks, HTTP/2, Kestrel's own transport and calls that are too
  // large for a single trip, as matching calls are, wait no longer.
  static constexpr Duration kFirstLook = 20ms;
  // For one whose first bytes say nothing, as under TLS. That is longer than a query's usual deadline, and shorter than
  // a health check's.
  static constexpr Duration kLongestWait = 500ms;
  static constexpr Duration kLongestPlainWait = 5s;
  // Among fewer, a caller that has ended its side may still be waiting to read, as a shell script does.
  static constexpr size_t kCrowd = 128;
  // While sockets wait here, new ones are accepted only this often. Waking for each would cost more than all the rest.
  static constexpr Duration kReviewPeriod = 2ms;

  // All the I/O that it needs.
  struct Sockets {
    // Copies the first bytes, and leaves them to be read.
    std::function<size_t(int, std::span<char>)> peek;
    // Whether the caller has ended its side, which a reset does too.
    std::function<bool(int)> has_ended;
    std::function<bool(int)> is_reset;
    std::function<void(int)> close;
  };

  // `let_in` takes the socket over.
  Lobby(Sockets sockets, std::vector<std::string> urgent_paths, std::function<bool()> has_room,
        std::function<void(int)> let_in);
  Lobby(const Lobby&) = delete;
  ~Lobby();

  size_t size() const { return unseen_.size() + unknown_.size() + plain_.size(); }
  void add(int socket, Instant now) { unseen_.push_back({socket, now}); }
  // Lets in those that may wait no longer, and then the newest while there is room.
  void review(Instant now);
  void let_all_in();
  // Fails if none waits.
  bool close_oldest();

 private:
  struct Waiting {
    int socket;
    Instant since;
  };

  void take_first_look(const Waiting& one);
  void let_in_older(std::deque<Waiting>& queue, Instant than);
  void let_in_unless_gone(int socket);

  Sockets sockets_;
  std::vector<std::string> urgent_paths_;
  std::function<bool()> has_room_;
  std::function<void(int)> let_in_;
  // Before and after the first look, each with the oldest first.
  std::deque<Waiting> unseen_;
  std::deque<Waiting> unknown_;
  std::deque<Waiting> plain_;
};

}  // namespace kestrel::net
