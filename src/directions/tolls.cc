#include "directions/tolls.h"

#include "map/geometry.h"

namespace kestrel::directions {

void set_lengths(const map::TollRun& run, v1::Toll& toll) {
  toll.set_start_m(static_cast<double>(run.start_cm) / 100);
  toll.set_distance_m(static_cast<double>(run.length_cm) / 100);
}

void add_tolls(const map::Map& map, std::span<const map::TollPiece> pieces, bool in_detail,
               google::protobuf::RepeatedPtrField<v1::Toll>& tolls) {
  for (auto piece = pieces.begin(); piece != pieces.end();) {
    v1::Toll& toll = *tolls.Add();
    const uint64_t start_cm = piece->start_cm;
    uint64_t end_cm = start_cm;
    std::vector<Coordinate> line;
    for (; piece != pieces.end() && piece->start_cm == end_cm; ++piece) {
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
