#include "import/read_osm.h"

#include "base/error.h"
#include "import/angles.h"
#include "import/copies.h"
#include "import/cut_ways.h"
#include "import/extract.h"
#include "import/ferries.h"
#include "import/no_through.h"
#include "import/rat_runs.h"
#include "import/restricted_paths.h"
#include "import/restrictions.h"
#include "import/time_zones.h"
#include "import/timings.h"
#include "import/turns.h"
#include "map/schedule.h"

namespace kestrel::import {

Imported read_osm(const std::filesystem::path& file, const Progress& progress, const Locale& locale) {
  // A wrong name should not wait for the end of a long import.
  if (!locale.time_zone.empty()) std::ignore = clock_changes_of({locale.time_zone});
  const Progress reached = progress ? progress : [](double) {};
  const Progress reading = [&](double done) { reached(done * 0.5); };
  Report report;

  Extract extract = read_extract(file, reading, report);
  apply_ferry_relations(extract, report);
  const std::vector<RestrictionRelation> relations = extract.restrictions;
  const CountryVotes countries = extract.countries;
  auto [network, junction_kinds, timings] = cut_ways(std::move(extract), report);
  if (network.segments.empty()) {
    fail(Code::kInvalidArgument, "{} holds no roads that a car may use{}{}", file.string(),
         report.skipped.empty() ? "" : "; skipped:\n", report.text());
  }
  network.drives_on_left = locale.drives_on_left ? *locale.drives_on_left : roundabouts_go_clockwise(network);
  reached(0.7);

  const Restrictions restrictions{network, relations, report};
  add_turns(network, junction_kinds, restrictions);
  reached(0.8);

  Copies copies{network};
  copy_restricted_paths(network, restrictions, copies);
  block_rat_runs(network, copies);
  keep_out_through_traffic(network, copies, destination_limits(network));
  keep_out_through_traffic(network, copies, private_limits(network));

  Schedules schedules{network};
  const TimedBans bans = timed_bans_of(restrictions, copies);
  add_timings(network, timings, bans, copies, schedules);
  add_timed_bans(network, bans, schedules);
  std::move(copies).move_to_originals();
  if (!network.timed_rules.empty()) {
    network.time_zones =
        locale.time_zone.empty() ? likely_time_zones(network, countries) : std::vector{locale.time_zone};
    network.clock_changes = clock_changes_of(network.time_zones);
    const map::Holidays holidays = sure_holidays(network, countries, locale.time_zone);
    for (std::string& text : network.schedules) {
      if (map::Schedule::parse(text).value().names_holidays()) text += fmt::format("\n={}", holidays.to_ulong());
    }
  }
  reached(1);
  return {std::move(network), std::move(report)};
}

}  // namespace kestrel::import
