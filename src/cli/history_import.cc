// `history import`: teaches a cluster its roads' week from old probes.
#include <set>

#include "cli/probe_files.h"
#include "cli/week_importer.h"
#include "ingest/intake/probes.h"
#include "traffic/old_probes.h"

namespace kestrel::cli {
namespace {

using history::Source;
using traffic::Fix;

struct Options {
  OldProbeOptions probes;
  ClusterOptions cluster;
  std::vector<std::filesystem::path> maps;
  double timeout_s = 120;
  bool json = false;
};

// Of any region.
struct HalfHours {
  std::set<history::Slot> learned;
  std::set<history::Slot> known;
};

// Their half hours would be closed to the live feed.
void drop_future(std::vector<Fix>& fixes) {
  const int64_t latest_unix_ms = unix_now_ms() + to_ms(ingest::kMaxProbeLead);
  const size_t dropped = std::erase_if(fixes, [=](const Fix& fix) { return fix.unix_ms > latest_unix_ms; });
  if (dropped > 0) fmt::print(stderr, "Ignoring {} probes that are dated in the future\n", dropped);
}

void import_region(const WeekImporter& importer, RegionId region, std::span<const Fix> fixes,
                   std::vector<Source> sources, HalfHours& half_hours) {
  std::set<history::Slot> known;
  for (const Fix& fix : fixes) known.insert(known.end(), history::slot_at(fix.unix_ms));
  std::erase_if(sources, [&](const Source& source) { return !known.contains(source.slot); });
  importer.add(region, std::move(sources), [&](std::span<const Source> unknown) {
    for (const Source& source : unknown) known.erase(source.slot);
    history::Week week;
    traffic::for_each_lesson(importer.map(), region, fixes, unknown, [&](const history::Lesson& lesson) {
      week.learn(importer.map(), region, lesson);
      half_hours.learned.insert(lesson.source.slot);
    });
    return week;
  });
  half_hours.known.merge(known);
}

int import_history(const Options& options) {
  const WeekImporter importer{options.cluster, options.maps, from_seconds(options.timeout_s)};
  BadRows bad_rows;
  std::vector<Fix> fixes = options.probes.read(bad_rows);
  drop_future(fixes);
  const std::vector<Source> sources = traffic::sources_of(fixes);
  std::map<RegionId, std::vector<Fix>> regions;
  for (const Fix& fix : fixes) {
    for (const RegionId region : importer.map().region_grid().near(fix.place)) regions[region].push_back(fix);
  }
  HalfHours half_hours;
  for (const auto& [region, own] : regions) import_region(importer, region, own, sources, half_hours);

  if (half_hours.learned.empty() && half_hours.known.empty()) {
    fail(Code::kInvalidArgument,
         "none of {} probes shows a car driving on a road of map {}; check that lon comes before lat, and that each "
         "driver has a fix about every minute or more often",
         fixes.size(), importer.map().id());
  }
  if (!half_hours.learned.empty()) importer.await_service();
  if (options.json) {
    fmt::print(R"({{"probes":{},"rejected":{},"halfHours":{},"knownHalfHours":{}}}{})", fixes.size(), bad_rows.count(),
               half_hours.learned.size(), half_hours.known.size(), '\n');
  } else {
    fmt::print("{} probes read, {} rows refused. Half hours learned: {}. Passed over as known: {}\n", fixes.size(),
               bad_rows.count(), half_hours.learned.size(), half_hours.known.size());
  }
  return bad_rows.count() == 0 ? kExitOk : kExitBadInput;
}

void add_options(CLI::App& app, Options& options) {
  options.probes.add_to(app, "Probes as for `probes push`, of any date and in any order");
  options.cluster.add_to(app)->default_val(kLocalUrl);
  add_maps_option(app, options.maps);
  app.add_option("--timeout", options.timeout_s, "Seconds to keep trying each step")
      ->check(between(0, 1e6))
      ->capture_default_str();
  app.add_flag("--json", options.json, "Print JSON");
  app.footer("Bad rows are reported and skipped, and make the exit code 2. Importing a file again changes nothing.");
}

const Command kImport{"history import", "Teach a cluster its roads' week from old probes", add_options, import_history};

}  // namespace
}  // namespace kestrel::cli
