#include "query/roads_needed.h"

#include "map/paging/pager.h"

namespace kestrel::query {

bool RoadsNeeded::ask(const map::Map& map, const std::vector<SegmentId>& segments) {
  return map.pager() == nullptr || map.pager()->ask(segments);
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

void RoadsNeeded::add(double lon, double lat) {
  constexpr double kUnitsInDegree = 1e7;
  if (!Coordinate::in_range(lon, lat)) return;
  const Coordinate place{static_cast<int32_t>(lon * kUnitsInDegree), static_cast<int32_t>(lat * kUnitsInDegree)};
  const map::Map& map = map_.of(profile_);
  are_there_ &= fetches_ ? map.pager()->ask(map, place) : map.pager()->has(map, place);
}

void RoadsNeeded::add_matrix(const List<v1::Point>& sources, const List<v1::Point>& targets) {
  const Profile of_call = profile_;
  ByProfile<bool> has_targets{};
  for (const v1::Point& source : sources) {
    profile_ = profile_in(source, of_call);
    add(source);
    if (!std::exchange(has_targets[profile_], true)) add(targets);
  }
}

void RoadsNeeded::add(const v1::Point& point) {
  add(point.lon(), point.lat());
  if (!point.trail().empty()) add(point.trail());
}

void RoadsNeeded::add(const List<v1::Point>& points) {
  for (const v1::Point& point : points) add(point);
}

void RoadsNeeded::add(const List<v1::Fix>& fixes) {
  for (const v1::Fix& fix : fixes) add(fix.lon(), fix.lat());
}

void RoadsNeeded::add(const google::protobuf::RepeatedField<uint32_t>& segments) {
  are_there_ &= ask(map_, std::vector<SegmentId>(segments.begin(), segments.end()));
}

}  // namespace kestrel::query
