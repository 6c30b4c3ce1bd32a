// Lets the pages of chosen web sites make query calls (cross-origin resource sharing).
#pragma once

#include "net/router.h"

namespace kestrel::net {

// The entry of Security::allowed_origins under which the calling page may read the response, or null.
const std::string* origin_to_share_with(const Request& request, const Router& router, const Security& security);

// A browser asks leave before it makes any but the simplest call.
bool is_preflight(const Request& request);
Response preflight_response();

// Adds the fields that go with every response to such a page.
void add_sharing_fields(Headers& headers, std::string_view origin);

}  // namespace kestrel::net
