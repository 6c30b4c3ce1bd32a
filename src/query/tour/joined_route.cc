#include "query/tour/joined_route.h"

#include <boost/algorithm/string/replace.hpp>

#include "client/error_details.h"
#include "client/points.h"
#include "closures/arrival_copies.h"
#include "map/geometry.h"
#include "query/navigate/token.h"

namespace kestrel::query {
namespace {

// Lengths are whole centimetres.
double sum_of_metres(double one, double other) { return std::round(100 * (one + other)) / 100; }

// A stop on a toll road does not make two tolls of it.
void append_tolls(v1::RouteResponse& leg, v1::RouteResponse& whole) {
  constexpr double kSamePlaceM = 0.015;
  for (v1::Toll& toll : *leg.mutable_tolls()) {
    toll.set_start_m(sum_of_metres(whole.distance_m(), toll.start_m()));
    v1::Toll* const last = whole.tolls().empty() ? nullptr : &*whole.mutable_tolls()->rbegin();
    if (last == nullptr || toll.start_m() - last->start_m() - last->distance_m() > kSamePlaceM) {
      *whole.add_tolls() = std::move(toll);
      continue;
    }
    last->set_distance_m(sum_of_metres(last->distance_m(), toll.distance_m()));
    last->set_polyline(joined_polyline(std::array{last->polyline(), toll.polyline()}));
    for (const int64_t way : toll.ways()) {
      if (last->ways().empty() || *last->ways().rbegin() != way) last->add_ways(way);
    }
  }
}

// A leg's start has been listed as the end of the leg before.
template <typename Listed>
void append_listed(google::protobuf::RepeatedPtrField<Listed>& own, int first_point, bool with_start,
                   google::protobuf::RepeatedPtrField<Listed>& all) {
  for (Listed& point : own) {
    if (point.index() == 0 && !with_start) continue;
    point.set_index(first_point + point.index());
    *all.Add() = std::move(point);
  }
}

}  // namespace

std::string joined_polyline(std::span<const std::string> polylines) {
  std::vector<Coordinate> line;
  for (const std::string& part : polylines)
    std::ranges::copy(map::decode_polyline(part).value(), std::back_inserter(line));
  line.erase(std::unique(line.begin(), line.end()), line.end());
  if (line.size() == 1) line.push_back(line.front());
  return map::encode_polyline(line);
}

void append_leg(v1::RouteResponse leg, v1::RouteResponse& whole) {
  const int first_point = whole.legs_size();
  append_tolls(leg, whole);
  whole.set_duration_ms(whole.duration_ms() + leg.duration_ms());
  whole.set_distance_m(sum_of_metres(whole.distance_m(), leg.distance_m()));
  whole.mutable_segments()->MergeFrom(leg.segments());
  whole.mutable_positions()->MergeFrom(leg.positions());
  whole.mutable_segment_times_ms()->MergeFrom(leg.segment_times_ms());
  whole.mutable_shut_ways()->MergeFrom(leg.shut_ways());
  *whole.add_legs() = std::move(*leg.mutable_legs(0));
  if (!leg.hints().empty()) whole.add_hints(leg.hints(1));
  append_listed(*leg.mutable_moved(), first_point, true, *whole.mutable_moved());
  append_listed(*leg.mutable_off_road(), first_point, false, *whole.mutable_off_road());
  append_listed(*leg.mutable_ignored_hints(), first_point, false, *whole.mutable_ignored_hints());
}

void extend_progress(const map::Map& map, const v1::RouteRequest& request, v1::RouteResponse& whole) {
  const std::vector<SegmentId> segments = closures::all_on_map(map, whole.segments());
  const size_t of_first = whole.legs(0).segment_count(), later = segments.size() - of_first;
  std::optional<Remembered> first = read_token(map, whole.progress(), std::span{segments}.first(of_first));
  if (!first) return whole.clear_progress();
  std::vector<map::Path> legs;
  for (size_t at = 0; const v1::Leg& leg : whole.legs()) {
    legs.push_back({std::span{segments}.subspan(at, leg.segment_count()), client::position_of(leg.start()).offset,
                    client::position_of(leg.end()).offset});
    at += leg.segment_count();
  }
  pb::Token& token = first->token;
  token.clear_legs();
  set_legs(legs, token);
  token.set_stops(legs.size() - 1);
  token.mutable_places(0)->set_segments(segments.size());
  if (token.has_after_way_out()) token.set_after_way_out(token.after_way_out() + later);
  set_asked_stops(request, token);
  whole.set_progress(text_of(map, token));
}

void drop_unasked(const v1::RouteRequest& request, v1::RouteResponse& whole) {
  if (request.with_positions() || request.with_segment_times()) return;
  whole.clear_hints();
  if (request.with_steps()) return;
  whole.clear_segments();
  whole.clear_positions();
  whole.clear_shut_ways();
  whole.clear_progress();
  for (v1::Leg& leg : *whole.mutable_legs()) {
    leg.clear_start();
    leg.clear_end();
    leg.clear_segment_count();
  }
  for (v1::Toll& toll : *whole.mutable_tolls()) {
    toll.clear_polyline();
    toll.clear_ways();
  }
}

Error as_error_of_tour(Error failure, int leg) {
  for (const int own : {1, 0})
    boost::replace_all(failure.message, fmt::format("points[{}]", own), fmt::format("points[{}]", leg + own));
  for (Error::Detail& detail : failure.details) {
    v1::Unplaced point;
    if (detail.type != point.GetTypeName() || !point.ParseFromString(detail.value)) continue;
    point.set_index(leg + point.index());
    detail.value = point.SerializeAsString();
  }
  return failure;
}

}  // namespace kestrel::query
