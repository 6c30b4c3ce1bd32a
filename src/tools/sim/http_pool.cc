#include "tools/sim/http_pool.h"

#include <fmt/format.h>

#include <optional>

#include "net/asio/parser.h"

namespace kestrel::sim {
namespace {

constexpr size_t kMaxHeaderBytes = size_t{64} << 10;

}  // namespace

class HttpPool::Connection final : public net::Wire {
 public:
  explicit Connection(HttpPool& pool) : Wire(pool.loop_, net::Socket{pool.loop_.io()}, pool.tls_), pool_(pool) {}

  void connect() { connect_to(pool_.address_, ""); }
  std::shared_ptr<Connection> shared() { return shared_as<Connection>(); }

  void send(Call call) {
    done_ = std::move(call.done);
    parser_.emplace(kMaxHeaderBytes);
    is_busy_ = true;
    timer_ = loop().at(call.deadline, [self = shared(), end = loop().now() + call.timeout] { self->give_up(end); });
    const net::Request& request = call.request;
    const fmt::format_int length{request.body.size()};
    std::string& out = outbox();
    out.append(request.verb).append(" ").append(request.target).append(pool_.first_lines_);
    out.append(request.headers.text()).append("Content-Length: ").append(length.data(), length.size());
    out.append("\r\n\r\n").append(request.body);
  }

 private:
  void give_up(Instant end_of_read_timeout) {
    timer_ = loop().at(end_of_read_timeout, [self = shared()] { self->abandon(); });
    std::exchange(done_, nullptr)(error(Code::kDeadlineExceeded, "{} did not answer in time", pool_.address_.url()));
  }

  // Closing is the only way to abandon a call in HTTP/1.1. A reset frees the port at once, and not after a minute.
  // Real clients each have their own machine's ports, but these share one's, and would run out of them.
  void abandon() {
    reset_when_closed();
    close("abandoned");
  }

  // Empty if the call has been given up.
  Done take_call() {
    loop().cancel(timer_);
    is_busy_ = false;
    return std::exchange(done_, nullptr);
  }

  size_t on_bytes(std::string_view bytes) override {
    std::string_view rest = bytes;
    while (!rest.empty() && !is_closed()) {
      const Result<bool> progressed = is_busy_ ? parser_->feed(rest) : error(Code::kInternal, "it spoke unasked");
      if (!progressed) close(progressed.error().message);
      if (!progressed.value_or(false)) break;
      if (parser_->is_done()) deliver_response();
    }
    return bytes.size() - rest.size();
  }

  void deliver_response() {
    const Done done = take_call();
    net::Response response = std::move(parser_->message);
    if (parser_->keep_alive()) {
      pool_.idle_.push_back(this);
      pool_.send_waiting_calls();
    } else {
      close("not kept alive");
    }
    if (done) done(std::move(response));
  }

  void on_end_of_input() override {
    if (is_busy_ && parser_->is_header_done() && parser_->need_eof()) deliver_response();
    close("it closed the connection");
  }

  void on_closed(std::string_view reason) override {
    const Done done = take_call();
    std::erase(pool_.idle_, this);
    ++pool_.connections_left_;
    pool_.send_waiting_calls();
    if (done) done(error(Code::kUnavailable, "cannot reach {}: {}", pool_.address_.url(), reason));
  }

  HttpPool& pool_;
  std::optional<net::Parser<net::Response>> parser_;
  bool is_busy_ = false;
  net::TimerId timer_;
  Done done_;
};

HttpPool::HttpPool(net::AsioLoop& loop, net::Address address, net::asio::ssl::context* tls, std::string_view token,
                   unsigned most_connections)
    : loop_(loop),
      address_(std::move(address)),
      tls_(tls),
      first_lines_(fmt::format(" HTTP/1.1\r\nHost: {}\r\n{}", address_.authority(),
                               token.empty() ? "" : fmt::format("Authorization: Bearer {}\r\n", token))),
      connections_left_(most_connections) {}

void HttpPool::send(net::Request request, Duration timeout, Done done) {
  waiting_.push_back({std::move(request), timeout, loop_.now() + timeout, std::move(done)});
  send_waiting_calls();
}

void HttpPool::send_waiting_calls() {
  while (!waiting_.empty() && (!idle_.empty() || connections_left_ > 0)) {
    Call call = std::move(waiting_.front());
    waiting_.pop_front();
    if (call.deadline > loop_.now()) {
      free_connection()->send(std::move(call));
    } else {
      loop_.post([done = std::move(call.done)] { done(error(Code::kDeadlineExceeded, "no connection came free")); });
    }
  }
}

std::shared_ptr<HttpPool::Connection> HttpPool::free_connection() {
  if (!idle_.empty()) {
    std::shared_ptr<Connection> connection = idle_.back()->shared();
    idle_.pop_back();
    return connection;
  }
  --connections_left_;
  auto connection = std::make_shared<Connection>(*this);
  connection->connect();
  return connection;
}

}  // namespace kestrel::sim
