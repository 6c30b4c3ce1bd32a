#pragma once

#include "net/http.h"

namespace kestrel::query {

// Whether a request is for a route, or for a small matrix with a single source. It does not decode the body, and gives
// false if in doubt.
bool is_surely_no_matching_call(const net::Request& request);

}  // namespace kestrel::query
