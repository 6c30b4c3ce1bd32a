#include "net/asio/http2_server.h"

#include <algorithm>
#include <bit>

#include "net/cors.h"
#include "net/grpc.h"
#include "net/gzip.h"
#include "net/health.h"

namespace kestrel::net {
namespace {

// What a stream leaves behind in the tables here and in nghttp2.
constexpr size_t kStreamSlotBytes = 64;
// A response of this size lets smaller ones on its connection go first.
constexpr size_t kLargeResponseBytes = size_t{64} << 10;
// How long a caller may take to confirm that it has seen a GOAWAY announced.
constexpr Duration kFarewellPatience = 1s;
// How long a caller may take to give back the window that its cancelled calls have used up.
constexpr Duration kWindowPatience = 250ms;
// How long a gRPC channel may take to make a call, once it may again.
constexpr Duration kReopeningPatience = 100ms;
// How long a proxy may take to forward the status of a gRPC call that was refused before its end.
constexpr Duration kResetDelay = 250ms;
// One byte can repeat a field of 4 KiB. A stranger's headers may take this many times its bytes, after a start.
constexpr size_t kMostHeaderGrowth = 32;
constexpr size_t kFirstHeaderBytes = size_t{256} << 10;
// About as many trips as malloc keeps free blocks of one size.
constexpr size_t kPieceBytes = 512;

}  // namespace

Http2Server::Http2Server(ServerConnection& connection)
    : connection_(connection),
      session_(http2::Session::Side::kServer, *this, kMostUnanswered, connection.service().options.max_header_bytes) {
  if (connection.service().is_port_closed) go_away();
}

size_t Http2Server::on_bytes(std::string_view bytes) {
  if (bytes.empty()) return 0;
  for (size_t at = 0; at < bytes.size() && !connection_.is_closed(); at += kPieceBytes) {
    const std::string_view piece = bytes.substr(at, kPieceBytes);
    unframed_bytes_ += piece.size();
    idle_resets_.pass(piece, [this](std::string_view frames) {
      if (connection_.is_closed()) return;
      if (const Result<> received = session_.receive(frames); !received) connection_.close(received.error().message);
    });
    // Their streams end with that, and the next calls get memory that is still in the cache.
    if (std::exchange(has_turned_away_, false) && !connection_.is_closed()) session_.send(connection_.outbox());
  }
  if (session_.wants_to_send()) connection_.write_soon();
  return bytes.size();
}

Restraints::Reopen Http2Server::shut() {
  if (is_shut_) return nullptr;
  set_shut(true);
  return [this, alive = connection_.weak_from_this()] {
    if (const auto connection = alive.lock()) set_shut(false);
  };
}

void Http2Server::set_shut(bool is_shut) {
  is_shut_ = is_shut;
  is_shut ? session_.ask_for_no_streams() : session_.limit_streams(kMostUnanswered);
  connection_.write_soon();
  if (!is_shut && is_of_grpc_core_) watch_reopening();
}

// gRPC 1.51 starts a call that waits for a stream only when another call begins or ends, and not when the limit rises.
// A GOAWAY makes it take the call to a new connection.
void Http2Server::watch_reopening() {
  reopened_at_ = connection_.loop().now();
  connection_.loop().after(kReopeningPatience, [this, since = reopened_at_, alive = connection_.weak_from_this()] {
    const auto connection = alive.lock();
    if (connection && !is_shut_ && reopened_at_ == since) go_away();
  });
}

// Frames for a caller that does not read pile up in nghttp2, and not in the outbox.
bool Http2Server::wants_bytes() const {
  const size_t most_frames = connection_.must_read_first() ? kFreeBytes / kStreamBytes : 2 * kMostUnanswered;
  return nghttp2_session_get_outbound_queue_size(session_.get()) < most_frames;
}

size_t Http2Server::receiving_bytes() const {
  const size_t opening_bytes = opening_ != nullptr ? opening_->header_bytes : 0;
  return input_bytes_ + opening_bytes + unframed_bytes_ + kStreamSlotBytes * most_streams_;
}

// A stream that nghttp2 resets by itself lasts until that frame has been sent.
size_t Http2Server::held_bytes() const {
  return output_bytes_ + kStreamBytes * nghttp2_session_get_outbound_queue_size(session_.get());
}

void Http2Server::fill_outbox(std::string& out) {
  session_.send(out);
  if (session_.is_over()) connection_.wind_down();
}

Http2Server::Stream* Http2Server::find(int32_t id) {
  const auto found = streams_.find(id);
  return found != streams_.end() ? &found->second : nullptr;
}

void Http2Server::on_header_start(const nghttp2_frame& frame) {
  // Headers come one at a time, and nghttp2 reports no end of one that is malformed.
  if (opening_ != nullptr) streams_.erase(id_of(opening_->ticket));
  authority_.clear();
  opening_ = nullptr;  // A request's trailers are ignored.
  if (frame.headers.cat != NGHTTP2_HCAT_REQUEST) return;
  opening_ = &streams_[frame.hd.stream_id];
  most_streams_ = std::max({most_streams_, streams_.size(), nghttp2_session_get_outbound_queue_size(session_.get())});
  opening_->ticket.call = frame.hd.stream_id;
  opening_->last_moved = last_request_began_ = connection_.last_read();
}

void Http2Server::on_field(int32_t /*id*/, std::string_view name, std::string_view value) {
  header_bytes_ += name.size() + value.size();
  if (connection_.is_stranger() && header_bytes_ > kFirstHeaderBytes + kMostHeaderGrowth * connection_.moved_bytes()) {
    return connection_.close("its headers are out of proportion");
  }
  if (opening_ == nullptr) return;
  Stream& stream = *opening_;
  Request& request = stream.request;
  const size_t limit = connection_.service().options.max_header_bytes;
  stream.header_bytes += name.size() + value.size() + 4;
  if (name == "content-type" && !stream.grpc_type) stream.grpc_type = grpc::connect_type(value);
  if (stream.header_bytes > limit) {
    if (!stream.flaw) stream.flaw = error(Code::kInvalidArgument, "the header is longer than {} bytes", limit).value();
  } else if (name == ":method") {
    request.verb = value;
  } else if (name == ":path") {
    request.target = value;
  } else if (name == ":authority") {
    authority_ = value;
  } else if (name == "content-type") {
    request.headers.add(name, stream.grpc_type.value_or(value));
  } else if (name.starts_with("grpc-")) {
    take_grpc_field(stream, name, value);
  } else if (name == "content-encoding") {
    stream.ticket.is_compressed = take_encoding(stream, name, value);
  } else if (name == "content-length") {
    stream.content_length = parse_unsigned(value).value_or(0);
  } else if (name == "user-agent") {
    if (!is_of_grpc_core_) is_of_grpc_core_ = value.find("grpc-c/") != std::string_view::npos;
  } else if (!name.starts_with(':') && name != "te") {
    request.headers.add(name, value);
  }
}

bool Http2Server::take_encoding(Stream& stream, std::string_view name, std::string_view value) {
  const Result<bool> compressed = is_compressed(name, value);
  if (!compressed) stream.flaw = compressed.error();
  return compressed.value_or(false);
}

void Http2Server::on_frame(const nghttp2_frame& frame) {
  unframed_bytes_ = 0;
  const bool is_ping_answer = frame.hd.type == NGHTTP2_PING && (frame.hd.flags & NGHTTP2_FLAG_ACK) != 0;
  if (is_ping_answer) take_ping_answer(std::bit_cast<uint64_t>(frame.ping.opaque_data));
  if (frame.hd.type == NGHTTP2_RST_STREAM) watch_window();
  if (frame.hd.type == NGHTTP2_WINDOW_UPDATE && frame.hd.stream_id == 0) window_doubted_at_.reset();
  Stream* stream = find(frame.hd.stream_id);
  if (stream == nullptr) return;
  stream->has_whole_request |= http2::ends_stream(frame);
  if (stream->stage == Stage::kHeader && frame.hd.type == NGHTTP2_HEADERS) take_header(*stream);
  if (stream->stage == Stage::kBody && stream->has_whole_request) take_request(*stream);
}

// HAProxy 2.6 never gives back the connection's window for data that crosses its reset of a stream. Once all of it has
// gone that way, no body can be sent again, so the caller is told to use another connection.
void Http2Server::watch_window() {
  if (window_doubted_at_ || nghttp2_session_get_remote_window_size(session_.get()) > 0) return;
  window_doubted_at_ = connection_.loop().now();
  connection_.loop().after(kWindowPatience, [this, since = window_doubted_at_, alive = connection_.weak_from_this()] {
    const auto connection = alive.lock();
    if (!connection || window_doubted_at_ != since) return;
    window_doubted_at_.reset();
    // A caller that is in the middle of an answer may only be slow to read it.
    if (std::ranges::none_of(streams_, [](const auto& each) { return each.second.response.taken > 0; })) go_away();
  });
}

// A ping names the stream that it prods. That of a farewell names none.
void Http2Server::take_ping_answer(uint64_t id) {
  if (id == 0 && farewell_ == Farewell::kAnnounced) say_farewell();
  if (Stream* stream = find(static_cast<int32_t>(id))) stream->has_answered_prod = true;
}

// Its answer comes after any reset of the stream that was sent before.
void Http2Server::prod(const Ticket& ticket) {
  nghttp2_submit_ping(session_.get(), NGHTTP2_FLAG_NONE, std::bit_cast<std::array<uint8_t, 8>>(ticket.call).data());
  connection_.write_soon();
}

Presence Http2Server::presence(const Ticket& ticket) {
  const Stream* stream = find(id_of(ticket));
  if (stream == nullptr) return Presence::kGone;
  return stream->has_answered_prod ? Presence::kWaiting : Presence::kUnknown;
}

Presence Http2Server::look_for_caller(uint64_t call, bool /*prods*/) {
  if (find(static_cast<int32_t>(call)) == nullptr) return Presence::kGone;
  return connection_.has_input_ended() ? Presence::kUnknown : Presence::kWaiting;
}

void Http2Server::take_header(Stream& stream) {
  opening_ = nullptr;
  reopened_at_.reset();
  stream.stage = Stage::kBody;
  stream.ticket.head_only = stream.request.verb == "HEAD";
  // The check of Host guards against browsers, which make no gRPC calls. A channel may name many nodes as its
  // authority.
  if (!stream.grpc_type && !authority_.empty()) stream.request.headers.add("Host", authority_);
  std::exchange(authority_, {});
  std::optional<Response> early =
      stream.flaw ? error_response(*stream.flaw) : connection_.admit(stream.request, stream.ticket, false);
  if (connection_.is_beyond_limit()) say_farewell();
  if (early) return refuse(stream, std::move(*early));
  if (stream.grpc_type) stream.ticket.takes_gzip = false;
  // Reading cannot pause as it does in HTTP/1.1, because the caller's window updates come the same way.
  if (connection_.must_read_first()) {
    return refuse(stream, error_response({Code::kResourceExhausted, "too many answers are waiting to be read", 1s}));
  }
  Result<> fits = check_body_size(stream, stream.content_length);
  if (fits) fits = hold_input(stream, kStreamBytes + stream.header_bytes);
  if (!fits) refuse(stream, error_response(fits.error()));
}

Result<> Http2Server::check_body_size(const Stream& stream, size_t size) {
  const size_t prefix = stream.grpc_type ? std::min(size, grpc::kPrefixBytes) : 0;
  return stream.ticket.check_body_size(size - prefix);
}

void Http2Server::on_data(int32_t id, std::string_view bytes) {
  Stream* stream = find(id);
  if (stream == nullptr || stream->stage != Stage::kBody) return;
  std::string& body = stream->request.body;
  body.append(bytes);
  Result<> fits = check_body_size(*stream, body.size());
  if (fits) fits = hold_input(*stream, kStreamBytes + stream->header_bytes + body.capacity());
  if (!fits) refuse(*stream, error_response(fits.error()));
}

bool Http2Server::turn_away(Stream& stream) {
  const auto& ask = connection_.restraints().turn_away;
  const bool is_readable_query = stream.ticket.granted == Access::kQuery && !stream.ticket.is_compressed;
  const Response* refusal = ask && is_readable_query ? ask(stream.request, *stream.ticket.caller) : nullptr;
  if (refusal == nullptr) return false;
  refuse(stream, *refusal);
  return has_turned_away_ = true;
}

void Http2Server::take_request(Stream& stream) {
  if (stream.grpc_type && stream.request.target == kHealthWatchPath) {
    const Result<> whole = grpc::unwrap(stream.request.body, stream.may_be_compressed, kLargestOpenBodyBytes);
    return whole ? start_watching(stream) : refuse(stream, error_response(whole.error()));
  }
  if (stream.grpc_type) {
    const Result<bool> is_compressed = grpc::read_prefix(stream.request.body, stream.may_be_compressed);
    if (!is_compressed) return refuse(stream, error_response(is_compressed.error()));
    stream.request.body.erase(0, grpc::kPrefixBytes);
    stream.ticket.is_compressed = *is_compressed;
  }
  if (turn_away(stream)) return;
  hold_input(stream, 0);
  stream.stage = Stage::kHandler;
  connection_.dispatch(stream.ticket, std::move(stream.request));
}

Result<> Http2Server::hold_input(Stream& stream, size_t bytes) {
  input_bytes_ += bytes - std::exchange(stream.input_bytes, bytes);
  return connection_.hold_input(input_bytes_, Access::kOpen);
}

void Http2Server::refuse(Stream& stream, Response refusal) {
  stream.stage = Stage::kHandler;
  std::exchange(stream.request, {});
  hold_input(stream, 0);
  connection_.answer(stream.ticket, std::move(refusal));
}

void Http2Server::refuse_unfinished(const Response& refusal) {
  for (auto& [id, stream] : streams_) {
    if (stream.stage == Stage::kBody || stream.stage == Stage::kWatching) refuse(stream, refusal);
  }
}

void Http2Server::write(const Ticket& ticket, Response response) {
  connection_.write_soon();
  Stream* stream = find(id_of(ticket));
  if (stream == nullptr) return;  // The caller has cancelled it.
  stream->stage = Stage::kResponse;
  if (ticket.origin != nullptr) add_sharing_fields(response.headers, *ticket.origin);
  if (!stream->grpc_type) {
    write_plain(*stream, response);
    if (!ticket.head_only) stream->response.bytes = std::move(response.body);
  } else if (response.status == 200) {
    write_grpc(*stream, response);
  } else {
    write_grpc_error(*stream, response);
  }
  stream->last_moved = connection_.loop().now();
  stream->output_bytes = kStreamBytes + stream->response.bytes.size();
  output_bytes_ += stream->output_bytes;
  if (stream->output_bytes < kLargeResponseBytes) return;
  constexpr nghttp2_extpri kBehindOthers{NGHTTP2_EXTPRI_DEFAULT_URGENCY + 1, 0};
  nghttp2_session_change_extpri_stream_priority(session_.get(), id_of(ticket), &kBehindOthers, 1);
}

void Http2Server::write_plain(Stream& stream, const Response& response) {
  const std::string status = std::to_string(response.status);
  const std::string length = std::to_string(response.body.size());
  submit(stream, http2::Fields{}.add(":status", status).add("content-length", length).add_all(response.headers),
         !stream.ticket.head_only);
}

void Http2Server::submit(Stream& stream, const http2::Fields& fields, bool has_body) {
  stream.has_response_header = true;
  nghttp2_submit_response(session_.get(), id_of(stream.ticket), fields.data(), fields.size(),
                          has_body ? http2::Session::body_source() : nullptr);
}

ssize_t Http2Server::fill_body(int32_t id, std::span<uint8_t> room, uint32_t& flags) {
  Stream& stream = streams_.at(id);
  if (stream.stage == Stage::kWatching && stream.response.is_taken()) return NGHTTP2_ERR_DEFERRED;
  const auto count = static_cast<ssize_t>(stream.response.take(room));
  if (!stream.response.is_taken()) stream.last_moved = connection_.loop().now();
  if (stream.stage == Stage::kWatching || !stream.response.is_taken()) return count;
  flags |= NGHTTP2_DATA_FLAG_EOF;
  if (!stream.grpc_type) return count;
  flags |= NGHTTP2_DATA_FLAG_NO_END_STREAM;
  http2::Fields trailers;
  trailers.add_fixed("grpc-status", "0");
  nghttp2_submit_trailer(session_.get(), id, trailers.data(), trailers.size());
  return count;
}

void Http2Server::on_frame_sent(const nghttp2_frame& frame) {
  // The answer to a ping behind the announcement comes after every call that was made before it.
  if (frame.hd.type == NGHTTP2_GOAWAY && farewell_ == Farewell::kAnnounced) {
    nghttp2_submit_ping(session_.get(), NGHTTP2_FLAG_NONE, nullptr);
  }
  if (!http2::ends_stream(frame)) return;
  // The rest of a request that has been answered is not wanted.
  Stream* stream = find(frame.hd.stream_id);
  if (stream == nullptr || stream->has_whole_request) return;
  if (!stream->grpc_type) return reset(frame.hd.stream_id);
  stream->reset_at = connection_.loop().now() + kResetDelay;
  reset_later();
}

void Http2Server::reset(int32_t id) {
  nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, id, NGHTTP2_NO_ERROR);
}

