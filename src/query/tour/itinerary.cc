#include "query/tour/itinerary.h"

#include <boost/algorithm/string/replace.hpp>

#include "closures/arrival_copies.h"
#include "query/reply/joint_age.h"

namespace kestrel::query {
namespace {

void set_problem(const char* problem, v1::Remainder& current) {
  current.set_problem(problem);
  current.clear_legs();
  current.clear_ambiguous();
  current.clear_duration_ms();
  current.clear_distance_m();
}

}  // namespace

LegCall Itinerary::leaving_at(int64_t depart_unix_ms) const {
  LegCall call;
  call.route.set_profile(request_.profile());
  *call.route.mutable_avoid() = request_.avoid();
  call.route.set_refuse_degraded(request_.refuse_degraded());
  call.route.set_depart_unix_ms(depart_unix_ms);
  return call;
}

LegCall Itinerary::leg_call(int leg, int64_t leaves_ms) const {
  LegCall call = leaving_at(departure(leg, leaves_ms));
  *call.route.add_points() = request_.points(leg);
  *call.route.add_points() = request_.points(leg + 1);
  RouteJob::set_goes_on(call.route, leg + 2 < request_.points_size());
  call.route.set_with_positions(true);
  call.route.set_with_segment_times(needs_times(request_));
  call.route.set_continue_straight(request_.continue_straight());
  return call;
}

net::Task<Solved<void>> Itinerary::time_current(std::span<const uint32_t> segments, map::Position arrived,
                                                v1::NavigateResponse& reply) const {
  v1::Remainder& current = *reply.mutable_current();
  size_t left = 0;
  for (const v1::Leg& leg : current.legs()) left += leg.segment_count();
  std::span<const uint32_t> of_best{reply.best().segments().data(), static_cast<size_t>(reply.best().segments_size())};
  for (int leg = 1; leg < current.legs_size(); ++leg) {
    v1::Leg& own = *current.mutable_legs(leg);
    const v1::Leg &best = reply.best().legs(leg), &best_before = reply.best().legs(leg - 1);
    const std::span<const uint32_t> path = segments.last(left).first(own.segment_count());
    left -= path.size();
    of_best = of_best.subspan(best_before.segment_count());
    const bool is_best =
        (!has_level_4() || arrived == closures::on_map(map(), client::position_of(best_before.end()))) &&
        own.start().offset() == best.start().offset() && own.end().offset() == best.end().offset() &&
        closures::all_on_map(map(), path) == closures::all_on_map(map(), of_best.first(best.segment_count()));
    const int64_t leaves_ms = int64_t{current.legs(leg - 1).arrival_ms()} + request_.points(leg).dwell_ms();

    std::optional<v1::Leg> timed;
    bool leads_elsewhere = false;
    if (!is_best || leaves_ms != best.arrival_ms() - best.duration_ms()) {
      PlannedLeg call{leaving_at(start_ms_ + leaves_ms)};
      *call.route.add_points() = request_.points(leg + 1);
      RouteJob::set_goes_on(call.route, leg + 1 < current.legs_size());
      call.numbers.Add(path.begin(), path.end());
      call.start_offset = client::position_of(own.start()).offset;
      call.end_offset = client::position_of(own.end()).offset;
      call.arrived = arrived;
      const Solved<v1::RouteResponse> found = co_await answer(call);
      if (!has_answer(found)) co_return failure_of<void>(found);
      add_age((*found)->snapshot(), *reply.mutable_snapshot());
      if (!(*found)->legs().empty()) date(timed.emplace((*found)->legs(0)), leaves_ms, (*found)->snapshot());
      leads_elsewhere = !(*found)->moved().empty();
    }
    // A driver is never told to leave a leg for the very same one, though another slot may hold its middle.
    if (!timed && is_best) {
      timed.emplace().set_duration_ms(best.duration_ms());
      timed->set_distance_m(best.distance_m());
      date(*timed, leaves_ms, best);
    }
    if (!timed) {
      set_problem(leads_elsewhere ? "other_destination" : "closed", current);
      break;
    }
    arrived = {closures::on_map(map(), SegmentId{path.back()}), client::position_of(own.end()).offset};
    own = std::move(*timed);
    current.set_duration_ms(std::min<int64_t>(int64_t{current.duration_ms()} + own.duration_ms(), overlay::kNoPath));
    current.set_distance_m(std::round(100 * (current.distance_m() + own.distance_m())) / 100);
  }
  co_return Solved<void>{};
}

Error Itinerary::as_error_of_tour(Error failure, int leg) {
  for (const int own : {1, 0})
    boost::replace_all(failure.message, fmt::format("points[{}]", own), fmt::format("points[{}]", leg + own));
  for (Error::Detail& detail : failure.details) {
    v1::Unplaced point;
    if (detail.type != point.GetTypeName() || !point.ParseFromString(detail.value)) continue;
    point.set_index(leg + point.index());
    detail.value = point.SerializeAsString();
  }
  return failure;
}

}  // namespace kestrel::query
