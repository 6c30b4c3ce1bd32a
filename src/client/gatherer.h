#pragma once

#include <vector>

#include "client/effort.h"
#include "client/node_chooser.h"
#include "net/scope.h"

namespace kestrel::client {

// Sends the attempts that one turn of the loop makes at one node as a Batch, and gives each the response that it would
// have got alone. It lies under the Balancer, so each call is still held back, hedged and retried by itself. Nothing
// waits for company: requests leave at the end of their turn anyway. Belongs to one loop.
//
// Calls travel together only if they have the same urgency, floor and headers, which name a relayed call's caller, and
// the same deadline to a millisecond. One that needs a second node, or whose batch is turned down for what it is, is
// sent again alone.
class Gatherer {
 public:
  using Done = Callback<void(Result<net::Response>)>;

  // A batch holds at most so many trips. A node's matching calls wait for a batch that it has begun, and a larger one
  // saves no more.
  static constexpr uint32_t kMostWork = 40;

  explicit Gatherer(net::Loop& loop) : scope_(loop) {}

  // Works as Loop::send does, for a call whose effort gives its work.
  void send(Peer& peer, net::Request request, const Effort& effort, Done done);

 private:
  struct Attempt {
    net::Request request;
    Instant deadline;
    Done done;
  };
  struct Group {
    bool takes(const Peer& to, const net::Request& request, const Effort& effort) const;

    Peer* peer = nullptr;
    Effort first;
    uint32_t work = 0;
    std::vector<Attempt> attempts;
  };

  void send_groups();
  void send_alone(const Peer& peer, Attempt attempt);
  void send_together(Peer& peer, std::vector<Attempt> attempts);
  void hand_out(Peer& peer, std::vector<Attempt> attempts, const Result<net::Response>& reply);

  // These groups have been gathered in the loop's present turn.
  std::vector<Group> groups_;
  net::Scope scope_;
};

}  // namespace kestrel::client
