#include "net/asio/http1_server.h"

#include <fmt/format.h>

#include <boost/beast/http/status.hpp>

#include "net/asio/tcp_state.h"
#include "net/cors.h"
#include "net/gzip.h"

namespace kestrel::net {
namespace {

// A client's body gets memory as it arrives, so that announcing a large one takes nothing from others.
constexpr size_t kFirstBodyBytes = kFreeBytes;

// Every response begins so, whatever its status.
constexpr std::string_view kProd = "H";

void append_status_line(std::string& out, int status) {
  if (status == 200) {
    out += "HTTP/1.1 200 OK\r\n";
    return;
  }
  const auto reason = boost::beast::http::obsolete_reason(static_cast<boost::beast::http::status>(status));
  out += fmt::format("HTTP/1.1 {} {}\r\n", status, std::string_view{reason.data(), reason.size()});
}

}  // namespace

size_t Http1Server::on_bytes(std::string_view bytes) {
  std::string_view rest = bytes;
  while (!connection_.is_closing() && connection_.wants_bytes()) {
    // Some clients end a body with a line end that they do not count (RFC 9112, section 2.2).
    if (!has_request_begun_) rest.remove_prefix(std::min(rest.find_first_not_of("\r\n"), rest.size()));
    if (!rest.empty() && !std::exchange(has_request_begun_, true)) last_request_began_ = connection_.last_read();
    const Result<bool> progressed = parser_->feed(rest);
    if (!progressed) refuse_malformed(progressed.error());
    if (!progressed.value_or(false)) break;
    advance();
  }
  return bytes.size() - rest.size();
}

// Among calls that are answered in any order, a response with no number would be taken for another call's.
void Http1Server::refuse_malformed(const Error& flaw) {
  const bool is_answered = stage_ == Stage::kSkipping;
  if (!is_answered && (parser_->call != 0 || !connection_.is_multiplexed())) {
    return connection_.answer(issue_ticket(false), error_response(flaw));
  }
  connection_.wind_down();
  connection_.write_soon();
}

size_t Http1Server::receiving_bytes() const {
  const Request& request = parser_->message;
  return request.verb.size() + request.target.size() + request.headers.text().capacity() + request.body.capacity();
}

bool Http1Server::wants_bytes() const {
  return !(in_turn_ && connection_.unanswered() > 0) && !connection_.must_read_first();
}

void Http1Server::advance() {
  if (!parser_->is_header_done()) return;
  if (stage_ == Stage::kHeader) take_header();
  std::string& body = parser_->message.body;
  if (stage_ == Stage::kBody) {
    if (const Result<> fits = hold_body(body.size(), body.capacity()); !fits) {
      refuse_unfinished(error_response(fits.error()));
    }
  }
  if (stage_ == Stage::kSkipping) body.clear();
  if (!parser_->is_done()) return;
  connection_.hold_input(0, ticket_.granted);
  if (stage_ == Stage::kBody) connection_.dispatch(issue_ticket(parser_->keep_alive()), std::move(parser_->message));
  next_request();
}

void Http1Server::take_header() {
  stage_ = Stage::kBody;
  is_kept_by_pool_ = connection_.last_read() > first_answered_;
  ticket_.head_only = parser_->message.verb == "HEAD";
  if (const auto early = connection_.admit(parser_->message, ticket_, parser_->call != 0)) {
    return refuse_unfinished(*early);
  }
  if (const Result<> made = make_room_for_body(); !made) return refuse_unfinished(error_response(made.error()));
  if (parser_->expects_continue) connection_.outbox() += "HTTP/1.1 100 Continue\r\n\r\n";
}

Result<> Http1Server::make_room_for_body() {
  if (!parser_->encoding.empty()) {
    const Result<bool> compressed = is_compressed("Content-Encoding", parser_->encoding);
    if (!compressed) return error_of(compressed);
    ticket_.is_compressed = *compressed;
  }
  const uint64_t size = parser_->content_length().value_or(0);
  const uint64_t reserved = ticket_.granted == Access::kNode ? size : std::min(size, kFirstBodyBytes);
  return hold_body(size, reserved).map([&] { parser_->message.body.reserve(reserved); });
}

Result<> Http1Server::hold_body(size_t size, size_t capacity) {
  if (Result<> fits = ticket_.check_body_size(size); !fits) return fits;
  return connection_.hold_input(capacity, ticket_.granted);
}

void Http1Server::refuse_unfinished(const Response& refusal) {
  // Reading past the body saves the connection, which is worth it if the body is small or other calls are under way.
  const bool is_small = !parser_->chunked() && parser_->content_length().value_or(0) <= kFreeBytes;
  const bool stays_open = (is_small || parser_->call != 0) && !parser_->expects_continue;
  stage_ = Stage::kSkipping;
  connection_.hold_input(0, ticket_.granted);
  std::string{}.swap(parser_->message.body);
  connection_.answer(issue_ticket(stays_open && parser_->keep_alive()), refusal);
}

void Http1Server::next_request() {
  parser_.emplace(connection_.service().options.max_header_bytes);
  has_request_begun_ = false;
  stage_ = Stage::kHeader;
  ticket_ = {};
}

Ticket& Http1Server::issue_ticket(bool keep_alive) {
  in_turn_ = parser_->call == 0;
  ticket_.call = parser_->call;
  ticket_.keep_alive =
      keep_alive && !connection_.is_beyond_limit() && (connection_.is_own_transport() || !connection_.should_move());
  if (!ticket_.keep_alive) connection_.wind_down();
  return ticket_;
}

// Kestrel's own transport takes answers in any order, and never half-closes.
void Http1Server::prod(const Ticket& ticket) {
  if (ticket.call != 0 || std::exchange(has_prodded_, true)) return;
  connection_.outbox() += kProd;
}

Presence Http1Server::presence(const Ticket& ticket) {
  if (ticket.call == 0) return connection_.presence_by_tcp();
  return connection_.has_input_ended() ? Presence::kGone : Presence::kWaiting;
}

// Nothing is read while a plain call is unanswered, and no caller that has ended its input says whether it still reads.
// So only the kernel knows whether such a caller has closed. One that ends its side as soon as it has sent is a script
// that waits to read, as one that gives up has waited first. Under TLS the two look alike, since the farewell of one
// that gives up is bytes too.
Presence Http1Server::look_for_caller(uint64_t call, bool prods) {
  if (call != 0 && !connection_.has_input_ended()) return Presence::kWaiting;
  const Presence presence = tcp::presence(connection_.descriptor());
  if (presence != Presence::kUnknown) return presence;
  if (has_prodded_) return connection_.presence_by_tcp();
  if (prods && connection_.unanswered() > 0) prod({});
  const bool is_script = !connection_.service().tls && tcp::has_ended_at_once(connection_.descriptor());
  return is_script ? Presence::kWaiting : Presence::kUnknown;
}

void Http1Server::write(const Ticket& ticket, Response response) {
  first_answered_ = std::min(first_answered_, connection_.last_read());
  std::string& out = connection_.outbox();
  const size_t start = out.size();
  append_status_line(out, response.status);
  if (std::exchange(has_prodded_, false)) out.erase(start, kProd.size());
  if (ticket.call == 0 || !ticket.keep_alive) {  // HTTP/1.0 callers need to be told either way.
    out += ticket.keep_alive ? "Connection: keep-alive\r\n" : "Connection: close\r\n";
  }
  if (ticket.origin != nullptr) add_sharing_fields(response.headers, *ticket.origin);
  connection_.finish_message(ticket.call, response.headers, response.body);
  if (ticket.head_only) out.resize(out.size() - response.body.size());  // Its length is still told.
}

}  // namespace kestrel::net
