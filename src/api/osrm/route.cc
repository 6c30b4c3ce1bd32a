#include "api/osrm/route.h"

#include <algorithm>

#include "base/text.h"
#include "closures/arrival_copies.h"

namespace kestrel::api::osrm {
namespace {

// Where a route passes one of its points. At a junction, that is on the road driven, and not on one that it only
// touches.
map::Position driven_position(const v1::RouteResponse& route, int point) {
  const v1::Leg& leg = route.legs(std::max(point - 1, 0));
  const map::Position position = client::position_of(point == 0 ? leg.start() : leg.end());
  if (leg.segment_count() == 1 || position.offset != (point == 0 ? map::Position::kEnd : 0)) return position;
  if (point == 0) return {SegmentId{route.segments(1)}, 0};
  int passed = 0;
  for (int i = 0; i < point; ++i) passed += static_cast<int>(route.legs(i).segment_count());
  return {SegmentId{route.segments(passed - 2)}, map::Position::kEnd};
}

uint32_t take_alternatives(Url& url) {
  const std::string wanted = url.take("alternatives").value_or("false");
  if (wanted == "true" || wanted == "false") return wanted == "true" ? 1 : 0;
  if (const std::optional<uint32_t> count = parse_number<uint32_t>(wanted)) return *count;
  throw Refusal{"InvalidQuery", "alternatives must be true, false or a number"};
}

}  // namespace

Route::Route(Url url)
    : waypoints_(take_waypoints(url)),
      skip_waypoints_(url.skip_waypoints()),
      with_hints_(url.with_hints()),
      format_(url) {
  // OSRM too gives none for a route with waypoints.
  if (const uint32_t count = take_alternatives(url); url.points().size() == 2) request.set_alternatives(count);
  request.set_continue_straight(url.take_choice("continue_straight", {"default", "false", "true"}) == "true");
  url.refuse_the_rest();
  *request.mutable_avoid() = url.avoid();
  request.mutable_points()->Add(url.points().begin(), url.points().end());
  request.set_with_positions(true);
  request.set_with_segment_times(format_.needs_segment_times());
}

void Route::write(Writer& json, const map::Map& map, const v1::RouteResponse& answer) const {
  json.key("routes").array([&] {
    json.object([&] { format_.write(json, map, answer, waypoints_); });
    for (const v1::RouteResponse& other : answer.alternatives())
      json.object([&] { format_.write(json, map, other, waypoints_); });
  });
  write_off_road(json, answer.off_road(), [](const v1::OffRoad& point) { return point.index(); });
  write_moved(json, answer.moved(), [](const v1::Moved& point) { return point.index(); });
  if (skip_waypoints_) return;
  json.key("waypoints").array(waypoints_, [&](size_t index) {
    const int point = static_cast<int>(index);
    const map::Position position = closures::on_map(map, driven_position(answer, point));
    const std::string_view hint = answer.hints().empty() ? std::string_view{} : answer.hints(point);
    json.object([&] { write_waypoint(json, map, request.points(point), position, with_hints_, hint); });
  });
}

}  // namespace kestrel::api::osrm
