#pragma once

#include "api/front.h"
#include "net/router.h"

namespace kestrel::api {

// Serves the methods of kestrel.proto, and the region grid. Call it after the node's role has added its handlers: the
// ingest nodes' methods are forwarded if they have none, and for plain clients also while `is_unfit` says so.
void serve_connect_api(net::Router& router, Front& front, const std::function<bool()>& is_unfit);

}  // namespace kestrel::api
