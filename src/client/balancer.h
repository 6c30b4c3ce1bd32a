#pragma once

#include <atomic>

#include "client/gates.h"
#include "client/gatherer.h"
#include "client/withdrawals.h"

namespace kestrel::client {

// Gets a call answered by one of the nodes that can answer it. It hedges a slow attempt and retries a failed one, all
// within one deadline. Three things keep that from adding to a cluster's trouble: a Budget for extra attempts, each
// node's Health, and a Gate for each set of replicas. Belongs to one loop.
class Balancer {
 public:
  Balancer(net::Loop& loop, const cluster::ViewSource& views, const Seeds& seeds);

  // `done` gets the first response of status 200, or else the error that best tells why there was none.
  void send(const Destination& destination, net::Request request, const Effort& effort,
            Callback<void(Result<net::Response>)> done);

  template <typename In, typename Out, typename Done>
  void call(const Destination& destination, const net::Method<In, Out>& method, const In& request, const Effort& effort,
            Done done) {
    send(destination, net::encode_request(method.path, request), effort,
         [done = std::move(done)](Result<net::Response> response) mutable {
           done(net::decode_response<Out>(response));
         });
  }

  // The node that such a call would probably go to now. Null if there is none.
  const Peer* likely_node(const Destination& destination) { return peers_.choose(destination, {}, scope_.now()); }

  NodeChooser& nodes() { return peers_; }
  const net::Scope& scope() const { return scope_; }

  // Ends every call with `canceled`, and likewise any that is sent later.
  void close();

  // May be read from any thread.
  uint64_t hedges() const { return hedges_.load(std::memory_order_relaxed); }
  uint64_t retries() const { return retries_.load(std::memory_order_relaxed); }

 private:
  void start(const CallPtr& call);
  enum class Takers { kAny, kIdleOnly };
  bool attempt(const CallPtr& call, Takers takers = Takers::kAny);
  void on_reply(const CallPtr& call, Peer& peer, Instant sent, Result<net::Response> reply);
  void on_failure(const CallPtr& call, const Error& failure, bool from_server);
  void hedge_later(const CallPtr& call);
  void hedge_at(const CallPtr& call, Instant due);
  void hedge(const CallPtr& call);
  void start_round_later(const CallPtr& call, Duration at_least);
  void look_for_caller_after(const CallPtr& call, Duration wait);
  void finish(PendingCall& call, Result<net::Response> result);

  const cluster::ViewSource& views_;
  NodeChooser peers_;
  Watcher watcher_;
  Gatherer gatherer_;
  Withdrawer withdrawer_;
  boost::intrusive::list<PendingCall, boost::intrusive::constant_time_size<false>> calls_;
  bool is_closed_ = false;
  // Other calls are many times more, and would leave none for matching calls just when those need it.
  Budget urgent_budget_;
  Budget other_budget_;
  Pace pace_;
  std::atomic<uint64_t> hedges_{0};
  std::atomic<uint64_t> retries_{0};
  net::Scope scope_;
  Gates gates_;
};

}  // namespace kestrel::client
