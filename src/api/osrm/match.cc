#include "api/osrm/match.h"

#include "base/text.h"
#include "map/geometry.h"
#include "match/trip.h"

namespace kestrel::api::osrm {
namespace {

// A radius is a standard deviation here, and an accuracy holds 68% of fixes.
constexpr double kAccuracyPerRadius = 1.5;

void add_leg(const map::Map& map, const map::Path& path, v1::RouteResponse& route) {
  v1::Leg& leg = *route.add_legs();
  leg.mutable_start()->set_offset(path.start_offset);
  leg.mutable_end()->set_offset(path.end_offset);
  leg.set_segment_count(path.segments.size());
  leg.set_distance_m(static_cast<double>(path.length_cm(map)) / 100);
  for (size_t at = 0; at < path.segments.size(); ++at) {
    const SegmentId id = path.segments[at];
    const uint32_t time_ms =
        path.driving_ms(at, map.weight(id, map.segment(id).free_flow)) + path.turn_ms(map, at).value_or(0);
    route.add_segments(id.value);
    route.add_segment_times_ms(time_ms);
    leg.set_duration_ms(leg.duration_ms() + time_ms);
  }
  route.set_duration_ms(route.duration_ms() + leg.duration_ms());
  route.set_distance_m(route.distance_m() + leg.distance_m());
}

// The path through some fixes as a route at free flow, with a leg from each to the next.
v1::RouteResponse route_through(const map::Map& map, const v1::MatchResponse& answer, std::span<const int> fixes) {
  const uint32_t first = answer.fixes(fixes.front()).segment_index();
  match::Trip trip;
  for (uint32_t at = first; at <= answer.fixes(fixes.back()).segment_index(); ++at)
    trip.segments.emplace_back(answer.segments(static_cast<int>(at)));
  for (const int index : fixes) {
    const v1::MatchedFix& fix = answer.fixes(index);
    trip.marks.push_back({.segment_index = fix.segment_index() - first,
                          .position = client::position_of(fix.position()),
                          .turns_round = fix.turns_round()});
  }
  v1::RouteResponse route;
  std::vector<Coordinate> line;
  for (size_t mark = 1; mark < trip.marks.size(); ++mark) {
    const map::Path path = trip.path_to(mark);
    add_leg(map, path, route);
    map::append_path_points(map, path.segments, path.start_offset, path.end_offset, line);
  }
  route.set_polyline(map::encode_polyline(line));
  return route;
}

}  // namespace

Match::Match(Url url)
    : waypoints_(take_waypoints(url)),
      skip_waypoints_(url.skip_waypoints()),
      with_hints_(url.with_hints()),
      format_(url) {
  for (const v1::Point& point : url.points()) {
    v1::Fix& fix = *request.add_fixes();
    fix.set_lon(point.lon());
    fix.set_lat(point.lat());
    if (point.has_heading()) fix.set_heading(point.heading());
    if (point.radius_m() < map::Pin::kMaxRadiusM) fix.set_accuracy(kAccuracyPerRadius * point.radius_m());
  }
  take_timestamps(url);
  // A trace is always tidied, and followed across its gaps.
  url.take_choice("gaps", {"split", "ignore"});
  url.take_flag("tidy");
  request.set_with_positions(true);
  request.set_keep_to_roads(url.take_choice("keep_to_roads", {"true", "false"}) == "true");
  url.refuse_the_rest();
}

void Match::take_timestamps(Url& url) {
  const std::string list = url.take("timestamps").value_or("");
  if (list.empty()) return;
  const std::vector<std::string_view> values = split(list, ';');
  if (std::ssize(values) != request.fixes_size())
    throw Refusal{"InvalidOptions", "Number of timestamps does not match number of coordinates"};
  for (int index = 0; index < request.fixes_size(); ++index) {
    const std::optional<uint32_t> seconds = parse_number<uint32_t>(values[index]);
    if (!seconds) throw Refusal{"InvalidQuery", fmt::format("Timestamp {} is not a whole number of seconds", index)};
    request.mutable_fixes(index)->set_unix_ms(int64_t{*seconds} * 1000);
    if (index > 0 && request.fixes(index).unix_ms() < request.fixes(index - 1).unix_ms())
      throw Refusal{"InvalidValue", "Timestamps need to be monotonically increasing."};
  }
}

std::vector<Match::Matching> Match::matchings_of(const v1::MatchResponse& answer) const {
  std::vector<bool> starts(answer.fixes_size());
  for (const v1::Gap& gap : answer.gaps()) starts[gap.to_index()] = gap.reason() == "no_road";
  std::vector<Matching> matchings(1);
  for (int index = 0; index < answer.fixes_size(); ++index) {
    if (starts[index]) matchings.emplace_back();
    if (answer.fixes(index).has_position()) matchings.back().fixes.push_back(index);
  }
  for (auto& [fixes, waypoints] : matchings) {
    for (size_t at = 0; at < fixes.size(); ++at) {
      const bool is_named = std::ranges::binary_search(waypoints_, static_cast<size_t>(fixes[at]));
      if (at == 0 || at + 1 == fixes.size() || is_named) waypoints.push_back(at);
    }
  }
  return matchings;
}

void Match::write(Writer& json, const map::Map& map, const v1::MatchResponse& answer) const {
  const std::vector<Matching> matchings = matchings_of(answer);
  json.key("matchings").array(matchings, [&](const Matching& matching) {
    json.object([&] {
      json.key("confidence").number(answer.confidence(), 1000);
      format_.write(json, map, route_through(map, answer, matching.fixes), matching.waypoints);
    });
  });
  if (!skip_waypoints_) json.key("tracepoints").array([&] { write_tracepoints(json, map, answer, matchings); });
}

void Match::write_tracepoints(Writer& json, const map::Map& map, const v1::MatchResponse& answer,
                              std::span<const Matching> matchings) const {
  size_t matching = 0;
  size_t waypoint = 0;
  for (int index = 0; index < answer.fixes_size(); ++index) {
    if (!answer.fixes(index).has_position()) {
      json.plain("null");
      continue;
    }
    if (index > matchings[matching].fixes.back()) {
      ++matching;
      waypoint = 0;
    }
    const Matching& own = matchings[matching];
    v1::Point asked;
    asked.set_lon(request.fixes(index).lon());
    asked.set_lat(request.fixes(index).lat());
    json.object([&] {
      write_waypoint(json, map, asked, client::position_of(answer.fixes(index).position()), with_hints_);
      json.key("matchings_index").plain(matching);
      json.key("waypoint_index");
      own.fixes[own.waypoints[waypoint]] == index ? json.plain(waypoint++) : json.plain("null");
      json.key("alternatives_count").plain(0);
    });
  }
}

}  // namespace kestrel::api::osrm
