#pragma once

#include <map>
#include <span>

#include "api/usual_calls.h"
#include "client/balancer.h"
#include "cluster/directory.h"
#include "net/call_counts.h"
#include "query/engine/glance.h"
#include "query/query_role.h"
#include "query/regions/roads_needed.h"

namespace kestrel::api {

// Gets a public call answered, whichever node it came to: here if this node can, and else by one that can. Every API
// is a thin layer over this. Call it on the loop that the exchange came in on.
class Front {
 public:
  // Borrows its arguments. `queries` is null unless this is a query node.
  Front(const map::Library& maps, std::span<net::Loop* const> server_loops, const cluster::Directory& directory,
        query::QueryRole* queries);

  // These two may be called from any thread. An answer's map is the one that its snapshot names.
  const map::Library& maps() const { return maps_; }
  Result<map::Map> served_map() const { return maps_.find(served_id(*directory_.view())); }

  // Every query begins here, before it is decoded. Unless it is refused, `then(Context)` is called on its loop.
  template <std::invocable<query::Context> F>
  void admit(const net::ExchangePtr& exchange, F then) {
    if (queries_ == nullptr) return then(query::Context::of(*exchange, query::Urgency::kOrdinary));
    query::Context context = queries_->context_of(*exchange, query::urgency_at_a_glance(exchange->request()));
    queries_->admit(*exchange, context,
                    [exchange, context, then = std::move(then)](const Result<Instant>& start) mutable {
                      if (!start) return exchange->fail(start.error());
                      context.admitted = *start;
                      net::run_for(*exchange, [&] { then(std::move(context)); });
                    });
  }

  // Checks the request, and answers it under the snapshot in service. If this node cannot be sure which that is, it
  // answers only a call with a floor, from no older snapshot, unless it is set to answer without a lease. The exchange
  // and the request must live as long as `done` does, which may be called on another thread. If the exchange is the
  // method's own, in protobuf, another node's answer may go straight to it, and `done` is then dropped.
  template <typename In, typename Out>
  void answer(const net::Method<In, Out>& method, net::Exchange& exchange, In& request, query::Context context,
              std::type_identity_t<query::Done<Out>> done);

  // For an API that reads the map to write out an answer, which may be another node's. Hands that to `then` once this
  // node has its roads, or else an error. It must keep the arguments alive. Any thread may call this.
  template <typename Out, std::invocable<Result<Out>> F>
  void with_roads(const net::Exchange& exchange, const map::Map& map, const auto& request, const Result<Out>& answer,
                  F then) {
    using query::RoadsNeeded;
    if (RoadsNeeded::ask(map, request) && RoadsNeeded::ask(map, *answer)) return then(answer);
    const auto ask = [map, &request, answer] {
      return RoadsNeeded::ask(map, request) && RoadsNeeded::ask(map, *answer);
    };
    wait_for_roads(exchange, ask,
                   [answer, then](const Result<>& got) { got ? then(answer) : then(Result<Out>{error_of(got)}); });
  }

  // Decodes the exchange's request, and if that works calls `then(Context)` on its loop. A query node decodes a large
  // body on a thread for large calls.
  template <std::invocable<query::Context> F>
  void decode(const net::ExchangePtr& exchange, google::protobuf::Message& request, query::Context context, F then) {
    if (queries_ != nullptr && query::has_large_body(exchange->request()))
      return decode_in_bulk(exchange, request, context, std::move(then));
    const Result<> decoded = exchange->decode(request, parse_usual_call);
    decoded ? then(std::move(context)) : exchange->fail(decoded.error());
  }

  // The calls in batches, as if each had come alone. Both may be called from any thread.
  void count(const net::Exchange& exchange, const v1::BatchRequest& batch, const Result<v1::BatchResponse>& answer);
  net::CallCountsByRoute with_batched_calls(net::CallCountsByRoute others) const;

  // Passes a request on to an ingest node as it is, and its response back. A query node that is cut from the ingest
  // nodes goes through another.
  void forward_to_ingest(const net::ExchangePtr& exchange);
  // Passes on a change to overrides or maps. One that has no version gets it here, so that every try carries the same.
  template <typename In, typename Out>
  void forward_change(const net::Method<In, Out>& method, const net::ExchangePtr& exchange);
  // Like forward_to_ingest(), for a piece of a call across regions, from a query node that is cut from the replicas.
  void forward_piece(const net::ExchangePtr& exchange);

 private:
  // What the cluster serves, as of one generation of the view.
  struct Served {
    template <typename In>
    query::Home home_of(const In& request) const;

    uint64_t generation = 0;
    MapKey map_key;
    // Its file may be missing.
    Result<map::Map> map;
    SnapshotId snapshot = 0;
  };

  // What one loop's calls share.
  struct PerLoop {
    PerLoop(net::Loop& loop, const cluster::Directory& directory, const query::QueryRole* queries);

    client::Balancer balancer;
    // Apart, or a query node that holds a relayed batch would seem to be silent to queries too.
    client::Balancer to_ingest;
    // For a query node's pieces. This node may be behind the same cut, so they can go on through one more.
    client::Balancer round_cuts;
    std::optional<Served> served;
    std::optional<snapshot::LeaseHolder::Reader> lease;
    net::CallCounter batched_calls;
    net::Scope scope;
  };

  query::Home home_of_gathered(const v1::BatchRequest& batch, const Served& served) const;
  // How long a call should wait for a lease or for its floor before it looks again. Zero if it goes on now.
  Duration pause_of(PerLoop& own, const query::Context& context, Instant now) const;
  template <typename In, typename Out>
  void wait_for_lease(const net::Method<In, Out>& method, net::Exchange& exchange, In& request, query::Context context,
                      query::Done<Out> done, Duration pause);
  template <typename In, typename Out>
  void answer_or_wait(const net::Method<In, Out>& method, net::Exchange& exchange, In& request, query::Context& context,
                      query::Done<Out> done);
  template <typename In, typename Out>
  void pass_on(const net::Method<In, Out>& method, net::Exchange& exchange, const In& request,
               const query::Context& context, query::Done<Out> done);
  template <typename In, typename Out>
  void send_on(const net::Method<In, Out>& method, net::Exchange& exchange, const In& request,
               const query::Context& context, query::Done<Out> done);
  template <typename In, typename Out>
  void pass_on_briefly(const net::Method<In, Out>& method, net::Exchange& exchange, const In& request,
                       query::Context context, query::Done<Out> done);
  template <typename In, typename Out>
  void send_change(const net::Method<In, Out>& method, const net::Call<In, Out>& call);
  void decode_in_bulk(const net::ExchangePtr& exchange, google::protobuf::Message& request,
                      const query::Context& context, Callback<void(query::Context)> then);
  void wait_for_roads(const net::Exchange& exchange, std::function<bool()> ask, Callback<void(Result<>)> then);
  std::string served_id(const cluster::ClusterView& view) const;
  // Takes no lock unless the view has changed since this loop last asked.
  const Served& served_now(PerLoop& own) const;

  const map::Library& maps_;
  const cluster::Directory& directory_;
  query::QueryRole* const queries_;
  const Instant started_ = BootClock::now();
  std::map<const net::Loop*, PerLoop> per_loop_;
};

}  // namespace kestrel::api
