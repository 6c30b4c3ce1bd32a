#include "query/tour/fastest_tour.h"

#include <numeric>

#include "client/error_details.h"
#include "query/reply/joint_age.h"

namespace kestrel::query {
namespace {

// A vehicle that has come to a point, and the leg by which it did. It keeps its earlier legs alive.
struct Visit {
  std::shared_ptr<const Visit> before;
  Way way;
  // Of the reply for that leg, only the snapshot, the hints and the ignored hints.
  v1::RouteResponse notes;
  Arrival arrival;
  // This counts from the tour's start, and includes the dwells.
  int64_t arrives_ms = 0;
};
using VisitPtr = std::shared_ptr<const Visit>;

// The best vehicle for each way to pass one point.
class Visits {
 public:
  // Takes the ways of a vehicle's next leg. `before` is null for the first.
  void add(const VisitPtr& before, int64_t leaves_ms, const v1::RouteResponse& reply, std::vector<Way> ways) {
    for (Way& way : ways) {
      auto own = std::ranges::find_if(by_stop_, [&](const auto& one) { return one.first.is_like(way.stop); });
      // One that this vehicle cannot get to takes its place in the order too, as that breaks ties.
      if (own == by_stop_.end()) own = by_stop_.insert(own, {way.stop, nullptr});
      if (!way.route) continue;
      const Arrival arrival =
          (before ? before->arrival : Arrival{}).then(way.route->time_ms, way.stop.is_shut_in, way.is_later_pass);
      if (own->second && !arrival.beats(own->second->arrival)) continue;
      const int64_t arrives_ms = leaves_ms + way.route->time_ms;
      own->second = std::make_shared<Visit>(before, std::move(way), notes_of(reply), arrival, arrives_ms);
    }
  }

  std::vector<VisitPtr> take() {
    std::vector<VisitPtr> all;
    for (auto& [stop, visit] : std::exchange(by_stop_, {})) {
      if (visit) all.push_back(std::move(visit));
    }
    return all;
  }

 private:
  static v1::RouteResponse notes_of(const v1::RouteResponse& reply) {
    v1::RouteResponse notes;
    *notes.mutable_snapshot() = reply.snapshot();
    *notes.mutable_hints() = reply.hints();
    *notes.mutable_ignored_hints() = reply.ignored_hints();
    return notes;
  }

