#include "net/router.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/excerpt.h"

namespace kestrel::net {

void Router::handle(std::string_view verb, std::string_view path, Access access, Handler handler) {
  paths_.emplace_back(path);
  const bool is_prefix = path.ends_with('*');
  if (is_prefix) path.remove_suffix(1);
  std::vector<Route>& routes = (is_prefix ? prefixes_ : exact_)[std::string{path}];
  KESTREL_CHECK(std::ranges::find(routes, verb, &Route::verb) == routes.end());
  routes.push_back({std::string{verb}, access, std::move(handler), paths_.size() - 1});
}

void Router::handle_call(std::string_view path, Access access, Handler handler) {
  handle("POST", path, access, [handler = std::move(handler)](const ExchangePtr& exchange) {
    const Request& request = exchange->request();
    if (request.has_type(kProtoType) || request.has_type(kJsonType)) return handler(exchange);
    const std::string_view type = excerpt(request.headers.find("Content-Type").value_or(""));
    Response refusal = error_response(
        {Code::kInvalidArgument, fmt::format("Content-Type is '{}'; send {} or {}", type, kJsonType, kProtoType)});
    refusal.status = 415;
    exchange->respond(std::move(refusal));
  });
}

void Router::divert(std::string_view path, std::function<bool(const Exchange&)> when, Handler other) {
  Handler& handler = exact_.at(std::string{path}).front().handler;
  handler = [usual = std::move(handler), when = std::move(when),
             other = std::move(other)](const ExchangePtr& exchange) { (when(*exchange) ? other : usual)(exchange); };
}

void Router::keep_to_cluster(const std::shared_ptr<const ClusterId>& own, std::span<const std::string_view> exempt) {
  for (auto& [path, routes] : exact_) {
    if (std::ranges::any_of(exempt, [&path = path](std::string_view start) { return path.starts_with(start); }))
      continue;
    for (Route& route : routes) {
      route.handler = [own, usual = std::move(route.handler)](const ExchangePtr& exchange) {
        const std::optional<std::string_view> named = exchange->request().headers.find(kClusterHeader);
        if (!named || parse_unsigned(*named) == own->load()) return usual(exchange);
        exchange->fail({Code::kUnavailable, "the node at that address is not in the caller's cluster"});
      };
    }
  }
}

bool Router::handles(std::string_view verb, std::string_view path) const { return find(verb, path).has_value(); }

std::optional<Access> Router::access_of(std::string_view verb, std::string_view path) const {
  const Result<const Route*> route = find(verb, path);
  return route ? std::optional{(*route)->access} : std::nullopt;
}

void Router::dispatch(const ExchangePtr& exchange) const {
  const Request& request = exchange->request();
  const Result<const Route*> route = find(request.verb, request.path());
  route ? run(**route, exchange) : exchange->fail(route.error());
}

void Router::run(const Route& route, const ExchangePtr& exchange) {
  if (const Result<> timed = exchange->check_timeout(); !timed) return exchange->fail(timed.error());
  if (route.access != Access::kNode) exchange->be_strict();
  run_for(*exchange, [&] { route.handler(exchange); });
}

void fail_with(Exchange& exchange, const std::exception& problem) {
  if (const auto* failure = dynamic_cast<const Failure*>(&problem))
    return exchange.fail({failure->code(), failure->what()});
  spdlog::error("a handler failed: {}", problem.what());  // Not the path, which may hold positions.
  exchange.fail({Code::kInternal, problem.what()});
}

const std::vector<Router::Route>* Router::routes_by_prefix(std::string_view path) const {
  const std::vector<Route>* routes = nullptr;
  for (const auto& [prefix, its_routes] : prefixes_) {  // Of two that match, the longer comes later.
    if (path.starts_with(prefix)) routes = &its_routes;
  }
  return routes;
}

const std::vector<Router::Route>* Router::routes_of(std::string_view path) const {
  const auto found = exact_.find(path);
  const std::vector<Route>* routes = found != exact_.end() ? &found->second : routes_by_prefix(path);
  if (routes != nullptr || path.find('/', 1) == std::string_view::npos) return routes;
  return routes_by_prefix(fmt::format("/*{}", path.substr(path.find('/', 1))));
}

std::string Router::verbs_of(std::string_view path) const {
  const std::vector<Route>* routes = routes_of(path);
  if (routes == nullptr) return "";
  std::string verbs;
  for (const Route& route : *routes) verbs += ", " + (route.verb == "GET" ? "GET, HEAD" : route.verb);
  return verbs.substr(2);
}

Result<const Router::Route*> Router::find(std::string_view verb, std::string_view path) const {
  const std::vector<Route>* routes = routes_of(path);
  if (routes == nullptr) {
    return error(verb == "POST" ? Code::kUnimplemented : Code::kNotFound, "this node has no {}", excerpt(path));
  }
  const auto route = std::ranges::find(*routes, verb == "HEAD" ? "GET" : verb, &Route::verb);
  if (route == routes->end())
    return error(Code::kUnimplemented, "{} takes {}, not {}", excerpt(path), routes->front().verb, excerpt(verb));
  return &*route;
}

}  // namespace kestrel::net
