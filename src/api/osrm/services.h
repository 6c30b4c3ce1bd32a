#pragma once

#include "api/front.h"
#include "net/router.h"

namespace kestrel::api::osrm {

// Serves OSRM's table, route and nearest services, and refuses its others by name.
void serve(net::Router& router, Front& front);

}  // namespace kestrel::api::osrm
