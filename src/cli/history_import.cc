// `history import`: teaches a cluster its roads' week from old probes, or `import-speeds` from a vendor's.
// `reset-damaged` ends the damage that imports cannot mend.
#include <set>

#include "cli/probe_files.h"
#include "cli/week_importer.h"
#include "ingest/history/typical_speeds.h"
#include "ingest/intake/probes.h"
#include "traffic/old_probes.h"

namespace kestrel::cli::history_import_command {
namespace {

using history::Source;
using traffic::Fix;
using HalfHours = WeekImporter::HalfHours;

struct Options {
  OldProbeOptions probes;
  std::string speed_file;
  ClusterOptions cluster;
  std::vector<std::filesystem::path> maps;
  double timeout_s = 120;
  bool json = false;
};

// Their half hours would be closed to the live feed.
void drop_future(std::vector<Fix>& fixes) {
  const int64_t latest_unix_ms = unix_now_ms() + to_ms(ingest::kMaxProbeLead);
  const size_t dropped = std::erase_if(fixes, [=](const Fix& fix) { return fix.unix_ms > latest_unix_ms; });
  if (dropped > 0) fmt::print(stderr, "Ignoring {} probes that are dated in the future\n", dropped);
}

void import_region(const WeekImporter& importer, RegionId region, std::span<const Fix> fixes,
                   std::span<const Source> sources, HalfHours& half_hours) {
  const auto learn = [&](std::span<const Source> wanted) {
    std::set<Source> taught;
    history::TableBuilder sums;
    traffic::for_each_lesson(importer.map().of(region), region, fixes, wanted, [&](const history::Lesson& lesson) {
      taught.insert(lesson.source);
      sums.add(history::Table::of(importer.map(), region, lesson));
    });
    return ingest::WeekTable::of_files(std::move(taught), std::move(sums).finish());
  };
  std::set<history::Slot> driven;
  for (const Fix& fix : fixes) driven.insert(driven.end(), history::slot_at(fix.unix_ms));
  HalfHours own = importer.add(region, sources, driven, learn);
  half_hours.learned.merge(own.learned);
  half_hours.known.merge(own.known);
}

void import_profile(const WeekImporter& importer, Profile profile, std::span<const Fix> fixes, HalfHours& half_hours) {
  const std::vector<Source> sources = traffic::sources_of(fixes);
  std::map<RegionId, std::vector<Fix>> regions;
  for (const Fix& fix : fixes) {
    for (const RegionId region : importer.map().of(profile).region_grid().near(fix.place))
      regions[region].push_back(fix);
  }
  for (const RegionId region : importer.map().regions()) {
    if (!sources.empty() && importer.map().profile_of(region) == profile)
      import_region(importer, region, regions[region], sources, half_hours);
  }
}

void finish(const WeekImporter& importer) {
  importer.await_service();
  const std::vector<std::string> damage = importer.damage();
  if (damage.empty()) return;
  fmt::print(stderr, "{}\nTo go on without what they had, run `kestrel history reset-damaged`, and import again\n",
             fmt::join(damage, "\n"));
}

int import_history(const Options& options) {
  const WeekImporter importer{options.cluster, options.maps, from_seconds(options.timeout_s)};
  BadRows bad_rows;
  ByProfile<std::vector<Fix>> fixes =
      options.probes.read(importer.map(), importer.map().profiles(), bad_rows, importer.vehicle_labels());
  HalfHours half_hours;
  // The probes of those that count as cars are among the cars' too.
  size_t of_cars = 0;
  size_t of_others = 0;
  for (const Profile profile : kProfiles) {
    drop_future(fixes[profile]);
    import_profile(importer, profile, fixes[profile], half_hours);
    if (row_of(profile).counts_as_car) {
      of_cars = std::max(of_cars, fixes[profile].size());
    } else {
      of_others += fixes[profile].size();
    }
  }
  const size_t probes = of_cars + of_others;

  if (half_hours.learned.empty() && half_hours.known.empty()) {
    fail(Code::kInvalidArgument,
         "none of {} probes shows a car driving on a road of map {}; check that lon comes before lat, and that each "
         "driver has a fix about every minute or more often",
         probes, importer.map().id());
  }
  finish(importer);
  if (options.json) {
    fmt::print(R"({{"probes":{},"rejected":{},"halfHours":{},"knownHalfHours":{}}}{})", probes, bad_rows.count(),
               half_hours.learned.size(), half_hours.known.size(), '\n');
  } else {
    fmt::print("{} probes read, {} rows refused. Half hours learned: {}. Passed over as known: {}\n", probes,
               bad_rows.count(), half_hours.learned.size(), half_hours.known.size());
  }
  return bad_rows.count() == 0 ? kExitOk : kExitBadInput;
}

int import_speeds(const Options& options) {
  LineReader lines = LineReader::open(options.speed_file);
  const WeekImporter importer{options.cluster, options.maps, from_seconds(options.timeout_s)};
  const ingest::TypicalSpeeds speeds{importer.map(), std::move(lines)};
  if (speeds.rows_used() == 0)
    fail(Code::kInvalidArgument, "no row of {} matches a road of map {}", options.speed_file, importer.map().id());
  for (const RegionId region : importer.map().regions()) {
    const auto learn = [&](std::span<const Source>) {
      history::Table sums = speeds.table_of(region);
      return sums.empty() ? ingest::WeekTable{} : ingest::WeekTable::of_files({speeds.source()}, std::move(sums));
    };
    importer.add(region, std::array{speeds.source()}, {history::kVendorsSlot}, learn);
  }
  finish(importer);
  if (options.json) {
    fmt::print(R"({{"rowsUsed":{},"rowsSkipped":{}}}{})", speeds.rows_used(), speeds.rows_skipped(), '\n');
  } else {
    fmt::print("{} rows used, and {} that match no road skipped\n", speeds.rows_used(), speeds.rows_skipped());
  }
  return kExitOk;
}

int reset_damaged(const Options& options) {
  const WeekImporter importer{options.cluster, options.maps, from_seconds(options.timeout_s)};
  const size_t regions = importer.reset_damaged();
  importer.await_service();
  if (options.json) {
    fmt::print(R"({{"regions":{}}}{})", regions, '\n');
  } else {
    fmt::print("Regions whose damaged week was reset: {}\n", regions);
  }
  return kExitOk;
}

void add_common(CLI::App& app, Options& options) {
  options.cluster.add_to(app)->default_val(kLocalUrl);
  add_maps_option(app, options.maps);
  app.add_option("--timeout", options.timeout_s, "Seconds to keep trying each step")
      ->check(between(0, 1e6))
      ->capture_default_str();
  app.add_flag("--json", options.json, "Print JSON");
}

void add_speed_options(CLI::App& app, Options& options) {
  app.add_option("FILE", options.speed_file,
                 "Rows of from_osm_node, to_osm_node, and km/h for each 5, 15, 30 or 60 minutes from Sunday 00:00 on")
      ->required();
  add_common(app, options);
}

void add_options(CLI::App& app, Options& options) {
  options.probes.add_to(app, "Probes as for `probes push`, of any date and in any order");
  add_common(app, options);
  app.footer("Bad rows are reported and skipped, and make the exit code 2. No road learns from a file twice.");
}

const Command kImport{"history import", "Teach a cluster its roads' week from old probes", add_options, import_history};
const Command kImportSpeeds{"history import-speeds", "Start a cluster's week from a vendor's typical speeds",
                            add_speed_options, import_speeds};
const Command kReset{"history reset-damaged", "Go on without what each damaged week has lost", add_common,
                     reset_damaged};

}  // namespace
}  // namespace kestrel::cli::history_import_command
