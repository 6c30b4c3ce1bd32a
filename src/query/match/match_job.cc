#include "query/match/match_job.h"

#include "client/fixes.h"
#include "directions/tolls.h"
#include "map/geometry.h"

namespace kestrel::query {
namespace {

using Way = match::Mark::Way;

// The reasons are in the order of Way.
constexpr std::array kGapReasons{"", "no_fixes", "off_road", "no_road", "same_place", "disputed"};

double metres(uint64_t cm) { return static_cast<double>(cm) / 100; }

std::string polyline_of(const map::Map& map, const match::Trip& trip) {
  std::vector<Coordinate> line;
  for (size_t first = 1, last = 1; first < trip.marks.size(); first = ++last) {
    if (trip.marks[first].way == Way::kNoRoad) continue;
    while (last + 1 < trip.marks.size() && !trip.marks[last].turns_round && trip.marks[last + 1].way != Way::kNoRoad)
      ++last;
    const map::Path from = trip.path_to(first), to = trip.path_to(last);
    map::append_path_points(map, {from.segments.data(), &to.segments.back() + 1}, from.start_offset, to.end_offset,
                            line);
  }
  return map::encode_polyline(line);
}

void list_tolls(const map::Map& map, const match::Trip& trip, v1::MatchResponse& response) {
  std::vector<map::TollPiece> pieces;
  for (size_t at = 1; at < trip.marks.size(); ++at) {
    if (trip.marks[at].way != Way::kNoRoad)
      directions::append_toll_pieces(map, trip.path_to(at), trip.marks[at - 1].driven_cm, pieces);
  }
  directions::add_tolls(map, pieces, true, *response.mutable_tolls());
  directions::drop_repeated_booths(*response.mutable_tolls());
  response.set_tolls_unknown(!directions::knows_tolls(map));
}

void list_gaps(const match::Trip& trip, uint32_t fixes, v1::MatchResponse& response) {
  const auto add = [&](uint32_t from, uint32_t to, uint64_t cm, const char* reason) {
    v1::Gap& gap = *response.add_gaps();
    gap.set_from_index(from);
    gap.set_to_index(to);
    gap.set_distance_m(metres(cm));
    gap.set_reason(reason);
  };
  if (trip.lacks_start) add(0, trip.marks.front().fix, 0, "left_out");
  for (size_t at = 1; at < trip.marks.size(); ++at) {
    const match::Mark& from = trip.marks[at - 1];
    const Way way = trip.marks[at].way;
    while (trip.marks[at].spans_marks() && at + 1 < trip.marks.size() && trip.marks[at + 1].way == way) ++at;
    const match::Mark& to = trip.marks[at];
    if (to.way != Way::kFollowed)
      add(from.fix, to.fix, to.driven_cm - from.driven_cm, kGapReasons[static_cast<size_t>(to.way)]);
  }
  if (trip.lacks_end) add(trip.marks.back().fix, fixes - 1, 0, "left_out");
}

void list_positions(const map::Map& map, const match::Trip& trip, int fixes, v1::MatchResponse& response) {
  for (const SegmentId id : trip.segments) response.add_segments(id.value);
  while (response.fixes_size() < fixes) response.add_fixes();
  for (const match::Mark& mark : trip.marks) {
    v1::MatchedFix& fix = *response.mutable_fixes(static_cast<int>(mark.fix));
    const Coordinate place = map::pose_at(map, mark.position).place;
    to_wire(mark.position, *fix.mutable_position());
    fix.set_lon(place.lon());
    fix.set_lat(place.lat());
    fix.set_segment_index(mark.segment_index);
    fix.set_distance_m(metres(mark.driven_cm));
    fix.set_turns_round(mark.turns_round);
  }
}

}  // namespace

MatchJob::MatchJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule)
    : map_(costs.map().of(profile_in(request))), request_(request) {
  std::vector<match::Fix> fixes;
  fixes.reserve(request.fixes_size());
  for (const v1::Fix& fix : request.fixes()) fixes.push_back(client::fix_of(fix));
  trip_ = match::match_trip(map_, fixes, request.keep_to_roads(), rule);
}

Result<v1::MatchResponse> MatchJob::reply() const {
  if (!trip_) return error_of(trip_);
  if (trip_->marks.empty()) return error(Code::kNotFound, "fixes: no two are within 100 m of roads that join them");
  Response response;
  response.set_distance_m(metres(trip_->length_cm()));
  response.set_polyline(polyline_of(map_, *trip_));
  response.set_confidence(std::round(trip_->confidence * 1000.0) / 1000);
  list_gaps(*trip_, request_.fixes_size(), response);
  list_tolls(map_, *trip_, response);
  if (request_.with_positions()) list_positions(map_, *trip_, request_.fixes_size(), response);
  return response;
}

}  // namespace kestrel::query
