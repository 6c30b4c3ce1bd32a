#include "query/tour/sixth_rule.h"

#include "client/points.h"
#include "closures/arrival_copies.h"
#include "map/geometry.h"
#include "query/navigate/token.h"
#include "query/reply/joint_age.h"

namespace kestrel::query::sixth_rule {
namespace {

// The line through several, each of which starts where the last has ended.
std::string joined_polyline(std::span<const std::string> polylines) {
  std::vector<Coordinate> line;
  for (const std::string& part : polylines)
    std::ranges::copy(map::decode_polyline(part).value(), std::back_inserter(line));
  line.erase(std::unique(line.begin(), line.end()), line.end());
  if (line.size() == 1) line.push_back(line.front());
  return map::encode_polyline(line);
}

// Lengths are whole centimetres.
double sum_of_metres(double one, double other) { return std::round(100 * (one + other)) / 100; }

// A stop on a toll road does not make two tolls of it.
void append_tolls(v1::RouteResponse& leg, v1::RouteResponse& whole) {
  constexpr double kSamePlaceM = 0.015;
  for (v1::Toll& toll : *leg.mutable_tolls()) {
    toll.set_start_m(sum_of_metres(whole.distance_m(), toll.start_m()));
    v1::Toll* const last = whole.tolls().empty() ? nullptr : &*whole.mutable_tolls()->rbegin();
    if (last == nullptr || toll.start_m() - last->start_m() - last->distance_m() > kSamePlaceM) {
      *whole.add_tolls() = std::move(toll);
      continue;
    }
    last->set_distance_m(sum_of_metres(last->distance_m(), toll.distance_m()));
    last->set_polyline(joined_polyline(std::array{last->polyline(), toll.polyline()}));
    for (const int64_t way : toll.ways()) {
      if (last->ways().empty() || *last->ways().rbegin() != way) last->add_ways(way);
    }
  }
}

// A leg's start has been listed as the end of the leg before.
template <typename Listed>
void append_listed(google::protobuf::RepeatedPtrField<Listed>& own, int first_point, bool with_start,
                   google::protobuf::RepeatedPtrField<Listed>& all) {
  for (Listed& point : own) {
    if (point.index() == 0 && !with_start) continue;
    point.set_index(first_point + point.index());
    *all.Add() = std::move(point);
  }
}

void append_leg(v1::RouteResponse leg, v1::RouteResponse& whole) {
  const int first_point = whole.legs_size();
  append_tolls(leg, whole);
  whole.set_duration_ms(whole.duration_ms() + leg.duration_ms());
  whole.set_distance_m(sum_of_metres(whole.distance_m(), leg.distance_m()));
  whole.mutable_segments()->MergeFrom(leg.segments());
  whole.mutable_positions()->MergeFrom(leg.positions());
  whole.mutable_segment_times_ms()->MergeFrom(leg.segment_times_ms());
  whole.mutable_shut_ways()->MergeFrom(leg.shut_ways());
  *whole.add_legs() = std::move(*leg.mutable_legs(0));
  if (!leg.hints().empty()) whole.add_hints(leg.hints(1));
  append_listed(*leg.mutable_moved(), first_point, true, *whole.mutable_moved());
  append_listed(*leg.mutable_off_road(), first_point, false, *whole.mutable_off_road());
  append_listed(*leg.mutable_ignored_hints(), first_point, false, *whole.mutable_ignored_hints());
}

// Makes the `progress`, which is the first leg's, one of all legs.
void extend_progress(const map::Map& map, const v1::RouteRequest& request, v1::RouteResponse& whole) {
  const std::vector<SegmentId> segments = closures::all_on_map(map, whole.segments());
  const size_t of_first = whole.legs(0).segment_count(), later = segments.size() - of_first;
  std::optional<Remembered> first = read_token(map, whole.progress(), std::span{segments}.first(of_first));
  if (!first) return whole.clear_progress();
  std::vector<map::Path> legs;
  for (size_t at = 0; const v1::Leg& leg : whole.legs()) {
    legs.push_back({std::span{segments}.subspan(at, leg.segment_count()), client::position_of(leg.start()).offset,
                    client::position_of(leg.end()).offset});
    at += leg.segment_count();
  }
  pb::Token& token = first->token;
  token.clear_legs();
  set_legs(legs, token);
  token.set_stops(legs.size() - 1);
  token.mutable_places(0)->set_segments(segments.size());
  if (token.has_after_way_out()) token.set_after_way_out(token.after_way_out() + later);
  set_asked_stops(request, token);
  whole.set_progress(text_of(map, token));
}

// Every leg is found with its positions, as the next starts at its end. This drops what the caller has not asked for.
void drop_unasked(const v1::RouteRequest& request, v1::RouteResponse& whole) {
  if (request.with_positions() || request.with_segment_times()) return;
  whole.clear_hints();
  if (request.with_steps()) return;
  whole.clear_segments();
  whole.clear_positions();
  whole.clear_shut_ways();
  whole.clear_progress();
  for (v1::Leg& leg : *whole.mutable_legs()) {
    leg.clear_start();
    leg.clear_end();
    leg.clear_segment_count();
  }
  for (v1::Toll& toll : *whole.mutable_tolls()) {
    toll.clear_polyline();
    toll.clear_ways();
  }
}

FastestLeg fastest_leg(const Itinerary& itinerary, int leg, int64_t leaves_ms) {
  FastestLeg call{itinerary.leg_call(leg, leaves_ms)};
  call.route.set_with_segment_times(itinerary.request().with_segment_times());
  call.route.set_with_steps(itinerary.request().with_steps());
  return call;
}

// The way of arriving was chosen without regard to this leg, so it must not be what makes the tour impossible. Nor
// must moving the next stop out of streets that the vehicle is itself shut in, as they may open during that stop.
net::Task<Solved<v1::RouteResponse>> find(const Itinerary& itinerary, FastestLeg call) {
  for (;;) {
    Solved<v1::RouteResponse> found = co_await itinerary.answer(call);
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
net::Task<Solved<void>> complete(const Itinerary& itinerary, v1::RouteResponse& whole, v1::Snapshot& cited) {
  const v1::RouteRequest& request = itinerary.request();
  whole.set_depart_unix_ms(itinerary.start_ms());
  Itinerary::date(*whole.mutable_legs(0), request.points(0).dwell_ms(), cited);
  std::vector<std::string> polylines{whole.polyline()};
  for (int leg = 1; leg + 1 < request.points_size(); ++leg) {
    const int64_t leaves_ms = int64_t{whole.legs(leg - 1).arrival_ms()} + request.points(leg).dwell_ms();
    FastestLeg call = fastest_leg(itinerary, leg, leaves_ms);
    call.arrived = client::position_of(whole.legs(leg - 1).end());
    Solved<v1::RouteResponse> found = co_await find(itinerary, std::move(call));
    if (!found) co_return failure_of<void>(found);
    if (!*found) co_return Solved<void>{tl::in_place, tl::unexpected{Itinerary::as_error_of_tour(found->error(), leg)}};
    v1::RouteResponse& own = **found;
    if (leaves_ms + own.duration_ms() >= overlay::kNoPath)
      co_return Solved<void>{tl::in_place, error(Code::kInvalidArgument, "the route takes over 24 days; split it")};
    Itinerary::date(*own.mutable_legs(0), leaves_ms, own.snapshot());
    add_age(own.snapshot(), cited);
    cited.set_with_trails(cited.with_trails() || own.snapshot().with_trails());
    polylines.push_back(own.polyline());
    append_leg(std::move(own), whole);
  }
  whole.set_polyline(joined_polyline(polylines));
  extend_progress(itinerary.map(), request, whole);
  co_return Solved<void>{};
}

}  // namespace

net::Task<Solved<v1::RouteResponse>> route(const Itinerary& itinerary) {
  Solved<v1::RouteResponse> solved =
      co_await find(itinerary, fastest_leg(itinerary, 0, itinerary.request().points(0).dwell_ms()));
  if (!has_answer(solved)) co_return solved;
  v1::RouteResponse& whole = **solved;
  const Solved<void> completed = co_await complete(itinerary, whole, *whole.mutable_snapshot());
  if (!has_answer(completed)) co_return failure_of<v1::RouteResponse>(completed);
  drop_unasked(itinerary.request(), whole);
  co_return solved;
}

net::Task<Solved<void>> complete_best(const Itinerary& itinerary, v1::NavigateResponse& reply) {
  return complete(itinerary, *reply.mutable_best(), *reply.mutable_snapshot());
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

}  // namespace kestrel::query::sixth_rule
