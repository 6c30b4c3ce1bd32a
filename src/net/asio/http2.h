// What the server's and the client's use of nghttp2 share.
#pragma once

#include <nghttp2/nghttp2.h>

#include <boost/container/small_vector.hpp>
#include <memory>
#include <span>

#include "net/http.h"

namespace kestrel::net::http2 {

// Header fields to submit. Borrows their text. nghttp2 puts names into lower case.
class Fields {
 public:
  Fields& add(std::string_view name, std::string_view value, uint8_t flags = NGHTTP2_NV_FLAG_NONE);
  // For string literals in lower case, which need no copy.
  Fields& add_fixed(std::string_view name, std::string_view value) {
    return add(name, value, NGHTTP2_NV_FLAG_NO_COPY_NAME | NGHTTP2_NV_FLAG_NO_COPY_VALUE);
  }
  Fields& add_all(const Headers& headers, std::string_view except = "");

  const nghttp2_nv* data() const { return fields_.data(); }
  size_t size() const { return fields_.size(); }

 private:
  boost::container::small_vector<nghttp2_nv, 12> fields_;
};

// A body on its way out.
struct Outgoing {
  // Fills what it can of `room`, and returns how much.
  size_t take(std::span<uint8_t> room);
  bool is_taken() const { return taken == bytes.size(); }

  std::string bytes;
  size_t taken = 0;
};

// What a session reports, all from within receive() or send(), which must not be called again from there.
class Events {
 public:
  virtual ~Events() = default;

  // Ends receive() at the next header field, with an error.
  virtual bool has_given_up() const { return false; }
  virtual void on_header_start(const nghttp2_frame& /*frame*/) {}
  virtual void on_field(int32_t stream, std::string_view name, std::string_view value) = 0;
  virtual void on_data(int32_t stream, std::string_view bytes) = 0;
  virtual void on_frame(const nghttp2_frame& frame) = 0;
  virtual void on_frame_sent(const nghttp2_frame& /*frame*/) {}
  virtual void on_stream_closed(int32_t stream, uint32_t error_code) = 0;
  // As nghttp2_data_source_read_callback, for a stream that was submitted with body_source().
  virtual ssize_t fill_body(int32_t stream, std::span<uint8_t> room, uint32_t& flags) = 0;
};

// One connection's state in nghttp2. Both sides take all that arrives, so their windows are wide.
class Session {
 public:
  enum class Side { kServer, kClient };
  Session(Side side, Events& events, uint32_t max_streams, uint32_t max_header_bytes);
  Session(const Session&) = delete;
  ~Session() { nghttp2_session_del(session_); }

  nghttp2_session* get() const { return session_; }
  static const nghttp2_data_provider* body_source();

  // Fails if the connection is beyond repair.
  Result<> receive(std::string_view bytes);
  // Appends frames to `out` until there are none, or it is long enough for one write.
  void send(std::string& out);
  // Tells the peer to open no stream until the limit is set again. Those that it opens all the same are taken.
  void ask_for_no_streams();
  void limit_streams(uint32_t most);
  bool wants_to_send() const { return nghttp2_session_want_write(session_) != 0; }
  bool is_over() const { return nghttp2_session_want_read(session_) == 0 && !wants_to_send(); }

 private:
  nghttp2_session* session_ = nullptr;
};

inline bool ends_stream(const nghttp2_frame& frame) {
  return (frame.hd.type == NGHTTP2_HEADERS || frame.hd.type == NGHTTP2_DATA) &&
         (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
}

}  // namespace kestrel::net::http2
