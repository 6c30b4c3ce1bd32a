// The parts of the map that a call will read. On a node that may lack them (map/paging/pager.h), the call waits for
// them while its loop goes on with others, and fails if they do not come.
#pragma once

#include "kestrel/v1/kestrel.pb.h"
#include "map/paging/pager.h"
#include "net/scope.h"
#include "query/points.h"

namespace kestrel::query {

class RoadsNeeded {
 public:
  // Whether the roads at the points and segments of a request or reply are there. If not, they have been asked for.
  static bool ask(const map::Map& map, const auto& message, bool fetches = true) {
    if (map.pager() == nullptr || map.pager()->has_all()) return true;
    RoadsNeeded roads{map};
    roads.fetches_ = fetches;
    roads.add_all(message);
    return roads.are_there_;
  }
  // Likewise for the roads that the barriers may move its points to. It places the far ones to find out.
  static bool ask_to_move(const overlay::Costs& costs, const map::SnapRule& rule, const auto& request) {
    if (!may_move_far(costs)) return true;
    RoadsNeeded roads{costs.map()};
    roads.moving_.emplace(costs.barriers, Placer{costs, rule});
    roads.add_all(request);
    return roads.are_there_;
  }
  // The same for points that have been snapped.
  static bool ask_to_move(const overlay::Costs& costs, const Snapped& points);
  static bool are_there(const map::Map& map, const auto& message) { return ask(map, message, false); }
  static bool ask(const map::Map& map, const std::vector<SegmentId>& segments);
  // For carrying the request's route over from the map that it is of.
  static bool ask_to_carry(const map::Map& old, const map::Map& map, const v1::NavigateRequest& request);
  // Asks only for the segments' lengths and points.
  static bool ask_for_lines(const map::Map& map, std::span<const SegmentId> segments);

  // Calls `ask` until it returns true. Fails with `unavailable` at the deadline.
  static net::Task<Result<>> wait(const net::Scope& scope, Instant deadline, const std::function<bool()>& ask);
  // Borrows its arguments, which must outlive the task.
  template <typename Message>
  static net::Task<Result<>> wait(const net::Scope& scope, Instant deadline, const map::Map& map,
                                  const Message& message) {
    const std::function<bool()> are_there = [&] { return ask(map, message); };
    co_return co_await wait(scope, deadline, are_there);
  }

 private:
  template <typename T>
  using List = google::protobuf::RepeatedPtrField<T>;

  explicit RoadsNeeded(const map::Map& map) : map_(map) {}

  static bool may_move_far(const overlay::Costs& costs) {
    return costs.map().pager() != nullptr && !costs.map().pager()->has_all() && costs.barriers.any();
  }

  void add_all(const auto& message) {
    if constexpr (std::is_same_v<decltype(message), const v1::Point&>) {
      add(message);
    } else if constexpr (requires { message.profile(); }) {
      profile_ = profile_in(message);
    }
    if constexpr (requires { message.sources(); }) add_matrix(message.sources(), message.targets());
    if constexpr (std::is_same_v<decltype(message), const v1::PlaceRequest&>) {
      for (const v1::Point& point : message.points()) add(point, Role::kStart);
    } else if constexpr (requires { message.points(); }) {
      add(message.points(), Role::kStart);
    }
    if constexpr (requires { message.stops(); }) add(message.stops());
    if constexpr (requires { message.point(); }) add(message.point());
    if constexpr (requires { message.position(); }) add(message.position(), Role::kStart);
    if constexpr (requires { message.destination(); }) add(message.destination());
    if (moving_) return;
    if constexpr (requires { message.fixes(); }) add(message.fixes());
    if constexpr (requires { message.map(); }) {
      if (message.map() == map_.id()) add(message.segments());
    } else if constexpr (requires { message.segments(); }) {
      add(message.segments());
    }
  }
  void add_matrix(const List<v1::Point>& sources, const List<v1::Point>& targets);
  void add(const v1::Point& point, Role role = Role::kEnd);
  void add(const List<v1::Point>& points, Role of_first = Role::kEnd);
  void add_if_moved(const v1::Point& point, Role role);
  void add(const List<v1::Fix>& fixes);
  void add(const List<v1::MatchedFix>& /*on_its_segments*/) {}
  void add(const google::protobuf::RepeatedField<uint32_t>& segments);
  void add(double lon, double lat, map::Pager::Reach reach = map::Pager::Reach::kUsualRadius);

  const map::Map& map_;
  Profile profile_ = map_.profile();
  std::optional<std::pair<const map::MapBarriers&, Placer>> moving_;
  bool fetches_ = true;
  bool are_there_ = true;
};

}  // namespace kestrel::query
