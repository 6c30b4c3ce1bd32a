#include "query/tour/tour.h"

#include "closures/arrival_copies.h"
#include "query/engine/attempt.h"
#include "query/navigate/token.h"
#include "query/reply/joint_age.h"
#include "query/tour/joined_route.h"
#include "query/tour/leg_calls.h"

namespace kestrel::query {
namespace {

// The outer error is that of a piece, and the inner one is the call's answer.
template <typename Out>
using Solved = Result<Result<Out>>;

bool has_answer(const auto& solved) { return solved && *solved; }

template <typename Out>
Solved<Out> failure_of(const auto& solved) {
  return solved ? Solved<Out>{tl::in_place, error_of(*solved)} : Solved<Out>{tl::unexpect, solved.error()};
}

// The legs of one tour under one snapshot. Borrows its arguments.
class Itinerary {
 public:
  Itinerary(const StagedPtr& staged, const v1::RouteRequest& request, const JobTools& tools, const Context& context)
      : staged_(staged),
        map_(staged->costs.map().of(profile_in(request))),
        request_(request),
        tools_(tools),
        context_(context),
        start_ms_(request.depart_unix_ms() != 0 ? request.depart_unix_ms()
                                                : staged->snapshot->unix_ms_at(tools.scope.now(), unix_now_ms())) {}

  // As a request has it. A vehicle that leaves at once does so under the live metric.
  int64_t first_departure() const {
    const uint32_t dwell_ms = request_.points(0).dwell_ms();
    return dwell_ms == 0 ? request_.depart_unix_ms() : start_ms_ + dwell_ms;
  }

  FastestLeg fastest_leg(int leg, int64_t depart_unix_ms) const {
    FastestLeg call{leaving_at(depart_unix_ms)};
    *call.route.add_points() = request_.points(leg);
    *call.route.add_points() = request_.points(leg + 1);
    RouteJob::set_goes_on(call.route, leg + 2 < request_.points_size());
    call.route.set_with_positions(true);
    call.route.set_with_segment_times(request_.with_segment_times());
    call.route.set_with_steps(request_.with_steps());
    call.route.set_continue_straight(request_.continue_straight());
    return call;
  }

  template <typename Call>
  net::Task<Solved<typename Attempt<Call>::Out>> answer(const Call& call) const {
    using Own = Solved<typename Attempt<Call>::Out>;
    if (context_.has_caller_gone()) co_return Own{tl::in_place, abandoned()};
    if (tools_.scope.now() >= context_.deadline)
      co_return Own{tl::in_place, error(Code::kDeadlineExceeded, "the legs took too long; try again")};
    Attempt<Call> attempt{staged_, call, tools_, context_};
    co_return co_await attempt.solve();
  }

  // The way of arriving was chosen without regard to this leg, so it must not be what makes the tour impossible. Nor
  // must moving the next stop out of streets that the vehicle is itself shut in, as they may open during that stop.
  net::Task<Solved<v1::RouteResponse>> find(FastestLeg call) const {
    for (;;) {
      Solved<v1::RouteResponse> found = co_await answer(call);
      if (!found || *found || found->error().code != Code::kNotFound) co_return found;
      if (call.route.continue_straight()) {
        call.route.set_continue_straight(false);
      } else if (RouteJob::goes_on(call.route)) {
        RouteJob::set_goes_on(call.route, false);
      } else {
        co_return found;
      }
    }
  }

