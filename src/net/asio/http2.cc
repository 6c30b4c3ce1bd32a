#include "net/asio/http2.h"

#include <array>

namespace kestrel::net::http2 {
namespace {

constexpr uint32_t kStreamWindowBytes = 4 << 20;
constexpr int32_t kConnectionWindowBytes = 1 << 30;
// Short, since a small message can get ahead of a large one only between writes.
constexpr size_t kWriteBytes = size_t{128} << 10;
constexpr std::string_view kEmptySettings{"\0\0\0\4\0\0\0\0\0", 9};
constexpr std::string_view kNoStreamsSettings{"\0\0\6\4\0\0\0\0\0\0\3\0\0\0\0", 15};

Events& events_of(void* user_data) { return *static_cast<Events*>(user_data); }
std::string_view text(const uint8_t* bytes, size_t size) { return {reinterpret_cast<const char*>(bytes), size}; }
uint8_t* bytes_of(std::string_view text) { return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data())); }

template <void (Events::*Method)(const nghttp2_frame&)>
int report_frame(nghttp2_session*, const nghttp2_frame* frame, void* events) {
  (events_of(events).*Method)(*frame);
  return 0;
}

int report_field(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name, size_t name_size,
                 const uint8_t* value, size_t value_size, uint8_t, void* events) {
  events_of(events).on_field(frame->hd.stream_id, text(name, name_size), text(value, value_size));
  return events_of(events).has_given_up() ? NGHTTP2_ERR_CALLBACK_FAILURE : 0;
}

int report_data(nghttp2_session*, uint8_t, int32_t stream, const uint8_t* bytes, size_t size, void* events) {
  events_of(events).on_data(stream, text(bytes, size));
  return 0;
}

int report_closed(nghttp2_session*, int32_t stream, uint32_t error_code, void* events) {
  events_of(events).on_stream_closed(stream, error_code);
  return 0;
}

ssize_t ask_for_body(nghttp2_session*, int32_t stream, uint8_t* room, size_t size, uint32_t* flags,
                     nghttp2_data_source*, void* events) {
  return events_of(events).fill_body(stream, {room, size}, *flags);
}

}  // namespace

Fields& Fields::add(std::string_view name, std::string_view value, uint8_t flags) {
  fields_.push_back({bytes_of(name), bytes_of(value), name.size(), value.size(), flags});
  return *this;
}

Fields& Fields::add_all(const Headers& headers, std::string_view except) {
  headers.for_each([&](std::string_view name, std::string_view value) {
    if (!equal_ignoring_case(name, except)) add(name, value);
  });
  return *this;
}

size_t Outgoing::take(std::span<uint8_t> room) {
  const size_t count = bytes.copy(reinterpret_cast<char*>(room.data()), room.size(), taken);
  taken += count;
  return count;
}

Session::Session(Side side, Events& events, uint32_t max_streams, uint32_t max_header_bytes) {
  nghttp2_session_callbacks* callbacks = nullptr;
  KESTREL_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_on_begin_headers_callback(callbacks, report_frame<&Events::on_header_start>);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, report_field);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, report_data);
  nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, report_frame<&Events::on_frame>);
  nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, report_frame<&Events::on_frame_sent>);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, report_closed);
  nghttp2_option* options = nullptr;
  KESTREL_CHECK(nghttp2_option_new(&options) == 0);
  // Callers reset each call that times out, and by default 1,000 resets end the connection. A flood of them gains
  // nothing here, since a call counts against its connection until its handler has answered.
  nghttp2_option_set_stream_reset_rate_limit(options, UINT32_MAX, UINT32_MAX);
  const auto make = side == Side::kServer ? nghttp2_session_server_new2 : nghttp2_session_client_new2;
  KESTREL_CHECK(make(&session_, callbacks, &events, options) == 0);
  nghttp2_option_del(options);
  nghttp2_session_callbacks_del(callbacks);

  const std::array<nghttp2_settings_entry, 4> settings{{{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, max_streams},
                                                        {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, max_header_bytes},
                                                        {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kStreamWindowBytes},
                                                        {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1}}};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kConnectionWindowBytes);
}

const nghttp2_data_provider* Session::body_source() {
  static constexpr nghttp2_data_provider kSource{.read_callback = ask_for_body};
  return &kSource;
}

Result<> Session::receive(std::string_view bytes) {
  const ssize_t outcome = nghttp2_session_mem_recv(session_, bytes_of(bytes), bytes.size());
  if (outcome >= 0) return {};
  return error(Code::kInvalidArgument, "malformed HTTP/2: {}", nghttp2_strerror(static_cast<int>(outcome)));
}

// If nghttp2 knew of this limit, it would reset the streams that cross it, and end the connection for a later one. So
// it gets an empty frame, whose acknowledgement it then expects, and send() fills that in.
void Session::ask_for_no_streams() { nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, nullptr, 0); }

void Session::limit_streams(uint32_t most) {
  const nghttp2_settings_entry limit{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, most};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, &limit, 1);
}

void Session::send(std::string& out) {
  while (out.size() < kWriteBytes) {
    const uint8_t* bytes = nullptr;
    const ssize_t size = nghttp2_session_mem_send(session_, &bytes);
    if (size <= 0) return;
    const std::string_view frame = text(bytes, size);
    out.append(frame == kEmptySettings ? kNoStreamsSettings : frame);
  }
}

}  // namespace kestrel::net::http2
