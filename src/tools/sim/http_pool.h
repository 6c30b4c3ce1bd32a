#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "net/asio/asio_loop.h"

namespace kestrel::sim {

// Calls one server as a stock HTTP/1.1 client does: on keep-alive connections, with one call at a time on each. It adds
// no header but Host, Content-Length and the token, and never retries. It belongs to its loop's thread, and may be
// destroyed only after the loop has stopped.
class HttpPool {
 public:
  using Done = Callback<void(Result<net::Response>)>;

  // Borrows `tls`, which is null for a plain address.
  HttpPool(net::AsioLoop& loop, net::Address address, net::asio::ssl::context* tls, std::string_view token,
           unsigned most_connections);
  HttpPool(const HttpPool&) = delete;
  HttpPool& operator=(const HttpPool&) = delete;
  ~HttpPool() = default;

  // Like Loop::send. While every connection is busy the call waits here, and its timeout runs. The call fails
  // when that ends. As with a stock read timeout, its connection is closed only once it has itself waited that long.
  void send(net::Request request, Duration timeout, Done done);

 private:
  class Connection;
  struct Call {
    net::Request request;
    Duration timeout;
    Instant deadline;
    Done done;
  };

  void send_waiting_calls();
  std::shared_ptr<Connection> free_connection();

  net::AsioLoop& loop_;
  net::Address address_;
  net::asio::ssl::context* tls_;
  std::string first_lines_;  // From the end of the target.
  unsigned connections_left_;
  // The last used is last. Their pending reads own them.
  std::vector<Connection*> idle_;
  std::deque<Call> waiting_;
};

}  // namespace kestrel::sim
