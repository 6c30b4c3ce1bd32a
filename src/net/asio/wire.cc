#include "net/asio/wire.h"

#include <fmt/format.h>

#include <cstring>

#include "net/asio/tcp_state.h"

namespace kestrel::net {
namespace {

constexpr size_t kMostInputBytes = size_t{256} << 10;
// A read that brings less has most likely emptied its socket.
constexpr size_t kLongTlsReadBytes = size_t{2} << 10;
constexpr size_t kShortWriteBytes = size_t{64} << 10;

void append_field(std::string& out, std::string_view name, uint64_t number) {
  const fmt::format_int digits{number};
  out.append(name).append(": ").append(digits.data(), digits.size()).append("\r\n");
}

void offer(SSL* tls, std::string_view protocol) {
  const std::string list = static_cast<char>(protocol.size()) + std::string{protocol};
  SSL_set_alpn_protos(tls, reinterpret_cast<const unsigned char*>(list.data()), list.size());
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

void Wire::connect_to(const Address& address, std::string_view protocol) {
  if (tls_ && !protocol.empty()) offer(tls_->native_handle(), protocol);
  if (address.is_numeric()) return connect_to_any({{asio::ip::make_address(address.host), address.port}}, address.host);
  // Asio looks names up on a thread of its own.
  const auto resolver = std::make_shared<Tcp::resolver>(loop_.io());
  auto on_found = [this, resolver, self = shared_from_this(), host = address.host](ErrorCode problem,
                                                                                   const auto& found) {
    problem ? close(problem.message()) : connect_to_any({found.begin(), found.end()}, host);
  };
  resolver->async_resolve(address.host, std::to_string(address.port), Tcp::resolver::numeric_service, on_found);
}

void Wire::connect_to_any(const std::vector<Tcp::endpoint>& endpoints, const std::string& host) {
  if (closed_) return;
  asio::async_connect(socket_, endpoints, [this, self = shared_from_this(), host](ErrorCode problem, const auto&) {
    problem ? close(problem.message()) : open_as_client(host);
  });
}

void Wire::open_as_server() { open(asio::ssl::stream_base::server); }

void Wire::open_as_client(const std::string& host) {
  on_connected();
  if (closed_) return;
  if (tls_) {
    tls_->set_verify_callback(asio::ssl::host_name_verification{host});
    SSL_set_tlsext_host_name(tls_->native_handle(), host.c_str());
  }
  open(asio::ssl::stream_base::client);
}

void Wire::open(asio::ssl::stream_base::handshake_type side) {
  ErrorCode ignored;
  ignored = socket_.set_option(Tcp::no_delay{true}, ignored);
  const auto begin = [this, self = shared_from_this()](ErrorCode problem) {
    has_tls_mismatch_ = problem.category() == asio::error::get_ssl_category();
    if (problem) return close((has_tls_mismatch_ ? "TLS: " : "the TLS handshake broke off: ") + problem.message());
    open_ = true;
    write_now();
    resume_reading();
  };
  tls_ ? tls_->async_handshake(side, begin) : begin({});
}

void Wire::reset_when_closed() {
  ErrorCode ignored;
  ignored = socket_.set_option(Socket::linger{true, 0}, ignored);
}

void Wire::resume_reading() {
  if (reading_ || closed_) return;
  reading_ = true;
  attempt([this] {
    taken_ += on_bytes(std::string_view{input_}.substr(taken_, filled_ - taken_));
    reading_ = !closed_ && wants_bytes();
    if (reading_) read();
  });
}

void Wire::read() {
  make_room();
  if (closed_) return;
  if (filled_ == input_.size()) return close("a line is too long");
  auto on_read = [this, self = shared_from_this()](ErrorCode problem, size_t count) {
    if (problem == asio::error::eof || problem == asio::ssl::error::stream_truncated) return on_end_of_input();
    if (problem) return close(problem.message());
    if (tls_) count += take_further_records(filled_ + count);
    if (tls_ && count >= kLongTlsReadBytes) count += read_backlog(filled_ + count);
    filled_ += count;
    moved_ += count;
    note_read(loop_.now());
    reading_ = false;
    resume_reading();
  };
  const auto room = asio::buffer(&input_[filled_], input_.size() - filled_);
  tls_ ? tls_->async_read_some(room, std::move(on_read)) : socket_.async_read_some(room, std::move(on_read));
}

void Wire::note_read(Instant now) {
  unread_for_.reset();
  loop_.rounds().count_read(std::exchange(last_read_, now));
}

Duration Wire::unread_for() {
  if (!unread_for_) {
    unread_for_ = loop_.socket_waits().wait_of_read(
        last_read_, [this] { return tcp::silence(socket_.native_handle()) - (loop_.now() - last_read_); });
  }
  return *unread_for_;
}

// Asio hands over one TLS record, however many it has taken from the socket. An error here ends the session, so the
// next read meets it too.
size_t Wire::take_further_records(size_t from) {
  size_t end = from;
  size_t count = 0;
  SSL* tls = tls_->native_handle();
  while (end < input_.size() && BIO_ctrl_pending(SSL_get_rbio(tls)) > 0 &&
         SSL_read_ex(tls, &input_[end], input_.size() - end, &count) == 1) {
    end += count;
  }
  return end - from;
}

// Asio takes only 17 kB from a TLS socket at a time, which may be a single call. In an overload the others would grow
// stale in the socket, where admission cannot see them. So the buffer is filled, as it is without TLS. That is done
// only for a peer that may have a large buffer, since records with no data could keep one such read going.
size_t Wire::read_backlog(size_t from) {
  if (from == input_.size() || !may_grow_read_buffer(input_.size(), false)) return 0;
  ErrorCode problem;
  if (!socket_.non_blocking()) problem = socket_.non_blocking(true, problem);
  size_t end = from;
  while (end < input_.size() && !problem)
    end += tls_->read_some(asio::buffer(&input_[end], input_.size() - end), problem);
  return end - from;
}

void Wire::make_room() {
  const bool is_short = filled_ == input_.size() && input_.size() < kMostInputBytes;
  if (is_short && may_grow_read_buffer(input_.size() * 2, taken_ == 0)) input_.resize(input_.size() * 2);
  std::memmove(input_.data(), &input_[taken_], filled_ - taken_);
  filled_ -= std::exchange(taken_, 0);
}

void Wire::finish_message(uint64_t call, const Headers& headers, std::string_view body) {
  if (call != 0) append_field(queued_, kCallHeader, call);
  append_field(queued_, "Content-Length", body.size());
  queued_.append(headers.text()).append("\r\n").append(body);
}

void Wire::write_soon() {
  if (!open_ || std::exchange(is_write_due_, true)) return;
  if (queued_.empty()) queued_ = loop_.take_buffer();
  loop_.write_soon(shared_from_this());
}

// The usual write is short and the kernel takes all of it. Asio would poll once more before it told us so.
bool Wire::send_at_once() {
  if (sending_.size() > kShortWriteBytes) return false;
  const ssize_t count = ::send(socket_.native_handle(), sending_.data(), sending_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  sent_ = std::max<ssize_t>(count, 0);
  moved_ += sent_;
  return sent_ == sending_.size();
}

void Wire::release_sent() {
  if (sending_.capacity() > std::string{}.capacity()) loop_.give_back(std::exchange(sending_, {}));
  sending_.clear();
  sent_ = 0;
}

void Wire::write_now() {
  attempt([this] { write(); });
}

void Wire::write() {
  is_write_due_ = false;
  if (!open_ || closed_ || is_sending_) return;
  if (sent_ == sending_.size()) {
    release_sent();
    fill_outbox(queued_);
    sending_.swap(queued_);
  }
  if (sending_.empty() || (!tls_ && sent_ == 0 && send_at_once())) {
    release_sent();
    return on_sent();
  }
  is_sending_ = true;
  auto on_written = [this, self = shared_from_this()](ErrorCode problem, size_t count) {
    if (problem) return close(problem.message());
    is_sending_ = false;
    sent_ += count;
    moved_ += count;
    write_now();
    if (is_sending_) on_sent();
  };
  const auto rest = asio::buffer(&sending_[sent_], sending_.size() - sent_);
  tls_ ? tls_->async_write_some(rest, std::move(on_written)) : socket_.async_write_some(rest, std::move(on_written));
}

}  // namespace kestrel::net
