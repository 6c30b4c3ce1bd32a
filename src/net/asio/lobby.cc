#include "net/asio/lobby.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "net/asio/wire.h"

namespace kestrel::net {

Lobby::Lobby(std::vector<std::string> urgent_paths, std::function<bool()> has_room, std::function<void(int)> let_in)
    : urgent_paths_(std::move(urgent_paths)), has_room_(std::move(has_room)), let_in_(std::move(let_in)) {}

Lobby::~Lobby() {
  while (close_oldest()) {
  }
}

void Lobby::review(Instant now) {
  for (; !unseen_.empty() && now - unseen_.front().since >= kFirstLook; unseen_.pop_front()) {
    const Waiting& one = unseen_.front();
    is_urgent(one.socket) ? let_in_(one.socket) : seen_.push_back(one);
  }
  for (; !seen_.empty() && now - seen_.front().since >= kLongestWait; seen_.pop_front()) {
    let_in_unless_gone(seen_.front().socket);
  }
  for (; !unseen_.empty() && has_room_(); unseen_.pop_back()) let_in_(unseen_.back().socket);
  for (; !seen_.empty() && has_room_(); seen_.pop_back()) let_in_unless_gone(seen_.back().socket);
}

void Lobby::let_all_in() {
  for (std::deque<Waiting>* queue : {&seen_, &unseen_}) {
    for (const Waiting& one : std::exchange(*queue, {})) let_in_(one.socket);
  }
}

bool Lobby::close_oldest() {
  std::deque<Waiting>& queue = seen_.empty() ? unseen_ : seen_;
  if (queue.empty()) return false;
  close(queue.front().socket);
  queue.pop_front();
  return true;
}

bool Lobby::is_urgent(int socket) const {
  std::array<char, 512> buffer;
  const ssize_t count = recv(socket, buffer.data(), buffer.size(), MSG_PEEK | MSG_DONTWAIT);
  const std::string_view start{buffer.data(), static_cast<size_t>(std::max<ssize_t>(count, 0))};
  if (start.starts_with("PRI ") || start.find(kCallHeader) != std::string_view::npos) return true;
  const std::string_view target = start.substr(start.find(' ') + 1);
  return std::ranges::count(urgent_paths_, target.substr(0, target.find_first_of(" ?"))) > 0;
}

void Lobby::let_in_unless_gone(int socket) {
  // A reset is reported whatever is asked for.
  pollfd state{.fd = socket, .events = static_cast<int16_t>(size() >= kCrowd ? POLLRDHUP : 0)};
  if (poll(&state, 1, 0) > 0) {
    close(socket);
  } else {
    let_in_(socket);
  }
}

}  // namespace kestrel::net
