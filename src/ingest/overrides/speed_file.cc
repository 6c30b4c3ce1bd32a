#include "ingest/overrides/speed_file.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <map>
#include <set>
#include <unordered_map>

#include "base/text.h"
#include "base/text_table.h"

namespace kestrel::ingest {
namespace {

// Beyond it a cell is more likely a speed that has run into the next row's node, where files were joined.
constexpr double kMostKmh = 1000;
constexpr int64_t kMostRate = 1000;
// A comment may start with a number or two. More are a series of speeds, as for each five minutes of a week.
constexpr size_t kMostNumbersInComment = 2;
constexpr size_t kMostDigitsInNode = 19;
// With one more digit, a higher speed would pass the highest that a road can have.
constexpr double kMostKmhThatMayLackDigit = 19;

struct Row {
  int64_t from = 0;
  int64_t to = 0;
  std::optional<double> kmh;
  size_t line = 0;
};

// What a line would also hold, had files been joined with no line end.
struct SupposedRow : Row {
  // Further columns may hold another road's nodes, or small numbers. If these cells may be such columns, this tells
  // where in the line they are, and whether they are too large for anything but nodes.
  std::optional<std::pair<size_t, bool>> columns;
};

struct Rows {
  std::vector<Row> plain;
  std::vector<SupposedRow> supposed;
  // The file ends within a node of its last row.
  bool ends_in_node = false;
};

// Where rows overlap, the lowest rank counts: the row with the fewest steps between its nodes, and then by those nodes.
using RowRank = std::tuple<uint32_t, int64_t, int64_t>;

// What the rows say of one piece between two points of a road.
struct PieceSpeed {
  std::optional<double> kmh;
  RowRank rank{UINT32_MAX, 0, 0};
};
using Pieces = std::vector<PieceSpeed>;

std::optional<int64_t> node_in(std::string_view digits) {
  int64_t node = 0;
  const auto [end, fault] = std::from_chars(digits.begin(), digits.end(), node);
  return fault == std::errc{} && end == digits.end() && !digits.starts_with('0') ? std::optional{node} : std::nullopt;
}

std::string_view unquoted(std::string_view cell) {
  cell.remove_prefix(std::min(cell.find_first_not_of("\" "), cell.size()));
  return cell.substr(0, cell.find_last_not_of("\" ") + 1);
}

std::optional<double> speed_in(std::string cell) {
  std::ranges::replace(cell, ',', '.');
  const std::optional<double> kmh = parse_number<double>(cell);
  return kmh >= 0 && kmh <= kMostKmh ? kmh : std::nullopt;
}

// A row that runs on from a cell has its first node in that cell's last digits, and then its second node and its speed.
// Only the map can tell that from a rate or a comment.
//
// The first `columns` cells are known to be columns of the file.
void add_rows_within(std::span<const std::string_view> cells, const Row& own, size_t columns,
                     std::vector<SupposedRow>& rows) {
  for (size_t place = 0; cells.size() >= 3; cells = cells.subspan(1), ++place) {
    const std::optional<int64_t> to = node_in(unquoted(cells[1]));
    const std::optional<double> kmh = speed_in(std::string{unquoted(cells[2])});
    if (!to || !kmh) continue;
    const std::string_view joint = unquoted(cells[0]);
    for (size_t digits = 1; digits <= std::min(joint.size(), kMostDigitsInNode); ++digits) {
      const std::string_view before = joint.substr(0, joint.size() - digits);
      const std::optional<int64_t> from = node_in(joint.substr(before.size()));
      const unsigned char last = before.empty() ? ' ' : before.back();
      const bool runs_on = std::isspace(last) == 0 && std::ispunct(last) == 0;
      // A comment may quote the row's source.
      if (!from || (from == own.from && to == own.to && kmh != 0 && !runs_on)) continue;
      SupposedRow& row = rows.emplace_back(Row{*from, *to, kmh, own.line});
      if (place < columns && (!runs_on || std::min(from, to) <= kMostRate))
        row.columns = {cells.size(), to > kMostRate};
    }
  }
}

// A joint happens to one line, while a column runs through a table. So only other lines can show that cells are no row.
void drop_columns(std::vector<SupposedRow>& rows) {
  std::map<std::pair<size_t, bool>, size_t> first_lines;
  std::set<std::pair<size_t, bool>> repeated;
  for (const SupposedRow& row : rows) {
    if (row.columns && first_lines.try_emplace(*row.columns, row.line).first->second != row.line)
      repeated.insert(*row.columns);
  }
  std::erase_if(rows, [&](const SupposedRow& row) { return row.columns && repeated.contains(*row.columns); });
}

// How a file has written its speeds so far.
struct Notation {
  void note(std::string_view speed) {
    has_decimals |= speed.find_first_of(".,") != std::string_view::npos;
    has_exponents |= speed.find_first_of("eE") != std::string_view::npos;
  }

  // Whether this may be the start of another speed that the file could have. It must have been noted.
  bool may_go_on(std::string_view speed, double kmh) const {
    const size_t mark = speed.find_first_of(".,");
    if (has_exponents || mark == speed.size() - 1) return true;
    return mark == std::string_view::npos && (has_decimals || (kmh > 0 && kmh <= kMostKmhThatMayLackDigit));
  }

