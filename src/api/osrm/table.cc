#include "api/osrm/table.h"

#include "api/osrm/leg.h"
#include "map/snap.h"
#include "query/points.h"

namespace kestrel::api::osrm {
namespace {

constexpr double kMaxNearest = 100;

void write_waypoints(Writer& json, const map::Map& map, const query::Points& asked,
                     const google::protobuf::RepeatedPtrField<v1::Placement>& placements, bool with_hints) {
  json.array([&] {
    for (int i = 0; i < asked.size(); ++i) {
      json.object([&] { write_waypoint(json, map, asked[i], position_of(placements[i].positions(0)), with_hints); });
    }
  });
}

// The nearest `number` roads, the one of `first` leading.
std::vector<map::Position> nearest_roads(const map::Map& map, const map::Pin& pin, map::Position first, size_t number) {
  std::vector<map::Position> positions{first};
  std::vector<map::NearRoad> roads(number);
  std::span<map::NearRoad> found;
  for (float radius_m = 0; number > 1 && found.size() < number && radius_m < pin.radius_m;) {
    radius_m = std::min(std::max(50.0F, 2 * radius_m), pin.radius_m);
    found = map::roads_near(map, pin.place, radius_m, roads);
  }
  for (const map::NearRoad& road : found) {
    if (positions.size() == number || road.forward == first.segment || road.backward == first.segment) continue;
    positions.push_back(road.forward.valid() ? road.forward_position() : road.backward_position());
  }
  return positions;
}

}  // namespace

Table::Table(Url url) : url_(std::move(url)) {
  sources_ = url_.take_indexes("sources");
  destinations_ = url_.take_indexes("destinations");
  const std::string_view wanted =
      url_.take_choice("annotations", {"duration", "distance", "duration,distance", "distance,duration"});
  with_durations_ = wanted != "distance";
  fallback_speed_ = url_.take_positive("fallback_speed");
  fallback_from_roads_ = url_.take_choice("fallback_coordinate", {"input", "snapped"}) == "snapped";
  scale_factor_ = url_.take_positive("scale_factor").value_or(1);
  url_.refuse_the_rest();
  for (const size_t index : sources_) *request.add_sources() = url_.points()[index];
  for (const size_t index : destinations_) *request.add_targets() = url_.points()[index];
  request.set_with_distances(wanted != "duration");
  request.set_with_positions(!url_.skip_waypoints() || fallback_from_roads_);
}

template <typename F>
void Table::write_rows(Writer& json, F write_cell) const {
  json.array([&] {
    for (int row = 0; row < request.sources_size(); ++row) {
      json.array([&] {
        for (int column = 0; column < request.targets_size(); ++column) {
          write_cell(row, column, row * request.targets_size() + column);
        }
      });
    }
  });
}

std::optional<double> Table::fallback_m(const v1::MatrixResponse& answer, int row, int column) const {
  if (!fallback_speed_) return {};
  const auto between = [](const auto& from, const auto& to) {
    return distance_m(Coordinate::from_degrees(from.lon(), from.lat()), Coordinate::from_degrees(to.lon(), to.lat()));
  };
  return fallback_from_roads_ ? between(answer.source_positions(row), answer.target_positions(column))
                              : between(request.sources(row), request.targets(column));
}

void Table::write(Writer& json, const map::Map& map, const v1::MatrixResponse& answer) const {
  for (const v1::Unplaced& point : answer.unplaced()) {
    throw unplaced((point.side() == "source" ? sources_ : destinations_)[point.index()]);
  }
  if (with_durations_) {
    write_rows(json.key("durations"), [&](int row, int column, int pair) {
      if (answer.durations_ms(pair) >= 0) return json.number(answer.durations_ms(pair) * scale_factor_ / 1000);
      const std::optional<double> metres = fallback_m(answer, row, column);
      metres ? json.number(*metres / *fallback_speed_ * scale_factor_) : json.plain("null");
    });
  }
  if (request.with_distances()) {
    write_rows(json.key("distances"), [&](int row, int column, int pair) {
      const auto metres = answer.durations_ms(pair) >= 0 ? answer.distances_m(pair) : fallback_m(answer, row, column);
      metres ? json.number(*metres) : json.plain("null");
    });
  }
  if (fallback_speed_) {
    json.key("fallback_speed_cells").array([&] {
      for (int pair = 0; pair < answer.durations_ms_size(); ++pair) {
        const int columns = request.targets_size();
        if (answer.durations_ms(pair) < 0) json.plain(fmt::format("[{},{}]", pair / columns, pair % columns));
      }
    });
  }
  if (url_.skip_waypoints()) return;
  write_waypoints(json.key("sources"), map, request.sources(), answer.source_positions(), url_.with_hints());
  write_waypoints(json.key("destinations"), map, request.targets(), answer.target_positions(), url_.with_hints());
}

Nearest::Nearest(Url url) : skip_waypoints_(url.skip_waypoints()), with_hints_(url.with_hints()) {
  const double number = url.take_positive("number").value_or(1);
  url.refuse_the_rest();
  if (url.points().size() != 1) throw Refusal{"InvalidOptions", "Only one input coordinate is supported"};
  if (number > kMaxNearest) throw Refusal{"TooBig", fmt::format("Number of results is higher than {}", kMaxNearest)};
  number_ = static_cast<size_t>(std::ceil(number));
  *request.add_sources() = *request.add_targets() = url.points()[0];
  request.set_with_positions(true);
}

void Nearest::write(Writer& json, const map::Map& map, const v1::MatrixResponse& answer) const {
  if (!answer.unplaced().empty()) throw unplaced(0);
  if (skip_waypoints_) return;
  const map::Position first = position_of(answer.source_positions(0).positions(0));
  const auto write_road = [&](map::Position position) {
    write_waypoint(json, map, request.sources(0), position, with_hints_);
    const std::vector<Piece> pieces = pieces_of(map, position.segment, position.offset, position.offset);
    json.key("nodes").plain(fmt::format("[{},{}]", pieces[0].from_node, pieces[0].to_node));
  };
  json.key("waypoints")
      .array(nearest_roads(map, query::pin_of(request.sources(0)), first, number_),
             [&](map::Position position) { json.object([&] { write_road(position); }); });
}

}  // namespace kestrel::api::osrm
