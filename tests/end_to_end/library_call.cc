// Makes one call by the C++ library, with its request and reply as JSON. usage: library_call URL METHOD REQUEST
#include "client/client.h"
#include "client/fleet.h"
#include "net/json.h"

namespace kestrel {
namespace {

using client::Client;

template <typename Request, typename Response>
void call(Client& client, Result<Response> (Client::*method)(Request), std::string_view json) {
  Request request;
  value_or_fail(net::from_json(json, request));
  fmt::print("{}\n", net::to_json(value_or_fail((client.*method)(request))));
}

// Gives a Fleet the points of a Place as one driver's fixes, and prints the point that it then has.
void follow(Client& client, std::string_view json) {
  v1::PlaceRequest request;
  value_or_fail(net::from_json(json, request));
  client::Fleet fleet{client};
  for (const v1::Point& fix : request.points()) value_or_fail(fleet.update({{"driver", fix}}));
  fmt::print("{}\n", net::to_json(fleet.point_of("driver").value_or(v1::Point{})));
}

}  // namespace
}  // namespace kestrel

int main(int /*count*/, char** words) {  // NOLINT(bugprone-exception-escape): that fails the test.
  using kestrel::client::Client;
  constexpr std::chrono::seconds kPatience{60};
  Client client{{.urls = {words[1]}, .query_deadline = kPatience}};
  kestrel::value_or_fail(client.connect(kPatience));
  const std::string_view method = words[2];
  if (method == "Route") kestrel::call(client, &Client::route, words[3]);
  if (method == "Fleet") kestrel::follow(client, words[3]);
  if (method == "Match") kestrel::call(client, &Client::match, words[3]);
  if (method == "Isochrone") kestrel::call(client, &Client::isochrone, words[3]);
}
