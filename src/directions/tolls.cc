#include "directions/tolls.h"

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

}  // namespace kestrel::directions
