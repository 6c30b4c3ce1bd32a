#include "query/route/route_writer.h"

#include "closures/arrival_copies.h"
#include "directions/steps.h"
#include "map/geometry.h"
#include "map/path.h"
#include "query/regions/region_work.h"

namespace kestrel::query {
namespace {

void add_segments(const overlay::Route& route, v1::Leg& leg, v1::RouteResponse& response) {
  to_wire(route.source, *leg.mutable_start());
  to_wire(route.target, *leg.mutable_end());
  leg.set_segment_count(route.segments.size());
  *response.add_positions() = leg.start();
  *response.add_positions() = leg.end();
  for (const SegmentId segment : route.segments) response.add_segments(segment.value);
}

// Has the last leg name arrival copies, from one of its segments on.
void name_copies(const map::Map& map, size_t first_copy, v1::RouteResponse& response) {
  v1::Leg& leg = *response.mutable_legs()->rbegin();
  if (first_copy >= leg.segment_count()) return;
  const std::span numbers{response.mutable_segments()->mutable_data(), static_cast<size_t>(response.segments_size())};
  for (uint32_t& number : numbers.last(leg.segment_count() - first_copy)) {
    number = closures::arrival_copy_of(map, SegmentId{number}).value;
  }
  leg.mutable_end()->set_segment(numbers.back());
  *response.mutable_positions()->rbegin() = leg.end();
}

}  // namespace

v1::Leg& RouteWriter::add_leg(const overlay::Route& route, size_t first_copy, std::span<const map::Weight> weights) {
  const map::Path path{route.segments, route.source.offset, route.target.offset};
  directions::append_toll_pieces(map_, path, length_cm_, tolls_);
  map::append_path_points(map_, path.segments, path.start_offset, path.end_offset, line_);
  length_cm_ += route.length_cm;
  response_.set_duration_ms(response_.duration_ms() + route.time_ms);
  v1::Leg& leg = *response_.add_legs();
  leg.set_duration_ms(route.time_ms);
  leg.set_distance_m(static_cast<double>(route.length_cm) / 100);
  if (has_level_3_) leg.set_arrival_ms(response_.duration_ms());
  if (needs_segments(request_)) add_segments(route, leg, response_);
  name_copies(map_, first_copy, response_);
  for (size_t at = 0; at < weights.size(); ++at)
    response_.add_segment_times_ms(path.driving_ms(at, weights[at]) + *path.turn_ms(map_, at));
  return leg;
}

void RouteWriter::finish() {
  response_.set_distance_m(static_cast<double>(length_cm_) / 100);
  response_.set_polyline(map::encode_polyline(line_));
  directions::add_tolls(map_, tolls_, needs_segments(request_), *response_.mutable_tolls());
  if (has_level_3_) directions::drop_repeated_booths(*response_.mutable_tolls());
  response_.set_tolls_unknown(!directions::knows_tolls(map_));
  if (!request_.with_steps()) return;
  directions::add_steps(map_, response_);
  if (!request_.with_segment_times()) response_.clear_segment_times_ms();
}

}  // namespace kestrel::query
