#include "net/asio/server_connection.h"

#include <fmt/format.h>

#include <boost/beast/http/status.hpp>

#include "net/cors.h"

namespace kestrel::net {
namespace {

// A caller that is this far ahead is not read from until it is less so.
constexpr size_t kMostUnanswered = 8'192;
constexpr size_t kMostUnsentBytes = size_t{4} << 20;

constexpr size_t kPeekedBytes = 2048;
constexpr size_t kSmallBodyBytes = size_t{64} << 10;
// Closing with input unread would reset the connection, and the caller might never see the last response.
constexpr Duration kLinger = 5s;
// A caller that has just connected, or just been answered, may be about to send.
constexpr Duration kAboutToSend = 200ms;

void append_status_line(std::string& out, int status) {
  if (status == 200) {
    out += "HTTP/1.1 200 OK\r\n";
    return;
  }
  const auto reason = boost::beast::http::obsolete_reason(static_cast<boost::beast::http::status>(status));
  out += fmt::format("HTTP/1.1 {} {}\r\n", status, std::string_view{reason.data(), reason.size()});
}

}  // namespace

ServerConnection::ServerConnection(AsioLoop& loop, Socket socket, Service& service, Census& census,
                                   std::optional<Error> refusal)
    : Wire(loop, std::move(socket), service.tls.get()),
      service_(service),
      census_(census),
      refusal_(std::move(refusal)),
      parser_(service.options.max_header_bytes),
      last_progress_(loop.now()) {}

ServerConnection::~ServerConnection() {
  service_.receiving_bytes -= charged_bytes_;
  census_.started.erase(this);
  --census_.connections;
}

void ServerConnection::start(Callback<void(Socket&)> to_ordinary) {
  census_.started.insert(this);
  watch_idleness();
  to_ordinary && !refusal_ ? open_if_express(std::move(to_ordinary)) : open_as_server();
}

// It only peeks, since a TLS session cannot change loops once it has begun.
void ServerConnection::open_if_express(Callback<void(Socket&)> to_ordinary) {
  const auto bytes = std::make_shared<std::array<char, kPeekedBytes>>();
  auto on_peeked = [this, self = shared_from_this(), bytes, to_ordinary = std::move(to_ordinary)](ErrorCode problem,
                                                                                                  size_t count) {
    if (problem || is_closed()) return close(problem.message());
    if (std::string_view{bytes->data(), count}.find(kExpressMark) != std::string_view::npos) return open_as_server();
    to_ordinary(socket());
    close("moved");
  };
  socket().async_receive(asio::buffer(*bytes), Socket::message_peek, std::move(on_peeked));
}

bool ServerConnection::has_plain_call() const {
  if (is_closed() || session_->multiplexed) return false;
  if (unanswered_ > 0 || unsent_bytes() > 0) return true;
  return !closing_ && (parser_->is_header_done() || loop().now() - last_progress_ < kAboutToSend);
}

size_t ServerConnection::on_bytes(std::string_view bytes) {
  std::string_view rest = bytes;
  while (!closing_ && wants_bytes()) {
    const Result<bool> progressed = parser_->feed(rest);
    if (!progressed) respond(issue_ticket(false), error_response(progressed.error()));
    if (!progressed.value_or(false)) break;
    advance();
  }
  return closing_ ? bytes.size() : bytes.size() - rest.size();
}

bool ServerConnection::wants_bytes() const {
  return closing_ ||
         (!(in_turn_ && unanswered_ > 0) && unanswered_ < kMostUnanswered && unsent_bytes() < kMostUnsentBytes);
}

void ServerConnection::advance() {
  if (!parser_->is_header_done()) return;
  if (!skipping_ && !body_limit_) take_header();
  if (!skipping_) {
    if (const Result<> checked = check_body(parser_->message.body.size()); !checked)
      answer_unread(error_response(checked.error()));
  }
  if (skipping_) parser_->message.body.clear();
  if (!parser_->is_done()) return;
  if (!skipping_) dispatch();
  next_request();
}

void ServerConnection::take_header() {
  origin_ = origin_to_share_with(parser_->message, *service_.router, service_.options.security);
  if (origin_ != nullptr && is_preflight(parser_->message)) return answer_unread(preflight_response());
  if (const Result<> checked = check_header(); !checked) answer_unread(error_response(checked.error()));
}

Result<> ServerConnection::check_header() {
  if (refusal_) return tl::unexpected{*refusal_};
  const ServerOptions& options = service_.options;
  const Result<const Router::Route*> route = service_.router->find(parser_->message.verb, parser_->message.path());
  if (!route) return error_of(route);
  route_ = (*route)->number;
  const Access access = (*route)->access;
  if (Result<> allowed = options.security.check(parser_->message, access); !allowed) return allowed;
  if (parser_->is_encoded) return error(Code::kUnimplemented, "compressed requests are not supported; send identity");

  body_limit_ = access == Access::kNode ? options.max_node_body_bytes : options.max_body_bytes;
  const uint64_t size = parser_->content_length().value_or(0);
  if (Result<> checked = check_body(size); !checked) return checked;
  parser_->message.body.reserve(size);
  if (parser_->expects_continue) outbox() += "HTTP/1.1 100 Continue\r\n\r\n";
  return {};
}

Result<> ServerConnection::check_body(size_t size) {
  if (size > *body_limit_) {
    return error(Code::kInvalidArgument, "a body of {} bytes is over the limit of {}; split the request", size,
                 *body_limit_);
  }
  if (size <= std::max(kSmallBodyBytes, charged_bytes_)) return {};
  const size_t more = size - std::exchange(charged_bytes_, size);
  if (service_.receiving_bytes.fetch_add(more) + more <= service_.options.max_receiving_bytes) return {};
  return tl::unexpected{Error{Code::kResourceExhausted, "the node is receiving too many large requests at once", 1s}};
}

void ServerConnection::answer_unread(const Response& response) {
  // Reading past the body saves the connection, which is worth it if the body is small or other calls are under way.
  const bool is_small = !parser_->chunked() && parser_->content_length().value_or(0) <= kSmallBodyBytes;
  const bool stays_open = (is_small || parser_->call != 0) && !parser_->expects_continue && !refusal_;
  skipping_ = true;
  service_.receiving_bytes -= std::exchange(charged_bytes_, 0);
  std::string{}.swap(parser_->message.body);
  respond(issue_ticket(stays_open && parser_->keep_alive()), response);
}

void ServerConnection::dispatch() {
  const Ticket ticket = issue_ticket(parser_->keep_alive());
  session_->multiplexed.store(ticket.call != 0, std::memory_order_relaxed);
  // Weak, since an exchange may outlive the server.
  auto deliver = [ticket, weak = weak_from_this(), mailbox = loop().mailbox()](Response response) mutable {
    auto send = [ticket, weak = std::move(weak), response = std::move(response)] {
      if (const auto self = weak.lock()) static_cast<ServerConnection&>(*self).respond(ticket, response);
    };
    mailbox->is_this_thread() ? send() : mailbox->post(std::move(send));
  };
  service_.router->dispatch(
      std::make_shared<Exchange>(loop(), std::move(parser_->message), session_, last_read(), std::move(deliver)));
}

void ServerConnection::next_request() {
  if (charged_bytes_ > 0) service_.receiving_bytes -= std::exchange(charged_bytes_, 0);
  parser_.emplace(service_.options.max_header_bytes);
  body_limit_.reset();
  origin_ = nullptr;
  route_ = 0;
  skipping_ = false;
  last_progress_ = last_read();
}

ServerConnection::Ticket ServerConnection::issue_ticket(bool keep_alive) {
  ++unanswered_;
  in_turn_ = parser_->call == 0;
  if (in_turn_ && service_.leaving.load(std::memory_order_relaxed)) keep_alive = false;
  if (!keep_alive) closing_ = true;
  return {parser_->call, keep_alive, parser_->message.verb == "HEAD", origin_, route_, last_read()};
}

void ServerConnection::respond(Ticket ticket, const Response& response) {
  --unanswered_;
  census_.calls.count(ticket.route, response.status, loop().now() - ticket.arrived);
  if (is_closed()) return;
  std::string& out = outbox();
  append_status_line(out, response.status);
  if (ticket.call == 0 || !ticket.keep_alive) {  // HTTP/1.0 callers need to be told either way.
    out += ticket.keep_alive ? "Connection: keep-alive\r\n" : "Connection: close\r\n";
  }
  if (ticket.origin != nullptr) append_sharing_fields(out, *ticket.origin);
  finish_message(ticket.call, response.headers, response.body);
  if (ticket.head_only) out.resize(out.size() - response.body.size());  // Its length is still told.
}

void ServerConnection::on_sent() {
  last_progress_ = loop().now();
  resume_reading();
  if (!closing_ || unanswered_ > 0 || unsent_bytes() > 0) return;
  if (input_ended_) return close("done");
  ErrorCode ignored;
  ignored = socket().shutdown(Socket::shutdown_send, ignored);
  loop().cancel(idle_timer_);
  idle_timer_ = loop().after(kLinger, [self = shared_from_this()] { self->close("done"); });
}

void ServerConnection::on_end_of_input() {
  closing_ = input_ended_ = true;
  if (unanswered_ == 0 && unsent_bytes() == 0) close("done");
}

// The timer also keeps the connection alive while it neither reads nor writes.
void ServerConnection::watch_idleness() {
  const Duration timeout = refusal_ ? kLinger : service_.options.idle_timeout;
  if (unanswered_ > 0 && unsent_bytes() == 0) last_progress_ = loop().now();  // The wait is ours.
  if (loop().now() >= last_progress_ + timeout) return close("idle");
  idle_timer_ = loop().at(last_progress_ + timeout, [self = shared_as<ServerConnection>()] { self->watch_idleness(); });
}

void ServerConnection::on_closed(std::string_view /*reason*/) {
  closing_ = true;
  loop().cancel(idle_timer_);
}

}  // namespace kestrel::net
