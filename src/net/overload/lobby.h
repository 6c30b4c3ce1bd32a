#pragma once

#include <array>
#include <deque>
#include <functional>
#include <span>
#include <string_view>

#include "net/http.h"

namespace kestrel::net {

// Accepted sockets that wait for a loop to have time for them.
//
// An HTTP/1.1 caller that times out connects again. In an overload a loop would do nothing but start and close such
// connections, and every call on it would time out. Here a caller that gives up costs the loops nothing.
// Only queries are kept waiting, each rank for as long as the loops have no room for it, and the newest goes first.
// Those of a caller that keeps within its share are not, unless TLS hides its token.
class Lobby {
 public:
  // By then a caller has sent its first bytes, which give its rank.
  static constexpr Duration kFirstLook = 20ms;
  // This bounds the wait of a caller whose first bytes say nothing, as under TLS. That is longer than a query's usual
  // deadline, and shorter than a health check's.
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

  // The ranks that wait, with the first to be let in first. All but matching calls need the same room.
  enum class Rank : uint8_t { kMatching, kUnknown, kPlain };

  // A modest caller has no part in the overload. A greedy one overloads a loop that a modest one uses, so even its
  // matching calls connect only as fast as the loops have room.
  enum class Standing : uint8_t { kUsual, kModest, kGreedy };

  // What it needs of the server.
  struct Host {
    // Whether a request is for some other route than a query's, such as a push or a health check.
    std::function<bool(std::string_view verb, std::string_view path)> is_exempt;
    std::function<bool(Rank)> has_room;
    // The host takes over the socket that it is given.
    std::function<void(int)> let_in;
    // Gives the standing of a request's caller, who is known only by the request's token.
    std::function<Standing(const Request&)> standing_of = [](const Request&) { return Standing::kUsual; };
  };

  Lobby(Sockets sockets, Host host) : sockets_(std::move(sockets)), host_(std::move(host)) {}
  Lobby(const Lobby&) = delete;
  ~Lobby();

  size_t size() const;
  void add(int socket, Instant now) { unseen_.push_back({socket, now}); }
  // Lets in those that may wait no longer, and then the newest while there is room.
  void review(Instant now);
  void let_all_in();
  // Returns false if no connection is waiting.
  bool close_oldest();

 private:
  struct Waiting {
    int socket;
    Instant since;
  };

  std::deque<Waiting>& line_of(Rank rank) { return lines_.at(static_cast<size_t>(rank)); }
  void take_first_look(const Waiting& one);
  void let_in_unless_gone(int socket);

  Sockets sockets_;
  Host host_;
  // Connections wait in `unseen_` until the first look, and then in `lines_`. Each has the oldest first.
  std::deque<Waiting> unseen_;
  std::array<std::deque<Waiting>, 3> lines_;
};

}  // namespace kestrel::net
