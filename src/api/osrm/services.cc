#include "api/osrm/services.h"

#include "api/floor.h"
#include "api/osrm/match.h"
#include "api/osrm/nearest.h"
#include "api/osrm/route.h"
#include "api/osrm/table.h"
#include "base/text.h"
#include "client/error_details.h"

namespace kestrel::api::osrm {
namespace {

net::Response refusal_response(const Refusal& refusal) {
  Writer json;
  json.object([&] {
    json.key("code").text(refusal.code);
    json.key("message").text(refusal.what());
  });
  return net::make_response(400, net::kJsonType, json.take());
}

// What is wrong with the call is HTTP 400, as in OSRM. What is wrong with the cluster keeps its status, so that callers
// know to retry.
net::Response failure_response(const Error& failure, std::string_view not_found) {
  if (client::reason_of(failure) == client::pb::Refusal::NO_SUCH_PROFILE)
    return refusal_response({"InvalidUrl", failure.message});
  if (failure.code == Code::kInvalidArgument) return refusal_response({"TooBig", failure.message});
  if (failure.code != Code::kNotFound) return net::error_response(failure);
  const std::optional<v1::Unplaced> point = client::detail_of<v1::Unplaced>(failure);
  net::Response response = refusal_response(point ? unplaced(point->index()) : Refusal{not_found, failure.message});
  if (const std::optional<v1::Snapshot> snapshot = client::detail_of<v1::Snapshot>(failure))
    add_snapshot_headers(response.headers, *snapshot);
  return response;
}

template <typename Service, typename Answer>
net::Response answer_response(const Service& service, const map::Map& map, const Answer& answer) {
  const v1::Snapshot& snapshot = answer.snapshot();
  Writer json;
  json.object([&] {
    json.key("code").text("Ok");
    json.key("data_version").text(std::to_string(snapshot.id()));
    json.key("snapshot").plain(net::to_json(snapshot));
    service.write(json, map.of(profile_in(service.request)), answer);
  });
  net::Response response{.body = json.take()};
  add_snapshot_headers(response.headers, snapshot);
  response.headers.add("Content-Type", "application/json; charset=UTF-8");
  // A cache may keep the answer to a GET unless told not to, and would then pass old traffic off as new.
  response.headers.add("Cache-Control", "no-store");
  return response;
}

size_t bytes_of_points(const v1::MatrixRequest& table) {
  size_t bytes = 0;
  for (const auto* side : {&table.sources(), &table.targets()}) {
    for (const v1::Point& point : *side) bytes += sizeof point + point.hint().size();
  }
  return bytes;
}

template <typename Service>
void start(const net::ExchangePtr& exchange, query::Context context, Front& front) {
  Url url{exchange->request()};
  // Off by default, for the reasons at MatrixRequest.refuse_degraded. See journal/defaults.md.
  const bool refuse_degraded = url.take_flag("refuse_degraded");
  const Profile profile = url.profile();
  const auto service = std::make_shared<Service>(std::move(url));
  if (profile != Profile::kCar) service->request.set_profile(std::string{name_of(profile)});
  service->request.set_refuse_degraded(refuse_degraded);
  if constexpr (std::is_same_v<Service, Table>) {
    if (const Result<> charged = exchange->charge_decoded(bytes_of_points(service->request)); !charged)
      return exchange->fail(charged.error());
  }
  front.answer(Service::kMethod, *exchange, service->request, std::move(context),
               [service, exchange, &front](const auto& answer) {
                 const Result<map::Map> map =
                     answer.and_then([&](const auto& it) { return front.maps().find(it.snapshot().map()); });
                 static const char* const kNoAnswer = std::is_same_v<Service, Match> ? "NoMatch" : "NoRoute";
                 if (!map) return exchange->respond(failure_response(map.error(), kNoAnswer));
                 front.with_roads(*exchange, *map, service->request, answer,
                                  [service, exchange, map](const auto& ready) {
                                    try {
                                      exchange->respond(ready ? answer_response(*service, *map, *ready)
                                                              : failure_response(ready.error(), kNoAnswer));
                                    } catch (const Refusal& refusal) {
                                      exchange->respond(refusal_response(refusal));
                                    }
                                  });
               });
}

template <typename Service>
void serve(net::Router& router, std::string_view prefix, Front& front) {
  router.handle("GET", prefix, net::Access::kQuery, [&front](const net::ExchangePtr& exchange) {
    front.admit(exchange, [&front, exchange](query::Context context) {
      try {
        start<Service>(exchange, std::move(context), front);
      } catch (const Refusal& refusal) {
        exchange->respond(refusal_response(refusal));
      }
    });
  });
}

}  // namespace

void serve(net::Router& router, Front& front) {
  serve<Table>(router, "/table/*", front);
  serve<Route>(router, "/route/*", front);
  serve<Match>(router, "/match/*", front);
  serve<Nearest>(router, "/nearest/*", front);
  router.handle("GET", "/*/v1/*", net::Access::kQuery, [](const net::ExchangePtr& exchange) {
    const std::string_view name = split(exchange->request().path(), '/')[1];
    exchange->respond(
        refusal_response({"InvalidService", fmt::format("Kestrel does not support the service {}", name)}));
  });
}

}  // namespace kestrel::api::osrm
