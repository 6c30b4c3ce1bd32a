#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "net/asio/asio_loop.h"

namespace kestrel::net {

// The User-Agent in the first request on a connection of Kestrel's own transport, which tries its calls again
// elsewhere.
constexpr std::string_view kOwnAgent = "kestrel-transport";

// After an outage TCP may back off for minutes, where a new connection would get through at once.
constexpr Duration kLongestSilence = 1s;

// The input buffer starts small, for the sake of many quiet connections, and doubles while reads fill it.
constexpr size_t kFirstInputBytes = size_t{4} << 10;

// The bytes of one connection, plain or under TLS. All that is written in one turn of the loop leaves in one system
// call. Its pending operations keep it alive.
class Wire : public std::enable_shared_from_this<Wire> {
 public:
  virtual ~Wire() = default;

  bool is_closed() const { return closed_; }
  size_t unsent_bytes() const { return queued_.size() + sending_.size() - sent_; }
  // What those take in memory, which for a message is all of it until its last byte has left.
  size_t output_bytes() const { return queued_.size() + sending_.size(); }
  size_t read_buffer_bytes() const { return input_.size(); }
  // Read and written so far.
  size_t moved_bytes() const { return moved_; }
  // Starts to send what is in the outbox, without waiting for the end of the turn.
  void write_now();
  // Closes the connection. However often it is called, on_closed() is called only once.
  void close(std::string_view reason);

 protected:
  // `tls` is null for a plain connection.
  Wire(AsioLoop& loop, Socket socket, asio::ssl::context* tls);

  // After connect_to() has connected, and before the first byte is sent.
  virtual void on_connected() {}
  // Takes what it can from the start of `bytes`, and returns how many it took.
  virtual size_t on_bytes(std::string_view bytes) = 0;
  // While this is false nothing is read. Call resume_reading() when it may have become true.
  virtual bool wants_bytes() const { return true; }
  // Whether the read buffer may grow to this size. If it `is_needed` for one long line, a refusal ends the connection.
  virtual bool may_grow_read_buffer(size_t /*bytes*/, bool /*is_needed*/) { return true; }
  // The peer will send no more.
  virtual void on_end_of_input() = 0;
  // This is called before each write, for a protocol that queues its messages itself. It is asked again after a long
  // write.
  virtual void fill_outbox(std::string& /*out*/) {}
  // After each write, and when there was nothing to write.
  virtual void on_sent() {}
  virtual void on_closed(std::string_view /*reason*/) {}
  // Whether a step that breaks off harms only this connection. A client's steps run its callers' own code.
  virtual bool can_fail_alone() const { return false; }

  // Closes the connection if an allocation fails in `step`, and it can fail alone.
  void attempt(std::invocable auto step) {
    try {
      step();
    } catch (const std::bad_alloc&) {
      if (!can_fail_alone()) throw;
      close("out of memory");
    }
  }

  // Connects, and opens as a client. Under TLS it offers `protocol` by ALPN, unless that is empty.
  void connect_to(const Address& address, std::string_view protocol);
  // Once the socket is connected.
  void open_as_server();

  void resume_reading();
  // Sends the start line and the fields that are in outbox(), and then these.
  void finish_message(uint64_t call, const Headers& headers, std::string_view body);
  // Bytes appended here are sent at the end of this turn.
  std::string& outbox() {
    write_soon();
    return queued_;
  }
  void write_soon();
  // Whether a write is under way or due.
  bool is_writing() const { return is_write_due_ || is_sending_; }

  AsioLoop& loop() const { return loop_; }
  // Whether TLS itself refused the handshake.
  bool has_tls_mismatch() const { return has_tls_mismatch_; }
  Socket& socket() { return socket_; }
  // Closing then sends a reset, which drops unsent bytes and frees the port at once.
  void reset_when_closed();
  Instant last_read() const { return last_read_; }
  // What was last read had lain in the socket for at least so long. It is 0 for a wait of a few milliseconds.
  Duration unread_for();
  // Whether the last read took all that it had room for, so that more is likely to be waiting.
  bool has_filled_buffer() const { return filled_ == input_.size(); }

  template <typename Derived>
  std::shared_ptr<Derived> shared_as() {
    return std::static_pointer_cast<Derived>(shared_from_this());
  }

 private:
  void open(asio::ssl::stream_base::handshake_type side);
  void connect_to_any(const std::vector<Tcp::endpoint>& endpoints, const std::string& host);
  void open_as_client(const std::string& host);
  void read();
  void note_read(Instant now);
  size_t take_further_records(size_t from);
  size_t read_backlog(size_t from);
  void make_room();
  void write();
  bool send_at_once();
  void release_sent();

  AsioLoop& loop_;
  Socket socket_;
  std::unique_ptr<asio::ssl::stream<Socket&>> tls_;
  bool open_ = false;
  bool closed_ = false;
  bool has_tls_mismatch_ = false;
  size_t moved_ = 0;

  std::string input_;
  size_t taken_ = 0;
  size_t filled_ = 0;
  bool reading_ = false;
  Instant last_read_;
  // Empty until it is asked for.
  std::optional<Duration> unread_for_;

  std::string queued_;
  std::string sending_;
  size_t sent_ = 0;
  bool is_write_due_ = false;
  bool is_sending_ = false;
};

}  // namespace kestrel::net
