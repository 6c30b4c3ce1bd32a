#include "query/route/route_job.h"

#include <algorithm>

#include "base/square.h"
#include "client/fixes.h"
#include "directions/tolls.h"
#include "map/geometry.h"
#include "map/open_turns.h"
#include "map/path.h"
#include "query/navigate/token.h"
#include "query/route/alternatives.h"
#include "query/staging/shelf.h"
#include "snapshot/format.h"

namespace kestrel::query {
namespace {

// Returns false if that needs a region which is not held.
bool route_here(const overlay::Costs& costs, overlay::Search& search, const Side& source, const Side& target,
                std::optional<overlay::Route>& fastest) {
  if (!source.is_held(costs) || !target.is_held(costs)) return false;
  fastest.reset();
  for (const Part& from : source.parts()) {
    for (const Part& to : target.parts()) {
      auto route = search.route(costs, source.end(from), target.end(to));
      if (is_faster(route, fastest)) fastest = std::move(route);
    }
  }
  return !fastest || fastest->gaps.empty();
}

Error off_map_error(int index, const v1::Point& point) {
  v1::Unplaced unplaced;
  unplaced.set_side("point");
  unplaced.set_index(index);
  unplaced.set_reason(off_map_reason(point));
  return {.code = Code::kNotFound,
          .message = fmt::format("points[{}]: {}", index, unplaced.reason()),
          .details = {{unplaced.GetTypeName(), unplaced.SerializeAsString()}}};
}

}  // namespace

RouteJob::RouteJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule,
                   const EditStart& edit_start)
    : RouteJob(costs, request, Placer{costs, rule}.snap_all(request), edit_start) {}

RouteJob::RouteJob(const overlay::Costs& costs, const Request& request, Snapped&& snapped, const EditStart& edit_start)
    : costs_(costs), map_(costs.map().of(snapped.profile)), request_(request), hints_(std::move(snapped.hints)) {
  Snaps& snaps = snapped.snaps;
  has_level_3_ = snapped.pins[0].rule->version >= 6;
  has_level_4_ = snapped.pins[0].rule->version >= 7;
  follows_stop_ = edit_start.after.has_value();
  ends_at_waypoint_ = edit_start.goes_on;
  if (edit_start.snapped) edit_start.snapped(snaps.front());
  if (follows_stop_) {
    const map::Snap asked = snaps.front();
    stops_.push_back(stop_on_leaving(costs, snapped, *edit_start.after));
    // Whether the stop has changed rests on the barriers at both places, to which no search may come.
    for (const map::Snap& place : {asked, snaps.front()}) {
      for (const map::Position at : place.positions()) regions_.push_back(map_.region_of(at.segment));
    }
  }
  for (int point = follows_stop_ ? 1 : 0; point < request.points_size(); ++point) {
    const bool ends = point + 1 == request.points_size() && !ends_at_waypoint_;
    const Role role = point == 0 ? Role::kStart : ends ? Role::kEnd : Role::kWaypoint;
    if (role == Role::kWaypoint) {
      add_waypoint(costs, snapped, point, request.continue_straight(), moved_, stops_);
      continue;
    }
    const auto is_cut_off = [&](map::Position at) { return costs.barriers.is_cut_off(map_, at.segment); };
    if (role == Role::kEnd && std::ranges::all_of(snaps[point].positions(), is_cut_off)) cut_off_end_ = snaps[point];
    const bool goes_on = role == Role::kEnd && request.points(point).dwell_ms() != 0;
    snapped.clear_barriers(costs, point, goes_on ? Role::kWaypoint : role, "point", point, moved_);
    if (point == 0 && edit_start.cleared) edit_start.cleared(snaps.front());
    stops_.push_back({point, snaps[point], snaps[point]});
  }
  if (std::ranges::all_of(span_of(snaps), &map::Snap::placed)) add_legs();
}

RouteJob::RouteJob(const Staged& staged, const Request& request)
    : RouteJob(staged, request,
               Placer{staged.costs, snapshot::snap_rule_of(staged.snapshot->manifest)}.snap_all(request)) {}

RouteJob::RouteJob(const Staged& staged, const Request& request, Snapped&& snapped)
    : RouteJob(staged.costs, request, std::move(snapped)) {
  tell_shut_ways_of(staged);
}

void RouteJob::tell_shut_ways_of(const Staged& staged) {
  rules_clock_ = staged.rules_clock();
  const ShutPlaces* const shut = staged.shut_places();
  may_pass_shut_way_ =
      shut != nullptr && (!shut->passages().empty() || shut->may_leave(stops_.front().snap.positions()) ||
                          shut->may_reach(stops_.back().snap.positions()));
}

