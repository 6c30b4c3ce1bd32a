#pragma once

#include <unordered_map>

#include "net/asio/http2.h"
#include "net/asio/idle_resets.h"
#include "net/asio/server_connection.h"

namespace kestrel::net {

// HTTP/2. A gRPC call is turned into a Connect call for its handler, and the response is turned back.
class Http2Server final : public Protocol, private http2::Events {
 public:
  explicit Http2Server(ServerConnection& connection);

  size_t on_bytes(std::string_view bytes) override;
  bool wants_bytes() const override;
  void fill_outbox(std::string& out) override;
  void write(const Ticket& ticket, Response response) override;
  size_t held_bytes() const override;
  size_t receiving_bytes() const override;
  void refuse_unfinished(const Response& refusal) override;
  void prod(const Ticket& ticket) override;
  Presence presence(const Ticket& ticket) override;
  Presence look_for_caller(uint64_t call, bool prods) override;
  bool expects_request() const override { return farewell_ != Farewell::kSaid || input_bytes_ > 0; }
  bool acknowledges() const override { return true; }
  Instant last_request_began() const override { return last_request_began_; }
  Instant stalled_since() const override;
  void go_away() override;
  void say_farewell() override;

  // Restraints::shut gives the contract of this method.
  Restraints::Reopen shut();

 private:
  enum class Stage { kHeader, kBody, kHandler, kWatching, kResponse };
  // A GOAWAY is announced first, so that calls which are already on their way are still taken.
  enum class Farewell { kNone, kAnnounced, kSaid };

  struct Stream {
    Stage stage = Stage::kHeader;
    Ticket ticket;
    Request request;
    // Something wrong with the header.
    std::optional<Error> flaw;
    size_t header_bytes = 0;
    size_t content_length = 0;
    std::optional<uint64_t> grpc_timeout_ms;
    // Connect's content type, if this is a gRPC call.
    std::optional<std::string_view> grpc_type;
    bool may_be_compressed = false;
    bool has_whole_request = false;
    bool has_response_header = false;
    bool has_answered_prod = false;
    http2::Outgoing response;
    // These are the stream's shares of input_bytes_ and output_bytes_.
    size_t input_bytes = 0;
    size_t output_bytes = 0;
    Instant last_moved;
    // Set once it has been answered, while the rest of its request is thrown away.
    std::optional<Instant> reset_at;
  };

  // What a stream takes here and in nghttp2, apart from its messages.
  static constexpr size_t kStreamBytes = 1024;

  bool has_given_up() const override { return connection_.is_closed(); }
  void on_header_start(const nghttp2_frame& frame) override;
  void on_field(int32_t id, std::string_view name, std::string_view value) override;
  void on_data(int32_t id, std::string_view bytes) override;
  void on_frame(const nghttp2_frame& frame) override;
  void on_frame_sent(const nghttp2_frame& frame) override;
  void on_stream_closed(int32_t id, uint32_t error_code) override;
  ssize_t fill_body(int32_t id, std::span<uint8_t> room, uint32_t& flags) override;

  static int32_t id_of(const Ticket& ticket) { return static_cast<int32_t>(ticket.call); }
  Stream* find(int32_t id);
  static bool take_encoding(Stream& stream, std::string_view name, std::string_view value);
  static void take_grpc_field(Stream& stream, std::string_view name, std::string_view value);
  void set_shut(bool is_shut);
  void watch_window();
  void watch_reopening();
  void reset(int32_t id);
  void reset_later();
  void take_ping_answer(uint64_t id);
  void take_header(Stream& stream);
  static Result<> check_body_size(const Stream& stream, size_t size);
  void take_request(Stream& stream);
  bool turn_away(Stream& stream);
  Result<> hold_input(Stream& stream, size_t bytes);
  void refuse(Stream& stream, Response refusal);

  void write_plain(Stream& stream, const Response& response);
  void write_grpc(Stream& stream, const Response& response);
  void write_grpc_error(Stream& stream, const Response& failed);
  void submit(Stream& stream, const http2::Fields& fields, bool has_body);
  void start_watching(Stream& stream);
  void watch_health(int32_t id);

  ServerConnection& connection_;
  std::unordered_map<int32_t, Stream> streams_;
  // The stream whose header is arriving, and that header's :authority.
  Stream* opening_ = nullptr;
  std::string authority_;
  Instant last_request_began_;
  // This counts the bytes of all headers so far, after decompression.
  size_t header_bytes_ = 0;
  // Read since the last whole frame. nghttp2 may be holding them, as part of a field.
  size_t unframed_bytes_ = 0;
  // The tables of streams never shrink.
  size_t most_streams_ = 0;
  // The memory of unfinished requests, and of responses that nghttp2 has not taken.
  size_t input_bytes_ = 0;
  size_t output_bytes_ = 0;
  // When a stream was reset with the connection's window shut, if that has not opened since.
  std::optional<Instant> window_doubted_at_;
  bool is_shut_ = false;
  // Whether a call has come from the library beneath gRPC for Python, C++ and Ruby.
  bool is_of_grpc_core_ = false;
  // This is set from when the connection is opened again until its next call.
  std::optional<Instant> reopened_at_;
  http2::IdleResets idle_resets_;
  bool is_reset_due_ = false;
  // A call was turned away in the piece being read.
  bool has_turned_away_ = false;
  Farewell farewell_ = Farewell::kNone;
  http2::Session session_;
};

}  // namespace kestrel::net
