#include "api/osrm/nearest.h"

#include "directions/leg.h"
#include "map/barriers.h"

namespace kestrel::api::osrm {
namespace {

constexpr double kMaxNearest = 100;
constexpr size_t kMaxCoordinates = 100;

// The nearest `number` roads, the one of `first` leading.
std::vector<map::Position> nearest_roads(const map::Map& map, const map::Pin& pin, map::Position first, size_t number,
                                         Avoid avoid) {
  std::vector<map::Position> positions{first};
  std::vector<map::NearRoad> roads(number);
  std::span<map::NearRoad> found;
  for (float radius_m = 0; number > 1 && found.size() < number && radius_m < pin.radius_m;) {
    radius_m = std::min(std::max(50.0F, 2 * radius_m), pin.radius_m);
    found = map::roads_near(map, pin.place, radius_m, roads);
  }
  for (const map::NearRoad& road : found) {
    if (positions.size() == number || road.forward == first.segment || road.backward == first.segment) continue;
    const map::Position position = road.forward.valid() ? road.forward_position() : road.backward_position();
    if (!map::is_avoided(map.segment(position.segment), avoid)) positions.push_back(position);
  }
  return positions;
}

}  // namespace

Nearest::Nearest(Url url) : skip_waypoints_(url.skip_waypoints()), with_hints_(url.with_hints()) {
  const double number = url.take_positive("number").value_or(1);
  url.refuse_the_rest();
  *request.mutable_avoid() = url.avoid();
  if (url.points().size() > kMaxCoordinates)
    throw Refusal{"TooBig", fmt::format("Number of coordinates is higher than {}", kMaxCoordinates)};
  if (number > kMaxNearest) throw Refusal{"TooBig", fmt::format("Number of results is higher than {}", kMaxNearest)};
  number_ = static_cast<size_t>(std::ceil(number));
  for (const v1::Point& point : url.points()) *request.add_sources() = *request.add_targets() = point;
  request.set_with_positions(true);
}

void Nearest::write(Writer& json, const map::Map& map, const v1::MatrixResponse& answer) const {
  const int count = request.sources_size();
  if (count == 1 && !answer.unplaced().empty()) throw unplaced(0);
  if (skip_waypoints_) return;
  if (count == 1) return write_roads(json.key("waypoints"), map, answer, 0);
  json.key("waypoints").array([&] {
    for (int point = 0; point < count; ++point) {
      const auto is_this = [point](const v1::Unplaced& one) { return std::cmp_equal(one.index(), point); };
      if (std::ranges::none_of(answer.unplaced(), is_this)) {
        write_roads(json, map, answer, point);
        continue;
      }
      json.object([&] {
        const Refusal refusal = unplaced(point);
        json.key("code").text(refusal.code);
        json.key("message").text(refusal.what());
      });
    }
  });
}

void Nearest::write_roads(Writer& json, const map::Map& map, const v1::MatrixResponse& answer, int point) const {
  const Avoid avoid = metric_of(request)->avoid;
  // Only a target is moved off an avoided road.
  const v1::Placement& placed = avoid.any() ? answer.target_positions(point) : answer.source_positions(point);
  const map::Position first = client::position_of(placed.positions(0));
  const auto write_road = [&](map::Position position) {
    const std::string_view hint = answer.source_positions(point).hint();
    write_waypoint(json, map, request.sources(point), position, with_hints_, position == first ? hint : "");
    const std::vector<directions::Piece> pieces =
        directions::pieces_of(map, position.segment, position.offset, position.offset);
    json.key("nodes").plain(fmt::format("[{},{}]", pieces[0].from_node, pieces[0].to_node));
  };
  json.array(nearest_roads(map, client::pin_of(request.sources(point)), first, number_, avoid),
             [&](map::Position position) { json.object([&] { write_road(position); }); });
}

}  // namespace kestrel::api::osrm