void RouteJob::add_legs() {
  for (size_t from = 0; from < stops_.size(); ++from) {
    const std::span<const Stop> next =
        std::ranges::equal_range(span_of(stops_), stops_[from].point + 1, {}, &Stop::point);
    for (const Stop& to : next) add_legs_to(to, from, next);
  }
}

void RouteJob::add_legs_to(const Stop& to, size_t from, std::span<const Stop> next) {
  constexpr overlay::Direction kLeaving = overlay::Direction::kFromSource;
  const auto add = [&](Side&& source, bool is_later_pass) {
    legs_.push_back({.from = from,
                     .to = static_cast<size_t>(&to - stops_.data()),
                     .source = std::move(source),
                     .target = side_of(to, overlay::Direction::kToTarget),
                     .is_later_pass = is_later_pass});
  };
  const Stop& own = stops_[from];
  if (from == 0 && next.size() > 1 && has_level_4_ && !follows_stop_) {
    const map::Snap start = start_for(map_, own.departure, next, to);
    if (start.placed()) add({map_, {&start, 1}, kLeaving}, false);
    if (start.count < own.departure.count) add(side_of(own, kLeaving), true);
    return;
  }
  add(side_of(own, kLeaving), false);
}

Side RouteJob::side_of(const Stop& stop, overlay::Direction direction) const {
  Side side{direction};
  stop.add_to(map_, side);
  return side;
}

bool RouteJob::needs_only_a_line() const {
  return legs_.size() == 1 && !needs_segments() && request_.alternatives() == 0 && !cut_off_end_ &&
         !may_pass_shut_way_ && !GatedTrips::to(costs_, legs_.front().target, false);
}

bool RouteJob::find_here(const overlay::Costs& costs, overlay::Search& search, Leg& leg) {
  if (!route_here(costs, search, leg.source, leg.target, leg.route)) return false;
  const std::unique_ptr<GatedTrips> gated = GatedTrips::to(costs, leg.target, false);
  if (!gated) return true;
  if (!gated->solve_here(costs, search, leg.source)) return false;
  if (const std::optional<Side> gate = gated->gate_that_beats(leg.route)) {
    if (!route_here(costs, search, leg.source, *gate, leg.route)) return false;
    leg.to_gate_ms = leg.route.value().time_ms;
    leg.first_copy = gated->extend(*leg.route);
  }
  return true;
}

net::Task<Result<>> RouteJob::find(const overlay::Costs& costs, AcrossRegions& regions, Leg& leg) {
  Result<std::optional<overlay::Route>> route = co_await regions.leg(leg.source, leg.target);
  if (!route) co_return error_of(route);
  if (const std::unique_ptr<GatedTrips> gated = GatedTrips::to(costs, leg.target, false)) {
    const Result<> solved = co_await gated->solve(regions, leg.source);
    if (!solved) co_return solved;
    if (const std::optional<Side> gate = gated->gate_that_beats(*route)) {
      route = co_await regions.leg(leg.source, *gate);
      if (!route) co_return error_of(route);
      leg.to_gate_ms = route->value().time_ms;
      leg.first_copy = gated->extend(**route);
    }
  }
  leg.route = std::move(*route);
  co_return Result<>{};
}

std::pair<overlay::Route, Side> RouteJob::open_part() const {
  const Leg& leg = legs_.front();
  overlay::Route open = *leg.route;
  if (leg.first_copy >= open.segments.size()) return {open, leg.target};
  open.segments.resize(leg.first_copy);
  open.target = {open.segments.back(), map::Position::kEnd};
  open.time_ms = leg.to_gate_ms;
  open.length_cm = map::Path{open.segments, open.source.offset, open.target.offset}.length_cm(map_);
  return {open, Side{map_, {&open.target.segment, 1}}};
}

void RouteJob::keep_alternatives(const overlay::Route& open, std::vector<overlay::Route> routes) {
  const overlay::Route& whole = *legs_.front().route;
  alternatives_.clear();
  for (overlay::Route& route : routes) {
    Leg& leg = alternatives_.emplace_back(legs_.front());
    leg.first_copy = route.segments.size();
    route.segments.insert(route.segments.end(), whole.segments.begin() + std::ssize(open.segments),
                          whole.segments.end());
    route.time_ms += whole.time_ms - open.time_ms;
    route.length_cm += whole.length_cm - open.length_cm;
    if (route.segments.size() > leg.first_copy) route.target = whole.target;
    leg.route = std::move(route);
  }
}

