#include "snapshot/weights/metric_recipe.h"

#include <tbb/parallel_for.h>

#include "base/hash.h"
#include "closures/plan_keeper.h"
#include "map/open_turns.h"
#include "snapshot/format.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/overrides/slot_overrides.h"
#include "snapshot/sealed_speeds.h"
#include "snapshot/weights/forecast_seals.h"
#include "snapshot/weights/rules_time.h"
#include "snapshot/weights/slot_speeds.h"

namespace kestrel::snapshot {
namespace {

// The seals say what is closed, and they may be behind the table of overrides.
std::vector<SegmentId> closed_under(const map::Map& map, const map::MapBarriers& barriers) {
  std::vector<SegmentId> closed;
  for (const RegionId region : map.regions()) {
    if (!barriers.of(region)) continue;
    for (const map::Barriers::Stuck& stuck : barriers.of(region)->stuck) {
      if (map::is_closed(map, barriers, stuck.segment)) closed.push_back(stuck.segment);
    }
  }
  return closed;
}

Result<std::vector<SegmentId>> closed_in(const map::Map& map, TimeSlot slot, const pb::OverrideTable& table,
                                         const BlobSource& blobs) {
  std::vector<SegmentId> closed;
  for (const pb::Override* entry : slot_overrides(table)) {
    if (!may_close(*entry) || !is_in_force_in(*entry, slot)) continue;
    const Result<std::vector<SetSpeed>> speeds = speeds_set_by(entry->blob(), blobs);
    if (!speeds) return error_of(speeds);
    for (const SetSpeed& set : *speeds) {
      if (set.speed.is_closed() && holds_in_slots(*entry, map.region_of(set.segment))) closed.push_back(set.segment);
    }
  }
  return closed;
}

// A walk that a timed rule demands now says nothing of later hours, and the forecast takes nothing from a closed road.
RegionSpeeds without_walks(const map::Map& map, IdRange<SegmentId> region, RegionSpeeds live) {
  for (const map::TimedRule& rule : map.arrays().timed_rules) {
    if (!map::is_for_walking(rule) || !region.contains(rule.segment)) continue;
    map::Speed& speed = live.speeds[region.index_of(rule.segment)];
    if (speed == map::kPushingSpeed) speed = map::Speed::closed();
  }
  return live;
}

// Writes the region's speeds and waits over the live ones, and returns its barriers.
Result<std::shared_ptr<const map::Barriers>> convert_region(const MetricRecipe& recipe, RegionId region,
                                                            const KnownSpeeds& known, Conditions& conditions) {
  const IdRange<SegmentId> own = recipe.map.region(region).segments;
  const auto speeds = conditions.speeds.begin() + own.first.value;
  const auto waits = conditions.waits.begin() + own.first.value;
  Result<RegionSpeeds> today = RegionSpeeds{{speeds, speeds + own.size()}, {waits, waits + own.size()}};
  if (lags_behind_seal(recipe.manifest, region, recipe.metric)) {
    today = known.contains(region)
                ? known.at(region)
                : read_speeds(recipe.map, region, seal_for_slots(recipe.manifest, region), recipe.blobs);
  }
  if (!today) return error_of(today);
  Result<RegionSpeeds> made = recipe.speeds(region, *today);
  if (!made) return error_of(made);
  made->waits.resize(own.size());
  std::ranges::copy(made->speeds, speeds);
  std::ranges::copy(made->waits, waits);
  return recipe.barred(region).map([&](const closures::Barred& barred) {
    closures::PlanKeeper plan{recipe.map, region};
    plan.update(barred);
    return std::shared_ptr{plan.barriers()};
  });
}

}  // namespace

Result<> check_metric(const map::Map& map, const pb::Manifest& manifest, const MetricId& metric) {
  if (!metric.has_live_costs() && level_of(manifest) < 1)
    return error(Code::kFailedPrecondition, "a snapshot from before 0.9.0 has no metric but the live one");
  if (metric.avoid.has(Avoid::kToll) && map.version() < 4)
    return error(Code::kFailedPrecondition, "avoid: a map from before 0.9.0 knows no tolls; build it again");
  return {};
}

bool lags_behind_seal(const pb::Manifest& manifest, RegionId region, const MetricId& metric) {
  return metric.slot && forecast_basis(manifest, region, metric.slot->start_unix_ms).uses_today &&
         speed_blobs(seal_for_slots(manifest, region)) != speed_blobs(manifest.seals(static_cast<int>(region.value)));
}

Result<RegionSpeeds> read_speeds(const map::Map& map, RegionId region, const pb::Seal& seal, const BlobSource& blobs) {
  SealedSpeeds speeds;
  for (const store::BlobHash hash : speed_blobs(seal)) {
    const Result<> added =
        blobs(hash).and_then([&](const store::Bytes& blob) { return speeds.add(map, region, *blob); });
    if (!added) return error_of(added);
  }
  return speeds.values();
}

uint64_t metric_key(const pb::Manifest& manifest, RegionId region, const MetricId& metric) {
  uint64_t key = hash64(manifest.map());
  const auto add = [&key](uint64_t value) { key = mix64(key + value); };
  add(level_of(manifest));
  if (!metric.slot) {
    const pb::Seal& seal = manifest.seals(static_cast<int>(region.value));
    std::ranges::for_each(speed_blobs(seal), add);
    std::ranges::for_each(manifest.seals(), add, &pb::Seal::barriers);
    add(seal.made_unix_ms() / to_ms(1min));
    return key;
  }
  add(slot_speeds_key(manifest, region, *metric.slot));
  if (const int minutes = rules_time_of(manifest, metric, region).minutes; minutes < TimeSlot::kMinutes) add(minutes);
  for (const pb::Override* entry : slot_overrides(manifest.overrides())) {
    if (!may_close(*entry) || !is_in_force_in(*entry, *metric.slot)) continue;
    for (const uint32_t closed_region : entry->regions()) {
      if (holds_in_slots(*entry, RegionId{closed_region})) add(entry->blob() + closed_region);
    }
  }
  return key;
}

Result<closures::Barred> MetricRecipe::barred(RegionId region) const {
  Result<std::vector<SegmentId>> closed =
      metric.slot ? closed_in(map, *metric.slot, manifest.overrides(), blobs) : closed_under(map, live_barriers);
  if (!closed) return error_of(closed);
  const map::RulesTime time = rules_time_of(manifest, metric, region);
  const map::InForce rules = map::rules_in_force(map, time.unix_ms, time.minutes);
  closures::Barred barred = closures::barred_by(map, std::move(*closed), rules, level_of(manifest));
  barred.avoid = metric.avoid;
  return barred;
}

Result<RegionSpeeds> MetricRecipe::speeds(RegionId region, const RegionSpeeds& today, Groundwork* known) const {
  if (!metric.slot) return today;
  if (level_of(manifest) < 2 || !row_of(map.profile_of(region)).can_be_pushed())
    return slot_speeds(map, manifest, region, *metric.slot, today, blobs, known);
  const IdRange<SegmentId> own = map.region(region).segments;
  Result<RegionSpeeds> made =
      slot_speeds(map, manifest, region, *metric.slot, without_walks(map, own, today), blobs, known);
  const map::RulesTime time = rules_time_of(manifest, metric, region);
  if (made) map::slow_to_walking(map::rules_in_force(map, time.unix_ms, time.minutes).walked, own, made->speeds);
  return made;
}

Result<Conditions> conditions_under(const MetricId& metric, Conditions live, const pb::Manifest& manifest,
                                    const BlobSource& blobs, const KnownSpeeds& known) {
  if (const Result<> exists = check_metric(live.map, manifest, metric); !exists) return error_of(exists);
  if (metric.has_live_costs()) return live;
  const map::MapBarriers live_barriers = std::exchange(live.barriers, {});
  const MetricRecipe recipe{live.map, manifest, live_barriers, blobs, metric};
  live.barriers.set_avoided(metric.avoid);
  live.waits.resize(live.speeds.size());
  IdVector<RegionId, Result<std::shared_ptr<const map::Barriers>>> barriers(live.map.regions().size());
  tbb::parallel_for(0U, live.map.regions().size(), [&](uint32_t region) {
    barriers[RegionId{region}] = convert_region(recipe, RegionId{region}, known, live);
  });
  for (const RegionId region : live.map.regions()) {
    if (!barriers[region]) return error_of(barriers[region]);
    live.barriers.set(region, *barriers[region]);
  }
  return live;
}

std::vector<store::BlobHash> override_blobs(const pb::Manifest& manifest, RegionId region) {
  std::vector<store::BlobHash> blobs;
  for (const pb::Override* entry : slot_overrides(manifest.overrides())) {
    if (may_close(*entry) || sets_speeds_in(*entry, region)) blobs.push_back(entry->blob());
  }
  if (const pb::Forecast* forecast = forecast_of(manifest, region))
    std::ranges::copy(forecast->seal().overrides(), std::back_inserter(blobs));
  return blobs;
}

std::vector<store::BlobHash> blobs_for_metrics(const pb::Manifest& manifest) {
  std::vector<store::BlobHash> blobs;
  if (level_of(manifest) < 1) return blobs;
  for (int index = 0; index < manifest.seals_size(); ++index) {
    const RegionId region(index);
    std::ranges::copy(forecast_blobs(manifest, region), std::back_inserter(blobs));
    if (const pb::Forecast* forecast = forecast_of(manifest, region))
      std::ranges::copy(forecast->seal().overrides(), std::back_inserter(blobs));
    if (const store::BlobHash jams = seal_for_slots(manifest, region).jams(); jams != 0) blobs.push_back(jams);
  }
  for (const pb::Override* entry : slot_overrides(manifest.overrides())) blobs.push_back(entry->blob());
  return blobs;
}

}  // namespace kestrel::snapshot
