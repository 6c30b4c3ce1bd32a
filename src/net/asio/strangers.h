#pragma once

#include <map>
#include <set>

#include "net/asio/wire.h"

namespace kestrel::net {

// One loop's connections on which no caller has shown a token yet. They share a little memory. When that runs out the
// oldest holder is closed, since a refusal would fall on the newest, whose token may be in the bytes that come next.
class Strangers {
 public:
  // What each may hold without drawing on the limit: its first read buffer, and a usual request.
  static constexpr size_t kFreeBytes = size_t{8} << 10;

  explicit Strangers(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Returns the connection's number, which is never 0. It must be removed, or marked as it is closed.
  uint64_t add(Wire& wire, Instant now, bool has_place);
  void remove(uint64_t number);
  // A closed connection keeps its memory until its pending operations have ended. Returns what to let_go() then.
  size_t mark_closed(uint64_t number);
  void let_go(size_t bytes) { closed_bytes_ -= bytes; }
  // Whether there is room for a large response, after closing the holders that have had time to read theirs.
  bool make_room(size_t bytes, Instant now);
  // Sets what the connection holds. This may close any of them, itself included.
  void hold(uint64_t number, size_t bytes);
  // Closes the oldest that has a place within the limit on connections, if it has had time to show a token.
  bool give_up_a_place(Instant now);

 private:
  struct Stranger {
    Wire* wire;
    Instant since;
    bool has_place;
    size_t bytes = 0;
  };

  void charge(uint64_t number, size_t bytes);

  size_t max_bytes_;
  size_t bytes_ = 0;
  size_t closed_bytes_ = 0;
  uint64_t added_ = 0;
  std::map<uint64_t, Stranger> all_;
  std::set<uint64_t> holders_;
};

}  // namespace kestrel::net