bool RouteJob::solve_here(const overlay::Costs& costs, overlay::Search& search) {
  if (needs_only_a_line() && legs_.front().source.parts().size() == 1 && legs_.front().target.parts().size() == 1) {
    const Leg& leg = legs_.front();
    line_ = search.line(costs, leg.source.end(leg.source.parts().front()), leg.target.end(leg.target.parts().front()));
    if (line_) return true;
  }
  for (Leg& leg : legs_) {
    if (!find_here(costs, search, leg)) return false;
    if (leg.route && needs_times()) leg.weights = *held_weights(costs, leg.route->segments);
  }
  if (!wants_alternatives()) return true;
  const auto [open, target] = open_part();
  Alternatives others{map_,
                      legs_.front().source,
                      target,
                      open,
                      legs_.front().route->length_cm - open.length_cm,
                      request_.alternatives()};
  if (!others.solve_here(costs, search)) return false;
  std::ranges::copy(others.regions(), std::back_inserter(regions_));
  keep_alternatives(open, others.take());
  for (Leg& leg : alternatives_) {
    if (needs_times()) leg.weights = *held_weights(costs, leg.route->segments);
  }
  return true;
}

net::Task<Result<>> RouteJob::solve(AcrossRegions& regions) {
  if (needs_only_a_line()) {
    Result<std::optional<overlay::RouteLine>> line = co_await regions.line(legs_.front().source, legs_.front().target);
    if (!line) co_return error_of(line);
    line_ = std::move(*line);
    co_return Result<>{};
  }
  for (Leg& leg : legs_) {
    const Result<> found = co_await find(costs_, regions, leg);
    if (!found) co_return found;
    if (!leg.route || !needs_times()) continue;
    Result<std::vector<map::Weight>> weights = co_await regions.weights(leg.route->segments);
    if (!weights) co_return error_of(weights);
    leg.weights = std::move(*weights);
  }
  if (!wants_alternatives()) co_return Result<>{};
  const std::pair<overlay::Route, Side> open = open_part();
  Alternatives others{map_,
                      legs_.front().source,
                      open.second,
                      open.first,
                      legs_.front().route->length_cm - open.first.length_cm,
                      request_.alternatives()};
  const Result<> solved = co_await others.solve(regions);
  if (!solved) co_return solved;
  keep_alternatives(open.first, others.take());
  for (Leg& leg : alternatives_) {
    if (!needs_times()) break;
    Result<std::vector<map::Weight>> weights = co_await regions.weights(leg.route->segments);
    if (!weights) co_return error_of(weights);
    leg.weights = std::move(*weights);
  }
  co_return Result<>{};
}

Result<std::vector<const RouteJob::Leg*>> RouteJob::fastest_legs() const {
  ShortList<std::optional<Arrival>, 2> arrivals(stops_.size());
  ShortList<const Leg*, 2> last_legs(stops_.size());
  arrivals.front() = Arrival{};
  int reached = 0;
  for (const Leg& leg : legs_) {
    if (!leg.route || !arrivals[leg.from]) continue;
    const Arrival arrival = arrivals[leg.from]->then(leg.route->time_ms, stops_[leg.to].is_shut_in, leg.is_later_pass);
    if (arrival.beats(arrivals[leg.to])) {
      arrivals[leg.to] = arrival;
      last_legs[leg.to] = &leg;
    }
    reached = stops_[leg.to].point;
  }
  if (reached + 1 < request_.points_size()) {
    return error(Code::kNotFound, "no open road leads from points[{}] to points[{}]", reached, reached + 1);
  }
  if (ends_at_waypoint_) {
    const auto time_ms = [](const Leg& leg) { return leg.route ? leg.route->time_ms : UINT32_MAX; };
    return std::vector{&*std::ranges::min_element(span_of(legs_), {}, time_ms)};
  }
  Result<std::vector<const Leg*>> legs;
  for (const Leg* leg = last_legs.back(); leg != nullptr; leg = last_legs[leg->from]) legs->push_back(leg);
  std::reverse(legs->begin(), legs->end());
  return legs;
}

v1::RouteResponse RouteJob::reply_from_line() {
  Response response;
  for (const Stop& stop : stops_) list_if_off_road(stop.snap, "point", stop.point, *response.mutable_off_road());
  v1::Leg& leg = *response.add_legs();
  leg.set_duration_ms(line_->time_ms);
  leg.set_distance_m(static_cast<double>(line_->length_cm) / 100);
  response.mutable_moved()->Swap(&moved_);
  response.set_duration_ms(line_->time_ms);
  if (has_level_3_) leg.set_arrival_ms(line_->time_ms);
  response.set_distance_m(leg.distance_m());
  response.set_polyline(std::move(line_->polyline));
  for (const map::TollRun& run : line_->tolls) directions::set_lengths(run, *response.add_tolls());
  if (has_level_3_) directions::drop_repeated_booths(*response.mutable_tolls());
  response.set_tolls_unknown(!directions::knows_tolls(map_));
  passed_ = std::move(line_->passed);
  regions_.assign(line_->regions.begin(), line_->regions.end());
  return response;
}

