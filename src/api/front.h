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
  // Borrows its arguments. `queries` is null unless this is a query node.
  Front(const map::Library& maps, std::span<net::Loop* const> server_loops, const cluster::Directory& directory,
        query::QueryRole* queries);

  // These two may be called from any thread. An answer's map is the one that its snapshot names.
  const map::Library& maps() const { return maps_; }
  Result<map::Map> served_map() const { return maps_.find(served_id()); }

  // Checks the request, and answers it under a snapshot no older than the caller's floor. The request must live as
  // long as `done` does, which may be called on another thread and should pass the answer's id to raise_floor.
  template <typename In, typename Out>
  void answer(const net::Method<In, Out>& method, const net::Exchange& exchange, In& request,
              std::type_identity_t<query::Done<Out>> done);

  // Passes a request on to an ingest node as it is, and its response back.
  void forward_to_ingest(const net::ExchangePtr& exchange);

 private:
  // What one loop's calls share.
  struct PerLoop {
    PerLoop(net::Loop& loop, const cluster::Directory& directory);

    client::Balancer balancer;
    // The map being served, as of this generation of the view. Its file may be missing.
    std::optional<uint64_t> generation;
    MapKey map_key;
    SnapshotId servable = 0;
    Result<map::Map> map;
  };

  std::string served_id() const;
  template <typename In>
  query::Home home_of(PerLoop& own, const In& request) const;

  const map::Library& maps_;
  const cluster::Directory& directory_;
  query::QueryRole* const queries_;
  std::map<const net::Loop*, PerLoop> per_loop_;
};

}  // namespace kestrel::api
