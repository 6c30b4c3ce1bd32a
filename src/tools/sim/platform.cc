#include "tools/sim/platform.h"

#include <fmt/format.h>

#include <map>

namespace kestrel::sim {
namespace {

constexpr int kPickupTries = 16;

double ratio(uint64_t part, uint64_t whole) { return whole == 0 ? 0 : static_cast<double>(part) / whole; }

void write_use(const Roster::Counts& from, const Roster::Counts& to, pb::PlatformReport& report) {
  const uint64_t uses = to.uses - from.uses;
  const uint64_t fixes_used = to.fixes_used - from.fixes_used;
  report.set_uses_per_fix(ratio(uses, fixes_used));
  report.set_used_share(ratio(fixes_used, to.fixes - from.fixes));
  report.set_drivers_per_call(ratio(uses, to.calls - from.calls));
  report.set_finishing_share(ratio(to.finishing_uses - from.finishing_uses, uses));
}

}  // namespace

Platform::Platform(const map::Map& map, const Demand& demand, const client::Options& cluster,
                   const PlatformOptions& options)
    : demand_(demand), roster_(options.drivers, options.profiles.front(), options.placing) {
  const uint64_t kinds = options.profiles.size();
  for (uint64_t kind = 0; kind < kinds; ++kind) {
    Vehicles& vehicles = vehicles_.emplace_back(map.of(options.profiles[kind]), options.seed + kind);
    const uint64_t first = options.drivers * kind / kinds;
    PopulationOptions population{.drivers = options.drivers * (kind + 1) / kinds - first};
    population.lead_in_ms =
        FleetOptions{}.fix_interval_ms + (options.placing == Placing::kTrails ? Roster::kTrailMs : 0);
    population.listener = [this, first, &places = vehicles.places](const Fleet& fleet,
                                                                   std::span<const Upload> uploads) {
      for (const Upload& upload : uploads) {
        Random random{upload.driver, static_cast<uint64_t>(upload.truth.unix_ms)};
        roster_.take(static_cast<uint32_t>(first + fleet.number_of(upload.truth.member)), upload, places, random);
      }
    };
    vehicles.simulation.emplace(vehicles.world, cluster, population);
  }
  at_start_ = at_window_start_ = roster_.counts();
}

std::vector<std::vector<Coordinate>> Platform::round(size_t pickups, Random& random) const {
  std::map<const Metro*, std::vector<Coordinate>> by_city;
  for (size_t drawn = 0; drawn < pickups; ++drawn) {
    const Coordinate place = pickup(random);
    by_city[&vehicles_.front().places.metro_at(place)].push_back(place);
  }
  std::vector<std::vector<Coordinate>> cities;
  cities.reserve(by_city.size());
  for (auto& [city, places] : by_city) cities.push_back(std::move(places));
  return cities;
}

v1::MatrixRequest Platform::matching_call(Coordinate pickup, Random& random) {
  v1::MatrixRequest request = roster_.matching_call(pickup);
  for (int tries = 1; request.sources().empty() && tries < kPickupTries; ++tries)
    request = roster_.matching_call(demand_.pickup(random));
  return request;
}

void Platform::add_to(pb::Report& report) {
  pb::PlatformReport& platform = *report.mutable_platform();
  const Roster::Counts now = roster_.counts();
  write_use(report.summary() ? at_start_ : at_window_start_, now, platform);
  at_window_start_ = now;
  for (Vehicles& vehicles : vehicles_) {
    Meter& meter = vehicles.simulation->meter();
    const pb::Report probes = report.summary() ? meter.summary(from_seconds(report.second())) : meter.close_window();
    platform.set_probes_per_second(platform.probes_per_second() + probes.items_per_second());
    report.set_tool_is_limit(report.tool_is_limit() || probes.tool_is_limit());
    for (const pb::Timing& timing : probes.timings()) {
      pb::Timing& added = *report.add_timings() = timing;
      added.set_name(fmt::format("{} {}", name_of(vehicles.places.map().profile()), timing.name()));
    }
  }
}

void Platform::finish(const std::function<bool()>& give_up) {
  for (Vehicles& vehicles : vehicles_) vehicles.simulation->stop_drivers();
  for (Vehicles& vehicles : vehicles_) vehicles.simulation->finish(give_up);
}

}  // namespace kestrel::sim
