#pragma once

#include "net/asio/parser.h"
#include "net/asio/server_connection.h"

namespace kestrel::net {

// HTTP/1.1. Plain requests are handled strictly in turn; those that carry kCallHeader are handled at once and answered
// as they finish.
class Http1Server final : public Protocol {
 public:
  explicit Http1Server(ServerConnection& connection)
      : connection_(connection), parser_(connection.service().options.max_header_bytes) {}

  size_t on_bytes(std::string_view bytes) override;
  bool wants_bytes() const override;
  void write(const Ticket& ticket, Response response) override;
  size_t receiving_bytes() const override;
  void refuse_unfinished(const Response& refusal) override;
  void prod(const Ticket& ticket) override;
  Presence presence(const Ticket& ticket) override;
  Presence look_for_caller(uint64_t call, bool prods) override;
  bool expects_request() const override { return parser_->is_header_done() || connection_.was_just_active(); }
  bool may_be_half_closed() const override { return !is_kept_by_pool_; }
  Instant last_request_began() const override { return last_request_began_; }

 private:
  enum class Stage { kHeader, kBody, kSkipping };

  void refuse_malformed(const Error& flaw);
  void advance();
  void take_header();
  Result<> make_room_for_body();
  Result<> hold_body(size_t size, size_t capacity);
  void next_request();
  Ticket& issue_ticket(bool keep_alive);

  ServerConnection& connection_;
  // The request being read. While it is skipped, it has been answered and its body is thrown away.
  std::optional<Parser<Request>> parser_;
  Stage stage_ = Stage::kHeader;
  Ticket ticket_;
  bool has_request_begun_ = false;
  Instant last_request_began_;
  // No more is read until the last request is answered.
  bool in_turn_ = false;
  // The start of that answer has been sent ahead.
  bool has_prodded_ = false;
  // A request has come since the first response.
  bool is_kept_by_pool_ = false;
  Instant first_answered_ = Instant::max();
};

}  // namespace kestrel::net
