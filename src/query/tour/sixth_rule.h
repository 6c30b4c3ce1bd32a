// Tours as release 0.11.0 answers them. Its nodes answer from snapshots with version 6 of the rule too, and an answer
// must not depend on the node. Each leg takes its own fastest arrival, and the replies of the legs are joined.
#pragma once

#include "query/tour/itinerary.h"

namespace kestrel::query::sixth_rule {

net::Task<Solved<v1::RouteResponse>> route(const Itinerary& itinerary);
// Takes the reply of a NavigateJob, and adds the later legs to its best route.
net::Task<Solved<void>> complete_best(const Itinerary& itinerary, v1::NavigateResponse& reply);
// For a complete reply, whose `change_route` is still that of its first leg.
bool should_change(const v1::NavigateRequest& request, const v1::NavigateResponse& reply);

}  // namespace kestrel::query::sixth_rule
