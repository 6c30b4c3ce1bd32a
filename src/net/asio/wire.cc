#include "net/asio/wire.h"

#include <fmt/format.h>

#include <cstring>

namespace kestrel::net {
namespace {

// The input buffer starts small, for the sake of many quiet connections, and doubles while reads fill it.
constexpr size_t kFirstInputBytes = size_t{4} << 10;
constexpr size_t kMostInputBytes = size_t{256} << 10;
constexpr size_t kMostKeptOutputBytes = size_t{1} << 20;

void append_field(std::string& out, std::string_view name, uint64_t number) {
  const fmt::format_int digits{number};
  out.append(name).append(": ").append(digits.data(), digits.size()).append("\r\n");
}

void offer_express(SSL* tls) {
  std::vector<unsigned char> protocols;
  for (const std::string_view name : {kExpressMark, std::string_view{"http/1.1"}}) {
    protocols.push_back(name.size());
    protocols.insert(protocols.end(), name.begin(), name.end());
  }
  SSL_set_alpn_protos(tls, protocols.data(), protocols.size());
}

}  // namespace

Wire::Wire(AsioLoop& loop, Socket socket, asio::ssl::context* tls)
    : loop_(loop),
      socket_(std::move(socket)),
      tls_(tls != nullptr ? std::make_unique<asio::ssl::stream<Socket&>>(socket_, *tls) : nullptr),
      input_(kFirstInputBytes, '\0') {}

void Wire::close(std::string_view reason) {
  if (std::exchange(closed_, true)) return;
  const auto keep_alive = shared_from_this();
  ErrorCode ignored;
  ignored = socket_.close(ignored);
  on_closed(reason);
}

void Wire::open_as_server() { open(asio::ssl::stream_base::server); }

void Wire::open_as_client(const std::string& host, bool express) {
  if (tls_) {
    tls_->set_verify_callback(asio::ssl::host_name_verification{host});
    SSL_set_tlsext_host_name(tls_->native_handle(), host.c_str());
    if (express) offer_express(tls_->native_handle());
  }
  open(asio::ssl::stream_base::client);
}

void Wire::open(asio::ssl::stream_base::handshake_type side) {
  ErrorCode ignored;
  ignored = socket_.set_option(Tcp::no_delay{true}, ignored);
  const auto begin = [this, self = shared_from_this()](ErrorCode problem) {
    if (problem) return close("TLS: " + problem.message());
    open_ = true;
    write();
    resume_reading();
  };
  tls_ ? tls_->async_handshake(side, begin) : begin({});
}

void Wire::resume_reading() {
  if (reading_ || closed_) return;
  reading_ = true;
  taken_ += on_bytes(std::string_view{input_}.substr(taken_, filled_ - taken_));
  reading_ = !closed_ && wants_bytes();
  // Behind the write that on_bytes() has asked for, since this read will most likely find nothing.
  if (reading_) asio::post(loop_.io(), [this, self = shared_from_this()] { read(); });
}

void Wire::read() {
  make_room();
  if (filled_ == input_.size()) return close("a line is too long");
  auto on_read = [this, self = shared_from_this()](ErrorCode problem, size_t count) {
    if (problem == asio::error::eof || problem == asio::ssl::error::stream_truncated) return on_end_of_input();
    if (problem) return close(problem.message());
    filled_ += count;
    moved_ += count;
    last_read_ = loop_.now();
    reading_ = false;
    resume_reading();
  };
  const auto room = asio::buffer(&input_[filled_], input_.size() - filled_);
  tls_ ? tls_->async_read_some(room, std::move(on_read)) : socket_.async_read_some(room, std::move(on_read));
}

void Wire::make_room() {
  if (filled_ == input_.size()) input_.resize(std::min(kMostInputBytes, input_.size() * 2));
  std::memmove(input_.data(), &input_[taken_], filled_ - taken_);
  filled_ -= std::exchange(taken_, 0);
}

void Wire::finish_message(uint64_t call, const Headers& headers, std::string_view body) {
  if (call != 0) append_field(queued_, kCallHeader, call);
  append_field(queued_, "Content-Length", body.size());
  queued_.append(headers.text()).append("\r\n").append(body);
}

std::string& Wire::outbox() {
  if (open_ && !std::exchange(writing_, true)) asio::post(loop_.io(), [this, self = shared_from_this()] { write(); });
  return queued_;
}

void Wire::write() {
  if (sent_ == sending_.size()) {
    if (sending_.capacity() > kMostKeptOutputBytes) std::string{}.swap(sending_);
    sending_.clear();
    sending_.swap(queued_);
    sent_ = 0;
  }
  writing_ = !sending_.empty();
  if (!writing_) return;
  auto on_written = [this, self = shared_from_this()](ErrorCode problem, size_t count) {
    if (problem) return close(problem.message());
    sent_ += count;
    moved_ += count;
    write();
    on_sent();
  };
  const auto rest = asio::buffer(&sending_[sent_], sending_.size() - sent_);
  tls_ ? tls_->async_write_some(rest, std::move(on_written)) : socket_.async_write_some(rest, std::move(on_written));
}

}  // namespace kestrel::net
