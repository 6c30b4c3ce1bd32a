#include "query/navigate/trip.h"

#include "client/fixes.h"
#include "closures/arrival_copies.h"
#include "query/navigate/carry_route.h"
#include "query/regions/roads_needed.h"

namespace kestrel::query {
namespace {

// Follows the driver along the request's own segments.
void follow_as_sent(const Ground& ground, const v1::NavigateRequest& request, Trip& trip) {
  const std::optional<Remembered> remembered = read_token(ground.map, request.progress(), trip.segments);
  trip.continue_straight = request.continue_straight() || (remembered && remembered->token.continue_straight());
  if (remembered) trip.asked_stops = remembered->token.asked_stops();
  trip.progress = find_progress(ground, request, trip.segments, remembered ? &*remembered : nullptr);
}

// The driver is found on the old map, where the token holds. What is left of the route then starts afresh on the new.
void carry_over(const map::Map& old, const Ground& ground, const v1::NavigateRequest& request, Trip& trip) {
  if (!old.has(old.profile()) || !RoadsNeeded::ask_to_carry(old, ground.map, request)) return;
  // The old map's closures are gone with its snapshots.
  const map::MapBarriers none;
  const auto pin_of = [&](const v1::Point& point, Role role) {
    map::Pin pin = client::pin_of(point);
    pin.rule = &ground.rule;
    pin.starts_under = role == Role::kStart ? &none : nullptr;
    return pin;
  };
  Trip before;
  before.segments = closures::all_on_map(old, request.segments());
  follow_as_sent({old, none, ground.rule, pin_of, true}, request, before);
  trip.continue_straight = before.continue_straight;
  if (before.progress.problem != "") return;
  std::vector legs{before.progress.remainder};
  legs.insert(legs.end(), before.progress.later_legs.begin(), before.progress.later_legs.end());
  std::optional<CarriedRoute> carried = carry_route(old, legs, ground.map);
  if (!carried) return;

  Remembered afresh{token_at_start(carried->legs, {.fix = client::fixes_of(request.position()).back()}),
                    carried->segments.size()};
  afresh.token.set_stops(request.stops_size());
  afresh.token.set_is_followed(true);
  *afresh.token.mutable_asked_stops() = trip.asked_stops = before.asked_stops;
  trip.segments = std::move(carried->segments);
  Progress progress = find_progress(ground, request, trip.segments, &afresh);
  trip.is_carried_over = progress.problem == "";
  if (trip.is_carried_over) trip.progress = std::move(progress);
}

}  // namespace

Trip find_trip(const overlay::Costs& costs, const v1::NavigateRequest& request, const map::SnapRule& rule,
               const map::Library* maps) {
  const map::Map& map = costs.map().of(profile_in(request));
  const Ground ground{map, costs.barriers, rule, [&](const v1::Point& point, Role role) {
                        return Placer{costs, rule}.pin_of(point, role, map.profile());
                      }};
  Trip trip;
  if (request.map() == map.id()) {
    trip.segments = closures::all_on_map(map, request.segments());
    follow_as_sent(ground, request, trip);
    return trip;
  }
  trip.continue_straight = request.continue_straight();
  trip.progress.problem = "other_map";
  if (maps == nullptr) return trip;
  if (const Result<map::Map> old = maps->find(request.map())) carry_over(old->of(map.profile()), ground, request, trip);
  return trip;
}

}  // namespace kestrel::query