std::vector<int64_t> RouteJob::shut_ways_on(const Leg& leg) const {
  if (!has_level_3_ || !rules_clock_ || !(has_level_4_ || needs_segments())) return {};
  return map::shut_ways_on(map_, leg.route->segments, rules_clock_);
}

RouteStart RouteJob::start_of(const Leg& first) const {
  return {.fix = client::fix_of(request_.points(0)),
          .way_out = segments_of_way_out(map_, costs_.barriers, first.route->segments),
          .continue_straight = request_.continue_straight(),
          .avoid = has_level_4_ ? costs_.barriers.avoided() : Avoid{}};
}

void RouteJob::describe(std::span<const Leg* const> legs, Response& response) {
  RouteWriter writer{map_, request_, has_level_3_, response};
  for (const Leg* leg : legs) {
    writer.add_leg(*leg->route, leg->first_copy, leg->weights);
    for (const int64_t way : shut_ways_on(*leg)) response.add_shut_ways(way);
    regions_.insert(regions_.end(), leg->route->regions.begin(), leg->route->regions.end());
  }
  writer.finish();
  std::ranges::unique_copy(writer.line(), std::back_inserter(passed_), {}, &Square::at);
  // A node of 0.10.0 refuses a request that has one, so no caller gets one while there may be such a node.
  if (has_level_3_ && needs_segments())
    response.set_progress(text_of(map_, token_at_start(map_, response, start_of(*legs.front()))));
}

void RouteJob::list_points(std::span<const Leg* const> legs, Response& response) const {
  if (!follows_stop_) list_if_off_road(stops_.front().snap, "point", 0, *response.mutable_off_road());
  const auto ends_cut_off = [&](const Leg& leg) {
    return cut_off_end_ && leg.to + 1 == stops_.size() &&
           costs_.barriers.is_cut_off(map_, map_.original_of(leg.route->target.segment));
  };
  const auto ends_where_asked = [&](const Leg& leg) { return stops_[leg.to].is_shut_in || ends_cut_off(leg); };
  for (const Leg* leg : legs) {
    list_if_off_road(ends_cut_off(*leg) ? *cut_off_end_ : stops_[leg->to].snap, "point", stops_[leg->to].point,
                     *response.mutable_off_road());
  }
  for (const v1::Moved& point : moved_) {
    if (point.index() == 0 || !ends_where_asked(*legs[point.index() - 1])) *response.add_moved() = point;
  }
}

Result<v1::RouteResponse> RouteJob::reply() {
  if (line_) return reply_from_line();
  for (const Stop& stop : stops_) {
    if (!stop.snap.placed()) return tl::unexpected{off_map_error(stop.point, request_.points(stop.point))};
  }
  const Result<std::vector<const Leg*>> legs = fastest_legs();
  if (!legs) return error_of(legs);
  uint64_t time_ms = 0;
  for (const Leg* leg : *legs) time_ms += leg->route->time_ms;
  if (time_ms >= overlay::kNoPath) return too_long_a_route();
  Result<Response> response;
  list_points(*legs, *response);
  describe(*legs, *response);
  for (const Leg& other : alternatives_) describe(std::array{&other}, *response->add_alternatives());
  // During an upgrade there are none, and an old node that passes the reply on would not know the field.
  if (!hints_.empty() && !hints_.front().empty()) response->mutable_hints()->Add(hints_.begin(), hints_.end());
  return response;
}

std::vector<Way> RouteJob::ways() {
  std::vector<Way> ways;
  for (const Leg& leg : legs_) {
    Way& way = ways.emplace_back(Way{stops_[leg.to], leg.route, leg.first_copy, leg.weights});
    if (!leg.route) continue;
    way.ends_on_closed_road = map::is_closed(map_, costs_.barriers, map_.original_of(leg.route->target.segment));
    way.is_later_pass = leg.is_later_pass;
    way.shut_ways = shut_ways_on(leg);
    way.start = start_of(leg);
    list_points(std::array{&leg}, way.listed);
    for (const map::Position at : way.stop.departure.positions()) regions_.push_back(map_.region_of(at.segment));
    if (legs_.size() == 1) continue;
    // Any of them may be chosen, so the answer rests on all.
    std::vector<Coordinate> line;
    map::append_path_points(map_, leg.route->segments, leg.route->source.offset, leg.route->target.offset, line);
    std::ranges::unique_copy(line, std::back_inserter(passed_), {}, &Square::at);
    regions_.insert(regions_.end(), leg.route->regions.begin(), leg.route->regions.end());
  }
  return ways;
}

}  // namespace kestrel::query
