#include "net/overload/lobby.h"

#include <algorithm>
#include <utility>

namespace kestrel::net {
namespace {

// `name` is the field's name with the line break before it and the space after it. Gives nothing if it is absent.
std::string_view field_in(std::string_view start, std::string_view name) {
  for (size_t at = start.find('\r'); at != std::string_view::npos; at = start.find('\r', at + 1)) {
    if (!equal_ignoring_case(start.substr(at, name.size()), name)) continue;
    const std::string_view rest = start.substr(at + name.size());
    return rest.substr(0, rest.find('\r'));
  }
  return {};
}

Request with_token_of(std::string_view start) {
  Request request;
  request.headers.add("Authorization", field_in(start, "\r\nauthorization: "));
  return request;
}

// The body may be yet to come, so this goes by the size that the header announces, or by the points in a URL.
bool may_be_matching_call(std::string_view start) {
  constexpr size_t kLargestTripBytes = 255;
  if (start.starts_with("GET /")) return std::ranges::count(start.substr(0, start.find_first_of("?\r")), ';') > 1;
  return parse_unsigned(field_in(start, "\r\ncontent-length: ")).value_or(0) > kLargestTripBytes;
}

}  // namespace

Lobby::~Lobby() {
  while (close_oldest()) {
  }
}

size_t Lobby::size() const {
  size_t count = unseen_.size();
  for (const std::deque<Waiting>& line : lines_) count += line.size();
  return count;
}

void Lobby::review(Instant now) {
  for (; !unseen_.empty() && now - unseen_.front().since >= kFirstLook; unseen_.pop_front())
    take_first_look(unseen_.front());
  for (; !unseen_.empty() && host_.has_room(Rank::kUnknown); unseen_.pop_back()) {
    const int socket = unseen_.back().socket;
    // After a pause, thousands have waited in the kernel's queue.
    sockets_.is_reset(socket) ? sockets_.close(socket) : host_.let_in(socket);
  }
  for (const Rank rank : {Rank::kMatching, Rank::kUnknown, Rank::kPlain}) {
    std::deque<Waiting>& line = line_of(rank);
    const Instant overdue = now - (rank == Rank::kUnknown ? kLongestWait : kLongestPlainWait);
    for (; !line.empty() && line.front().since <= overdue; line.pop_front()) let_in_unless_gone(line.front().socket);
    for (; !line.empty() && host_.has_room(rank); line.pop_back()) let_in_unless_gone(line.back().socket);
  }
}

void Lobby::let_all_in() {
  for (std::deque<Waiting>& line : lines_) {
    for (const Waiting& one : std::exchange(line, {})) host_.let_in(one.socket);
  }
  for (const Waiting& one : std::exchange(unseen_, {})) host_.let_in(one.socket);
}

bool Lobby::close_oldest() {
  std::deque<Waiting>* lowest = &unseen_;
  for (std::deque<Waiting>& line : lines_) lowest = line.empty() ? lowest : &line;
  if (lowest->empty()) return false;
  sockets_.close(lowest->front().socket);
  lowest->pop_front();
  return true;
}

// Connections that carry many calls are few, and are held back by other means.
void Lobby::take_first_look(const Waiting& one) {
  // The token comes after the URL, which may be long. Most headers end early, and their bodies need not be copied.
  constexpr size_t kUsualHeaderBytes = 4096;
  std::array<char, size_t{64} << 10> buffer;
  std::string_view start{buffer.data(), sockets_.peek(one.socket, std::span{buffer}.first(kUsualHeaderBytes))};
  if (start.size() == kUsualHeaderBytes && start.find("\r\n\r\n") == std::string_view::npos)
    start = {buffer.data(), sockets_.peek(one.socket, buffer)};
  const std::string_view verb = start.substr(0, start.find(' '));
  const std::string_view target = start.substr(start.find(' ') + 1);
  const Standing standing = host_.standing_of(with_token_of(start));
  if (verb == "PRI" || start.find(kCallHeader) != std::string_view::npos ||
      host_.is_exempt(verb, target.substr(0, target.find_first_of(" ?"))) || standing == Standing::kModest) {
    return host_.let_in(one.socket);
  }
  const bool is_plain = verb == "POST" || verb == "GET";
  const bool goes_first = standing != Standing::kGreedy && may_be_matching_call(start);
  line_of(!is_plain ? Rank::kUnknown : goes_first ? Rank::kMatching : Rank::kPlain).push_back(one);
}

void Lobby::let_in_unless_gone(int socket) {
  const bool is_gone = size() >= kCrowd ? sockets_.has_ended(socket) : sockets_.is_reset(socket);
  is_gone ? sockets_.close(socket) : host_.let_in(socket);
}

}  // namespace kestrel::net
