#include "cluster/status_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "base/printable.h"

#include "cluster/view.h"

namespace kestrel::cluster {
namespace {

using Row = std::vector<std::string>;

std::string table(std::vector<Row> rows) {
  std::vector<size_t> widths(rows.front().size());
  for (Row& row : rows) {
    std::ranges::transform(row, row.begin(), printable);
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t i = 0; i + 1 < row.size(); ++i) text += fmt::format("{:<{}}  ", row[i], widths[i]);
    text += row.back() + '\n';
  }
  return text;
}

std::string number_or_dash(uint64_t number) { return number == 0 ? "-" : std::to_string(number); }

std::string age(bool known, uint64_t age_ms) {
  return known ? fmt::format("{:.1f} s", static_cast<double>(age_ms) / 1000) : "-";
}

std::string state_of(const pb::NodeStatus& one) {
  if (!one.alive()) return "down";
  if (one.node().draining()) return one.regions() == 0 ? "drained" : "draining";
  if (!one.report().fetching().empty()) return "fetching " + one.report().fetching();
  return one.report().problem().empty() ? "up" : "not ready";
}

std::string node_table(const pb::Status& status) {
  std::vector<Row> rows{
      {"NODE", "URL", "MACHINE", "STATE", "CORES", "LOAD", "REGIONS", "SEGMENTS", "SNAPSHOT", "AGE", "TEAM"}};
  const bool has_zones =
      std::ranges::any_of(status.nodes(), [](const auto& one) { return !one.node().zone().empty(); });
  if (has_zones) rows.back().emplace_back("ZONE");
  // Numbered as they come, since their ids are long.
  std::map<uint32_t, uint64_t> teams{{0, 0}};
  for (const pb::NodeStatus& one : status.nodes()) {
    const pb::Report& report = one.report();
    rows.push_back({one.node().name(), one.node().url(), one.node().machine(), state_of(one),
                    one.alive() ? fmt::format("{:.2f}", report.cores()) : "-",
                    one.regions() > 0 ? fmt::format("{:.0f}%", one.load() * 100) : "-", number_or_dash(one.regions()),
                    number_or_dash(one.segments()), number_or_dash(report.snapshot()),
                    age(report.has_snapshot_age_ms(), report.snapshot_age_ms()),
                    number_or_dash(teams.try_emplace(one.node().team(), teams.size()).first->second)});
    if (has_zones) rows.back().push_back(one.node().zone().empty() ? "-" : one.node().zone());
  }
  return table(rows);
}

// A follower hears of each step within about a second.
bool is_followed(const pb::RegionStatus& region) {
  constexpr uint64_t kMostLagMs = 10'000;
  return region.has_follower_lag_ms() && region.follower_lag_ms() <= kMostLagMs;
}

std::string follower_of(const pb::RegionStatus& region) {
  if (region.follower().empty()) return "-";
  if (is_followed(region)) return region.follower();
  return fmt::format("{} ({})", region.follower(), region.has_follower_lag_ms() ? "behind" : "copying");
}

std::string followers_text(const pb::Status& status) {
  const auto followed = std::ranges::count_if(status.regions(), is_followed);
  std::string count = fmt::format("{} of {} regions have one", followed, status.regions_size());
  const auto lacks_one = [](const pb::RegionStatus& one) { return one.follower().empty(); };
  if (std::ranges::none_of(status.regions(), lacks_one)) return count;
  const auto is_unwilling = [](const pb::NodeStatus& one) { return one.alive() && one.report().follows_none(); };
  if (std::ranges::any_of(status.nodes(), is_unwilling)) return count + "; traffic nodes run with --no-followers";
  if (!status.maps().wanted().empty()) return count + "; the map switch uses their memory";
  return count + "; each needs another traffic node of the same build, with memory to spare";
}

std::string region_table(const pb::Status& status, size_t most_regions) {
  std::vector<pb::RegionStatus> regions{status.regions().begin(), status.regions().end()};
  std::ranges::stable_sort(regions, std::greater{},
                           [](const auto& one) { return std::pair{one.load(), one.segments()}; });
  const size_t left_out = regions.size() - std::min(regions.size(), most_regions);
  regions.resize(regions.size() - left_out);

  std::vector<Row> rows{{"REGION", "SEGMENTS", "CORES", "OWNER", "BACKLOG", "BEHIND", "FOLLOWER", "REPLICAS"}};
  for (const pb::RegionStatus& one : regions) {
    std::string replicas = fmt::to_string(fmt::join(one.replicas(), " "));
    if (!one.out_of_rotation().empty())
      replicas += fmt::format(" (not serving: {})", fmt::join(one.out_of_rotation(), " "));
    rows.push_back({std::to_string(one.region()), std::to_string(one.segments()), fmt::format("{:.2f}", one.load()),
                    one.lacks_room()      ? "no room"
                    : one.owner().empty() ? "-"
                                          : one.owner(),
                    std::to_string(one.backlog()), age(one.has_age_ms(), one.age_ms()), follower_of(one), replicas});
  }
  return table(rows) + (left_out > 0 ? fmt::format("and {} more; --regions lists all\n", left_out) : "");
}

std::vector<Row> map_rows(const pb::Status& status) {
  const pb::Maps& maps = status.maps();
  std::vector<Row> rows;
  if (!maps.staged().empty()) rows.push_back({"Staged", maps.staged()});
  if (!maps.previous().empty()) rows.push_back({"Previous", maps.previous()});
  const bool switching = !maps.wanted().empty() || maps.committed() != status.map();
  if (!status.map_progress().empty()) rows.push_back({switching ? "Switching" : "Staging", status.map_progress()});
  return rows;
}

std::string level_text(const pb::Status& status) {
  uint32_t highest = 0;
  std::vector<std::string_view> behind;
  for (const pb::NodeStatus& one : status.nodes()) {
    if (!is_awaited(one)) continue;
    highest = std::max(highest, one.node().level());
    if (one.node().level() <= status.level()) behind.push_back(one.node().name());
  }
  if (highest <= status.level()) return fmt::format("level {}", status.level());
  if (behind.empty()) return fmt::format("level {}, about to rise", status.level());
  return fmt::format("level {}, until these are upgraded: {}", status.level(), fmt::join(behind, " "));
}

// The cluster works, so these are not among its problems.
std::vector<Row> disk_rows(const pb::Status& status) {
  std::map<std::string_view, std::vector<std::string_view>> names_by_warning;
  for (const pb::NodeStatus& one : status.nodes()) {
    if (one.report().lacks_journal())
      names_by_warning["the data is on a file system with no journal, so a power cut can damage it"].push_back(
          one.node().name());
    if (!one.report().anchor_warning().empty())
      names_by_warning[one.report().anchor_warning()].push_back(one.node().name());
  }
  std::vector<Row> rows;
  rows.reserve(names_by_warning.size());
  for (const auto& [warning, names] : names_by_warning)
    rows.push_back({"WARNING", fmt::format("{}: {}", fmt::join(names, ", "), warning)});
  return rows;
}

std::set<std::string> ignored_vehicles(const pb::Status& status) {
  std::set<std::string> labels;
  for (const pb::NodeStatus& one : status.nodes()) {
    if (one.alive()) labels.insert(one.report().ignored_vehicles().begin(), one.report().ignored_vehicles().end());
  }
  return labels;
}

}  // namespace

