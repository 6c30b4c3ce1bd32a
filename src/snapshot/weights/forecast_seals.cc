#include "snapshot/weights/forecast_seals.h"

#include <algorithm>
#include <set>

#include "snapshot/overrides/overrides.h"
#include "snapshot/overrides/slot_overrides.h"
#include "snapshot/sealed_speeds.h"
#include "snapshot/weights/forecast.h"

namespace kestrel::snapshot {
namespace {

// A smaller change of the calendar's lead is a clock's drift.
constexpr Duration kLeastCalendarStep = 5s;
// Taxis and motorbikes take on the cars' week some time after an import. Later loans bring only the last half hour.
constexpr Duration kImportIsBorrowedWithin = 10min;

Stamp taken_at(const pb::Forecast& forecast) { return stamp_from_ms(forecast.taken_stamp_ms()); }

// Regions take their turns in order, and each has a share of the period that goes with its size.
int64_t turn_at(Stamp time, const map::Map& map, RegionId region) {
  constexpr int64_t kPeriodMs = to_ms(kForecastPeriod);
  return (to_ms(time) - kPeriodMs * map.region(region).segments.first.value / map.segments().size()) / kPeriodMs;
}

pb::Seal cut_to_slots(pb::Seal seal, const std::set<store::BlobHash>& that_set_speeds) {
  seal.clear_border();
  seal.clear_barriers();
  seal.clear_checkpoint();
  seal.clear_evidence();
  seal.clear_coverage();
  seal.clear_replay_from();
  seal.clear_measured();
  seal.clear_lent();
  if (seal.has_week()) {
    pb::Week& week = *seal.mutable_week();
    week.clear_tables();
    week.clear_square_steps();
    week.clear_probes();
    week.clear_vendors();
  }
  auto& overrides = *seal.mutable_overrides();
  const auto is_of_no_use = [&](store::BlobHash blob) { return !that_set_speeds.contains(blob); };
  overrides.erase(std::remove_if(overrides.begin(), overrides.end(), is_of_no_use), overrides.end());
  return seal;
}

// An import, a reset or a loss of the week must show at once, and no age can be counted across a restart. A seal
// lists jams only under its own speed files, so any other file would hide them.
bool may_stand_for(const pb::Forecast& forecast, const pb::Seal& seal, Stamp now, Stamp resumed, Stamp offered) {
  if (!std::ranges::equal(forecast.seal().speed_files(), seal.speed_files())) return false;
  const pb::Week& then = forecast.seal().week();
  if (then.loan() != seal.week().loan() && now - offered <= kImportIsBorrowedWithin) return false;
  return now - taken_at(forecast) <= kMostForecastLag && made_at(forecast.seal()) >= resumed &&
         std::abs(seal.calendar_lead_ms() - forecast.seal().calendar_lead_ms()) < to_ms(kLeastCalendarStep) &&
         std::ranges::equal(then.offers(), seal.week().offers()) && then.losses() == seal.week().losses() &&
         is_damaged(then) == is_damaged(seal.week());
}

// Departures would otherwise stay degraded until the region's turn, though its feed or its owner is back.
bool is_from_an_outage(const pb::Forecast& forecast, const pb::Seal& seal, Stamp complete) {
  return complete - stamp_from_ms(forecast.complete_stamp_ms()) > kMostForecastLag ||
         has_feed_returned(forecast.seal(), seal);
}

}  // namespace

const pb::Forecast* forecast_of(const pb::Manifest& manifest, RegionId region) {
  const int index = static_cast<int>(region.value);
  const bool has_one = index < manifest.forecasts_size() && manifest.forecasts(index).has_current();
  return has_one ? &manifest.forecasts(index).current() : nullptr;
}

const pb::Seal& seal_for_slots(const pb::Manifest& manifest, RegionId region) {
  const pb::Forecast* const forecast = forecast_of(manifest, region);
  return forecast != nullptr ? forecast->seal() : manifest.seals(static_cast<int>(region.value));
}

void advance_forecasts(const map::Map& map, pb::Manifest& manifest, Stamp now,
                       std::span<const std::optional<Stamp>> complete) {
  std::set<store::BlobHash> that_set_speeds;
  for (const pb::Override* entry : slot_overrides(manifest.overrides())) {
    if (entry->about().action() != kVendorAction) that_set_speeds.insert(entry->blob());
  }
  const Stamp resumed = stamp_from_ms(manifest.timeline().resumed_stamp_ms());
  while (manifest.forecasts_size() < manifest.seals_size()) manifest.add_forecasts();
  for (int index = 0; index < manifest.seals_size(); ++index) {
    const RegionId region(index);
    const pb::Seal& seal = manifest.seals(index);
    pb::RegionForecasts& own = *manifest.mutable_forecasts(index);
    const auto take = [&](pb::Forecast& forecast) {
      *forecast.mutable_seal() = cut_to_slots(seal, that_set_speeds);
      forecast.set_snapshot(manifest.id());
      forecast.set_taken_stamp_ms(to_ms(now));
      forecast.set_complete_stamp_ms(to_ms(*complete[index]));
    };
    if (!manifest.week_offers().empty()) own.set_offered_stamp_ms(to_ms(now));
    const auto has_good_one = [&] {
      return own.has_current() &&
             may_stand_for(own.current(), seal, now, resumed, stamp_from_ms(own.offered_stamp_ms()));
    };
    // Short notice is better than none.
    if (own.has_next() && (now - taken_at(own.next()) >= kForecastNotice || !has_good_one()))
      own.set_allocated_current(own.release_next());
    if (!has_good_one()) {
      own.clear_current();
      own.clear_lag_ms();
      if (complete[index]) take(*own.mutable_current());
      continue;
    }
    if (complete[index] && !own.has_next() &&
        (turn_at(now, map, region) != turn_at(taken_at(own.current()), map, region) ||
         is_from_an_outage(own.current(), seal, *complete[index]))) {
      take(*own.mutable_next());
    }
    // The seal cannot be complete beyond the present.
    own.set_lag_ms(std::max<int64_t>(to_ms(now) - own.current().complete_stamp_ms(), 0));
  }
}

std::optional<pb::Manifest> with_next_forecasts(const pb::Manifest& manifest) {
  if (std::ranges::none_of(manifest.forecasts(), &pb::RegionForecasts::has_next)) return std::nullopt;
  pb::Manifest ahead = manifest;
  for (pb::RegionForecasts& own : *ahead.mutable_forecasts()) {
    if (own.has_next()) own.set_allocated_current(own.release_next());
  }
  return ahead;
}

std::vector<store::BlobHash> blobs_of_forecasts(const pb::Manifest& manifest) {
  std::vector<store::BlobHash> blobs;
  for (const pb::RegionForecasts& own : manifest.forecasts()) {
    for (const pb::Seal* seal : {&own.current().seal(), &own.next().seal()}) {
      std::ranges::copy(speed_blobs(*seal), std::back_inserter(blobs));
      std::ranges::copy(blobs_of(seal->week()), std::back_inserter(blobs));
      std::ranges::copy(seal->overrides(), std::back_inserter(blobs));
      blobs.push_back(seal->jams());
    }
  }
  std::erase(blobs, 0);
  return blobs;
}

Snapshot as_of_forecasts(const Snapshot& snapshot) {
  Snapshot then{.freshness = snapshot.freshness};
  *then.manifest.mutable_timeline() = snapshot.manifest.timeline();
  const Timeline timeline = timeline_of(snapshot.manifest.timeline());
  const auto fixes_of = [&](const pb::Seal& seal) { return timeline.earliest(stamp_from_ms(seal.fixes_stamp_ms())); };
  for (const RegionId region : snapshot.freshness.ids()) {
    const pb::Seal& seal = *then.manifest.add_seals() = seal_for_slots(snapshot.manifest, region);
    if (forecast_of(snapshot.manifest, region) == nullptr) continue;
    Freshness& freshness = then.freshness[region];
    if (freshness.complete_as_of)
      *freshness.complete_as_of -= snapshot.manifest.forecasts(static_cast<int>(region.value)).lag_ms() * 1ms;
    if (seal.fixes_stamp_ms() == 0) freshness.fixes_as_of.reset();
    if (freshness.fixes_as_of) *freshness.fixes_as_of -= fixes_of(snapshot.seal(region)) - fixes_of(seal);
  }
  then.index_places(&snapshot.manifest);
  return then;
}

}  // namespace kestrel::snapshot
