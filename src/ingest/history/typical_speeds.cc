#include "ingest/history/typical_speeds.h"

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

using Cells = std::vector<std::string_view>;

constexpr std::array<size_t, 4> kSpeedCounts{168, 336, 672, 2016};
constexpr std::array<std::string_view, 7> kDays{"sun", "mon", "tue", "wed", "thu", "fri", "sat"};

// This is what a header says of the rows after it.
struct Layout {
  bool has_to_first = false;
  // It counts from Sunday.
  size_t first_day = 0;
};

// Commas part the cells only if nothing else does, as they may be decimal commas.
Cells cells_of(std::string_view line) {
  const size_t other = line.find_first_of(";\t|");
  Cells cells = split(line, other == std::string_view::npos ? ',' : line[other]);
  for (std::string_view& cell : cells) {
    cell.remove_prefix(std::min(cell.find_first_not_of(" \""), cell.size()));
    cell = cell.substr(0, cell.find_last_not_of(" \"") + 1);
  }
  while (!cells.empty() && cells.back().empty()) cells.pop_back();
  return cells;
}

std::optional<float> decimal_in(std::string_view cell) {
  std::string digits{cell};
  std::ranges::replace(digits, ',', '.');
  return parse_number<float>(digits);
}

bool starts_with_any(std::string_view cell, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words,
                             [name = simplified(cell)](std::string_view word) { return name.starts_with(word); });
}
bool names_from(std::string_view cell) { return starts_with_any(cell, {"from", "start", "source"}); }
bool names_to(std::string_view cell) { return starts_with_any(cell, {"to", "end", "target"}); }

bool names_both_nodes(const Cells& cells) {
  return cells.size() >= 2 &&
         ((names_from(cells[0]) && names_to(cells[1])) || (names_to(cells[0]) && names_from(cells[1])));
}

// A header may number its columns, but it has no run of numbers that could be a week's speeds.
bool could_be_a_row(const Cells& cells) {
  std::vector<float> numbers;
  for (const std::string_view cell : cells) {
    if (const std::optional<float> number = decimal_in(cell)) numbers.push_back(*number);
  }
  const bool only_rise = std::ranges::adjacent_find(numbers, std::greater_equal{}) == numbers.end();
  return decimal_in(cells[0]) || (numbers.size() >= kSpeedCounts.front() && !only_rise);
}

Result<Layout> read_header(const Cells& cells) {
  Layout layout{.has_to_first = names_both_nodes(cells) && names_to(cells[0])};
  std::vector<size_t> days;
  for (size_t column = 2; column < cells.size(); ++column) {
    const std::string name = simplified(cells[column]);
    const auto* day = std::ranges::min_element(kDays, {}, [&](std::string_view one) { return name.find(one); });
    if (name.find(*day) == std::string::npos) break;
    days.push_back(day - kDays.begin());
  }
  if (!days.empty()) layout.first_day = days.front();
  if (std::ranges::count(kSpeedCounts, days.size()) == 0) return layout;
  for (size_t at = 0; at < days.size(); ++at) {
    if (days[at] == (layout.first_day + at * kDays.size() / days.size()) % kDays.size()) continue;
    return error(Code::kInvalidArgument, "column {} is out of order; the speeds must run through whole days from 00:00",
                 at + 3);
  }
  return layout;
}

Result<Row> read_row(const Cells& cells, Layout layout) {
  const std::optional<int64_t> first = parse_number<int64_t>(cells[0]);
  const std::optional<int64_t> second = cells.size() < 2 ? std::nullopt : parse_number<int64_t>(cells[1]);
  if (!first || !second) return error(Code::kInvalidArgument, "a row must start with two OSM nodes, as whole numbers");
  Row row{layout.has_to_first ? *second : *first, layout.has_to_first ? *first : *second};
  const size_t count = cells.size() - 2;
  if (std::ranges::count(kSpeedCounts, count) == 0)
    return error(Code::kInvalidArgument, "the row has {} speeds, and a week has 168, 336, 672 or 2016", count);
  const size_t slots = row.hours_per_km.size();
  const size_t steps_in_slot = kSpeedCounts.back() / slots;
  const size_t steps_in_cell = kSpeedCounts.back() / count;
  for (size_t cell = 0; cell < count; ++cell) {
    const float kmh = decimal_in(cells[2 + cell]).value_or(-1);
    if (!(kmh >= 0 && kmh <= kMostKmh))
      return error(Code::kInvalidArgument, "column {} is no speed from 0 to {} km/h", cell + 3, kMostKmh);
    for (size_t step = cell * steps_in_cell; step < (cell + 1) * steps_in_cell; ++step) {
      const size_t slot = (step / steps_in_slot + layout.first_day * history::kSlotsInDay) % slots;
      row.hours_per_km[slot] += 1 / (std::max(kmh, 1.F) * static_cast<float>(steps_in_slot));
    }
  }
  return row;
}

// Titles may come before the first row. A later header, as where files were joined, holds for the rows after it.
std::vector<Row> read_rows(LineReader lines) {
  std::vector<Row> rows;
  Layout layout;
  while (const std::optional<std::string_view> line = lines.next()) {
    const Cells cells = cells_of(*line);
    if (cells.empty()) continue;
    Result<> read;
    if (names_both_nodes(cells) || (rows.empty() && !could_be_a_row(cells))) {
      // A title says nothing of the rows, whatever words it has.
      if (names_both_nodes(cells) || cells.size() > kSpeedCounts.front())
        read = read_header(cells).map([&](Layout given) { layout = given; });
    } else {
      read = read_row(cells, layout).map([&](const Row& row) { rows.push_back(row); });
    }
    if (!read) fail(read.error().code, "{} line {}: {}", lines.name(), lines.line_number(), read.error().message);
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
