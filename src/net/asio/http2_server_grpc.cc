// The part of Http2Server that speaks gRPC: its header fields, its responses, and the stream of a health watch.
#include <fmt/format.h>

#include "net/asio/http2_server.h"
#include "net/grpc.h"
#include "net/gzip.h"

namespace kestrel::net {
namespace {

constexpr Duration kWatchPeriod = 250ms;

// In an overload nearly every failure is the same as the last.
const Headers& trailers_of(const Response& failed, std::optional<uint64_t> timeout_ms) {
  thread_local struct {
    Response failed;
    Error error;
    std::optional<std::chrono::milliseconds> wait;
    Headers trailers;
  } last;
  if (failed.status != last.failed.status || failed.body != last.failed.body ||
      failed.headers.text() != last.failed.headers.text()) {
    last = {failed, error_in(failed)};
  }
  const auto wait = timeout_ms ? grpc::pushback(last.error.retry_after, *timeout_ms) : last.error.retry_after;
  if (std::exchange(last.wait, wait) != wait) {
    last.trailers = grpc::trailers_of({last.error.code, last.error.message, wait, last.error.details});
    // "No route" is an answer, and names its snapshot in a field.
    failed.headers.for_each([](std::string_view name, std::string_view value) {
      if ((name.starts_with("Kestrel-") && !name.starts_with("Kestrel-Retry")) || Tracing::has_field(name))
        last.trailers.add(name, value);
    });
  }
  return last.trailers;
}

}  // namespace

void Http2Server::take_grpc_field(Stream& stream, std::string_view name, std::string_view value) {
  if (name == "grpc-timeout") {
    if (const auto ms = grpc::timeout_ms(value)) {
      stream.grpc_timeout_ms = ms;
      const fmt::format_int digits{*ms};
      return stream.request.headers.add(kTimeoutHeader, {digits.data(), digits.size()});
    }
    stream.flaw =
        error(Code::kInvalidArgument, "grpc-timeout is '{}'; send one like 300m", value.substr(0, 40)).value();
  } else if (name == "grpc-encoding") {
    stream.may_be_compressed = take_encoding(stream, name, value);
  }
}

void Http2Server::write_grpc(Stream& stream, const Response& response) {
  stream.response = {grpc::with_prefix(response.body)};
  if (stream.has_response_header) {
    nghttp2_session_resume_data(session_.get(), id_of(stream.ticket));
    return;
  }
  http2::Fields fields;
  fields.add_fixed(":status", "200");
  fields.add_fixed("content-type", stream.grpc_type == kJsonType ? "application/grpc+json" : grpc::kType);
  submit(stream, fields.add_all(response.headers, "Content-Type"), true);
}

// As trailers alone, since a gRPC client retries only a call that has had no header.
void Http2Server::write_grpc_error(Stream& stream, const Response& failed) {
  const Headers& trailers = trailers_of(failed, stream.grpc_timeout_ms);
  http2::Fields fields;
  if (stream.has_response_header) {
    fields.add_all(trailers);
    nghttp2_submit_trailer(session_.get(), id_of(stream.ticket), fields.data(), fields.size());
    return;
  }
  fields.add_fixed(":status", "200").add_fixed("content-type", grpc::kType);
  submit(stream, fields.add_fixed("grpc-accept-encoding", kAcceptedEncodings).add_all(trailers), false);
}

void Http2Server::start_watching(Stream& stream) {
  // The request is read again in each period.
  if (stream.header_bytes + stream.request.body.size() > kLargestOpenBodyBytes) {
    return refuse(stream, error_response({Code::kInvalidArgument, "the request is too large for a health check"}));
  }
  const Result<> held = hold_input(stream, kStreamBytes + stream.header_bytes + stream.request.body.capacity());
  if (!held) return refuse(stream, error_response(held.error()));
  stream.stage = Stage::kWatching;
  watch_health(id_of(stream.ticket));
}

// All watches on a loop look at the same instants, and so share a wake-up.
void Http2Server::watch_health(int32_t id) {
  Stream* stream = find(id);
  if (stream == nullptr || stream->stage != Stage::kWatching || connection_.is_closed()) return;
  if (farewell_ != Farewell::kNone)
    return refuse(*stream, error_response({Code::kUnavailable, "the node is stopping"}));
  Loop& loop = connection_.loop();
  Response state;
  Router::run(*stream->ticket.route, std::make_shared<Exchange>(loop, stream->request, nullptr, loop.now(),
                                                                [&state](Response now) { state = std::move(now); }));
  if (state.status != 200) return refuse(*stream, std::move(state));
  if (stream->response.is_taken() && stream->response.bytes != grpc::with_prefix(state.body)) {
    write_grpc(*stream, state);
    connection_.write_soon();
  }
  loop.after(kWatchPeriod - loop.now().time_since_epoch() % kWatchPeriod,
             [this, id, alive = connection_.weak_from_this()] {
               if (const auto connection = alive.lock()) watch_health(id);
             });
}

}  // namespace kestrel::net
