#include "snapshot/overrides/overrides.h"

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "snapshot/dates.h"
#include "snapshot/overrides/slot_overrides.h"

namespace kestrel::snapshot {
namespace {

constexpr std::string_view kMagic = "KOV1";
constexpr int64_t kKeepNamesMs = to_ms(3min);

template <typename T, typename Predicate>
void erase_if(google::protobuf::RepeatedPtrField<T>& items, Predicate unwanted) {
  items.erase(std::remove_if(items.begin(), items.end(), unwanted), items.end());
}

bool is_void(const pb::OverrideTable& table, uint64_t version) {
  return table.void_through() != 0 && version <= table.void_through();
}

// A change's or a claim's place in the order of those with its name.
using Turn = std::pair<uint64_t, uint64_t>;

Turn turn_of(const auto& change) { return {change.version(), change.ballot()}; }

bool is_outvoted(const pb::OverrideTable& table, std::string_view name, Turn turn, uint64_t checked_through = 0) {
  const pb::Override* held = find_override(table, name);
  const bool may_have_forgotten = is_void(table, turn.first) && checked_through < table.void_through();
  return may_have_forgotten || (held != nullptr && turn_of(*held) >= turn);
}

void list_missing_roads(const pb::Override& entry, const std::string& served_map, v1::Override& listed) {
  for (const pb::OverrideFit& fit : entry.fits()) {
    if (fit.missing_roads() == 0) continue;
    v1::MissingRoads& missing = *listed.add_missing();
    missing.set_map(fit.map());
    missing.set_count(fit.missing_roads());
    *missing.mutable_ways() = fit.missing_ways();
    missing.set_staged(fit.map() != served_map);
  }
}

using RankByBlob = std::unordered_map<uint64_t, OverrideRank>;

// For each region and each blob of its seal, the lowest rank that the seal has applied after that blob. Overrides with
// equal roads and speeds share a blob, so a late seal can have a new one's blob in an old one's place.
std::vector<RankByBlob> ranks_applied_later(const pb::Manifest& manifest) {
  RankByBlob highest;
  for (const auto* entries : {&manifest.overrides().overrides(), &manifest.overrides().lingering()}) {
    for (const pb::Override& entry : *entries) {
      if (entry.version() != 0 && !is_pending(entry))
        highest[entry.blob()] = std::max(highest[entry.blob()], rank_of(entry));
    }
  }
  std::vector<RankByBlob> regions;
  for (const pb::Seal& seal : manifest.seals()) {
    RankByBlob& later = regions.emplace_back();
    OverrideRank lowest{true, UINT64_MAX};
    for (auto blob = seal.overrides().rbegin(); blob != seal.overrides().rend(); ++blob) {
      later.try_emplace(*blob, lowest);
      if (highest.contains(*blob)) lowest = std::min(lowest, highest.at(*blob));
    }
  }
  return regions;
}

// Those that a seal still has for an override that has ended. Overrides with equal roads and speeds share a blob, which
// a seal then has once for each.
std::unordered_set<uint64_t> unlisted_blobs(const pb::OverrideTable& table, const auto& seals) {
  std::unordered_map<uint64_t, int> listed;
  for (const pb::Override& entry : table.overrides()) listed[entry.blob()] += is_pending(entry) ? 0 : 1;
  std::unordered_set<uint64_t> unlisted;
  for (const auto& seal : seals) {
    std::unordered_map<uint64_t, int> uses;
    for (const uint64_t blob : seal.overrides()) {
      if (++uses[blob] > listed[blob]) unlisted.insert(blob);
    }
  }
  return unlisted;
}

// The overrides that `before` knew, that `table` lacks, and that one of the seals has.
auto ended_in(const auto& seals, const pb::OverrideTable& before, const pb::OverrideTable& table) {
  const std::unordered_set<uint64_t> unlisted = unlisted_blobs(table, seals);
  google::protobuf::RepeatedPtrField<pb::Override> all;
  for (const auto* entries : {&before.overrides(), &before.lingering(), &before.looming()}) {
    for (const pb::Override& entry : *entries) {
      const auto is_same = [&](const pb::Override& other) {
        return other.blob() == entry.blob() && other.version() == entry.version() &&
               other.about().name() == entry.about().name();
      };
      if (!unlisted.contains(entry.blob()) || std::ranges::any_of(all, is_same)) continue;
      const pb::Override* present = find_override(table, entry.about().name());
      if (present != nullptr && present->blob() == entry.blob() && !is_pending(*present)) continue;
      pb::Override& ended = *all.Add();
      *ended.mutable_about() = entry.about();
      ended.set_blob(entry.blob());
      ended.set_version(entry.version());
      if (!is_pending(entry) && entry.about().action() != kVendorAction) *ended.mutable_regions() = entry.regions();
    }
  }
  return all;
}

// Owners leave out a vendor's file once it is old, though their seals still name it among their overrides.
bool is_left_out(const pb::Override& entry, const pb::Manifest& manifest) {
  if (entry.about().measured_unix_ms() == 0) return false;
  const Stamp measured = received_at(entry).date_of(entry.about().measured_unix_ms());
  const Stamp old_from = timeline_of(manifest.timeline()).earliest(measured) +
                         std::chrono::floor<ClusterClock::duration>(timers::kOldestSealed);
  return std::ranges::all_of(
      entry.regions(), [&](uint32_t region) { return made_at(manifest.seals(static_cast<int>(region))) > old_from; });
}

void list_looming(const pb::Manifest& manifest, v1::ListOverridesResponse& list) {
  if (manifest.overrides().looming_in() != manifest.id()) return;
  for (const pb::Override& entry : manifest.overrides().looming()) {
    if (std::ranges::count(list.overrides(), entry.about().name(), &v1::Override::name) == 0)
      (*list.add_overrides() = entry.about()).set_in_effect(false);
  }
}

}  // namespace

std::string encode_override(std::span<const SetSpeed> speeds) {
  pb::OverrideSpeeds stored;
  uint32_t previous = 0;
  for (const auto& [segment, speed, yields_to_jams, lies_beneath, is_lent] : speeds) {
    stored.set_lists_each_profile(yields_to_jams && !is_lent);
    stored.set_lies_beneath(lies_beneath);
    stored.set_yields_to_jams(yields_to_jams);
    stored.add_segment_steps(segment.value - std::exchange(previous, segment.value));
    stored.mutable_speeds()->push_back(static_cast<char>(speed.code));
  }
  return std::string{kMagic} + stored.SerializeAsString();
}

Result<std::vector<SetSpeed>> decode_override(std::string_view blob) {
  pb::OverrideSpeeds stored;
  if (!blob.starts_with(kMagic) ||
      !stored.ParseFromArray(blob.data() + kMagic.size(), static_cast<int>(blob.size() - kMagic.size())) ||
      stored.speeds().size() != static_cast<size_t>(stored.segment_steps_size())) {
    return error(Code::kDataLoss, "an override's blob is not of the format {}", kMagic);
  }
  std::vector<SetSpeed> speeds;
  uint32_t segment = 0;
  for (const uint32_t step : stored.segment_steps()) {
    segment += step;
    speeds.push_back({SegmentId{segment}, map::Speed{static_cast<uint8_t>(stored.speeds()[speeds.size()])},
                      stored.yields_to_jams(), stored.lies_beneath(),
                      stored.yields_to_jams() && !stored.lists_each_profile()});
  }
  return speeds;
}

bool concerns(const pb::Override& entry, RegionId region) {
  return std::binary_search(entry.regions().begin(), entry.regions().end(), region.value);
}

const pb::Override* find_override(const pb::OverrideTable& table, std::string_view name) {
  const auto named = [name](const pb::Override& entry) { return entry.about().name() == name; };
  const auto found = std::find_if(table.overrides().begin(), table.overrides().end(), named);
  return found == table.overrides().end() ? nullptr : &*found;
}

const pb::OverrideFit* find_fit(const pb::Override& entry, std::string_view map_id) {
  const auto is_for_map = [map_id](const pb::OverrideFit& fit) { return fit.map() == map_id; };
  const auto found = std::find_if(entry.fits().begin(), entry.fits().end(), is_for_map);
  return found == entry.fits().end() ? nullptr : &*found;
}

bool are_all_fitted(const pb::OverrideTable& table, std::string_view map_id) {
  return std::ranges::all_of(table.overrides(), [map_id](const pb::Override& entry) {
    return !is_active(entry) || find_fit(entry, map_id) != nullptr;
  });
}

void use_fit(pb::Override& entry, std::string_view map_id, std::string_view next_map_id) {
  erase_if(*entry.mutable_fits(),
           [=](const pb::OverrideFit& fit) { return fit.map() != map_id && fit.map() != next_map_id; });
  const pb::OverrideFit* fit = find_fit(entry, map_id);
  KESTREL_CHECK(fit != nullptr);
  entry.set_blob(fit->blob());
  *entry.mutable_regions() = fit->regions();
  entry.mutable_about()->set_segments(fit->segments());
}

bool is_outvoted(const pb::OverrideTable& table, const pb::Override& change, uint64_t checked_through) {
  return is_outvoted(table, change.about().name(), turn_of(change), checked_through);
}

void enter_override(pb::OverrideTable& table, const pb::Override& change, uint64_t checked_through) {
  if (is_outvoted(table, change, checked_through)) return;
  const std::string& name = change.about().name();
  const pb::Override* const replaced = find_override(table, name);
  const bool is_foreseen = replaced != nullptr && replaced->foreseen();
  auto& entries = *table.mutable_overrides();
  erase_if(entries, [&](const pb::Override& entry) { return entry.about().name() == name; });
  erase_if(*table.mutable_lapsed(), [&](const pb::Override& entry) { return entry.about().name() == name; });
  erase_if(*table.mutable_claims(),
           [&](const pb::OverrideClaim& claim) { return claim.name() == name && turn_of(claim) <= turn_of(change); });
  const auto place = std::ranges::upper_bound(entries, change.version(), {}, &pb::Override::version) - entries.begin();
  (*entries.Add() = change).set_foreseen(is_foreseen);
  std::rotate(entries.pointer_begin() + place, entries.pointer_end() - 1, entries.pointer_end());
}

void enter_claim(pb::OverrideTable& table, const pb::OverrideClaim& claim) {
  erase_if(*table.mutable_claims(), [&](const pb::OverrideClaim& held) {
    return turn_of(held) == turn_of(claim) && held.name() == claim.name();
  });
  if (!claim.withdrawn() && !is_outvoted(table, claim.name(), turn_of(claim))) *table.add_claims() = claim;
}

const pb::Override* find_copy(const pb::OverrideTable& table, const pb::Override& change) {
  const pb::Override* held = find_override(table, change.about().name());
  return held != nullptr && held->version() == change.version() ? held : nullptr;
}

uint64_t highest_ballot(const pb::OverrideTable& table, const pb::Override& change) {
  const pb::Override* copy = find_copy(table, change);
  uint64_t highest = copy != nullptr ? copy->ballot() : 0;
  for (const pb::OverrideClaim& claim : table.claims()) {
    if (claim.version() == change.version() && claim.name() == change.about().name())
      highest = std::max(highest, claim.ballot());
  }
  return highest;
}

size_t places_taken(const pb::OverrideTable& table, std::string_view but_for_name) {
  std::unordered_set<std::string_view> names;
  for (const pb::Override& entry : table.overrides()) {
    if (is_active(entry)) names.insert(entry.about().name());
  }
  for (const pb::OverrideClaim& claim : table.claims()) names.insert(claim.name());
  return names.size() - names.count(but_for_name);
}

uint64_t newest_stale_version(const pb::OverrideTable& table, int64_t unix_ms, size_t spared) {
  const int64_t stale_before = unix_ms - kKeepNamesMs;
  std::vector<uint64_t> stale;
  for (const pb::Override& entry : table.overrides()) {
    if (!is_active(entry) && entry.about().expires_unix_ms() < stale_before) stale.push_back(entry.version());
  }
  uint64_t newest = stale.size() > spared ? stale[stale.size() - spared - 1] : 0;
  if (places_taken(table, "") < spared) return newest;
  for (const pb::OverrideClaim& claim : table.claims()) {
    if (claim.unix_ms() < stale_before) newest = std::max(newest, claim.version());
  }
  return newest;
}

void void_versions(pb::OverrideTable& table, uint64_t through) {
  table.set_void_through(std::max(table.void_through(), through));
  erase_if(*table.mutable_overrides(),
           [&](const pb::Override& entry) { return !is_active(entry) && is_void(table, entry.version()); });
  erase_if(*table.mutable_claims(), [&](const pb::OverrideClaim& claim) { return is_void(table, claim.version()); });
}

void end_override(pb::Override& entry) {
  entry.clear_blob();
  entry.clear_regions();
  entry.clear_roads();
  entry.clear_fits();
}

void expire_overrides(pb::OverrideTable& table, int64_t unix_ms) {
  for (pb::Override& entry : *table.mutable_overrides()) {
    if (is_pending(entry) && entry.about().start_unix_ms() <= unix_ms) entry.mutable_about()->set_in_effect(true);
    if (entry.about().expires_unix_ms() <= unix_ms) end_override(entry);
  }
}

std::vector<const pb::Override*> overrides_in_order(const pb::OverrideTable& table) {
  std::vector<const pb::Override*> entries;
  for (const bool ignoring : {true, false}) {
    for (const pb::Override& entry : table.overrides()) {
      if (is_active(entry) && (entry.about().action() == kIgnoreLiveAction) == ignoring) entries.push_back(&entry);
    }
  }
  return entries;
}

std::vector<uint64_t> overrides_for(const pb::OverrideTable& table, RegionId region) {
  std::vector<uint64_t> blobs;
  for (const pb::Override* entry : overrides_in_order(table)) {
    if (!is_pending(*entry) && concerns(*entry, region)) blobs.push_back(entry->blob());
  }
  return blobs;
}

std::vector<uint64_t> far_closures_for(const pb::OverrideTable& table, RegionId region) {
  std::vector<uint64_t> blobs;
  for (const pb::Override& entry : table.overrides()) {
    if (is_active(entry) && !is_pending(entry) && may_close(entry) && !concerns(entry, region))
      blobs.push_back(entry.blob());
  }
  return blobs;
}

bool can_list(const pb::Seal& seal, const pb::OverrideTable& before, const pb::OverrideTable& table) {
  std::unordered_set<uint64_t> unknown{seal.overrides().begin(), seal.overrides().end()};
  for (const auto* entries : {&table.overrides(), &before.overrides(), &before.lingering(), &before.looming()}) {
    for (const pb::Override& entry : *entries) unknown.erase(entry.blob());
  }
  return unknown.empty();
}

std::vector<uint64_t> speed_files_for(const pb::OverrideTable& table, RegionId region) {
  std::vector<uint64_t> blobs;
  for (const pb::Override& entry : table.overrides()) {
    if (is_active(entry) && entry.about().action() == kSpeedFileAction && concerns(entry, region))
      blobs.push_back(entry.blob());
  }
  return blobs;
}

void note_lingering(const pb::OverrideTable& before, pb::Manifest& manifest) {
  pb::OverrideTable& table = *manifest.mutable_overrides();
  *table.mutable_lingering() = ended_in(manifest.seals(), before, table);
  hold_back_from_slots(manifest);
}

void note_looming(const pb::OverrideTable& before, std::span<const pb::Seal> to_come, pb::Manifest& manifest) {
  pb::OverrideTable& table = *manifest.mutable_overrides();
  *table.mutable_looming() = ended_in(to_come, before, table);
  table.set_looming_in(table.looming().empty() ? 0 : manifest.id());
}

v1::ListOverridesResponse list_overrides(const Snapshot& snapshot) {
  v1::ListOverridesResponse list;
  list.set_snapshot_id(snapshot.id());
  const std::vector<RankByBlob> applied_later = ranks_applied_later(snapshot.manifest);
  for (const pb::Override& entry : snapshot.manifest.overrides().overrides()) {
    if (!is_active(entry)) continue;
    const auto sealed_in = [&](uint32_t region) {
      const RankByBlob& later = applied_later[region];
      return later.contains(entry.blob()) && later.at(entry.blob()) >= rank_of(entry);
    };
    v1::Override& listed = *list.add_overrides() = entry.about();
    listed.set_in_effect(!is_pending(entry) && !entry.regions().empty() &&
                         std::ranges::all_of(entry.regions(), sealed_in) && !is_left_out(entry, snapshot.manifest));
    list_missing_roads(entry, snapshot.manifest.map(), listed);
  }
  // A manifest from 0.6.0 or earlier can list as lingering what no seal has.
  const std::unordered_set<uint64_t> unlisted =
      unlisted_blobs(snapshot.manifest.overrides(), snapshot.manifest.seals());
  for (const pb::Override& entry : snapshot.manifest.overrides().lingering()) {
    if (!unlisted.contains(entry.blob())) continue;
    if (const pb::Override* heir = find_override(snapshot.manifest.overrides(), entry.about().name());
        heir != nullptr && is_active(*heir)) {
      std::ranges::find(*list.mutable_overrides(), entry.about().name(), &v1::Override::name)->set_in_effect(false);
    } else if (std::ranges::count(list.overrides(), entry.about().name(), &v1::Override::name) == 0) {
      (*list.add_overrides() = entry.about()).set_in_effect(true);
    }
  }
  return list;
}

v1::ListOverridesResponse list_overrides(const Snapshot& newest, const Snapshot* in_service,
                                         std::span<const SnapshotPtr> between) {
  v1::ListOverridesResponse list = list_overrides(newest);
  const v1::ListOverridesResponse served = in_service != nullptr ? list_overrides(*in_service) : decltype(list){};
  std::map<std::string_view, const v1::Override*> only_served;
  for (const v1::Override& one : served.overrides()) only_served[one.name()] = &one;
  for (v1::Override& one : *list.mutable_overrides()) {
    const auto same = only_served.extract(one.name());
    one.set_in_effect(same && same.mapped()->in_effect() && same.mapped()->set_unix_ms() == one.set_unix_ms());
  }
  for (const auto& [name, one] : only_served) *list.add_overrides() = *one;
  std::set<std::string> names;
  for (const v1::Override& one : list.overrides()) names.insert(one.name());
  for (const SnapshotPtr& snapshot : between) {
    const v1::ListOverridesResponse its = list_overrides(*snapshot);
    for (const v1::Override& one : its.overrides()) {
      if (names.insert(one.name()).second) (*list.add_overrides() = one).set_in_effect(false);
    }
  }
  list_looming(newest.manifest, list);
  if (in_service != nullptr) list_looming(in_service->manifest, list);
  return list;
}

}  // namespace kestrel::snapshot