  // Takes the route of the first leg, and adds the others. `cited` is the first one's too, and gets their ages.
  net::Task<Solved<void>> complete(v1::RouteResponse& whole, v1::Snapshot& cited) const {
    whole.set_depart_unix_ms(start_ms_);
    date(*whole.mutable_legs(0), request_.points(0).dwell_ms(), cited);
    std::vector<std::string> polylines{whole.polyline()};
    for (int leg = 1; leg + 1 < request_.points_size(); ++leg) {
      const int64_t leaves_ms = leaves_after(whole.legs(leg - 1), leg);
      FastestLeg call = fastest_leg(leg, start_ms_ + leaves_ms);
      call.arrived = client::position_of(whole.legs(leg - 1).end());
      Solved<v1::RouteResponse> found = co_await find(std::move(call));
      if (!found) co_return failure_of<void>(found);
      if (!*found) co_return Solved<void>{tl::in_place, tl::unexpected{as_error_of_tour(found->error(), leg)}};
      v1::RouteResponse& own = **found;
      if (leaves_ms + own.duration_ms() >= overlay::kNoPath)
        co_return Solved<void>{tl::in_place, error(Code::kInvalidArgument, "the route takes over 24 days; split it")};
      date(*own.mutable_legs(0), leaves_ms, own.snapshot());
      add_age(own.snapshot(), cited);
      cited.set_with_trails(cited.with_trails() || own.snapshot().with_trails());
      polylines.push_back(own.polyline());
      append_leg(std::move(own), whole);
    }
    whole.set_polyline(joined_polyline(polylines));
    extend_progress(map_, request_, whole);
    co_return Solved<void>{};
  }

  // Times the legs that NavigateJob has left untimed. `segments` end with theirs, and the reply's `best` is complete.
  net::Task<Solved<void>> time_current(std::span<const uint32_t> segments, v1::NavigateResponse& reply) const {
    v1::Remainder& current = *reply.mutable_current();
    size_t left = 0;
    for (const v1::Leg& leg : current.legs()) left += leg.segment_count();
    std::span<const uint32_t> of_best{reply.best().segments().data(),
                                      static_cast<size_t>(reply.best().segments_size())};
    for (int leg = 1; leg < current.legs_size(); ++leg) {
      v1::Leg& own = *current.mutable_legs(leg);
      const v1::Leg& best = reply.best().legs(leg);
      const std::span<const uint32_t> path = segments.last(left).first(own.segment_count());
      left -= path.size();
      of_best = of_best.subspan(reply.best().legs(leg - 1).segment_count());
      const bool is_best =
          own.start().offset() == best.start().offset() && own.end().offset() == best.end().offset() &&
          closures::all_on_map(map_, path) == closures::all_on_map(map_, of_best.first(best.segment_count()));
      const int64_t leaves_ms = leaves_after(current.legs(leg - 1), leg);

      std::optional<v1::Leg> timed;
      if (!is_best || leaves_ms != best.arrival_ms() - best.duration_ms()) {
        PlannedLeg call{leaving_at(start_ms_ + leaves_ms)};
        call.numbers.Add(path.begin(), path.end());
        call.start_offset = client::position_of(own.start()).offset;
        call.end_offset = client::position_of(own.end()).offset;
        const Solved<v1::RouteResponse> found = co_await answer(call);
        if (!has_answer(found)) co_return failure_of<void>(found);
        add_age((*found)->snapshot(), *reply.mutable_snapshot());
        if (!(*found)->legs().empty()) date(timed.emplace((*found)->legs(0)), leaves_ms, (*found)->snapshot());
      }
      // A driver is never told to leave a leg for the very same one, though another slot may hold its middle.
      if (!timed && is_best) {
        timed.emplace().set_duration_ms(best.duration_ms());
        timed->set_distance_m(best.distance_m());
        date(*timed, leaves_ms, best);
      }
      if (!timed) {
        current.set_problem("closed");
        current.clear_legs();
        current.clear_duration_ms();
        current.clear_distance_m();
        break;
      }
      own = std::move(*timed);
      current.set_duration_ms(std::min<int64_t>(int64_t{current.duration_ms()} + own.duration_ms(), overlay::kNoPath));
      current.set_distance_m(std::round(100 * (current.distance_m() + own.distance_m())) / 100);
    }
    co_return Solved<void>{};
  }

  // `named` has the name of the leg's metric.
  static void date(v1::Leg& leg, int64_t leaves_ms, const auto& named) {
    leg.set_arrival_ms(std::min<int64_t>(leaves_ms + leg.duration_ms(), overlay::kNoPath));
    leg.set_metric(named.metric());
  }

