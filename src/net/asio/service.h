// What a server's connections share.
#pragma once

#include <atomic>
#include <optional>
#include <set>

#include "net/allowances.h"
#include "net/asio/overflow.h"
#include "net/asio/strangers.h"
#include "net/asio/ticket.h"
#include "net/overload/door.h"
#include "net/server.h"

namespace kestrel::net {

// What all of a server's connections share. It outlives them.
struct Service {
  explicit Service(ServerOptions from) : options(std::move(from)) {}

  // Finds a request's route, checks the caller's right to it, and fills in the ticket. Returns any refusal.
  std::optional<Response> check_header(const Request& request, Ticket& ticket) const;

  ServerOptions options;
  const Router* router = nullptr;
  // This loop inflates large queries, one at a time and at a low priority.
  Loop* inflating = nullptr;
  std::unique_ptr<asio::ssl::context> tls;
  Allowances allowances{options.max_receiving_bytes, options.max_unsent_bytes};
  SlowCallLog slow_calls;
  // Each loop keeps at most so many connections beyond the limit, as Overflow describes.
  size_t most_beyond_limit = 0;
  std::atomic<bool> leaving{false};
  std::atomic<bool> is_port_closed{false};
};

// A caller that has this many calls unanswered is not read from until it has fewer.
constexpr size_t kMostUnanswered = 8'192;

class ServerConnection;

// What one loop's connections share. It outlives them.
struct Census {
  explicit Census(const ServerOptions& options)
      : small_calls(options.max_small_calls_bytes), strangers(options.max_strangers_bytes) {}

  // Counts a connection from when it is accepted.
  std::atomic<size_t> connections{0};
  Door door;
  ByteBudget small_calls;
  // Only the loop's own thread may use the next three.
  Strangers strangers;
  std::set<ServerConnection*> started;
  Overflow overflow;
  CallCounter calls;
};

}  // namespace kestrel::net
