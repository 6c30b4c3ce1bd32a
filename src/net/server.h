#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/call_counts.h"
#include "net/health.h"
#include "net/router.h"

namespace kestrel::net {

struct ServerOptions {
  // HOST:PORT. Port 0 takes a free one.
  std::string listen = "127.0.0.1:0";
  size_t threads = 1;
  Security security;
  // Handlers present these when they make calls from the server's loops.
  Credentials credentials;

  size_t max_header_bytes = size_t{64} << 10;
  size_t max_body_bytes = size_t{16} << 20;
  // This limit applies to requests to kNode methods, which carry whole regions.
  size_t max_node_body_bytes = size_t{256} << 20;
  // For all of clients' large requests, from their first byte until their handlers let go. Nodes have twice as much of
  // their own for those that are arriving.
  size_t max_receiving_bytes = size_t{256} << 20;
  // This limits the clients' other calls that each thread's handlers hold.
  size_t max_small_calls_bytes = size_t{64} << 20;
  // This limits all that each thread holds for strangers. Security::knows_caller says who is one.
  size_t max_strangers_bytes = size_t{16} << 20;
  // For all the responses that clients have not yet taken.
  size_t max_unsent_bytes = size_t{256} << 20;
  // Beyond this only nodes are let in, and calls to these paths are answered once. A low limit on open files lowers it.
  size_t max_connections = 16'384;
  std::vector<std::string> monitoring_paths{"/live", "/metrics", std::string{kHealthCheckPath}};
  // How long a connection may go without sending a whole request or taking a response.
  Duration idle_timeout = 120s;
  // A query or a push that takes this long is logged. It is a matching call's limit.
  Duration slow_call = 300ms;
};

// A server of HTTP/1.1, HTTP/2 and gRPC on one port, with one loop for each thread.
// One more thread accepts connections, and gives each to the loop that has fewest.
class Server {
 public:
  // Takes the port and starts the loops, but accepts nothing yet. Throws a Failure if the port is in use, or if the
  // address is beyond loopback and there is no secret.
  explicit Server(ServerOptions settings);
  ~Server();

  // With the port that was taken.
  const std::string& url() const;
  size_t loop_count() const;
  Loop& loop(size_t index) const;

  // The router must stay as it is until stop().
  void start(const Router& router);
  // Since start(), for the routes that have been called. Any thread may ask.
  CallCountsByRoute calls() const;

  // From now on plain HTTP clients are told to close their connection. One that connects again may keep it for 1 s.
  void begin_leaving();
  // Then: closes the port, sends HTTP/2 clients a GOAWAY, and waits until the calls of both kinds have been answered.
  // Not for the server's own threads.
  void finish_plain_calls(Duration patience);
  // Stops the loops and closes the port and every connection. Exchanges may still be answered, to no effect.
  void stop();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::net
