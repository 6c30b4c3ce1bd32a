#include "api/osrm/table.h"

#include <cmath>

#include "query/points.h"

namespace kestrel::api::osrm {
namespace {

void write_waypoints(Writer& json, const map::Map& map, const query::Points& asked,
                     const google::protobuf::RepeatedPtrField<v1::Placement>& placements, bool with_hints) {
  json.array([&] {
    for (int i = 0; i < asked.size(); ++i) {
      json.object([&] {
        write_waypoint(json, map, asked[i], client::position_of(placements[i].positions(0)), with_hints,
                       placements[i].hint());
      });
    }
  });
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
  // JSON has no infinity. No trip takes this many milliseconds or metres.
  constexpr double kBeyondAnyTrip = 1e10;
  if (!std::isfinite(kBeyondAnyTrip / std::min(1.0, fallback_speed_.value_or(1)) * scale_factor_)) {
    throw Refusal{"InvalidOptions", "scale_factor is too large, or fallback_speed too small"};
  }
  url_.refuse_the_rest();
  *request.mutable_avoid() = url_.avoid();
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
    return distance_m(client::place_of(from), client::place_of(to));
  };
  return fallback_from_roads_ ? between(answer.source_positions(row), answer.target_positions(column))
                              : between(request.sources(row), request.targets(column));
}

void Table::write(Writer& json, const map::Map& map, const v1::MatrixResponse& answer) const {
  const auto coordinate_of = [&](const auto& point) {
    return (point.side() == "source" ? sources_ : destinations_)[point.index()];
  };
  if (!answer.unplaced().empty()) throw unplaced(coordinate_of(answer.unplaced(0)));
  write_off_road(json, answer.off_road(), coordinate_of);
  write_moved(json, answer.moved(), coordinate_of);
  if (with_durations_) {
    write_rows(json.key("durations"), [&](int row, int column, int pair) {
      if (answer.durations_ms(pair) >= 0) return json.number(answer.durations_ms(pair) * scale_factor_ / 1000);
      const std::optional<double> metres = fallback_m(answer, row, column);
      if (!metres) return json.plain("null");
      json.number(*metres / *fallback_speed_ * scale_factor_);
    });
  }
  if (request.with_distances()) {
    write_rows(json.key("distances"), [&](int row, int column, int pair) {
      const auto metres = answer.durations_ms(pair) >= 0 ? answer.distances_m(pair) : fallback_m(answer, row, column);
      if (!metres) return json.plain("null");
      json.number(*metres);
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

}  // namespace kestrel::api::osrm
