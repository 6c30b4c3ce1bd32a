#include "ingest/sources/compose.h"

#include <algorithm>
#include <ranges>

#include "base/timers.h"
#include "map/road_squares.h"

namespace kestrel::ingest {
namespace {

using snapshot::SourceDates;
using traffic::Lagging;
using Probes = SourceDates::Probes;
using CarsRegions = std::span<const TrafficOfRegion* const>;

// Two speeds that differ by less are much the same.
constexpr double kSameSpeedRatio = 1.25;

// A place of unknown age counts as older than any other.
Stamp date_of(const Probes& probes) { return probes.place.undated ? Stamp{} : probes.heard; }

// If two are in use in one square, an old jam dates it, and otherwise the newer does. It is as busy as the busier.
Probes joined(const Probes& one, const Probes& other) {
  const auto rank = [](const Probes& of) {
    return std::pair{of.place.has_old_jam, to_ms(date_of(of)) * (of.place.has_old_jam ? -1 : 1)};
  };
  Probes both = std::ranges::max(one, other, {}, rank);
  const SquareFeed busier = std::ranges::max(one.place, other.place, {}, &SquareFeed::usual_drivers);
  both.place.usual_drivers = busier.usual_drivers;
  both.place.minutes = busier.minutes;
  return both;
}

// What one square uses of each side. Evidence does not fade where its feed is away, so a side that is well behind the
// other gives way on the roads that the other has driven.
struct SquareChoice {
  SquareChoice(const Probes& own_probes, const Probes& cars_probes, Stamp now) : own(own_probes), cars(cars_probes) {
    if (std::chrono::abs(date_of(own) - date_of(cars)) <= timers::kStarvedAfter) return;
    behind = date_of(own) < date_of(cars) ? Lagging::kOwn : Lagging::kCars;
    drops_speeds = now - older().heard > timers::kOldestUnmarked;
    // Vehicles that stand date no place, so their jam may be much newer than that.
    drops_jams = drops_speeds && older().place.has_old_jam;
  }

  const Probes& older() const { return behind == Lagging::kOwn ? own : cars; }
  bool has_undated_speeds() const { return behind != Lagging::kNeither && older().place.undated && !drops_speeds; }
  bool drops(Lagging side, uint8_t evidence) const {
    return behind == side && (evidence == traffic::kJamEvidence ? drops_jams : drops_speeds);
  }
  // The date of what is not dropped.
  Probes date() const {
    std::array sides{own, cars};
    if (drops_jams) sides[behind == Lagging::kOwn ? 0 : 1].place.has_old_jam = false;
    Probes both = joined(sides[0], sides[1]);
    both.place.undated |= has_undated_speeds();
    return both;
  }

