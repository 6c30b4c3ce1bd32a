#include "net/asio/service.h"

#include "net/gzip.h"

namespace kestrel::net {
namespace {

Response refusal_of_path(const Error& reason, const std::string& allowed_verbs) {
  Response refusal = error_response(reason);
  if (allowed_verbs.empty()) return refusal;
  refusal.status = 405;
  refusal.headers.add("Allow", allowed_verbs);
  return refusal;
}

}  // namespace

std::optional<Response> Service::check_header(const Request& request, Ticket& ticket) const {
  const Result<const Router::Route*> route = router->find(request.verb, request.path());
  if (!route) return refusal_of_path(route.error(), router->verbs_of(request.path()));
  ticket.route = *route;
  const Result<> allowed = options.security.check(request, ticket.route->access);
  if (!allowed) return error_response(allowed.error());
  ticket.granted = ticket.route->access;
  ticket.takes_gzip = ticket.granted == Access::kQuery && accepts_gzip(request);
  ticket.max_body_bytes = ticket.granted == Access::kNode ? options.max_node_body_bytes : options.max_body_bytes;
  if (ticket.granted == Access::kOpen && !options.security.knows_caller(request)) {
    ticket.max_body_bytes = kLargestOpenBodyBytes;
  }
  return std::nullopt;
}

}  // namespace kestrel::net
