#pragma once

#include <deque>

#include "net/asio/wire.h"

namespace kestrel::net {

// One loop's connections beyond the server's limit, which are kept until they show who they are. The oldest makes way,
// but neither silent ones nor those that wait to be read can push all of the other kind out.
class Overflow {
 public:
  // `arrival` is its place in the order of accepting. Connections start in another, as the lobby lets the newest in
  // first. A quarter more than `most` may be kept, as room for those whose first bytes are late. This may close any of
  // them. Each must be removed before it is destroyed.
  void add(Wire& wire, uint64_t arrival, bool has_bytes, size_t most, Instant now);
  void remove(const Wire& wire);
  // It has had its answer, so it is spared no longer.
  void note_answered(const Wire& wire);

 private:
  struct Kept {
    Wire* wire;
    uint64_t arrival;
    // Until then silent ones are closed first.
    Instant spared_until;
  };

  std::deque<Kept> kept_;
};

}  // namespace kestrel::net
