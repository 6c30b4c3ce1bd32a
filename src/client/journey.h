// One driver's trip along a route. It keeps what each Navigate call needs of the one before.
//
//   Journey journey{request, route};
//   const Result<v1::NavigateResponse> advice = journey.navigate(client, position);
//   if (advice && advice->change_route()) journey.change_route(*advice);
#pragma once

#include "client/client.h"

namespace kestrel::client {

// A journey makes one call at a time. A call that fails changes nothing.
class Journey {
 public:
  // The route must have its segments, as with `with_positions`. For an alternative, give the reply's `snapshot` too.
  Journey(const v1::RouteRequest& asked, const v1::RouteResponse& route) : Journey(asked, route, route.snapshot()) {}
  Journey(const v1::RouteRequest& asked, const v1::RouteResponse& route, const v1::Snapshot& snapshot);

  // Waits for the reply, and takes it.
  Result<v1::NavigateResponse> navigate(Client& client, v1::Point position);
  // The two halves of that, for asynchronous calls. The request's options, such as `with_steps`, may be changed.
  v1::NavigateRequest request_at(v1::Point position) const;
  void take(const v1::NavigateResponse& reply);

  // From now on the driver follows the reply's best route.
  void change_route(const v1::NavigateResponse& reply);
  // The next stop is no longer ahead. It does nothing if only the destination is left.
  void make_stop();

 private:
  void follow(const v1::RouteResponse& route, const v1::Snapshot& snapshot);

  // All of the next request but its position.
  v1::NavigateRequest next_;
};

}  // namespace kestrel::client