  Probes own;
  Probes cars;
  Lagging behind = Lagging::kNeither;
  // Whether the side that is behind loses its ordinary speeds, and its jams.
  bool drops_speeds = false;
  bool drops_jams = false;
};
using SquareChoices = std::map<Square, SquareChoice>;

SquareChoices choose_sides(const SharedRoads& shared, const SourceDates& own, CarsRegions cars) {
  const auto unheard = [](Square square) { return Probes{{.square = square, .undated = true}}; };
  std::map<Square, Probes> of_cars;
  for (const TrafficOfRegion* region : cars) {
    for (const auto& [square, probes] : region->dates.probes) {
      Probes& all = of_cars.try_emplace(square, probes).first->second;
      all = joined(all, probes);
    }
  }
  for (const Square square : own.probes | std::views::keys) of_cars.try_emplace(square, unheard(square));
  SquareChoices choices;
  for (const auto& [square, probes] : of_cars) {
    if (!shared.own_squares.contains(square)) continue;
    const auto found = own.probes.find(square);
    choices.try_emplace(square, found == own.probes.end() ? unheard(square) : found->second, probes, own.made);
  }
  return choices;
}

std::vector<traffic::Lent> mix_speeds(const SharedRoads& shared, const SquareChoices& choices, CarsRegions cars,
                                      RegionId region, snapshot::Measured& own) {
  const map::Map& map = shared.map;
  const bool has_lag =
      std::ranges::any_of(choices, [](const auto& one) { return one.second.behind != Lagging::kNeither; });
  const auto choice_at = [&](SegmentId id) -> const SquareChoice* {
    const auto found = has_lag ? choices.find(Square::at(map.junction(map.segment(id).tail))) : choices.end();
    return found == choices.end() ? nullptr : &found->second;
  };
  const auto is_dropped = [&](Lagging side, SegmentId id, uint8_t evidence) {
    const SquareChoice* const choice = choice_at(id);
    return choice != nullptr && choice->drops(side, evidence);
  };
  const auto of_cars = [&](SegmentId car) -> traffic::CarSpeed {
    for (const TrafficOfRegion* one : cars) {
      const uint32_t index = map.region(one->region).segments.index_of(car);
      const auto& [speeds, waits, evidence] = one->roads;
      if (index < speeds.size() && !is_dropped(Lagging::kCars, car, evidence[index]))
        return {speeds[index], waits[index], evidence[index]};
    }
    return {};
  };
  const auto lagging = [&](SegmentId id) {
    const SquareChoice* const choice = choice_at(id);
    return choice == nullptr ? Lagging::kNeither : choice->behind;
  };

  const IdRange<SegmentId> segments = map.region(region).segments;
  for (uint32_t index = 0; index < segments.size(); ++index) {
    uint8_t& evidence = own.evidence[index];
    if (evidence == 0 || !is_dropped(Lagging::kOwn, segments[index], evidence)) continue;
    if (std::exchange(evidence, 0) == traffic::kJamEvidence) own.speeds[index] = map.segment(segments[index]).free_flow;
  }
  traffic::Estimate mixed{
      .speeds = std::move(own.speeds), .evidence = std::move(own.evidence), .waits = std::move(own.waits)};
  std::vector<traffic::Lent> lent = shared.twins.apply({of_cars, lagging}, mixed);
  own = {std::move(mixed.speeds), std::move(mixed.waits), std::move(mixed.evidence)};
  return lent;
}

// The region's own speeds of unknown age would degrade their place, so they are dropped where that changes little.
void drop_needless_speeds(const SharedRoads& shared, const TrafficOfRegion& own, CarsRegions cars,
                          SquareChoices& choices) {
  const auto is_in_doubt = [](const SquareChoice& one) {
    return one.behind == Lagging::kOwn && one.has_undated_speeds();
  };
  if (std::ranges::none_of(choices | std::views::values, is_in_doubt)) return;
  SquareChoices fewer = choices;
  for (SquareChoice& choice : fewer | std::views::values) {
    if (is_in_doubt(choice)) choice.drops_speeds = choice.drops_jams = true;
  }
  snapshot::Measured with = own.roads;
  snapshot::Measured without = own.roads;
  mix_speeds(shared, choices, cars, own.region, with);
  mix_speeds(shared, fewer, cars, own.region, without);
  const IdRange<SegmentId> segments = shared.map.region(own.region).segments;
  std::set<Square> differing;
  for (uint32_t index = 0; index < segments.size(); ++index) {
    const double ratio = with.speeds[index].kmh() / without.speeds[index].kmh();
    if (std::max(ratio, 1 / ratio) > kSameSpeedRatio) map::add_squares_of(shared.map, segments[index], differing);
  }
  for (auto& [square, choice] : choices) {
    if (!differing.contains(square)) choice = fewer.at(square);
  }
}

// The shared roads have the cars' speeds, so a square with any is a vendor's only if it is one's for the cars too.
void join_vendors(const SharedRoads& shared, const std::set<Square>& apart, CarsRegions cars, SourceDates& dates) {
  const auto knows_of_vendors = [](const SourceDates& one) { return !one.vendors.empty() || !one.yielded.empty(); };
  if (!knows_of_vendors(dates) && std::ranges::none_of(cars, knows_of_vendors, &TrafficOfRegion::dates)) return;
  const auto is_shared = [&](Square square) { return shared.shared_squares.contains(square); };
  const std::set<Square> own = dates.vendors_squares();
  // If only the region's own probes date any square, the cars' speeds are dropped there, whatever file they are from.
  const auto can_date = [](const SourceDates& one) {
    return one.is_of_earlier_run || one.has_dated_probes() || !one.vendors_squares().empty();
  };
  const bool rests_on_own_probes = dates.has_dated_probes() && own.empty() && dates.yielded.empty() &&
                                   std::ranges::none_of(cars, can_date, &TrafficOfRegion::dates);
  std::set<Square> with_speeds = apart;
  std::set<Square> kept = dates.kept_by_probes();
  std::erase_if(kept, [&](Square square) { return own.contains(square); });
  for (const TrafficOfRegion* region : cars) {
    // A file that dates no square here still says how old the cars' speeds may be.
    std::ranges::copy_if(region->dates.vendors, std::back_inserter(dates.vendors), [&](const SourceDates::Vendor& one) {
      return one.measured == SourceDates::kUnknownAge ? !rests_on_own_probes
                                                      : std::ranges::any_of(one.squares, is_shared);
    });
    with_speeds.merge(region->dates.vendors_squares());
    kept.merge(region->dates.kept_by_probes());
  }
  const auto is_kept = [&](Square square) { return is_shared(square) && kept.contains(square); };
  std::erase_if(dates.yielded, is_kept);
  for (SourceDates::Vendor& vendor : dates.vendors) {
    std::erase_if(vendor.squares, [&](Square square) {
      return is_kept(square) || !(is_shared(square) ? with_speeds : own).contains(square);
    });
  }
}

}  // namespace

SharedRoads::SharedRoads(const map::Map& whole, RegionId region) : map(whole), twins(whole, region) {
  for (const auto& [square, regions] : map.of(region).region_grid().by_square()) {
    if (std::ranges::count(regions, region) != 0) own_squares.insert(square);
  }
  for (const auto& [square, regions] : map.of(Profile::kCar).region_grid().by_square()) {
    if (own_squares.contains(square)) shared_squares.insert(square);
  }
}

Composed compose(const SharedRoads& shared, TrafficOfRegion own, const std::set<Square>& apart, CarsRegions cars) {
  SquareChoices choices = choose_sides(shared, own.dates, cars);
  drop_needless_speeds(shared, own, cars, choices);
  std::vector<traffic::Lent> lent = mix_speeds(shared, choices, cars, own.region, own.roads);

  SourceDates& dates = own.dates;
  for (const auto& [square, choice] : choices) dates.probes[square] = choice.date();
  // A square that is stored as undated no longer says whether it ever had a time.
  for (Probes& probes : dates.probes | std::views::values) probes.place.lag_ms = 0;
  join_vendors(shared, apart, cars, dates);
  for (const TrafficOfRegion* region : cars) {
    const SourceDates& of_cars = region->dates;
    dates.complete = std::min(dates.complete, of_cars.complete);
    if (of_cars.jam_age_ms > 0)
      dates.jam_age_ms = std::max(dates.jam_age_ms, of_cars.jam_age_ms + to_ms(dates.made - of_cars.made));
  }
  return {std::move(own), std::move(lent)};
}

}  // namespace kestrel::ingest
