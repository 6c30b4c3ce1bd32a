#pragma once

#include <map>
#include <optional>
#include <vector>

#include "net/asio/parser.h"
#include "net/security.h"

namespace kestrel::net {

// Carries many calls to one server at once. A Kestrel server answers them in any order, and any other in turn.
class ClientConnection final : public Wire {
 public:
  using Done = Callback<void(Result<Response>)>;

  ClientConnection(AsioLoop& loop, Address address, asio::ssl::context* tls, const Credentials& credentials);

  void connect() { connect_to(address_, ""); }
  void send(const Request& request, Duration timeout, Done done);

  // Calls that the server has not answered, whether or not anyone still waits for them.
  size_t unanswered() const { return calls_.size(); }
  size_t unanswered_bytes() const { return unanswered_bytes_; }
  bool takes_calls() const { return !retired_ && !is_closed(); }
  void close_if_idle_since(Instant time);

 private:
  struct Pending {
    Done done;  // Empty once its deadline has passed.
    TimerId deadline;
    size_t body_bytes;
  };

  void give_up(uint64_t call);
  void deliver_response();
  void finish(Pending& call, Result<Response> result);

  void on_connected() override;
  size_t on_bytes(std::string_view bytes) override;
  void on_end_of_input() override;
  void on_closed(std::string_view reason) override;

  Address address_;
  std::string first_lines_;  // From the end of the target.
  std::string token_line_;
  std::shared_ptr<const ClusterId> cluster_;
  // While it is unknown whether the server may see a local secret: where the outbox has it.
  std::optional<std::vector<size_t>> unchecked_tokens_;
  std::optional<Parser<Response>> parser_;
  std::map<uint64_t, Pending> calls_;
  uint64_t calls_made_ = 0;
  size_t awaited_ = 0;
  size_t unanswered_bytes_ = 0;
  Instant busy_since_;
  bool has_connected_ = false;
  bool retired_ = false;
};

}  // namespace kestrel::net
