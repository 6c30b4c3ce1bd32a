#include "net/overload/lobby.h"

#include <algorithm>
#include <array>

#include "net/http.h"

namespace kestrel::net {
namespace {

bool is_larger_than_a_trip(std::string_view start) {
  constexpr size_t kLargestTripBytes = 255;
  constexpr std::string_view kLengthField = "\r\ncontent-length: ";
  if (start.starts_with("GET /")) return std::ranges::count(start.substr(0, start.find_first_of("?\r")), ';') > 1;
  for (size_t at = start.find('\r'); at != std::string_view::npos; at = start.find('\r', at + 1)) {
    if (!equal_ignoring_case(start.substr(at, kLengthField.size()), kLengthField)) continue;
    const std::string_view rest = start.substr(at + kLengthField.size());
    return parse_unsigned(rest.substr(0, rest.find('\r'))).value_or(0) > kLargestTripBytes;
  }
  return false;
}

}  // namespace

Lobby::Lobby(Sockets sockets, std::vector<std::string> urgent_paths, std::function<bool()> has_room,
             std::function<void(int)> let_in)
    : sockets_(std::move(sockets)),
      urgent_paths_(std::move(urgent_paths)),
      has_room_(std::move(has_room)),
      let_in_(std::move(let_in)) {}

Lobby::~Lobby() {
  while (close_oldest()) {
  }
}

void Lobby::review(Instant now) {
  for (; !unseen_.empty() && now - unseen_.front().since >= kFirstLook; unseen_.pop_front())
    take_first_look(unseen_.front());
  let_in_older(unknown_, now - kLongestWait);
  let_in_older(plain_, now - kLongestPlainWait);
  for (; !unseen_.empty() && has_room_(); unseen_.pop_back()) {
    const int socket = unseen_.back().socket;
    // After a pause, thousands have waited in the kernel's queue.
    sockets_.is_reset(socket) ? sockets_.close(socket) : let_in_(socket);
  }
  for (std::deque<Waiting>* queue : {&unknown_, &plain_}) {
    for (; !queue->empty() && has_room_(); queue->pop_back()) let_in_unless_gone(queue->back().socket);
  }
}

void Lobby::let_in_older(std::deque<Waiting>& queue, Instant than) {
  for (; !queue.empty() && queue.front().since <= than; queue.pop_front()) let_in_unless_gone(queue.front().socket);
}

void Lobby::let_all_in() {
  for (std::deque<Waiting>* queue : {&plain_, &unknown_, &unseen_}) {
    for (const Waiting& one : std::exchange(*queue, {})) let_in_(one.socket);
  }
}

bool Lobby::close_oldest() {
  std::deque<Waiting>& queue = !plain_.empty() ? plain_ : !unknown_.empty() ? unknown_ : unseen_;
  if (queue.empty()) return false;
  sockets_.close(queue.front().socket);
  queue.pop_front();
  return true;
}

void Lobby::take_first_look(const Waiting& one) {
  std::array<char, 1024> buffer;
  const std::string_view start{buffer.data(), sockets_.peek(one.socket, buffer)};
  const std::string_view target = start.substr(start.find(' ') + 1);
  const bool is_urgent = start.starts_with("PRI ") || start.find(kCallHeader) != std::string_view::npos ||
                         std::ranges::count(urgent_paths_, target.substr(0, target.find_first_of(" ?"))) > 0;
  if (is_urgent || is_larger_than_a_trip(start)) return let_in_(one.socket);
  (start.starts_with("POST /") || start.starts_with("GET /") ? plain_ : unknown_).push_back(one);
}

void Lobby::let_in_unless_gone(int socket) {
  const bool is_gone = size() >= kCrowd ? sockets_.has_ended(socket) : sockets_.is_reset(socket);
  is_gone ? sockets_.close(socket) : let_in_(socket);
}

}  // namespace kestrel::net
