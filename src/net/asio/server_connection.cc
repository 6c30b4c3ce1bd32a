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
// A client's body gets memory as it arrives, so that announcing a large one takes nothing from others.
constexpr size_t kFirstBodyBytes = kFreeBytes;
// A response of this size takes no more than the refusal that would replace it.
constexpr size_t kRefusalBytes = 256;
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

ServerConnection::ServerConnection(AsioLoop& loop, Socket socket, Service& service, Census& census, bool beyond_limit)
    : Wire(loop, std::move(socket), service.tls.get()),
      service_(service),
      census_(census),
      beyond_limit_(beyond_limit),
      parser_(service.options.max_header_bytes),
      last_progress_(loop.now()) {}

ServerConnection::~ServerConnection() {
  census_.started.erase(this);
  --census_.connections;
}

void ServerConnection::start(Callback<void(Socket&)> to_ordinary) {
  census_.started.insert(this);
  watch_idleness();
  if (beyond_limit_) {
    auto& waiting = census_.beyond_limit;
    std::erase_if(waiting, [](const auto& one) { return one.expired() || !one.lock()->beyond_limit_; });
    waiting.push_back(shared_as<ServerConnection>());
    if (waiting.size() > kMostBeyondLimit) {
      waiting.front().lock()->close("beyond the limit");
      waiting.pop_front();
    }
  }
  to_ordinary ? open_if_express(std::move(to_ordinary)) : open_as_server();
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
  const bool must_read_first =
      unsent_bytes() >= kMostUnsentBytes || (!output_share_.is_empty() && output_share_.is_crowded());
  return closing_ || (!(in_turn_ && unanswered_ > 0) && unanswered_ < kMostUnanswered && !must_read_first);
}

void ServerConnection::advance() {
  if (!parser_->is_header_done()) return;
  if (!skipping_ && !body_share_) take_header();
  if (!skipping_) {
    const std::string& body = parser_->message.body;
    const Result<> fits = check_body_size(body.size()).and_then([&] { return charge_body(body.capacity()); });
    if (!fits) answer_unread(error_response(fits.error()));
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
  if (Result<> admitted = check_connection_limit(); !admitted) return admitted;
  const ServerOptions& options = service_.options;
  const Result<const Router::Route*> route = service_.router->find(parser_->message.verb, parser_->message.path());
  if (!route) return error_of(route);
  route_ = (*route)->number;
  access_ = (*route)->access;
  if (Result<> allowed = options.security.check(parser_->message, access_); !allowed) return allowed;
  if (parser_->is_encoded) return error(Code::kUnimplemented, "compressed requests are not supported; send identity");

  body_share_.emplace(service_.allowances.for_request(access_));
  const uint64_t size = parser_->content_length().value_or(0);
  const uint64_t reserved = access_ == Access::kNode ? size : std::min(size, kFirstBodyBytes);
  if (Result<> fits = check_body_size(size).and_then([&] { return charge_body(reserved); }); !fits) return fits;
  parser_->message.body.reserve(reserved);
  if (parser_->expects_continue) outbox() += "HTTP/1.1 100 Continue\r\n\r\n";
  return {};
}

// A client that holds the secret is told from a node by its plain requests.
Result<> ServerConnection::check_connection_limit() {
  if (!beyond_limit_) return {};
  const ServerOptions& options = service_.options;
  if (parser_->call != 0 && options.security.presents_secret(parser_->message)) beyond_limit_ = false;
  if (!beyond_limit_ || std::ranges::count(options.monitoring_paths, parser_->message.path()) > 0) return {};
  return tl::unexpected{
      Error{Code::kUnavailable, fmt::format("the node has its limit of {} connections", options.max_connections), 1s}};
}

Result<> ServerConnection::check_body_size(size_t size) const {
  const ServerOptions& options = service_.options;
  const size_t limit = access_ == Access::kNode ? options.max_node_body_bytes : options.max_body_bytes;
  if (size <= limit) return {};
  return error(Code::kInvalidArgument, "a body of {} bytes is over the limit of {}; split the request", size, limit);
}

Result<> ServerConnection::charge_body(size_t bytes) {
  if (!body_share_->try_set(bytes)) {
    return tl::unexpected{Error{Code::kResourceExhausted, "the node is receiving too many large requests at once", 1s}};
  }
  if (!body_share_->is_empty()) watch_pace();
  return {};
}

void ServerConnection::answer_unread(const Response& response) {
  // Reading past the body saves the connection, which is worth it if the body is small or other calls are under way.
  const bool is_small = !parser_->chunked() && parser_->content_length().value_or(0) <= kFreeBytes;
  const bool stays_open = (is_small || parser_->call != 0) && !parser_->expects_continue;
  skipping_ = true;
  body_share_.reset();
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
  parser_.emplace(service_.options.max_header_bytes);
  body_share_.reset();
  origin_ = nullptr;
  route_ = 0;
  access_ = Access::kOpen;
  skipping_ = false;
  last_progress_ = last_read();
}

ServerConnection::Ticket ServerConnection::issue_ticket(bool keep_alive) {
  ++unanswered_;
  in_turn_ = parser_->call == 0;
  if (beyond_limit_ || (in_turn_ && service_.leaving.load(std::memory_order_relaxed))) keep_alive = false;
  if (!keep_alive) closing_ = true;
  return {parser_->call, keep_alive, parser_->message.verb == "HEAD", origin_, route_, access_, last_read()};
}

void ServerConnection::respond(Ticket ticket, const Response& response) {
  --unanswered_;
  const bool may_refuse = Allowances::may_refuse_response(ticket.access) && response.body.size() > kRefusalBytes;
  if (may_refuse && !output_share_.try_set(output_bytes() + response.body.size())) {
    write_response(ticket,
                   error_response({Code::kResourceExhausted, "too many large answers are waiting to be read", 1s}));
  } else {
    write_response(ticket, response);
  }
  if (Allowances::counts_response(ticket.access)) output_share_.set(output_bytes());
  if (!output_share_.is_empty()) watch_pace();
}

void ServerConnection::write_response(const Ticket& ticket, const Response& response) {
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
  if (!output_share_.is_empty()) output_share_.set(output_bytes());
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
  const Duration timeout = beyond_limit_ ? kLinger : service_.options.idle_timeout;
  if (unanswered_ > 0 && unsent_bytes() == 0) last_progress_ = loop().now();  // The wait is ours.
  if (loop().now() >= last_progress_ + timeout) return close("idle");
  idle_timer_ = loop().at(last_progress_ + timeout, [self = shared_as<ServerConnection>()] { self->watch_idleness(); });
}

// Runs for as long as the connection has a share of a budget.
void ServerConnection::watch_pace() {
  if (std::exchange(watches_pace_, true)) return;
  loop().after(kPacePeriod, [this, alive = weak_from_this(), moved_before = moved_bytes()] {
    const auto self = alive.lock();
    if (!self || is_closed()) return;
    watches_pace_ = false;
    const bool is_slow = moved_bytes() - moved_before < kLeastPaceBytes;
    const bool holds_body = body_share_ && !body_share_->is_empty();
    if (is_slow && !output_share_.is_empty() && output_share_.is_crowded()) return close("too slow");
    if (is_slow && holds_body && access_ != Access::kNode && body_share_->is_crowded()) {
      answer_unread(
          error_response({Code::kResourceExhausted, "this request is too slow for a node that is short of room", 1s}));
    }
    if (holds_body || !output_share_.is_empty()) watch_pace();
  });
}

void ServerConnection::on_closed(std::string_view /*reason*/) {
  closing_ = true;
  loop().cancel(idle_timer_);
}

}  // namespace kestrel::net
