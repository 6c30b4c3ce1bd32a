#include "snapshot/publishing/map_bridge.h"

#include <algorithm>

#include "map/identity/region_shares.h"
#include "map/identity/same_road.h"
#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "snapshot/places.h"
#include "snapshot/source_dates.h"
#include "traffic/borrowed_speeds.h"

namespace kestrel::snapshot {
namespace {

constexpr size_t kMostPairs = 4;

// A seal with no blobs, from which reading misses nothing that any of `seals` lacks. Its times are their latest.
pb::Seal earliest_of(const std::vector<const pb::Seal*>& seals) {
  store::Coverage coverage{seals.front()->coverage()};
  store::Coverage replay_from{seals.front()->replay_from()};
  store::Coverage checked = coverage;
  int64_t checked_stamp_ms = 0;
  pb::Seal earliest;
  for (const pb::Seal* seal : seals) {
    const pb::Checkpoint checkpoint = checkpoint_of(*seal);
    checked.intersect(store::Coverage{checkpoint.coverage()});
    checked_stamp_ms = std::max(checked_stamp_ms, checkpoint.made_stamp_ms());
    coverage.intersect(store::Coverage{seal->coverage()});
    replay_from.intersect(store::Coverage{seal->replay_from()});
    if (made_at(*seal) > made_at(earliest)) set_made(moment_of(*seal), earliest);
  }
  if (std::ranges::any_of(seals, &pb::Seal::has_checkpoint)) {
    checked.save(*earliest.mutable_checkpoint()->mutable_coverage());
    earliest.mutable_checkpoint()->set_made_stamp_ms(checked_stamp_ms);
  }
  coverage.save(*earliest.mutable_coverage());
  replay_from.save(*earliest.mutable_replay_from());
  return earliest;
}

void add_former_neighbours(const map::Map& map, const pb::MapHistory& maps, pb::SealRequest& request) {
  const RegionId region{request.region()};
  for (const RegionId other : map::regions_overlapping(map, map, region)) {
    if (other == region || std::cmp_greater_equal(other.value, maps.previous_weeks_size())) continue;
    pb::Inheritance::Source& source = *request.add_former_neighbours();
    source.set_region(other.value);
    *source.mutable_week() = maps.previous_weeks(static_cast<int>(other.value));
  }
}

}  // namespace

// Reading all of a batch is always right, and naming the overlaps only saves work.
store::pb::Selection MapBridge::selection(const pb::Manifest& manifest, RegionId region) {
  store::pb::Selection selection;
  selection.set_map(stored_key(manifest).value);
  selection.set_all_of_other_maps(true);
  const auto add_overlap = [&](MapKey map, const auto& regions) {
    store::pb::Overlap& overlap = *selection.add_overlaps();
    overlap.set_map(map.value);
    for (const RegionId source : regions) overlap.add_regions(source.value);
  };

  const std::string other = next_map(manifest).empty() ? manifest.maps().previous() : std::string{next_map(manifest)};
  const Result<const Sources*> found = sources(manifest.map(), region, other);
  if (found) add_overlap(stored_key(manifest, other), (*found)->for_probes);
  // The first map's batches include the operators' orders, which are not for owners.
  if (stored_key(manifest) != store::kFirstMap && !(found && other == manifest.maps().first())) {
    add_overlap(store::kFirstMap, IdRange<RegionId>{RegionId{0}, orders_region(manifest)});
  }
  return selection;
}

Result<> MapBridge::inherit(const pb::Manifest& served, pb::SealRequest& request) {
  const Result<const Sources*> found = sources(request.map(), RegionId{request.region()}, served.map());
  const pb::MapHistory& maps = served.maps();
  if (!found && !maps.order().last_switch().forced()) return error_of(found);
  request.set_may_leave_weeks(maps.order().last_switch().forced());
  if (request.map() == maps.previous() && std::cmp_less(request.region(), maps.previous_weeks_size()))
    *request.mutable_former_week() = maps.previous_weeks(static_cast<int>(request.region()));
  request.clear_former_neighbours();
  if (!request.former_week().roads().empty()) {
    if (const Result<map::Map> map = maps_.find(request.map())) add_former_neighbours(*map, maps, request);
  }
  const auto seal_of = [&](RegionId region) -> const pb::Seal& { return served.seals(static_cast<int>(region.value)); };

  std::vector<const pb::Seal*> seals;
  if (!found || (*found)->all.empty()) {
    for (const pb::Seal& seal : served.seals()) seals.push_back(&seal);
    *request.mutable_previous() = earliest_of(seals);
    return {};
  }

  pb::Inheritance& inheritance = *request.mutable_inheritance();
  inheritance.set_map(served.map());
  for (const RegionId region : (*found)->all) {
    const pb::Seal& seal = *seals.emplace_back(&seal_of(region));
    if (!is_blank(seal)) *inheritance.add_sources() = source_of(seal, region);
  }
  *request.mutable_previous() = earliest_of(seals);
  if ((*found)->main.valid()) request.mutable_previous()->set_fixes_stamp_ms(seal_of((*found)->main).fixes_stamp_ms());
  inherit_places(seals, *request.mutable_previous(), timeline_of(served.timeline()).resumed);
  inherit_vendors_squares(seals, request);
  return {};
}

void MapBridge::name_lenders(pb::SealRequest& request) {
  if (!lenders_.contains(request.map())) {
    const Result<map::Map> map = maps_.find(request.map());
    if (!map) return;
    if (lenders_.size() == kMostPairs) lenders_.clear();
    for (const RegionId each : map->regions()) lenders_[request.map()].push_back(traffic::lenders_of(*map, each));
  }
  for (const RegionId lender : lenders_[request.map()][RegionId{request.region()}])
    request.add_lenders()->set_region(lender.value);
}

Result<const MapBridge::Sources*> MapBridge::sources(const std::string& map_id, RegionId region,
                                                     const std::string& other_id) {
  const std::pair ids{map_id, other_id};
  if (const auto known = known_.find(ids); known != known_.end()) return &known->second[region];
  const Result<map::Map> map = maps_.find(map_id);
  const Result<map::Map> other = maps_.find(other_id);
  if (!map || !other) return error_of(map ? other : map);

  if (known_.size() == kMostPairs) known_.clear();
  IdVector<RegionId, Sources>& table = known_[ids];
  for (const RegionId each : map->regions()) {
    const map::RegionShares shares = map::shares_of(*map, each, *other);
    const auto largest = std::ranges::max_element(shares, {}, [](const auto& share) { return share.second; });
    table.push_back({map::regions_overlapping(*other, *map, each),
                     other->of(map->profile_of(each)).region_grid().covering(map->of(each).region_grid(), each),
                     largest == shares.end() ? RegionId{} : largest->first});
  }
  return &table[region];
}

}  // namespace kestrel::snapshot
