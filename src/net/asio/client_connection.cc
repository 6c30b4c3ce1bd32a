#include "net/asio/client_connection.h"

#include <fmt/format.h>

#include "net/asio/socket_owner.h"
#include "net/mishaps.h"

namespace kestrel::net {
namespace {

constexpr size_t kMaxHeaderBytes = size_t{64} << 10;
constexpr size_t kMaxBodyBytes = size_t{1} << 30;

}  // namespace

ClientConnection::ClientConnection(AsioLoop& loop, Address address, asio::ssl::context* tls,
                                   const Credentials& credentials)
    : Wire(loop, Socket{loop.io()}, tls),
      address_(std::move(address)),
      first_lines_(fmt::format(" HTTP/1.1\r\nHost: {}\r\n", address_.authority())),
      cluster_(credentials.cluster),
      parser_(kMaxHeaderBytes) {
  if (credentials.token.empty() || (credentials.is_local && !address_.is_loopback())) return;
  token_line_ = fmt::format("Authorization: Bearer {}\r\n", credentials.token);
  if (credentials.is_local) unchecked_tokens_.emplace();
}

// Another user's node still gets the calls, as some need no token.
void ClientConnection::on_connected() {
  has_connected_ = true;
  const std::optional<std::vector<size_t>> places = std::exchange(unchecked_tokens_, std::nullopt);
  if (!places) return;
  const Result<bool> is_own = is_served_by_own_user(socket());
  if (!is_own) return close(is_own.error().message);
  if (*is_own) return;
  for (auto place = places->rbegin(); place != places->rend(); ++place) outbox().erase(*place, token_line_.size());
  token_line_.clear();
}

void ClientConnection::send(const Request& request, Duration timeout, Done done) {
  const Instant now = loop().now();
  if (calls_.empty()) busy_since_ = now;
  const uint64_t call = ++calls_made_;
  // The pool keeps a connection until it is closed, and closing cancels this timer.
  const TimerId deadline = loop().at(now + timeout, [this, call] { give_up(call); });
  calls_.emplace_hint(calls_.end(), call, Pending{std::move(done), deadline, request.body.size()});
  unanswered_bytes_ += request.body.size();
  ++awaited_;

  std::string& out = outbox();
  out.append(request.verb).append(" ").append(request.target).append(first_lines_);
  if (call == 1) out.append("User-Agent: ").append(kOwnAgent).append("\r\n");
  if (!token_line_.empty() && !request.anonymous && !request.headers.find("Authorization")) {
    if (unchecked_tokens_) unchecked_tokens_->push_back(out.size());
    out.append(token_line_);
  }
  if (cluster_ && !request.anonymous)
    out.append(kClusterHeader).append(": ").append(fmt::format_int{cluster_->load()}.c_str()).append("\r\n");
  const fmt::format_int timeout_ms{std::max<int64_t>(1, to_ms(timeout))};
  out.append("Connect-Timeout-Ms: ").append(timeout_ms.data(), timeout_ms.size()).append("\r\n");
  finish_message(call, request.headers, request.body);
}

void ClientConnection::close_if_idle_since(Instant time) {
  if (awaited_ == 0 && std::max(last_read(), busy_since_) < time) close("idle");
}

void ClientConnection::give_up(uint64_t call) {
  if (loop().now() - std::max(last_read(), busy_since_) >= kLongestSilence) {
    retired_ = true;
    // Or the kernel would go on trying to deliver these calls long after the connection is closed.
    reset_when_closed();
  }
  finish(calls_.at(call), error(Code::kDeadlineExceeded, "{} did not answer in time", address_.url()));
}

void ClientConnection::finish(Pending& call, Result<Response> result) {
  if (!call.done) return;
  const auto keep_alive = shared_from_this();
  const Done done = std::exchange(call.done, nullptr);
  loop().cancel(call.deadline);
  if (--awaited_ == 0 && retired_) close("retired");
  done(std::move(result));
}

size_t ClientConnection::on_bytes(std::string_view bytes) {
  std::string_view rest = bytes;
  while (!is_closed()) {
    const Result<bool> progressed = parser_->feed(rest);
    if (!progressed) close(progressed.error().message);
    if (!progressed.value_or(false)) break;
    if (parser_->message.body.size() > kMaxBodyBytes) close("the response is too large");
    if (parser_->is_done()) deliver_response();
  }
  return bytes.size() - rest.size();
}

void ClientConnection::deliver_response() {
  const auto found = parser_->call != 0 ? calls_.find(parser_->call) : calls_.begin();
  if (found == calls_.end()) return close("a response came that no call had asked for");
  auto call = calls_.extract(found);
  unanswered_bytes_ -= call.mapped().body_bytes;
  Response response = std::move(parser_->message);
  if (!parser_->keep_alive()) retired_ = true;
  parser_.emplace(kMaxHeaderBytes);
  finish(call.mapped(), std::move(response));
}

void ClientConnection::on_end_of_input() {
  if (parser_->is_header_done() && parser_->need_eof()) deliver_response();
  close("it closed the connection");
}

void ClientConnection::on_closed(std::string_view reason) {
  for (auto& [number, call] : std::exchange(calls_, {})) {
    const std::string text = fmt::format("cannot reach {}: {}", address_.url(), reason);
    finish(call, tl::unexpected{has_tls_mismatch() ? mishap(kTlsMismatch, text)
                                : has_connected_   ? broken_off(text)
                                                   : Error{Code::kUnavailable, text}});
  }
}

}  // namespace kestrel::net
