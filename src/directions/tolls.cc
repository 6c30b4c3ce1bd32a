#include "directions/tolls.h"

#include <ranges>

#include "map/booth.h"
#include "map/geometry.h"

namespace kestrel::directions {

void set_lengths(const map::TollRun& run, v1::Toll& toll) {
  toll.set_start_m(static_cast<double>(run.start_cm) / 100);
  toll.set_distance_m(static_cast<double>(run.length_cm) / 100);
}

void append_toll_pieces(const map::Map& map, const map::Path& path, uint64_t start_cm,
                        std::vector<map::TollPiece>& pieces) {
  if (!map::has_toll(map, path.segments)) return;
  for (size_t at = 0; at < path.segments.size(); ++at) {
    const SegmentId id = path.segments[at];
    const uint32_t length_cm = path.length_cm(map, at);
    const auto ends_here = [&](const map::TollPiece& last) {
      return map.original_of(last.segment) == map.original_of(id) && last.to == path.from(at) &&
             last.start_cm + last.path().length_cm(map) == start_cm;
    };
    if (!pieces.empty() && ends_here(pieces.back())) {
      pieces.back().to = path.to(at);
    } else if (length_cm > 0 && map.segment(id).has_toll) {
      pieces.push_back({id, path.from(at), path.to(at), start_cm});
    }
    start_cm += length_cm;
  }
}

void add_tolls(const map::Map& map, std::span<const map::TollPiece> pieces, bool in_detail,
               google::protobuf::RepeatedPtrField<v1::Toll>& tolls) {
  const auto is_paid = [&](const map::TollPiece& one) { return map::has_toll(map, one.segment, one.from, one.to); };
  for (auto piece = std::ranges::find_if(pieces, is_paid); piece != pieces.end();
       piece = std::find_if(piece, pieces.end(), is_paid)) {
    v1::Toll& toll = *tolls.Add();
    const uint64_t start_cm = piece->start_cm;
    uint64_t end_cm = start_cm;
    std::vector<Coordinate> line;
    for (; piece != pieces.end() && piece->start_cm == end_cm && is_paid(*piece); ++piece) {
      end_cm += piece->path().length_cm(map);
      if (!in_detail) continue;
      map::append_path_points(map, piece->path().segments, piece->from, piece->to, line);
      const int64_t way = map.road(map.segment(piece->segment).road).osm_way;
      if (toll.ways().empty() || *toll.ways().rbegin() != way) toll.add_ways(way);
    }
    set_lengths({start_cm, end_cm - start_cm}, toll);
    if (in_detail) toll.set_polyline(map::encode_polyline(line));
  }
}

void drop_repeated_booths(google::protobuf::RepeatedPtrField<v1::Toll>& tolls) {
  constexpr double kFromTollRoadM = 500;
  // This is short, as a car that turns round just past a booth pays there again.
  constexpr double kBehindBoothM = 60;
  const auto is_booth = [&](int at) { return tolls[at].distance_m() <= map::kLongestBoothM; };
  const auto gap_m = [&](int from, int to) {
    return tolls[to].start_m() - tolls[from].start_m() - tolls[from].distance_m();
  };
  const auto repeats = [&](int booth) {
    if (booth > 0 && gap_m(booth - 1, booth) <= kBehindBoothM) return true;
    for (int before = booth - 1; before >= 0 && gap_m(before, booth) <= kFromTollRoadM; --before) {
      if (!is_booth(before)) return true;
    }
    for (int after = booth + 1; after < tolls.size() && gap_m(booth, after) <= kFromTollRoadM; ++after) {
      if (!is_booth(after)) return true;
    }
    return false;
  };
  std::vector<int> repeated;
  for (int at = 0; at < tolls.size(); ++at) {
    if (is_booth(at) && repeats(at)) repeated.push_back(at);
  }
  for (const int at : std::views::reverse(repeated)) tolls.DeleteSubrange(at, 1);
}

}  // namespace kestrel::directions
