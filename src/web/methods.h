#pragma once

#include "base/geo.h"
#include "net/method.h"
#include "web/web.pb.h"

namespace kestrel::web {

constexpr net::Method<pb::OverviewRequest, pb::Overview> kOverview{"/kestrel.web.pb.Web/Overview", net::Access::kQuery};
// Served by a simulator that listens, and by nodes that were told to pass orders on to one.
constexpr net::Method<pb::OrderRequest, pb::OrderResponse> kOrder{"/kestrel.web.pb.Web/Order", net::Access::kIngest};
// The order "jams", which changes nothing. Only those nodes serve it.
constexpr net::Method<pb::JamsRequest, pb::OrderResponse> kJams{"/kestrel.web.pb.Web/Jams", net::Access::kQuery};

inline pb::Place to_place(Coordinate coordinate) {
  pb::Place place;
  place.set_lon(coordinate.lon());
  place.set_lat(coordinate.lat());
  return place;
}

}  // namespace kestrel::web
