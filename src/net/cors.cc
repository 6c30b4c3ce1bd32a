#include "net/cors.h"

namespace kestrel::net {

const std::string* origin_to_share_with(const Request& request, const Router& router, const Security& security) {
  if (security.allowed_origins.empty()) return nullptr;
  const std::string_view verb =
      is_preflight(request) ? request.headers.find("Access-Control-Request-Method").value_or("") : request.verb;
  const std::optional<Access> access = router.access_of(verb, request.path());
  return access ? security.allowed_origin(request, *access) : nullptr;
}

bool is_preflight(const Request& request) { return request.verb == "OPTIONS"; }

Response preflight_response() {
  Response response;
  response.headers.add("Access-Control-Allow-Methods", "GET, POST");
  response.headers.add("Access-Control-Allow-Headers", "Authorization, *");  // The star does not cover Authorization.
  response.headers.add("Access-Control-Max-Age", "7200");
  return response;
}

void add_sharing_fields(Headers& headers, std::string_view origin) {
  headers.add("Access-Control-Allow-Origin", origin);
  headers.add("Access-Control-Expose-Headers", "*");
  headers.add("Vary", "Origin");
}

}  // namespace kestrel::net
