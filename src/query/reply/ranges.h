// The likely range of each of a reply's times.
#pragma once

#include "query/staging/shelf.h"

namespace kestrel::query {

// The reply must have its snapshot, as a degraded answer is less sure.
void add_range(const Staged& staged, v1::MatrixResponse& reply);
void add_range(const Staged& staged, v1::RouteResponse& reply);
void add_range(const Staged& staged, v1::NavigateResponse& reply);

}  // namespace kestrel::query
