#include "tools/speeds/tables.h"

#include <fmt/chrono.h>
#include <fmt/compile.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/hash.h"
#include "map/added_points.h"
#include "snapshot/archive/export.h"
#include "snapshot/format.h"

namespace kestrel::speeds {
namespace {

template <typename T>
std::vector<T> in_driving_order(const map::Segment& segment, std::span<const T> along_road) {
  if (segment.has(map::Segment::kReversed)) return {along_road.rbegin(), along_road.rend()};
  return {along_road.begin(), along_road.end()};
}

std::vector<int64_t> osm_ids_of(const map::Map& map, SegmentId id) {
  const map::Segment& segment = map.segment(id);
  std::vector<int64_t> parts = in_driving_order(segment, map.point_nodes(segment.road));
  // A toll booth's road can have the same ids in both directions, and on both sides of the booth. The nodes beyond it
  // tell those apart, and their sign tells it from the road that reaches those nodes.
  if (has_added_point(map, id, map::SegmentEnd::kTail))
    parts.front() = -node_at_or_beyond(map, id, map::SegmentEnd::kTail);
  if (has_added_point(map, id, map::SegmentEnd::kHead))
    parts.back() = -node_at_or_beyond(map, id, map::SegmentEnd::kHead);
  parts.insert(parts.end(), {map.road(segment.road).osm_way, static_cast<int64_t>(map.profile_of(id))});
  return parts;
}

// The same in every map that has this stretch of this way. It fits a signed integer.
uint64_t road_key(const map::Map& map, SegmentId id) {
  std::vector<int64_t> parts = osm_ids_of(map, id);
  // A way that doubles back has a stretch more than once.
  const auto order_of = [&](SegmentId one) { return std::pair{map.segment(one).has(map::Segment::kReversed), one}; };
  int64_t earlier = 0;
  for (const SegmentId other : map.leaving(map.segment(id).tail)) {
    if (map.segment(other).head == map.segment(id).head && map.original_of(other) == other &&
        order_of(other) < order_of(id) && osm_ids_of(map, other) == parts) {
      ++earlier;
    }
  }
  if (earlier > 0) parts.push_back(earlier);
  return hash64({reinterpret_cast<const char*>(parts.data()), std::span{parts}.size_bytes()}) >> 1;
}

// A copy of a segment, as for a turn restriction, is no further road.
void write_originals(const map::Map& map, const std::filesystem::path& file, std::string_view header,
                     const snapshot::AppendRows& append_row) {
  std::filesystem::create_directories(file.parent_path());
  const DraftFile draft{file};
  snapshot::write_table(draft, header, map.segments(), [&](SegmentId id, fmt::appender out) {
    if (map.original_of(id) == id) append_row(id, out);
  });
  draft.put_in_place(DraftFile::kUnsynced);
}

}  // namespace

void write_roads(const map::Map& map, const std::filesystem::path& folder) {
  const std::filesystem::path file = folder / "roads" / fmt::format("{}.csv", map.id());
  if (std::filesystem::exists(file)) return;
  constexpr std::string_view kHeader =
      "map,road,profile,osm_way,from_osm_node,to_osm_node,name,length_m,free_flow_kmh,wkt";
  write_originals(map, file, kHeader, [&](SegmentId id, fmt::appender out) {
    const map::Segment& segment = map.segment(id);
    const std::vector<int64_t> nodes = in_driving_order(segment, map.point_nodes(segment.road));
    fmt::format_to(out, "{},{},{},{},{},{},\"{}\",{:.2f},{:.1f},\"LINESTRING", map.id(), road_key(map, id),
                   name_of(map.profile_of(id)), map.road(segment.road).osm_way, nodes.front(), nodes.back(),
                   boost::replace_all_copy(std::string{map.name(segment.road)}, "\"", "\"\""),
                   segment.length_cm / 100.0, segment.free_flow.kmh());
    for (char before = '('; const Coordinate point : in_driving_order(segment, map.points(segment.road)))
      fmt::format_to(out, "{}{:.7f} {:.7f}", std::exchange(before, ','), point.lon(), point.lat());
    fmt::format_to(out, ")\"\n");
  });
}

void write_speeds(SnapshotId id, int64_t made_unix_ms, const snapshot::Conditions& conditions,
                  const std::optional<Grounds>& grounds, const std::filesystem::path& folder) {
  const map::Map& map = conditions.map;
  const std::string when = fmt::format("{:%FT%T}Z,{},{}", fmt::gmtime(made_unix_ms / 1000), id, map.id());
  constexpr std::string_view kHeader = "time,snapshot,map,road,speed_kmh,wait_s,samples,source";
  write_originals(map, folder / "speeds" / fmt::format("{}.csv", id), kHeader, [&](SegmentId road, fmt::appender out) {
    fmt::format_to(out, FMT_COMPILE("{},{},{:.1f},{},"), when, road_key(map, road), conditions.speeds[road].kmh(),
                   conditions.weight(road).wait_ms() / 1000);
    if (const auto samples = grounds ? grounds->samples(road) : std::nullopt) fmt::format_to(out, "{:.2f}", *samples);
    fmt::format_to(out, ",{}\n", grounds ? name_of(grounds->source(road)) : "");
  });
}

}  // namespace kestrel::speeds
