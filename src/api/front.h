#pragma once

#include <map>
#include <span>

#include "client/balancer.h"
#include "cluster/directory.h"
#include "query/query_role.h"

namespace kestrel::api {

// Gets a public call answered, whichever node it came to: here if this node can, and else by one that can. Every API
// is a thin layer over this. Call it on the loop that the exchange came in on.
class Front {
 public:
  // `queries` is null unless this is a query node.
  Front(map::Map map, std::span<net::Loop* const> server_loops, const cluster::Directory& directory,
        query::QueryRole* queries);

  const map::Map& map() const { return map_; }

  // Checks the request, and answers it under a snapshot no older than the caller's floor. The request must live as
  // long as `done` does, which may be called on another thread and should pass the answer's id to raise_floor.
  template <typename In, typename Out>
  void answer(const net::Method<In, Out>& method, const net::Exchange& exchange, In& request,
              std::type_identity_t<query::Done<Out>> done);

  // Passes a request on to an ingest node as it is, and its response back.
  void forward_to_ingest(const net::ExchangePtr& exchange);

 private:
  const map::Map map_;
  query::QueryRole* const queries_;
  std::map<const net::Loop*, client::Balancer> balancers_;
};

}  // namespace kestrel::api
