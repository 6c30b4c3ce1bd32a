#include "tools/sim/platform.h"

#include <fmt/format.h>

#include <map>

namespace kestrel::sim {
namespace {

constexpr int kPickupTries = 16;
// A fix costs about 1.6 µs with the roster, so such a thread is busy for under half of the time.
constexpr uint64_t kDriversPerFleetThread = 1'000'000;

double ratio(uint64_t part, uint64_t whole) { return whole == 0 ? 0 : static_cast<double>(part) / whole; }

// How many drivers of one profile a shard can have.
uint64_t most_of_kind(const PlatformOptions& options) {
  return options.drivers / options.profiles.size() / options.shards + 2;
}

void write_use(const Roster::Counts& from, const Roster::Counts& to, pb::PlatformReport& report) {
  const uint64_t uses = to.uses - from.uses;
  const uint64_t fixes_used = to.fixes_used - from.fixes_used;
  report.set_uses_per_fix(ratio(uses, fixes_used));
  report.set_used_share(1 - ratio(to.replaced_unused - from.replaced_unused, to.replaced - from.replaced));
  report.set_drivers_per_call(ratio(uses, to.calls - from.calls));
  report.set_finishing_share(ratio(to.finishing_uses - from.finishing_uses, uses));
  report.set_hinted_share(ratio(to.hinted_uses - from.hinted_uses, uses));
}

// Adds another meter's timings for the same time, with their names after `prefix`. Returns its items a second.
double add_timings(Meter& meter, std::string_view prefix, pb::Report& report) {
  const pb::Report own = report.summary() ? meter.summary(from_seconds(report.second())) : meter.close_window();
  report.set_tool_is_limit(report.tool_is_limit() || own.tool_is_limit());
  for (const pb::Timing& timing : own.timings()) {
    pb::Timing& added = *report.add_timings() = timing;
    if (timing.name() != prefix) added.set_name(fmt::format("{} {}", prefix, timing.name()));
  }
  return own.items_per_second();
}

}  // namespace

Platform::Platform(const map::Map& map, const Demand& demand, const client::Options& cluster,
                   const PlatformOptions& options, std::unique_ptr<Service> placing_service)
    : demand_(demand),
      shards_(options.shards),
      territory_(demand.places(), options.shard, options.shards),
      roster_(most_of_kind(options) * options.profiles.size(), options.profiles.front(), options.placing,
              options.finishing) {
  if (placing_service) placer_ = std::make_unique<Placer>(roster_, std::move(placing_service));
  const uint64_t kinds = options.profiles.size();
  for (uint64_t kind = 0; kind < kinds; ++kind) {
    Vehicles& vehicles = vehicles_.emplace_back(map.of(options.profiles[kind]), options.seed + kind);
    const uint64_t first = options.drivers * kind / kinds;
    PopulationOptions population{.drivers = options.drivers * (kind + 1) / kinds - first};
    population.shard = options.shard;
    population.shards = options.shards;
    population.territory = territory_;
    population.threads = static_cast<unsigned>(1 + population.drivers / options.shards / kDriversPerFleetThread);
    population.lead_in_ms =
        FleetOptions{}.fix_interval_ms + (options.placing == Placing::kTrails ? Roster::kTrailMs : 0);
    population.listener =
        std::bind_front(&Platform::hear, this, kind * most_of_kind(options), std::cref(vehicles.places));
    vehicles.simulation.emplace(vehicles.world, cluster, population);
  }
  at_start_ = at_window_start_ = roster_.counts();
  if (placer_) placer_->meter().start();
  has_started_ = true;
}

void Platform::hear(uint64_t first_number, const Places& places, const Fleet& fleet, std::span<const Upload> uploads) {
  const bool is_placing = placer_ && has_started_;
  const double placed_share = placed_share_;
  std::vector<Placer::Fix> to_place;
  for (const Upload& upload : uploads) {
    if (!territory_.is_near(upload.reading.place)) continue;
    const auto number = static_cast<uint32_t>(first_number + fleet.number_of(upload.truth.member) / shards_);
    const bool is_chosen = static_cast<double>(number % 100) < 100 * placed_share;
    if (is_placing && is_chosen && duty_of(upload.driver, upload.truth.unix_ms) != Duty::kBusy) {
      to_place.push_back({number, upload});
    } else {
      roster_.take(number, upload, places);
    }
  }
  if (is_placing) placer_->add(to_place, places);
}

Coordinate Platform::pickup(Random& random) const {
  // A hot spot that has all the pickups may lie in another territory.
  for (int tries = 0; tries < kPickupTries * static_cast<int>(shards_); ++tries) {
    if (const std::optional<Coordinate> own = pickup_if_own(random)) return *own;
  }
  return demand_.pickup(random);
}

std::optional<Coordinate> Platform::pickup_if_own(Random& random) const {
  const Coordinate place = demand_.pickup(random);
  return territory_.has(place) ? std::optional{place} : std::nullopt;
}

std::vector<std::vector<Coordinate>> Platform::round(size_t pickups, Random& random) const {
  std::map<const Metro*, std::vector<Coordinate>> by_city;
  for (size_t drawn = 0; drawn < pickups; ++drawn) {
    if (const std::optional<Coordinate> place = pickup_if_own(random))
      by_city[&vehicles_.front().places.metro_at(*place)].push_back(*place);
  }
  std::vector<std::vector<Coordinate>> cities;
  cities.reserve(by_city.size());
  for (auto& [city, places] : by_city) cities.push_back(std::move(places));
  return cities;
}

v1::MatrixRequest Platform::matching_call(Coordinate pickup, Random& random) {
  v1::MatrixRequest request = roster_.matching_call(pickup);
  for (int tries = 1; request.sources().empty() && tries < kPickupTries; ++tries)
    request = roster_.matching_call(this->pickup(random));
  return request;
}

void Platform::add_to(pb::Report& report) {
  pb::PlatformReport& platform = *report.mutable_platform();
  const Roster::Counts now = roster_.counts();
  write_use(report.summary() ? at_start_ : at_window_start_, now, platform);
  at_window_start_ = now;
  if (placer_) platform.set_placed_per_second(add_timings(placer_->meter(), "place", report));
  if (placer_) platform.set_ignored_hints(placer_->ignored_hints());
  if (report.summary()) {
    for (const pb::JamTiming& jam : vehicles_.front().simulation->jam_timings()) *report.add_jams() = jam;
  }
  for (Vehicles& vehicles : vehicles_) {
    const double probes = add_timings(vehicles.simulation->meter(), name_of(vehicles.places.map().profile()), report);
    platform.set_probes_per_second(platform.probes_per_second() + probes);
  }
}

void Platform::finish(const std::function<bool()>& give_up) {
  for (Vehicles& vehicles : vehicles_) vehicles.simulation->stop_drivers();
  if (placer_) placer_->wait_for_replies();
  for (Vehicles& vehicles : vehicles_) vehicles.simulation->finish(give_up);
}

}  // namespace kestrel::sim
