#pragma once

#include <atomic>
#include <optional>
#include <set>

#include "net/asio/parser.h"
#include "net/server.h"

namespace kestrel::net {

// What all of a server's connections share. It outlives them.
struct Service {
  ServerOptions options;
  const Router* router = nullptr;
  std::unique_ptr<asio::ssl::context> tls;
  std::atomic<size_t> receiving_bytes{0};
  std::atomic<bool> leaving{false};
};

class ServerConnection;

// What one loop's connections share. It outlives them.
struct Census {
  // Counts a connection from when it is accepted.
  std::atomic<size_t> connections{0};
  // Only for the loop's own thread.
  std::set<const ServerConnection*> started;
  CallCounter calls;
};

// Reads requests and sends their responses. Plain HTTP requests are handled strictly in turn; those that carry
// kCallHeader are handled at once and answered as they finish.
class ServerConnection final : public Wire {
 public:
  // `census` counts the loop's connections, this one included, and is lowered when it ends. With a `refusal`, the
  // first request gets that and the connection is closed.
  ServerConnection(AsioLoop& loop, Socket socket, Service& service, Census& census, std::optional<Error> refusal);
  ~ServerConnection() override;

  // Given `to_ordinary`, a connection whose first bytes lack kExpressMark hands that its socket, unread, and ends.
  void start(Callback<void(Socket&)> to_ordinary);
  // Whether closing it now might fail a call of a plain HTTP client, which cannot be counted on to retry.
  bool has_plain_call() const;

 private:
  // What is needed of a request to answer it.
  struct Ticket {
    uint64_t call = 0;
    bool keep_alive = false;
    bool head_only = false;
    const std::string* origin = nullptr;
    size_t route = 0;
    Instant arrived;
  };

  void open_if_express(Callback<void(Socket&)> to_ordinary);
  void advance();
  void take_header();
  Result<> check_header();
  Result<> check_body(size_t size);
  void answer_unread(const Response& response);
  void dispatch();
  void next_request();
  Ticket issue_ticket(bool keep_alive);
  void respond(Ticket ticket, const Response& response);
  void watch_idleness();

  size_t on_bytes(std::string_view bytes) override;
  bool wants_bytes() const override;
  void on_end_of_input() override;
  void on_sent() override;
  void on_closed(std::string_view reason) override;

  Service& service_;
  Census& census_;
  std::optional<Error> refusal_;
  std::shared_ptr<Session> session_ = std::make_shared<Session>();

  // The request being read.
  std::optional<Parser<Request>> parser_;
  std::optional<size_t> body_limit_;     // Set once its header has been checked.
  const std::string* origin_ = nullptr;  // The web site that may read its response.
  size_t route_ = 0;                     // Its Router::Route::number.
  size_t charged_bytes_ = 0;             // Its part of Service::receiving_bytes.
  bool skipping_ = false;                // It has been answered, and its body is thrown away.

  size_t unanswered_ = 0;
  bool in_turn_ = false;  // No more is read until the last request is answered.
  bool closing_ = false;  // No more requests are taken.
  bool input_ended_ = false;
  Instant last_progress_;
  TimerId idle_timer_;
};

}  // namespace kestrel::net
