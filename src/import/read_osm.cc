#include "import/read_osm.h"

#include "base/error.h"
#include "import/angles.h"
#include "import/copies.h"
#include "import/cut_ways.h"
#include "import/extract.h"
#include "import/ferries.h"
#include "import/national_bans.h"
#include "import/no_through.h"
#include "import/ramps.h"
#include "import/rat_runs.h"
#include "import/restricted_paths.h"
#include "import/restrictions.h"
#include "import/time_zones.h"
#include "import/timings.h"
#include "import/turns.h"

namespace kestrel::import {
namespace {

map::RoadNetwork read_network(const std::filesystem::path& file, const Vehicle& vehicle, const Progress& reached,
                              Locales& locales, Report& report) {
  const Progress reading = [&](double done) { reached(done * 0.5); };
  Extract extract = read_extract(file, vehicle, reading, report);
  apply_national_ban(extract, vehicle, report);
  apply_ferry_relations(extract, report);
  const std::vector<RestrictionRelation> relations = extract.restrictions;
  auto [network, junction_kinds, timings] = cut_ways(std::move(extract), report);
  if (network.segments.empty()) {
    fail(Code::kInvalidArgument, "{} holds no roads that a {} may use{}{}", file.string(),
         vehicle.plural.substr(0, vehicle.plural.size() - 1), report.skipped.empty() ? "" : "; skipped:\n",
         report.text());
  }
  locales.add_to(network);
  if (vehicle.has_motor) slow_ramps(network);
  reached(0.7);

  const Restrictions restrictions{network, relations, report};
  add_turns(network, junction_kinds, restrictions, vehicle.turns);
  reached(0.8);

  Copies copies{network};
  copy_restricted_paths(network, restrictions, copies);
  if (!vehicle.cuts_through_service_roads) block_rat_runs(network, copies);
  keep_out_through_traffic(network, copies, destination_limits(network));
  keep_out_through_traffic(network, copies, private_limits(network));

  Schedules schedules{network};
  const TimedBans bans = timed_bans_of(restrictions, copies);
  add_timings(network, timings, bans, copies, schedules);
  add_timed_bans(network, bans, schedules);
  std::move(copies).move_to_originals();
  reached(1);
  return std::move(network);
}

}  // namespace

Imported read_osm(const std::filesystem::path& file, const Progress& progress, const LocalOptions& local,
                  const std::set<Profile>& profiles) {
  // A wrong name should not wait for the end of a long import.
  if (!local.time_zone.empty()) std::ignore = clock_changes_of({local.time_zone});
  Imported imported;
  Locales locales{local};
  double profiles_done = 0;
  const Progress reached = [&](double done) {
    if (progress) progress((profiles_done + done) / static_cast<double>(profiles.size()));
  };
  for (const Profile profile : profiles) {
    const Vehicle& vehicle = Vehicle::of(profile);
    Report& report = profiles_done == 0 ? imported.report : imported.report.further.emplace_back();
    report.whom = vehicle.plural;
    imported.network.append(profile, read_network(file, vehicle, reached, locales, report));
    ++profiles_done;
  }
  locales.warn(imported.report);
  return imported;
}

}  // namespace kestrel::import
