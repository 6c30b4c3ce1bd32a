#include "query/tour/tour.h"

#include "query/tour/fastest_tour.h"
#include "query/tour/sixth_rule.h"

namespace kestrel::query {
namespace {

int64_t start_of_tour(const Staged& staged, const v1::RouteRequest& request, const JobTools& tools) {
  return request.depart_unix_ms() != 0 ? request.depart_unix_ms()
                                       : staged.snapshot->unix_ms_at(tools.scope.now(), unix_now_ms());
}

// Makes the route request whose answer is Navigate's `best`.
v1::RouteRequest route_from_position(const v1::NavigateRequest& request) {
  v1::RouteRequest route;
  *route.add_points() = request.position();
  route.mutable_points()->MergeFrom(request.stops());
  *route.add_points() = request.destination();
  route.set_profile(request.profile());
  *route.mutable_avoid() = request.avoid();
  route.set_depart_unix_ms(request.depart_unix_ms());
  route.set_refuse_degraded(request.refuse_degraded());
  route.set_with_steps(request.with_steps());
  route.set_with_positions(true);
  return route;
}

// Replaces the best route, which leads to the next stop, with that of the whole tour.
net::Task<Solved<void>> complete_best(const Itinerary& itinerary, std::vector<Way> ways, v1::NavigateResponse& reply,
                                      std::optional<LateLeg>& late) {
  *reply.mutable_best()->mutable_snapshot() = reply.snapshot();
  Solved<v1::RouteResponse> best = co_await fastest_tour(itinerary, reply.best(), std::move(ways), late);
  if (!has_answer(best)) co_return failure_of<void>(best);
  *reply.mutable_best() = std::move(**best);
  reply.set_allocated_snapshot(reply.mutable_best()->release_snapshot());
  co_return Solved<void>{};
}

bool has_no_route(const auto& solved) { return solved && !*solved && solved->error().code == Code::kNotFound; }

// Finds the driver, and the best route through all stops. Like a call with no dwells, it tries ever freer starts until
// one has a route. `route` is the itinerary's request, and learns whether the driver's own went straight on.
net::Task<Solved<NextStopJob::Response>> follow_and_plan(const Itinerary& itinerary, const v1::NavigateRequest& request,
                                                         v1::RouteRequest& route) {
  NextStop first{request};
  first.call.set_depart_unix_ms(itinerary.departure(0, request.position().dwell_ms()));
  first.call.clear_with_range();
  for (Solved<void> completed;; ++first.starts_refused) {
    Solved<NextStopJob::Response> solved = co_await itinerary.answer(first);
    if (has_no_route(solved) && has_no_route(completed)) co_return failure_of<NextStopJob::Response>(completed);
    if (!has_answer(solved)) co_return solved;
    auto& [reply, ahead] = **solved;
    route.set_continue_straight(ahead.continue_straight);
    std::optional<LateLeg> late;
    net::Task<Solved<void>> completing = itinerary.has_level_4()
                                             ? complete_best(itinerary, std::move(ahead.ways), reply, late)
                                             : sixth_rule::complete_best(itinerary, reply);
    completed = co_await std::move(completing);
    if (late) {
      NextStop again = first;
      again.call.set_depart_unix_ms(late->depart_unix_ms);
      solved = co_await itinerary.answer(again);
      if (!has_answer(solved) && !has_no_route(solved)) co_return solved;
      if (has_answer(solved) && late->has_changed((*solved)->more.ways))
        completed = co_await complete_best(itinerary, std::move((*solved)->more.ways), (*solved)->reply, late);
    }
    if (has_answer(completed)) co_return solved;
    if (!has_no_route(completed) || !itinerary.has_level_4()) co_return failure_of<NextStopJob::Response>(completed);
  }
}

// As with no dwells, a saving counts only if a route from the driver's place on their own has it too, since a GPS error
// can feign one.
net::Task<Solved<bool>> should_change(const Itinerary& itinerary, const v1::NavigateRequest& request,
                                      const TourAhead& ahead, const v1::NavigateResponse& reply) {
  const v1::Remainder& current = reply.current();
  const auto saves_enough = [&](const v1::RouteResponse& route) {
    return int64_t{current.duration_ms()} - ahead.doubtful_ms - route.duration_ms() >=
           min_saving_ms(request, current.duration_ms());
  };
  if (!current.problem().empty() || !saves_enough(reply.best()))
    co_return Solved<bool>{tl::in_place, !current.problem().empty()};
  const Solved<v1::RouteResponse> from_route = co_await fastest_tour(itinerary, ahead.on_route);
  if (!has_answer(from_route) && !has_no_route(from_route)) co_return failure_of<bool>(from_route);
  co_return Solved<bool>{tl::in_place, *from_route && saves_enough(**from_route)};
}

}  // namespace

template <>
net::Task<Result<Result<v1::RouteResponse>>> Tour<v1::RouteRequest>::solve() {
  const Itinerary itinerary{staged_, *request_, start_of_tour(*staged_, *request_, tools_), tools_, context_};
  net::Task<Solved<Out>> solving = itinerary.has_level_4() ? fastest_tour(itinerary) : sixth_rule::route(itinerary);
  Solved<Out> solved = co_await std::move(solving);
  if (has_answer(solved) && request_->with_range()) add_range(*staged_, **solved);
  co_return solved;
}

template <>
net::Task<Result<Result<v1::NavigateResponse>>> Tour<v1::NavigateRequest>::solve() {
  v1::RouteRequest route = route_from_position(*request_);
  const Itinerary itinerary{staged_, route, start_of_tour(*staged_, route, tools_), tools_, context_};
  Solved<NextStopJob::Response> solved = co_await follow_and_plan(itinerary, *request_, route);
  if (!has_answer(solved)) co_return failure_of<Out>(solved);
  Out& reply = (*solved)->reply;
  const TourAhead& ahead = (*solved)->more;
  if (v1::Remainder& current = *reply.mutable_current(); current.problem().empty()) {
    Itinerary::date(*current.mutable_legs(0), request_->position().dwell_ms(), reply.snapshot());
    const auto& segments = current.segments().empty() ? request_->segments() : current.segments();
    const std::span<const uint32_t> numbers{segments.data(), static_cast<size_t>(segments.size())};
    const Solved<void> timed = co_await itinerary.time_current(numbers, ahead.arrival, reply);
    if (!has_answer(timed)) co_return failure_of<Out>(timed);
  }
  if (itinerary.has_level_4()) {
    const Solved<bool> changes = co_await should_change(itinerary, *request_, ahead, reply);
    if (!has_answer(changes)) co_return failure_of<Out>(changes);
    reply.set_change_route(**changes);
  } else {
    reply.set_change_route(sixth_rule::should_change(*request_, reply));
  }
  if (request_->with_range()) add_range(*staged_, reply);
  co_return Solved<Out>{tl::in_place, std::move(reply)};
}

}  // namespace kestrel::query
