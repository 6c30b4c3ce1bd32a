#pragma once

#include "net/byte_budget.h"
#include "net/security.h"

namespace kestrel::net {

// The memory for a server's messages, by who sends them. Nodes have their own, so that clients cannot use up what the
// cluster needs to work. An Access here is one that the caller has been granted, whatever path it asked for.
struct Allowances {
  // Clients' requests and responses are charged to `memory` too, if there is one.
  Allowances(size_t receiving_bytes, size_t unsent_bytes, const std::shared_ptr<MemoryBudget>& memory = nullptr)
      : from_clients(receiving_bytes, memory, MemoryBudget::Use::kRequests),
        from_nodes(2 * receiving_bytes),
        to_clients(unsent_bytes, memory, MemoryBudget::Use::kAnswers),
        read_buffers(receiving_bytes / 4) {}

  ByteBudget& for_request(Access access) { return access == Access::kNode ? from_nodes : from_clients; }
  // Responses to operators and nodes are bounded only for each connection.
  static bool counts_response(Access access) { return access < Access::kAdmin; }
  // Whether a response that finds no room may give way to a refusal. An acknowledgement may not, nor the view, which
  // nodes follow.
  static bool may_refuse_response(Access access) { return access == Access::kQuery || access == Access::kOpen; }

  ByteBudget from_clients;
  ByteBudget from_nodes;
  ByteBudget to_clients;
  // A client that finds no room here is read in smaller pieces.
  ByteBudget read_buffers;
};

}  // namespace kestrel::net
