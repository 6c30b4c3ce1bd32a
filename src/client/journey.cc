#include "client/journey.h"

namespace kestrel::client {

Journey::Journey(const v1::RouteRequest& asked, const v1::RouteResponse& route, const v1::Snapshot& snapshot) {
  if (asked.points_size() >= 2) {
    next_.mutable_stops()->Add(asked.points().begin() + 1, asked.points().end() - 1);
    *next_.mutable_destination() = *asked.points().rbegin();
  }
  next_.set_profile(asked.profile());
  *next_.mutable_avoid() = asked.avoid();
  // A route without a token is from a cluster that may still have nodes of 0.10.0, which refuse these two fields.
  if (!route.progress().empty()) {
    next_.set_continue_straight(asked.continue_straight());
    next_.set_with_range(asked.with_range());
  }
  next_.set_refuse_degraded(asked.refuse_degraded());
  follow(route, snapshot);
}

void Journey::follow(const v1::RouteResponse& route, const v1::Snapshot& snapshot) {
  *next_.mutable_segments() = route.segments();
  next_.set_map(snapshot.map());
  next_.set_progress(route.progress());
}

Result<v1::NavigateResponse> Journey::navigate(Client& client, v1::Point position) {
  Result<v1::NavigateResponse> reply = client.navigate(request_at(std::move(position)));
  if (reply) take(*reply);
  return reply;
}

v1::NavigateRequest Journey::request_at(v1::Point position) const {
  v1::NavigateRequest request = next_;
  *request.mutable_position() = std::move(position);
  return request;
}

void Journey::take(const v1::NavigateResponse& reply) {
  const v1::Remainder& current = reply.current();
  if (!current.progress().empty()) next_.set_progress(current.progress());
  if (!current.segments().empty()) {
    *next_.mutable_segments() = current.segments();
    next_.set_map(reply.snapshot().map());
  } else if (current.segments_passed() < static_cast<uint32_t>(next_.segments_size())) {
    next_.mutable_segments()->erase(next_.segments().begin(), next_.segments().begin() + current.segments_passed());
  }
}

void Journey::change_route(const v1::NavigateResponse& reply) { follow(reply.best(), reply.snapshot()); }

void Journey::make_stop() {
  if (!next_.stops().empty()) next_.mutable_stops()->erase(next_.stops().begin());
}

}  // namespace kestrel::client