  std::vector<std::pair<Stop, VisitPtr>> by_stop_;
};

// A leg's start has been listed as the end of the leg before.
template <typename Listed>
void append_of_leg(const google::protobuf::RepeatedPtrField<Listed>& own, int leg,
                   google::protobuf::RepeatedPtrField<Listed>& all) {
  for (const Listed& point : own) {
    if (point.index() > 0 || leg == 0) (*all.Add() = point).set_index(leg + point.index());
  }
}

v1::RouteResponse route_to(const Itinerary& itinerary, const Visit& last) {
  const v1::RouteRequest& request = itinerary.request();
  std::vector<const Visit*> visits;
  for (const Visit* visit = &last; visit != nullptr; visit = visit->before.get()) visits.push_back(visit);
  std::ranges::reverse(visits);

  v1::RouteResponse route;
  route.set_depart_unix_ms(itinerary.start_ms());
  v1::Snapshot& cited = *route.mutable_snapshot() = visits.front()->notes.snapshot();
  RouteWriter writer{itinerary.map(), request, true, route};
  for (int leg = 0; leg < std::ssize(visits); ++leg) {
    const auto& [before, way, notes, arrival, arrives_ms] = *visits[leg];
    Itinerary::date(writer.add_leg(*way.route, way.first_copy, way.weights), arrives_ms - way.route->time_ms,
                    notes.snapshot());
    add_age(notes.snapshot(), cited);
    cited.set_with_trails(cited.with_trails() || notes.snapshot().with_trails());
    append_of_leg(way.listed.moved(), leg, *route.mutable_moved());
    append_of_leg(way.listed.off_road(), leg, *route.mutable_off_road());
    append_of_leg(notes.ignored_hints(), leg, *route.mutable_ignored_hints());
    route.mutable_shut_ways()->Add(way.shut_ways.begin(), way.shut_ways.end());
    if (CallPoints{request}.wants_hints && !notes.hints().empty())
      route.mutable_hints()->Add(notes.hints().begin() + (leg == 0 ? 0 : 1), notes.hints().end());
  }
  writer.finish();
  if (!needs_segments(request)) return route;
  pb::Token token = token_at_start(itinerary.map(), route, visits.front()->way.start);
  set_asked_stops(request, token);
  route.set_progress(text_of(itinerary.map(), token));
  return route;
}

// Another vehicle may have a route where this one has none.
bool is_dead_end(const Error& failure) {
  return failure.code == Code::kNotFound && !client::detail_of<v1::Unplaced>(failure);
}

// The call for a leg from a vehicle's stop.
LegWays leg_after(const Itinerary& itinerary, int leg, const Visit& visit, int64_t leaves_ms) {
  LegWays call{itinerary.leg_call(leg, leaves_ms)};
  call.after = MadeStop{visit.way.stop, visit.way.route->target, visit.way.ends_on_closed_road};
  return call;
}

// Nothing if the vehicle has arrived in the slot of its leg.
std::optional<LateLeg> late_leg(const Itinerary& itinerary, const Visit& visit) {
  const int64_t arrives_ms = itinerary.start_ms() + visit.arrives_ms, driving_ms = visit.way.route->time_ms;
  const TimeSlot slot = TimeSlot::at(arrives_ms);
  if (MetricId::parse(visit.notes.snapshot().metric()).value().slot >= slot) return std::nullopt;
  const int64_t middle_ms = std::midpoint(slot.start_unix_ms, slot.end_unix_ms());
  return LateLeg{std::max(middle_ms - driving_ms / 2, arrives_ms - driving_ms), visit.way.stop};
}

}  // namespace

bool LateLeg::has_changed(std::span<const Way> ways) const {
  return std::ranges::none_of(ways, [&](const Way& way) { return way.stop.is_like(stop); });
}

net::Task<Solved<v1::RouteResponse>> fastest_tour(const Itinerary& itinerary, const v1::RouteResponse& first,
                                                  std::vector<Way> ways, std::optional<LateLeg>& late) {
  using Out = Solved<v1::RouteResponse>;
  const v1::RouteRequest& request = itinerary.request();
  Visits next;
  next.add(nullptr, request.points(0).dwell_ms(), first, std::move(ways));
  std::vector<VisitPtr> visits = next.take();
  for (int leg = 1, asked_again = -1; leg + 1 < request.points_size(); ++leg) {
    std::optional<Error> failure;
    for (const VisitPtr& visit : visits) {
      const int64_t leaves_ms = visit->arrives_ms + request.points(leg).dwell_ms();
      if (leaves_ms >= overlay::kNoPath) co_return Out{tl::in_place, too_long_a_route()};
      const LegWays call = leg_after(itinerary, leg, *visit, leaves_ms);
      Solved<LegWaysJob::Response> found = co_await itinerary.answer(call);
      if (!found) co_return failure_of<v1::RouteResponse>(found);
      if (*found) {
        next.add(visit, leaves_ms, (*found)->reply, std::move((*found)->more));
        continue;
      }
      failure = Itinerary::as_error_of_tour(found->error(), leg);
      if (!is_dead_end(*failure)) co_return Out{tl::in_place, tl::unexpected{*failure}};
    }
    VisitPtr stuck = visits.front();
    visits = next.take();
    if (!visits.empty()) continue;

    // The vehicle may have made several stops in the street that shuts it in.
    std::optional<LateLeg> again;
    while (--leg > asked_again && !(again = late_leg(itinerary, *stuck))) stuck = stuck->before;
    if (again && leg == 0) late = again;
    if (again && leg > 0) {
      asked_again = leg;
      const int64_t leaves_ms = stuck->arrives_ms - stuck->way.route->time_ms;
      LegWays call = leg_after(itinerary, leg, *stuck->before, leaves_ms);
      call.route.set_depart_unix_ms(again->depart_unix_ms);
      Solved<LegWaysJob::Response> found = co_await itinerary.answer(call);
      if (!found || (!*found && !is_dead_end(found->error()))) co_return failure_of<v1::RouteResponse>(found);
      if (*found && again->has_changed((*found)->more))
        next.add(stuck->before, leaves_ms, (*found)->reply, std::move((*found)->more));
      visits = next.take();
    }
    if (visits.empty()) co_return Out{tl::in_place, tl::unexpected{failure.value()}};
  }
  const Visit& best = **std::ranges::min_element(visits, {}, [](const VisitPtr& one) { return one->arrival.rank(); });
  if (best.arrives_ms >= overlay::kNoPath) co_return Out{tl::in_place, too_long_a_route()};
  co_return Out{tl::in_place, route_to(itinerary, best)};
}

net::Task<Solved<v1::RouteResponse>> fastest_tour(const Itinerary& itinerary, std::optional<map::Snap> start) {
  LegWays call{itinerary.leg_call(0, itinerary.request().points(0).dwell_ms())};
  call.start = start;
  Solved<LegWaysJob::Response> first = co_await itinerary.answer(call);
  if (!has_answer(first)) co_return failure_of<v1::RouteResponse>(first);
  std::optional<LateLeg> late;
  Solved<v1::RouteResponse> tour = co_await fastest_tour(itinerary, (*first)->reply, std::move((*first)->more), late);
  if (!late) co_return tour;
  call.route.set_depart_unix_ms(late->depart_unix_ms);
  first = co_await itinerary.answer(call);
  if (!first || (!*first && !is_dead_end(first->error()))) co_return failure_of<v1::RouteResponse>(first);
  if (!*first || !late->has_changed((*first)->more)) co_return tour;
  co_return co_await fastest_tour(itinerary, (*first)->reply, std::move((*first)->more), late);
}

}  // namespace kestrel::query
