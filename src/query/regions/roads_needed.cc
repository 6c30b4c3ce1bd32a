#include "query/regions/roads_needed.h"

#include "client/fixes.h"
#include "closures/arrival_copies.h"
#include "map/open_turns.h"
#include "map/paging/pager.h"

namespace kestrel::query {
namespace {

bool is_blocked(const map::Map& map, const map::MapBarriers& barriers, const map::Snap& snap) {
  return std::ranges::any_of(snap.positions(), [&](map::Position at) {
    return barriers.is_cut_off(map, at.segment) || map::is_stuck(map, barriers, at.segment);
  });
}

}  // namespace

bool RoadsNeeded::ask_to_move(const overlay::Costs& costs, const Snapped& points) {
  if (!may_move_far(costs)) return true;
  const map::Map& map = costs.map().of(points.profile);
  bool are_there = true;
  for (size_t point = 0; point < points.snaps.size(); ++point) {
    if (is_blocked(map, costs.barriers, points.snaps[point]))
      are_there &= map.pager()->ask(map, points.pins[point].place, map::Pager::Reach::kMove);
  }
  return are_there;
}

bool RoadsNeeded::ask(const map::Map& map, const std::vector<SegmentId>& segments) {
  return map.pager() == nullptr || map.pager()->ask(segments);
}

bool RoadsNeeded::ask_to_carry(const map::Map& old, const map::Map& map, const v1::NavigateRequest& request) {
  const std::vector<SegmentId> route = closures::all_on_map(old, request.segments());
  if (!ask(old, request) || !ask(old, route)) return false;
  if (map.pager() == nullptr || map.pager()->has_all()) return true;
  bool has_all = true;
  for (const SegmentId id : route) {
    if (!old.segments().contains(id)) continue;
    for (const Coordinate point : old.points(old.segment(id).road)) has_all &= map.pager()->ask(map, point);
  }
  return has_all;
}

bool RoadsNeeded::ask_for_lines(const map::Map& map, std::span<const SegmentId> segments) {
  return map.pager() == nullptr || map.pager()->ask_for_lines(map, segments);
}

net::Task<Result<>> RoadsNeeded::wait(const net::Scope& scope, Instant deadline, const std::function<bool()>& ask) {
  constexpr Duration kLongestPause = 8ms;
  for (Duration pause = 1ms; !ask(); pause = std::min(pause * 5 / 4, kLongestPause)) {
    if (scope.now() + 2 * pause >= deadline) {
      co_return error(Code::kUnavailable, "this node has not yet got the part of the map that the call needs");
    }
    co_await scope.sleep(pause);
  }
  co_return Result<>{};
}

void RoadsNeeded::add(double lon, double lat, map::Pager::Reach reach) {
  constexpr double kUnitsInDegree = 1e7;
  if (!Coordinate::in_range(lon, lat)) return;
  const Coordinate place{static_cast<int32_t>(lon * kUnitsInDegree), static_cast<int32_t>(lat * kUnitsInDegree)};
  const map::Map& map = map_.of(profile_);
  are_there_ &= fetches_ ? map.pager()->ask(map, place, reach) : map.pager()->has(map, place, reach);
}

void RoadsNeeded::add_matrix(const List<v1::Point>& sources, const List<v1::Point>& targets) {
  const Profile of_call = profile_;
  ByProfile<bool> has_targets{};
  for (const v1::Point& source : sources) {
    profile_ = profile_in(source, of_call);
    add(source, Role::kStart);
    add(source.via(), Role::kEnd);
    if (!std::exchange(has_targets[profile_], true)) add(targets);
  }
}

void RoadsNeeded::add(const v1::Point& point, Role role) {
  using enum map::Pager::Reach;
  if ((!are_there_ && !fetches_) || !client::is_sound(point)) return;
  if (moving_) return add_if_moved(point, role);
  add(point.lon(), point.lat(), point.radius_m() > map::Pin::kDefaultRadiusM ? kAnyRadius : kUsualRadius);
  for (const v1::Fix& fix : client::last_fixes_of(point)) {
    if (Coordinate::in_range(fix.lon(), fix.lat()) &&
        match::is_in_trail(client::place_of(fix), client::place_of(point)))
      add(fix.lon(), fix.lat());
  }
  if (point.previous_hint().empty()) return;
  for (const std::optional<Coordinate> before : {match::TrailMemory::place_in(point.previous_hint()),
                                                 match::TrailMemory::place_set_aside_in(point.previous_hint())}) {
    if (before && match::is_in_trail(*before, client::place_of(point))) add(before->lon(), before->lat());
  }
}

void RoadsNeeded::add_if_moved(const v1::Point& point, Role role) {
  const map::Map& map = map_.of(profile_);
  if (map.pager()->has(map, client::place_of(point), map::Pager::Reach::kMove)) return;
  if (is_blocked(map, moving_->first, moving_->second.snap(point, role, profile_)))
    add(point.lon(), point.lat(), map::Pager::Reach::kMove);
}

void RoadsNeeded::add(const List<v1::Point>& points, Role of_first) {
  for (const v1::Point& point : points) add(point, std::exchange(of_first, Role::kEnd));
}

void RoadsNeeded::add(const List<v1::Fix>& fixes) {
  for (const v1::Fix& fix : fixes) add(fix.lon(), fix.lat());
}

void RoadsNeeded::add(const google::protobuf::RepeatedField<uint32_t>& segments) {
  are_there_ &= ask(map_, std::vector<SegmentId>(segments.begin(), segments.end()));
}

}  // namespace kestrel::query