std::string status_text(const pb::Status& status, size_t most_regions) {
  std::vector<Row> summary{
      {"Map", status.maps().as_of() == 0 ? "not known until there is a snapshot"
                                         : fmt::format("{} (regions: {})", status.map(), status.regions_size())},
      {"Snapshot", fmt::format("{} served, {} committed", number_or_dash(status.servable_snapshot()),
                               number_or_dash(status.committed_snapshot()))},
      {"Backlog", fmt::format("{} probes", status.backlog())},
      {"Leader", status.controller()},
      {"Features", level_text(status)}};
  if (status.level() >= kFollowersLevel) summary.push_back({"Followers", followers_text(status)});
  std::ranges::copy(map_rows(status), std::inserter(summary, summary.begin() + 1));
  std::ranges::copy(disk_rows(status), std::back_inserter(summary));
  for (const std::string& warning : status.warnings()) summary.push_back({"WARNING", warning});
  if (const std::set<std::string> labels = ignored_vehicles(status); !labels.empty())
    summary.push_back({"Ignored", fmt::format(R"(probes of "{}", of no profile in the map; see --vehicle-labels)",
                                              fmt::join(labels, R"(", ")"))});
  for (const std::string& problem : status.problems()) summary.push_back({"PROBLEM", problem});
  return fmt::format("{}\n{}\n{}", table(summary), node_table(status), region_table(status, most_regions));
}

}  // namespace kestrel::cluster