// HAProxy 2.6 passes on a reset in place of a gRPC status that it has yet to forward.
void Http2Server::reset_later() {
  if (std::exchange(is_reset_due_, true)) return;
  connection_.loop().after(kResetDelay, [this, alive = connection_.weak_from_this()] {
    const auto connection = alive.lock();
    if (!connection) return;
    is_reset_due_ = false;
    for (auto& [id, stream] : streams_) {
      if (!stream.reset_at) continue;
      if (*stream.reset_at > connection_.loop().now()) {
        reset_later();
      } else {
        stream.reset_at.reset();
        reset(id);
      }
    }
    connection_.write_soon();
  });
}

void Http2Server::on_stream_closed(int32_t id, uint32_t /*error_code*/) {
  auto closed = streams_.extract(id);
  if (!closed) return;
  if (opening_ == &closed.mapped()) opening_ = nullptr;
  // A balancer resets a try and sends the next. A push goes on without its caller, and so it keeps its place.
  if (closed.mapped().ticket.granted == Access::kQuery) closed.mapped().ticket.end_call();
  output_bytes_ -= closed.mapped().output_bytes;
  if (closed.mapped().input_bytes > 0) hold_input(closed.mapped(), 0);
}

Instant Http2Server::stalled_since() const {
  Instant earliest = Instant::max();
  for (const auto& [id, stream] : streams_) {
    if (stream.stage == Stage::kHandler || stream.stage == Stage::kWatching) continue;
    earliest = std::min(earliest, stream.last_moved);
  }
  return earliest;
}

void Http2Server::go_away() {
  if (farewell_ != Farewell::kNone) return;
  farewell_ = Farewell::kAnnounced;
  nghttp2_submit_shutdown_notice(session_.get());
  connection_.write_soon();
  connection_.loop().after(kFarewellPatience, [this, alive = connection_.weak_from_this()] {
    if (const auto connection = alive.lock()) say_farewell();
  });
}

void Http2Server::say_farewell() {
  if (std::exchange(farewell_, Farewell::kSaid) == Farewell::kSaid) return;
  nghttp2_submit_goaway(session_.get(), NGHTTP2_FLAG_NONE, nghttp2_session_get_last_proc_stream_id(session_.get()),
                        NGHTTP2_NO_ERROR, nullptr, 0);
  connection_.write_soon();
}

}  // namespace kestrel::net
