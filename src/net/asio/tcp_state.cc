#include "net/asio/tcp_state.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

namespace kestrel::net::tcp {
namespace {

// A reset is reported whatever is asked for.
bool reports(int socket, int16_t events) {
  pollfd state{.fd = socket, .events = events};
  return poll(&state, 1, 0) > 0;
}

tcp_info info_of(int socket) {
  tcp_info info{.tcpi_state = TCP_CLOSE};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

size_t peek(int socket, std::span<char> room) {
  return std::max<ssize_t>(recv(socket, room.data(), room.size(), MSG_PEEK | MSG_DONTWAIT), 0);
}

}  // namespace

size_t undelivered_bytes(int socket) {
  int bytes = 0;
  return ioctl(socket, TIOCOUTQ, &bytes) == 0 ? bytes : 0;
}

bool is_open(int socket) { return info_of(socket).tcpi_state != TCP_CLOSE; }

Duration silence(int socket) { return std::chrono::milliseconds{info_of(socket).tcpi_last_data_recv}; }

bool has_ended(int socket) { return reports(socket, POLLRDHUP); }

Presence presence(int socket) {
  pollfd state{.fd = socket, .events = POLLRDHUP};
  if (poll(&state, 1, 0) <= 0) return Presence::kWaiting;
  return (state.revents & (POLLERR | POLLHUP)) != 0 ? Presence::kGone : Presence::kUnknown;
}

// The packet that ends a side carries an acknowledgement but no bytes. After a large request another often follows,
// two or three of the kernel's ticks later.
bool has_ended_at_once(int socket) {
  constexpr uint32_t kLongestGapMs = 20;
  const tcp_info info = info_of(socket);
  return info.tcpi_last_data_recv <= info.tcpi_last_ack_recv + kLongestGapMs;
}

void limit_unsent(int socket, size_t bytes) {
  const int limit = static_cast<int>(bytes);
  setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &limit, sizeof limit);
}

Lobby::Sockets lobby_sockets() {
  return {.peek = peek,
          .has_ended = has_ended,
          .is_reset = [](int socket) { return reports(socket, 0); },
          .close = [](int socket) { close(socket); }};
}

}  // namespace kestrel::net::tcp
