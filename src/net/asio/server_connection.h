#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <set>

#include "net/allowances.h"
#include "net/asio/parser.h"
#include "net/server.h"

namespace kestrel::net {

// What all of a server's connections share. It outlives them.
struct Service {
  explicit Service(ServerOptions from) : options(std::move(from)) {}

  ServerOptions options;
  const Router* router = nullptr;
  std::unique_ptr<asio::ssl::context> tls;
  Allowances allowances{options.max_receiving_bytes, options.max_unsent_bytes};
  std::atomic<bool> leaving{false};
};

// How many connections beyond the limit each loop keeps until they show who they are. The oldest makes way.
constexpr size_t kMostBeyondLimit = 128;

class ServerConnection;

// What one loop's connections share. It outlives them.
struct Census {
  // Counts a connection from when it is accepted.
  std::atomic<size_t> connections{0};
  // Only for the loop's own thread.
  std::set<const ServerConnection*> started;
  std::deque<std::weak_ptr<ServerConnection>> beyond_limit;
  CallCounter calls;
};

// Reads requests and sends their responses. Plain HTTP requests are handled strictly in turn; those that carry
// kCallHeader are handled at once and answered as they finish.
class ServerConnection final : public Wire {
 public:
  // `census` counts the loop's connections, this one included, and is lowered when it ends. One that is
  // `beyond_limit` gets a single response, which is a refusal except for monitoring, unless it turns out a node's.
  ServerConnection(AsioLoop& loop, Socket socket, Service& service, Census& census, bool beyond_limit);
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
    Access access = Access::kOpen;
    Instant arrived;
  };

  void open_if_express(Callback<void(Socket&)> to_ordinary);
  void advance();
  void take_header();
  Result<> check_header();
  Result<> check_connection_limit();
  Result<> check_body_size(size_t size) const;
  Result<> charge_body(size_t bytes);
  void answer_unread(const Response& response);
  void dispatch();
  void next_request();
  Ticket issue_ticket(bool keep_alive);
  void respond(Ticket ticket, const Response& response);
  void write_response(const Ticket& ticket, const Response& response);
  void watch_idleness();
  void watch_pace();

  size_t on_bytes(std::string_view bytes) override;
  bool wants_bytes() const override;
  void on_end_of_input() override;
  void on_sent() override;
  void on_closed(std::string_view reason) override;

  Service& service_;
  Census& census_;
  bool beyond_limit_;
  std::shared_ptr<Session> session_ = std::make_shared<Session>();

  // The request being read.
  std::optional<Parser<Request>> parser_;
  const std::string* origin_ = nullptr;          // The web site that may read its response.
  size_t route_ = 0;                             // Its Router::Route::number.
  Access access_ = Access::kOpen;                // Likewise its route's.
  std::optional<ByteBudget::Share> body_share_;  // While its body is being read.
  bool skipping_ = false;                        // It has been answered, and its body is thrown away.

  ByteBudget::Share output_share_{service_.allowances.to_clients};
  bool watches_pace_ = false;
  size_t unanswered_ = 0;
  bool in_turn_ = false;  // No more is read until the last request is answered.
  bool closing_ = false;  // No more requests are taken.
  bool input_ended_ = false;
  Instant last_progress_;
  TimerId idle_timer_;
};

}  // namespace kestrel::net
