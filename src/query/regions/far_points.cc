#include "query/regions/far_points.h"

#include "client/batches.h"
#include "client/methods.h"
#include "map/placing/hints.h"
#include "map/placing/just_past.h"
#include "query/points.h"
#include "query/reply/replier.h"
#include "query/request_traits.h"
#include "snapshot/format.h"

namespace kestrel::query {
namespace {

std::optional<Error> passing_failure(const Result<v1::BatchResponse>& placed) {
  if (!placed) return is_transient(placed.error().code) ? std::optional{placed.error()} : std::nullopt;
  for (const v1::BatchResult& result : placed->results()) {
    if (!result.has_error()) continue;
    if (Error failure = client::error_in(result.error()); is_transient(failure.code)) return failure;
  }
  return std::nullopt;
}

// The points of one call.
class FarPoints {
 public:
  FarPoints(const Staged& staged, Profile profile, const JobTools& tools, Instant deadline)
      : staged_(staged), map_(staged.costs.map().of(profile)), tools_(tools), deadline_(deadline) {}

  void add(v1::Point& point, Role role) {
    if (RoadsNeeded::are_there(map_, point)) return;
    const RegionId region = lacking_region_at(point, map_, staged_);
    if (!region.valid()) return need_roads_.push_back(&point);
    by_region_[region].push_back({&point, role});
  }

  net::Task<Result<>> make_placeable() {
    std::map<RegionId, net::Future<Result<v1::BatchResponse>>> replies;
    for (const auto& [region, points] : by_region_) replies.emplace(region, ask_to_place(region, points));
    for (const auto& [region, reply] : replies) {
      const Result<v1::BatchResponse> placed = co_await reply;
      // Fetching the roads would only add to an overload, and the call cannot do without that region.
      if (const std::optional<Error> failure = passing_failure(placed))
        co_return tl::unexpected{for_lack_of_region(*failure)};
      take_hints(by_region_.at(region), placed);
    }
    need_roads_of_drivers_near_stops();
    const std::function<bool()> ask = [this] { return ask_for_the_rest(); };
    co_return co_await RoadsNeeded::wait(tools_.scope, deadline_, ask);
  }

 private:
  struct Far {
    v1::Point* point;
    Role role;
  };

  // A hint holds under any snapshot of its map.
  net::Future<Result<v1::BatchResponse>> ask_to_place(RegionId region, const std::vector<Far>& points) {
    v1::BatchRequest batch;
    batch.set_min_snapshot(1);
    for (const Far& far : points) {
      v1::MatrixRequest& to_itself = *batch.add_calls()->mutable_matrix();
      v1::Point& alone = *to_itself.add_targets() = *far.point;
      alone.clear_via();
      alone.clear_profile();
      alone.clear_dwell_ms();
      *to_itself.add_sources() = alone;
      to_itself.set_with_positions(true);
      if (map_.profile() != Profile::kCar) to_itself.set_profile(std::string{name_of(map_.profile())});
    }
    net::Future<Result<v1::BatchResponse>> reply;
    net::Request request = net::encode_request(client::kBatch.path, batch);
    tools_.origin.name_in(request.headers);
    tools_.replicas.send(
        client::Destination::holder_of(region).on(staged_.map_key), std::move(request),
        {deadline_, client::is_bulk(batch) ? net::Lane::kBulk : net::Lane::kQuick, false},
        [reply](const Result<net::Response>& placed) { reply.set(net::decode_response<v1::BatchResponse>(placed)); });
    return reply;
  }

  void take_hints(const std::vector<Far>& points, const Result<v1::BatchResponse>& placed) {
    for (int i = 0; i < std::ssize(points); ++i) {
      const bool has_hint = placed && i < placed->results_size() && take_hint(points[i], placed->results(i).matrix());
      if (!has_hint) need_roads_.push_back(points[i].point);
    }
  }

  // Moving a point off a closed road takes the roads round it.
  bool take_hint(const Far& far, const v1::MatrixResponse& placed) {
    const auto& placements = far.role == Role::kStart ? placed.source_positions() : placed.target_positions();
    if (placements.empty() || !placed.moved().empty() || placed.snapshot().map() != map_.id()) return false;
    if (placements[0].hint().empty()) return false;
    const bool adds_start = far.role == Role::kEnd && !placed.source_positions().empty();
    far.point->set_hint(adds_start ? map::vouched_with_start(placements[0].hint(), placed.source_positions(0).hint())
                                   : map::vouched_for(placements[0].hint()));
    const Placer placer{staged_.costs, snapshot::snap_rule_of(staged_.snapshot->manifest)};
    const bool may_have_passed =
        !far.point->via().empty() || placer.pin_of(*far.point, far.role, map_.profile()).leeway.stands;
    if (far.role != Role::kStart) stops_.push_back(client::place_of(placements[0]));
    if (far.role == Role::kStart && may_have_passed) drivers_.emplace_back(client::place_of(placements[0]), far.point);
    if (far.role != Role::kWaypoint) return placer.is_placed_by_hint(*far.point, far.role, map_.profile());
    return placer.is_placed_by_hint(*far.point, Role::kEnd, map_.profile()) &&
           add_passed(placer.snap(*far.point, Role::kEnd, map_.profile()));
  }

