#pragma once

#include <map>
#include <unordered_map>

#include "net/asio/http2.h"
#include "net/asio/wire.h"

namespace kestrel::net {

// The connection of a GrpcChannel.
class GrpcConnection final : public Wire, private http2::Events {
 public:
  using Done = Callback<void(Result<Response>)>;

  GrpcConnection(AsioLoop& loop, Address address, asio::ssl::context* tls, const std::string& token);

  void connect() { connect_to(address_, "h2"); }
  void send(const Request& request, Duration timeout, Done done);

  bool takes_calls() const;
  // It closes once its calls have ended.
  void retire();

 private:
  struct Pending {
    Done done;
    TimerId deadline;
    http2::Outgoing request;
    Response response;
    bool has_succeeded = false;
  };

  struct Unsent {
    Request request;
    Duration timeout;
    Done done;
  };

  bool is_shut() const;
  bool is_idle() const { return calls_.empty() && unsent_.empty(); }
  void submit(const Request& request, Duration timeout, Instant deadline, Done done);
  tl::unexpected<Error> time_out();
  void give_up_first_unsent();
  void give_up(int32_t stream);
  void finish(int32_t stream, Result<Response> result);
  Result<Response> outcome_of(Pending& call, uint32_t error_code) const;
  void finish_closed_streams();

  size_t on_bytes(std::string_view bytes) override;
  void fill_outbox(std::string& out) override { session_.send(out); }
  void on_sent() override { finish_closed_streams(); }
  void on_end_of_input() override { close("it closed the connection"); }
  void on_closed(std::string_view reason) override;

  void on_field(int32_t stream, std::string_view name, std::string_view value) override;
  void on_data(int32_t stream, std::string_view bytes) override;
  void on_frame(const nghttp2_frame& /*frame*/) override {}
  void on_stream_closed(int32_t stream, uint32_t error_code) override { closed_.emplace_back(stream, error_code); }
  ssize_t fill_body(int32_t stream, std::span<uint8_t> room, uint32_t& flags) override;

  Address address_;
  std::string authority_;
  std::string authorization_;
  std::unordered_map<int32_t, Pending> calls_;
  // By their deadlines' timers, while it is shut. nghttp2 would search its whole queue for each one that is given up.
  std::map<TimerId, Unsent> unsent_;
  // Streams, with their error codes, whose callers have not been told yet.
  std::vector<std::pair<int32_t, uint32_t>> closed_;
  Instant busy_since_;
  bool retired_ = false;
  http2::Session session_;
};

}  // namespace kestrel::net
