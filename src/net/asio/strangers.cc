#include "net/asio/strangers.h"

#include <algorithm>

#include "net/byte_budget.h"

namespace kestrel::net {

uint64_t Strangers::add(Wire& wire, Instant now, bool has_place) {
  all_.emplace_hint(all_.end(), ++added_, Stranger{&wire, now, has_place});
  return added_;
}

void Strangers::remove(uint64_t number) {
  charge(number, 0);
  all_.erase(number);
}

size_t Strangers::mark_closed(uint64_t number) {
  const size_t bytes = all_.at(number).bytes;
  closed_bytes_ += bytes;
  remove(number);
  return bytes;
}

bool Strangers::make_room(size_t bytes, Instant now) {
  const auto fits = [&] { return bytes_ + bytes <= max_bytes_ / 4 * 3; };
  while (!fits() && !holders_.empty() && now - all_.at(*holders_.begin()).since >= kPacePeriod) {
    all_.at(*holders_.begin()).wire->close("too slow");
  }
  return fits() && closed_bytes_ <= max_bytes_;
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
  constexpr std::string_view kReason = "callers with no token hold too much";
  // Closing others frees nothing before the next turn.
  if (bytes > kFreeBytes && closed_bytes_ > max_bytes_) return all_.at(number).wire->close(kReason);
  while (bytes_ > max_bytes_) all_.at(*holders_.begin()).wire->close(kReason);
}

bool Strangers::give_up_a_place(Instant now) {
  constexpr Duration kTimeToShowToken = 1s;
  const auto oldest = std::ranges::find_if(all_, [](const auto& one) { return one.second.has_place; });
  if (oldest == all_.end() || now - oldest->second.since < kTimeToShowToken) return false;
  oldest->second.wire->close("a caller with a token needs its place");
  return true;
}

}  // namespace kestrel::net
