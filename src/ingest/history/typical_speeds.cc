#include "ingest/history/typical_speeds.h"

#include <charconv>

#include "base/hash.h"
#include "base/text.h"
#include "ingest/overrides/road_choice.h"

namespace kestrel::ingest {
namespace {

constexpr float kMostKmh = 250;

struct Row {
  int64_t from = 0;
  int64_t to = 0;
  std::array<float, size_t{7} * history::kSlotsInDay> hours_per_km{};
};

bool parse(std::string_view cell, auto& number) {
  cell.remove_prefix(std::min(cell.find_first_not_of(" \""), cell.size()));
  cell = cell.substr(0, cell.find_last_not_of(" \"") + 1);
  const auto [end, problem] = std::from_chars(cell.begin(), cell.end(), number);
  return problem == std::errc{} && end == cell.end();
}

// What a header says of the rows below it.
struct Layout {
  bool has_to_first = false;
  // This counts from Sunday.
  size_t first_day = 0;
};

Layout layout_of(std::span<const std::string_view> header) {
  constexpr std::array<std::string_view, 7> kDays{"sun", "mon", "tue", "wed", "thu", "fri", "sat"};
  if (header.size() < 3) return {};
  const std::string first_speed = simplified(header[2]);
  const auto* const day =
      std::ranges::find_if(kDays, [&](auto name) { return first_speed.find(name) != std::string::npos; });
  return {.has_to_first = simplified(header[0]).starts_with("to") && simplified(header[1]).starts_with("from"),
          .first_day = static_cast<size_t>(day - kDays.begin()) % kDays.size()};
}

Result<Row> parse_row(std::span<const std::string_view> cells, const Layout& layout) {
  Row row;
  if (cells.size() < 2 || !parse(cells[0], row.from) || !parse(cells[1], row.to))
    return error(Code::kInvalidArgument, "a row must start with two OSM nodes");
  if (layout.has_to_first) std::swap(row.from, row.to);
  const size_t count = cells.size() - 2;
  constexpr std::array<size_t, 4> kCounts{168, 336, 672, 2016};
  if (std::ranges::count(kCounts, count) == 0)
    return error(Code::kInvalidArgument, "the row has {} speeds, and a week has 168, 336, 672 or 2016", count);
  const size_t steps_in_slot = kCounts.back() / row.hours_per_km.size();
  for (size_t step = 0; step < kCounts.back(); ++step) {
    const size_t cell = 2 + step * count / kCounts.back();
    float kmh = 0;
    if (!parse(cells[cell], kmh) || !(kmh >= 0 && kmh <= kMostKmh))
      return error(Code::kInvalidArgument, "column {} is no speed from 0 to {} km/h", cell + 1, kMostKmh);
    row.hours_per_km[step / steps_in_slot] += 1 / (std::max(kmh, 1.F) * static_cast<float>(steps_in_slot));
  }
  std::ranges::rotate(row.hours_per_km, row.hours_per_km.end() - layout.first_day * history::kSlotsInDay);
  return row;
}

std::vector<Row> read_rows(LineReader lines) {
  std::vector<Row> rows;
  Layout layout;
  while (const std::optional<std::string_view> line = lines.next()) {
    if (line->find_first_not_of(" \t,;") == std::string_view::npos) continue;
    const std::vector<std::string_view> cells =
        split(*line, (*line)[std::min(line->find_first_of(",;\t"), line->size() - 1)]);
    // A title or a header starts with a word. A node that a spreadsheet has spoilt still starts with a number.
    if (double number = 0; rows.empty() && !parse(cells[0], number)) {
      layout = layout_of(cells);
      continue;
    }
    const Result<Row> row = parse_row(cells, layout);
    if (!row) fail(row.error().code, "{} line {}: {}", lines.name(), lines.line_number(), row.error().message);
    rows.push_back(*row);
  }
  return rows;
}

float km_of(const map::Map& map, const Stretch& stretch) {
  const std::span<const Coordinate> points = map.points(stretch.along.road);
  double metres = 0.01;
  for (size_t point = stretch.first; point < stretch.last; ++point)
    metres += distance_m(points[point], points[point + 1]);
  return static_cast<float>(metres / 1000);
}

}  // namespace

TypicalSpeeds::TypicalSpeeds(const map::Map& map, LineReader lines) : map_(map), source_{history::kVendorsSlot, {0}} {
  const std::vector<Row> rows = read_rows(std::move(lines));
  std::vector<int64_t> nodes;
  for (const Row& row : rows) {
    nodes.insert(nodes.end(), {row.from, row.to});
    source_.marks[0] += hash64({reinterpret_cast<const char*>(&row), sizeof row});
  }
  std::vector<bool> is_used(rows.size());
  for (const Profile profile : map.profiles()) {
    if (!row_of(profile).uses(TrafficSource::kVendors)) continue;
    const NodeFinder finder{map, nodes, {profile}};
    for (size_t at = 0; at < rows.size(); ++at) {
      for (const Stretch& stretch : finder.between(rows[at].from, rows[at].to).value_or(std::vector<Stretch>{})) {
        is_used[at] = true;
        Road& road = roads_[stretch.along.index()];
        const float km = km_of(map, stretch);
        road.km += km;
        for (size_t slot = 0; slot < kSlotsInWeek; ++slot) road.hours[slot] += km * rows[at].hours_per_km[slot];
      }
    }
  }
  rows_used_ = std::ranges::count(is_used, true);
  rows_skipped_ = rows.size() - rows_used_;
}

history::Table TypicalSpeeds::table_of(RegionId region) const {
  const IdRange<SegmentId> segments = map_.region(region).segments;
  history::Table table;
  for (const SegmentId id : segments) {
    const map::Segment& segment = map_.segment(id);
    const auto found = roads_.find(DirectedRoad::of(segment).index());
    // A vendor's speeds are the cars', and say nothing of the lanes beside them.
    if (found == roads_.end() || segment.has(map::Segment::kCopy) || segment.has_own_lane) continue;
    const Road& road = found->second;
    for (uint16_t hour = 0; hour < kSlotsInWeek; ++hour) {
      // The file begins on Sunday, and a table on Monday.
      const float hours = road.hours[(hour + history::kSlotsInDay) % kSlotsInWeek];
      const history::Going going{static_cast<float>(segment.free_flow.kmh()) * hours / road.km};
      table.roads.push_back(history::RoadSum::of(segment, {segments.index_of(id), going, 1}, hour));
    }
  }
  return table;
}

}  // namespace kestrel::ingest
