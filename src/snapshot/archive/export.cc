#include "snapshot/archive/export.h"

#include <fmt/compile.h>
#include <tbb/parallel_pipeline.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "closures/arrival_copies.h"

namespace kestrel::snapshot {
namespace {

constexpr size_t kSegmentsPerChunk = 1 << 15;
constexpr size_t kChunksInFlight = 32;

// Up to the last arrival copy, so that a segment's number is its row's. Numbers that are not in use have no turns.
IdRange<SegmentId> all_segments(const Conditions& conditions) {
  IdRange<SegmentId> all = conditions.map.segments();
  for (const RegionId region : conditions.map.regions()) {
    const auto& barriers = conditions.barriers.of(region);
    if (!barriers || barriers->approaches.empty()) continue;
    all.last = closures::arrival_copy_of(conditions.map, barriers->approaches.back().to).next();
  }
  return all;
}

}  // namespace

uint64_t write_table(const DraftFile& draft, std::string_view header, IdRange<SegmentId> segments,
                     const AppendRows& append_rows) {
  std::ofstream out{draft.path(), std::ios::binary};
  if (!out) draft.fail_to_write();
  out << header << '\n';

  uint64_t rows = 0;
  size_t next = 0;
  const auto next_chunk = [&](tbb::flow_control& flow) {
    if (next >= segments.size()) flow.stop();
    return std::exchange(next, next + kSegmentsPerChunk);
  };
  const auto format = [&](size_t first) {
    const IdRange<SegmentId> chunk{segments[first], std::min(segments[first + kSegmentsPerChunk], segments.last)};
    fmt::memory_buffer text;
    for (const SegmentId segment : chunk) append_rows(segment, fmt::appender{text});
    return fmt::to_string(text);
  };
  const auto write = [&](const std::string& text) {
    rows += std::ranges::count(text, '\n');
    if (!(out << text)) draft.fail_to_write();
  };
  using enum tbb::filter_mode;
  tbb::parallel_pipeline(kChunksInFlight, tbb::make_filter<void, size_t>(serial_in_order, next_chunk) &
                                              tbb::make_filter<size_t, std::string>(parallel, format) &
                                              tbb::make_filter<std::string, void>(serial_in_order, write));
  out.close();
  if (!out) draft.fail_to_write();
  return rows;
}

ExportedRows export_graph(const Conditions& conditions, const std::filesystem::path& folder) {
  const map::Map& map = conditions.map;
  const auto weight_of = [&](SegmentId id) { return conditions.weight(closures::on_map(map, id)); };
  const auto segment_row = [&](SegmentId id, fmt::appender out) {
    const map::Segment& segment = map.segment(closures::on_map(map, id));
    const std::span<const int64_t> nodes = map.point_nodes(segment.road);
    const bool reversed = segment.has(map::Segment::kReversed);
    fmt::format_to(out, FMT_COMPILE("{},{},{},{},{}\n"), id.value, weight_of(id).driving_ms(),
                   map.road(segment.road).osm_way, reversed ? nodes.back() : nodes.front(),
                   reversed ? nodes.front() : nodes.back());
  };
  const auto turn_rows = [&](SegmentId from, fmt::appender out) {
    const uint32_t wait_ms = weight_of(from).wait_ms();
    closures::for_each_allowed_turn(map, conditions.barriers, weight_of, from, [&](const map::Turn& turn) {
      fmt::format_to(out, FMT_COMPILE("{},{},{}\n"), from.value, turn.to.value, wait_ms + turn.cost_ms);
    });
  };
  std::filesystem::create_directories(folder);
  const DraftFile segments{folder / "segments.csv"};
  const DraftFile turns{folder / "turns.csv"};
  const ExportedRows rows{
      write_table(segments, "segment,weight_ms,osm_way,from_osm_node,to_osm_node", all_segments(conditions),
                  segment_row),
      write_table(turns, "from_segment,to_segment,cost_ms", all_segments(conditions), turn_rows),
  };
  turns.remove_earlier();
  segments.put_in_place(DraftFile::kUnsynced);
  turns.put_in_place(DraftFile::kUnsynced);
  return rows;
}

}  // namespace kestrel::snapshot