  bool has_decimals = false;
  bool has_exponents = false;
};

tl::unexpected<Error> cut_short(size_t line) {
  return error(Code::kInvalidArgument,
               "the speed file line {}: the file ends within this row, and may have been cut short; if it is whole, "
               "add a line end",
               line);
}

Result<Rows> read_rows(std::string text) try {
  enum { kFrom, kTo, kKmh, kRate, kComment };
  TextTable table{LineReader::of_text(std::move(text), "the speed file"),
                  {{.names = {"from_osm_node", "from_osm_id", "from_node", "from"}, .is_numeric = true},
                   {{"to_osm_node", "to_osm_id", "to_node", "to"}},
                   {{"kmh", "speed", "speed_kmh", "edge_speed_in_km_h"}},
                   {{"rate"}, false},
                   {.names = {"comment"}, .required = false, .is_free_text = true}}};
  std::vector<Row> rows;
  std::vector<SupposedRow> supposed;
  std::set<size_t> widths;
  Notation notation;
  bool ends_in_node = false;
  while (table.next()) {
    if (table.numbers_from(kComment) > kMostNumbersInComment) {
      return table.fault(
          "the row has a series of speeds, as for the times of a typical week, or is a line end missing? A row must "
          "have one speed, which holds now");
    }
    rows.push_back({value_or_fail(table.integer(kFrom)), value_or_fail(table.integer(kTo)),
                    value_or_fail(table.optional_number(kKmh)), table.line_number()});
    if (rows.back().kmh.value_or(0) < 0) return table.fault(kKmh, "is negative; 0 closes a road");
    if (rows.back().kmh.value_or(0) > kMostKmh) return table.fault(kKmh, "is too high; is a line end missing?");
    // Decimals swallow the next row's first node. Its second then stands for the rate, and its speed for the comment.
    const bool has_decimals = table.text(kKmh)->find_first_of(".,") != std::string_view::npos;
    if (has_decimals && table.integer(kRate).value_or(0) > kMostRate && table.number(kComment)) {
      return table.fault(kRate, "looks like another row's node; is a line end missing?");
    }
    std::vector<std::vector<std::string_view>> readings = table.readings_of_rest();
    widths.insert(readings.empty() ? 0 : readings.front().size());
    for (std::vector<std::string_view>& cells : readings) {
      const bool is_by_own_separator = &cells == &readings.front();
      if (has_decimals && is_by_own_separator) cells.insert(cells.begin(), *table.text(kKmh));
      const size_t columns = !is_by_own_separator ? 0 : table.names(kFrom) ? cells.size() : has_decimals ? 1 : 0;
      add_rows_within(cells, rows.back(), columns, supposed);
    }
    const std::optional<double> kmh = rows.back().kmh;
    if (kmh) notation.note(*table.text(kKmh));
    if (table.seems_cut_short() || (kmh && table.ends_within(kKmh) && notation.may_go_on(*table.text(kKmh), *kmh)))
      return cut_short(table.line_number());
    ends_in_node = table.ends_within(kFrom) || table.ends_within(kTo);
  }
  if (widths.size() == 1) drop_columns(supposed);
  return Rows{std::move(rows), std::move(supposed), ends_in_node};
} catch (const Failure& failure) {
  return error(Code::kInvalidArgument, "{}", failure.what());
}

bool closes(const Row& row) { return row.kmh == 0; }

// The nodes of each 0 that no later row for the same nodes replaces.
std::set<std::pair<int64_t, int64_t>> lasting_closures(std::span<const Row> rows, const NodeFinder& finder) {
  std::set<std::pair<int64_t, int64_t>> closed;
  for (const Row& row : rows) {
    const std::pair nodes{row.from, row.to};
    if (closes(row)) {
      closed.insert(nodes);
    } else if (row.kmh && closed.contains(nodes) && finder.between(row.from, row.to)) {
      closed.erase(nodes);
    }
  }
  return closed;
}

// The directed roads that have a row for only a part of them, each with the fewest steps that such a row has.
using FinestRows = std::unordered_map<size_t, uint32_t>;

FinestRows finest_rows(const map::Map& map, std::span<const Row> rows, const NodeFinder& finder) {
  FinestRows finest;
  for (const Row& row : rows) {
    for (const Stretch& stretch : finder.between(row.from, row.to).value_or(std::vector<Stretch>{})) {
      if (!row.kmh || stretch.last - stretch.first + 1 == map.points(stretch.along.road).size()) continue;
      uint32_t& fewest = finest.try_emplace(stretch.along.index(), UINT32_MAX).first->second;
      fewest = std::min(fewest, stretch.node_steps);
    }
  }
  return finest;
}

// A row names no way. Its nodes can mean a street that goes round by further nodes, or another profile's path straight
// between them. It means the street, unless the file has finer rows for that and the map has the path.
Result<std::vector<Stretch>> stretches_of(const Row& row, const FinestRows& finest, const NodeFinder& finder,
                                          const NodeFinder& widest) {
  Result<std::vector<Stretch>> found = (closes(row) ? widest : finder).between(row.from, row.to, closes(row));
  const auto has_finer_rows = [&](const Stretch& stretch) {
    const auto fewest = finest.find(stretch.along.index());
    return fewest != finest.end() && fewest->second < stretch.node_steps;
  };
  if (!found || std::ranges::none_of(*found, has_finer_rows)) return found;
  const Result<std::vector<Stretch>> of_any_profile = widest.between(row.from, row.to, true);
  if (!of_any_profile || std::ranges::all_of(*of_any_profile, skips_points)) return found;
  if (!closes(row)) found = finder.between(row.from, row.to, true);
  std::erase_if(*found, has_finer_rows);
  if (found->empty()) return error(Code::kInvalidArgument, "the row is for a way of another profile");
  return found;
}

// Of two rows for the same nodes the later wins. Among other rows a 0 wins, and then the lowest rank, so their order
// does not matter.
void enter_row(const Row& row, const Stretch& stretch, Pieces& pieces) {
  const RowRank rank{stretch.node_steps, row.from, row.to};
  for (PieceSpeed& piece : std::span{pieces}.subspan(stretch.first, stretch.last - stretch.first)) {
    if (piece.kmh != 0 && (closes(row) || rank <= piece.rank)) piece = {row.kmh, rank};
  }
}

void count_skipped(SpeedFile& file, const std::string& reason, size_t line) {
  auto found = std::ranges::find(file.skipped, reason, &v1::SkippedRows::reason);
  if (found == file.skipped.end()) {
    found = file.skipped.emplace(found);
    found->set_reason(reason);
    found->set_first_line(line);
  }
  found->set_count(found->count() + 1);
}

map::Speed speed_over(const map::Map& map, const map::Segment& segment, const Pieces& pieces) {
  if (std::ranges::count(pieces, 0.0, &PieceSpeed::kmh) != 0) return map::Speed::closed();
  const std::span<const Coordinate> points = map.points(segment.road);
  double length = 0;
  double time = 0;
  for (size_t piece = 0; piece < pieces.size(); ++piece) {
    const double piece_length = std::max(distance_m(points[piece], points[piece + 1]), 0.01);
    length += piece_length;
    time += piece_length / pieces[piece].kmh.value_or(segment.free_flow.kmh());
  }
  return map::Speed::from_kmh(length / time);
}

}  // namespace

Result<SpeedFile> read_speed_file(const map::Map& map, std::string text, std::vector<Profile> profiles,
                                  std::vector<Profile> stopped) {
  const Result<Rows> rows = read_rows(std::move(text));
  if (!rows) return error_of(rows);
  std::vector<int64_t> nodes;
  for (const Row& row : rows->plain) nodes.insert(nodes.end(), {row.from, row.to});
  for (const Row& row : rows->supposed) nodes.insert(nodes.end(), {row.from, row.to});
  std::optional<NodeFinder> for_closures;
  if (stopped != profiles && (std::ranges::any_of(rows->plain, closes) || !rows->supposed.empty()))
    for_closures.emplace(map, nodes, std::move(stopped));
  const NodeFinder finder{map, nodes, std::move(profiles)};
  const NodeFinder& widest = for_closures ? *for_closures : finder;
  for (const Row& row : rows->supposed) {
    if (!widest.between(row.from, row.to)) continue;
    return error(Code::kInvalidArgument,
                 "the speed file line {}: a row from node {} to {} starts within this one; is a line end missing?",
                 row.line, row.from, row.to);
  }
  if (rows->ends_in_node && !widest.between(rows->plain.back().from, rows->plain.back().to))
    return cut_short(rows->plain.back().line);

  const std::set<std::pair<int64_t, int64_t>> closed = lasting_closures(rows->plain, finder);
  const FinestRows finest = finest_rows(map, rows->plain, finder);
  SpeedFile file;
  std::unordered_map<size_t, Pieces> roads;
  // Spares most of the map's segments a look-up in `roads`.
  std::vector<bool> named(map.roads().size() * 2);
  for (const Row& row : rows->plain) {
    const Result<std::vector<Stretch>> stretches = stretches_of(row, finest, finder, widest);
    if (!stretches || !row.kmh) {
      count_skipped(file, stretches ? "the row has no speed" : stretches.error().message, row.line);
      continue;
    }
    ++file.rows_used;
    if (closes(row) && !closed.contains({row.from, row.to})) continue;
    for (const Stretch& stretch : *stretches) {
      named[stretch.along.index()] = true;
      Pieces& pieces = roads[stretch.along.index()];
      pieces.resize(map.points(stretch.along.road).size() - 1);
      enter_row(row, stretch, pieces);
    }
  }
  for (const SegmentId id : map.segments()) {
    const map::Segment& segment = map.segment(id);
    const DirectedRoad along = DirectedRoad::of(segment);
    if (!named[along.index()] || segment.has(map::Segment::kCopy)) continue;
    file.speeds.push_back({along, speed_over(map, segment, roads.at(along.index()))});
  }
  return file;
}

}  // namespace kestrel::ingest
