#include "net/asio/grpc_connection.h"

#include <fmt/format.h>

#include "net/grpc.h"

namespace kestrel::net {
namespace {

constexpr uint32_t kMaxGrpcHeaderBytes = 64 << 10;
// The most that a grpc-timeout has digits for.
constexpr int64_t kLongestTimeoutMs = 99'999'999;
// An overloaded node is silent on a channel that it has shut, and a stock client waits for it.
constexpr Duration kLongestShut = 20s;

}  // namespace

GrpcConnection::GrpcConnection(AsioLoop& loop, Address address, asio::ssl::context* tls, const std::string& token)
    : Wire(loop, Socket{loop.io()}, tls),
      address_(std::move(address)),
      authority_(address_.authority()),
      authorization_(token.empty() ? "" : "Bearer " + token),
      session_(http2::Session::Side::kClient, *this, 0, kMaxGrpcHeaderBytes) {}

bool GrpcConnection::takes_calls() const {
  return !retired_ && !is_closed() && nghttp2_session_check_request_allowed(session_.get()) != 0;
}

void GrpcConnection::retire() {
  retired_ = true;
  if (is_idle()) close("retired");
}

bool GrpcConnection::is_shut() const {
  return nghttp2_session_get_remote_settings(session_.get(), NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS) == 0;
}

void GrpcConnection::send(const Request& request, Duration timeout, Done done) {
  const Instant now = loop().now();
  if (is_idle()) busy_since_ = now;
  if (!is_shut()) return submit(request, timeout, now + timeout, std::move(done));
  const TimerId timer =
      loop().at(now + timeout, [self = shared_as<GrpcConnection>()] { self->give_up_first_unsent(); });
  unsent_.emplace_hint(unsent_.end(), timer, Unsent{request, timeout, std::move(done)});
}

void GrpcConnection::submit(const Request& request, Duration timeout, Instant deadline, Done done) {
  const std::string timeout_field = fmt::format("{}m", std::clamp<int64_t>(to_ms(timeout), 1, kLongestTimeoutMs));
  http2::Fields fields;
  fields.add_fixed(":method", "POST").add_fixed(":scheme", address_.tls ? "https" : "http");
  fields.add(":path", request.target).add(":authority", authority_);
  fields.add_fixed("content-type", request.has_type(kJsonType) ? "application/grpc+json" : grpc::kType);
  fields.add_fixed("te", "trailers").add("grpc-timeout", timeout_field).add_all(request.headers, "Content-Type");
  if (!authorization_.empty() && !request.anonymous && !request.headers.find("Authorization")) {
    fields.add("authorization", authorization_);
  }
  const int32_t stream = nghttp2_submit_request(session_.get(), nullptr, fields.data(), fields.size(),
                                                http2::Session::body_source(), nullptr);
  KESTREL_CHECK(stream > 0);
  const TimerId timer = loop().at(deadline, [self = shared_as<GrpcConnection>(), stream] { self->give_up(stream); });
  calls_.emplace(stream, Pending{std::move(done), timer, {grpc::with_prefix(request.body)}});
  write_soon();
}

tl::unexpected<Error> GrpcConnection::time_out() {
  const Duration silence = loop().now() - std::max(last_read(), busy_since_);
  if (silence >= (is_shut() ? kLongestShut : kLongestSilence)) retired_ = true;
  return error(Code::kDeadlineExceeded, "{} did not answer in time", address_.url());
}

void GrpcConnection::give_up_first_unsent() {
  const auto call = unsent_.extract(unsent_.begin());
  const auto failure = time_out();
  if (retired_) retire();
  call.mapped().done(failure);
}

void GrpcConnection::give_up(int32_t stream) {
  nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, stream, NGHTTP2_CANCEL);
  write_soon();
  finish(stream, time_out());
}

void GrpcConnection::finish(int32_t stream, Result<Response> result) {
  const auto call = calls_.extract(stream);
  if (!call) return;
  loop().cancel(call.mapped().deadline);
  if (retired_) retire();
  call.mapped().done(std::move(result));
}

Result<Response> GrpcConnection::outcome_of(Pending& call, uint32_t error_code) const {
  Response& response = call.response;
  if (call.has_succeeded) {
    if (const Result<> whole = grpc::unwrap(response.body, false, 0); !whole) {
      return error(Code::kInternal, "{} answered badly: {}", address_.url(), whole.error().message);
    }
    return std::move(response);
  }
  if (response.headers.find("grpc-status")) return error_response(grpc::error_in_trailers(response.headers));
  if (response.status != 200) return std::move(response);
  return error(Code::kUnavailable, "{} dropped the call: {}", address_.url(), nghttp2_http2_strerror(error_code));
}

void GrpcConnection::finish_closed_streams() {
  for (const auto& [stream, error_code] : std::exchange(closed_, {})) {
    if (const auto call = calls_.find(stream); call != calls_.end())
      finish(stream, outcome_of(call->second, error_code));
  }
  if (session_.is_over() && unsent_bytes() == 0) close("it went away");
}

size_t GrpcConnection::on_bytes(std::string_view bytes) {
  const Result<> received = session_.receive(bytes);
  while (!unsent_.empty() && received && !is_shut() && nghttp2_session_check_request_allowed(session_.get()) != 0) {
    auto call = unsent_.extract(unsent_.begin());
    loop().cancel(call.key());
    submit(call.mapped().request, call.mapped().timeout, call.key().due, std::move(call.mapped().done));
  }
  if (session_.wants_to_send()) write_soon();
  finish_closed_streams();
  if (!received) close(received.error().message);
  return bytes.size();
}

void GrpcConnection::on_closed(std::string_view reason) {
  const auto failure = error(Code::kUnavailable, "cannot reach {}: {}", address_.url(), reason);
  while (!calls_.empty()) finish(calls_.begin()->first, failure);
  for (const auto& [timer, call] : std::exchange(unsent_, {})) {
    loop().cancel(timer);
    call.done(failure);
  }
}

void GrpcConnection::on_field(int32_t stream, std::string_view name, std::string_view value) {
  const auto found = calls_.find(stream);
  if (found == calls_.end()) return;
  Response& response = found->second.response;
  if (name == ":status") {
    response.status = static_cast<int>(parse_unsigned(value).value_or(0));
  } else if (name == "grpc-status" && value == "0") {
    found->second.has_succeeded = true;
  } else if (response.headers.text().size() < kMaxGrpcHeaderBytes) {
    response.headers.add(name, name == "content-type" ? grpc::connect_type(value).value_or(value) : value);
  }
}

void GrpcConnection::on_data(int32_t stream, std::string_view bytes) {
  if (const auto call = calls_.find(stream); call != calls_.end()) call->second.response.body.append(bytes);
}

ssize_t GrpcConnection::fill_body(int32_t stream, std::span<uint8_t> room, uint32_t& flags) {
  const auto call = calls_.find(stream);
  if (call == calls_.end()) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
  const size_t count = call->second.request.take(room);
  if (call->second.request.is_taken()) flags |= NGHTTP2_DATA_FLAG_EOF;
  return static_cast<ssize_t>(count);
}

}  // namespace kestrel::net
