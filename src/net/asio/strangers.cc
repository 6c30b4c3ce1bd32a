#include "net/asio/strangers.h"

#include <algorithm>

namespace kestrel::net {

uint64_t Strangers::add(Wire& wire, Instant now, bool has_place) {
  all_.emplace_hint(all_.end(), ++added_, Stranger{&wire, now, has_place});
  return added_;
}

void Strangers::remove(uint64_t number) {
  charge(number, 0);
  all_.erase(number);
}

void Strangers::charge(uint64_t number, size_t bytes) {
  bytes_ += bytes - std::exchange(all_.at(number).bytes, bytes);
  if (bytes > 0) {
    holders_.insert(number);
  } else {
    holders_.erase(number);
  }
}

void Strangers::hold(uint64_t number, size_t bytes) {
  charge(number, bytes > kFreeBytes ? bytes : 0);
  while (bytes_ > max_bytes_) all_.at(*holders_.begin()).wire->close("callers with no token hold too much");
}

bool Strangers::give_up_a_place(Instant now) {
  constexpr Duration kTimeToShowToken = 1s;
  const auto oldest = std::ranges::find_if(all_, [](const auto& one) { return one.second.has_place; });
  if (oldest == all_.end() || now - oldest->second.since < kTimeToShowToken) return false;
  oldest->second.wire->close("a caller with a token needs its place");
  return true;
}

}  // namespace kestrel::net