 private:
  int64_t leaves_after(const v1::Leg& before, int point) const {
    return int64_t{before.arrival_ms()} + request_.points(point).dwell_ms();
  }

  LegCall leaving_at(int64_t depart_unix_ms) const {
    LegCall call;
    call.route.set_profile(request_.profile());
    *call.route.mutable_avoid() = request_.avoid();
    call.route.set_refuse_degraded(request_.refuse_degraded());
    call.route.set_depart_unix_ms(depart_unix_ms);
    return call;
  }

  const StagedPtr& staged_;
  const map::Map& map_;
  const v1::RouteRequest& request_;
  const JobTools& tools_;
  const Context& context_;
  const int64_t start_ms_;
};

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
  return route;
}

// The first leg's `progress` knows, even if only the one that the driver has sent says so.
bool goes_straight_after(const map::Map& map, const v1::RouteResponse& first_leg) {
  const std::optional<Remembered> read =
      read_token(map, first_leg.progress(), closures::all_on_map(map, first_leg.segments()));
  return read && read->token.continue_straight();
}

// A saving on the first leg counts only if NavigateJob has confirmed it, since a GPS error can feign one.
bool should_change(const v1::NavigateRequest& request, const v1::NavigateResponse& reply) {
  const v1::Remainder& current = reply.current();
  if (!current.problem().empty()) return true;
  const int64_t on_first_ms = int64_t{current.legs(0).duration_ms()} - reply.best().legs(0).duration_ms();
  const int64_t doubtful_ms = reply.change_route() ? 0 : std::max<int64_t>(on_first_ms, 0);
  return int64_t{current.duration_ms()} - reply.best().duration_ms() - doubtful_ms >=
         min_saving_ms(request, current.duration_ms());
}

}  // namespace

template <>
net::Task<Result<Result<v1::RouteResponse>>> Tour<v1::RouteRequest>::solve() {
  const Itinerary itinerary{staged_, *request_, tools_, context_};
  Solved<Out> solved = co_await itinerary.find(itinerary.fastest_leg(0, itinerary.first_departure()));
  if (!has_answer(solved)) co_return solved;
  Out& route = **solved;
  const Solved<void> completed = co_await itinerary.complete(route, *route.mutable_snapshot());
  if (!has_answer(completed)) co_return failure_of<Out>(completed);
  drop_unasked(*request_, route);
  if (request_->with_range()) add_range(*staged_, route);
  co_return solved;
}

template <>
net::Task<Result<Result<v1::NavigateResponse>>> Tour<v1::NavigateRequest>::solve() {
  v1::RouteRequest route = route_from_position(*request_);
  const Itinerary itinerary{staged_, route, tools_, context_};
  v1::NavigateRequest first = *request_;
  first.set_depart_unix_ms(itinerary.first_departure());
  first.clear_with_range();
  Solved<Out> solved = co_await itinerary.answer(first);
  if (!has_answer(solved)) co_return solved;
  Out& reply = **solved;
  route.set_continue_straight(first.continue_straight() ||
                              goes_straight_after(staged_->costs.map().of(profile_in(first)), reply.best()));
  const Solved<void> completed = co_await itinerary.complete(*reply.mutable_best(), *reply.mutable_snapshot());
  if (!has_answer(completed)) co_return failure_of<Out>(completed);

  if (v1::Remainder& current = *reply.mutable_current(); current.problem().empty()) {
    Itinerary::date(*current.mutable_legs(0), first.position().dwell_ms(), reply.snapshot());
    const auto& segments = current.segments().empty() ? first.segments() : current.segments();
    const std::span<const uint32_t> numbers{segments.data(), static_cast<size_t>(segments.size())};
    const Solved<void> timed = co_await itinerary.time_current(numbers, reply);
    if (!has_answer(timed)) co_return failure_of<Out>(timed);
  }
  reply.set_change_route(should_change(first, reply));
  if (request_->with_range()) add_range(*staged_, reply);
  co_return solved;
}

}  // namespace kestrel::query