  // To pass a place takes only its segments' records, unless they have copies for a restriction or a zone.
  bool add_passed(const map::Snap& snap) {
    const auto has_copy = [this](map::Position at) {
      return map_.segments().contains(at.segment.next()) && map::is_copy(map_, at.segment.next());
    };
    if (std::ranges::any_of(snap.positions(), has_copy)) return false;
    for (const map::Position at : snap.positions()) need_records_.push_back(at.segment);
    return true;
  }

  // Only the roads tell whether a driver is just past a stop.
  void need_roads_of_drivers_near_stops() {
    for (const auto& driver : drivers_) {
      const auto is_near = [&](Coordinate stop) { return map::may_be_just_past(driver.first, stop); };
      if (std::ranges::any_of(stops_, is_near)) need_roads_.push_back(driver.second);
    }
  }

  bool ask_for_the_rest() {
    std::erase_if(need_roads_, [this](const v1::Point* point) { return RoadsNeeded::ask(map_, *point); });
    std::erase_if(need_records_, [this](SegmentId id) { return map_.pager()->ask_for_record(map_, id); });
    return need_roads_.empty() && need_records_.empty();
  }

  const Staged& staged_;
  const map::Map& map_;
  const JobTools& tools_;
  const Instant deadline_;
  std::map<RegionId, std::vector<Far>> by_region_;
  // These are the places that replicas have given to points which trips come to, and to drivers who may be at one.
  std::vector<Coordinate> stops_;
  std::vector<std::pair<Coordinate, const v1::Point*>> drivers_;
  std::vector<const v1::Point*> need_roads_;
  std::vector<SegmentId> need_records_;
};

// It may be another node's, which must not be passed round.
bool only_places(const v1::MatrixRequest& request) {
  return request.with_positions() && request.sources_size() == 1 && request.targets_size() == 1 &&
         request.sources(0).lon() == request.targets(0).lon() && request.sources(0).lat() == request.targets(0).lat();
}

// True also if there is no route to carry over. If the roads are not there, they have been asked for.
bool has_roads_to_carry(const v1::NavigateRequest& request, const Staged& staged) {
  const map::Map& map = staged.costs.map().of(profile_in(request));
  if (staged.maps == nullptr || request.map() == map.id()) return true;
  const Result<map::Map> old = staged.maps->find(request.map());
  return !old || !old->has(map.profile()) || RoadsNeeded::ask_to_carry(old->of(map.profile()), map, request);
}

}  // namespace

RegionId lacking_region_at(const v1::Point& point, const map::Map& map, const Staged& staged) {
  const RegionId region = client::is_sound(point) ? map.region_grid().at(client::place_of(point)) : RegionId{};
  return region.valid() && !staged.holds(region) ? region : RegionId{};
}

bool is_placeable(const v1::NavigateRequest& request, const Staged& staged) {
  return RoadsNeeded::are_there(staged.costs.map(), request) && can_move_points(request, staged) &&
         has_roads_to_carry(request, staged);
}

// No node may have the earlier map any more. The call then goes on in good time, and is answered with `other_map`.
net::Task<Result<>> place_far_points(v1::NavigateRequest& request, const Staged& staged, const JobTools& tools,
                                     Instant deadline) {
  constexpr Duration kLongestWait = 1s;
  const Instant now = tools.scope.now();
  const std::function<bool()> ask = [&] {
    const bool has_points = RoadsNeeded::ask(staged.costs.map(), request);
    return has_roads_to_carry(request, staged) && has_points;
  };
  std::ignore = co_await RoadsNeeded::wait(tools.scope, now + std::min((deadline - now) / 2, kLongestWait), ask);
  co_return co_await RoadsNeeded::wait(tools.scope, deadline, staged.costs.map(), request);
}

// Roads that are avoided may move a point, and a mixed fleet's pickup is placed in several graphs.
net::Task<Result<>> place_far_points(v1::MatrixRequest& request, const Staged& staged, const JobTools& tools,
                                     Instant deadline) {
  if (is_mixed(request) || only_places(request) || !request.avoid().empty())
    co_return co_await RoadsNeeded::wait(tools.scope, deadline, staged.costs.map(), request);
  FarPoints points{staged, CallPoints{request}.profile, tools, deadline};
  for (v1::Point& point : *request.mutable_sources()) {
    points.add(point, Role::kStart);
    for (v1::Point& via : *point.mutable_via()) points.add(via, Role::kWaypoint);
  }
  for (v1::Point& point : *request.mutable_targets()) points.add(point, Role::kEnd);
  co_return co_await points.make_placeable();
}

net::Task<Result<>> place_far_points(v1::PlaceRequest& request, const Staged& staged, const JobTools& tools,
                                     Instant deadline) {
  FarPoints points{staged, profile_in(request), tools, deadline};
  for (v1::Point& point : *request.mutable_points()) points.add(point, Role::kStart);
  co_return co_await points.make_placeable();
}

// Stopping at a waypoint takes the turns there.
net::Task<Result<>> place_far_points(v1::RouteRequest& request, const Staged& staged, const JobTools& tools,
                                     Instant deadline) {
  if (request.points_size() != 2 || !request.avoid().empty())
    co_return co_await RoadsNeeded::wait(tools.scope, deadline, staged.costs.map(), request);
  FarPoints points{staged, CallPoints{request}.profile, tools, deadline};
  points.add(*request.mutable_points(0), Role::kStart);
  points.add(*request.mutable_points(1), Role::kEnd);
  co_return co_await points.make_placeable();
}

}  // namespace kestrel::query
