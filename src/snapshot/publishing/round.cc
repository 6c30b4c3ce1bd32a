#include "snapshot/publishing/round.h"

#include "base/timers.h"
#include "snapshot/format.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/source_dates.h"

namespace kestrel::snapshot {
namespace {

// While all owners' states together are smaller, checkpoints have them whole. See journal/checkpoints.md.
constexpr uint64_t kMostStateBytes = uint64_t{128} << 20;

// Whether the region has not been complete since every node restarted.
bool is_undated(const SnapshotPtr& heard, const pb::Manifest& manifest, RegionId region) {
  return !heard || (heard->manifest.map() == manifest.map() && !heard->freshness[region].complete_as_of);
}

void add_vendors(const pb::OverrideTable& table, pb::SealRequest& request) {
  for (const pb::Override& entry : table.overrides()) {
    if (entry.about().action() != kVendorAction || std::ranges::count(request.overrides(), entry.blob()) == 0) continue;
    pb::Override& vendor = *request.add_vendors();
    *vendor.mutable_about() = entry.about();
    vendor.set_blob(entry.blob());
    if (entry.has_received()) *vendor.mutable_received() = entry.received();
  }
}

// A seal may have been begun before the last change to the week.
void replace(pb::Seal& seal, pb::Seal next) {
  if (seal.has_week() && next.week().generation() <= seal.week().generation()) *next.mutable_week() = seal.week();
  seal = std::move(next);
}

}  // namespace

void settle_keys(pb::Manifest& manifest) {
  const std::string& drawn = manifest.round_keys().driver_key();
  if (!drawn.empty() && std::ranges::none_of(manifest.seals(), &pb::Seal::fixes_stamp_ms))
    manifest.set_driver_key(drawn);
  manifest.clear_round_keys();
}

std::vector<pb::SealRequest> Round::seal_requests(const pb::Manifest& manifest, std::string_view other_map,
                                                  MapBridge& bridge) const {
  uint64_t state_bytes = 0;
  // The next map's seals are blank, and its states about as large as the served map's.
  for (const pb::Seal& seal : basis.committed().seals()) state_bytes += seal.checkpoint().state_bytes();
  std::vector<pb::SealRequest> requests;
  for (const pb::Seal& previous : manifest.seals()) {
    const RegionId region{requests.size()};
    pb::SealRequest& request = requests.emplace_back();
    request.set_map(manifest.map());
    request.set_region(region.value);
    *request.mutable_previous() = previous;
    basis.at_least(manifest.map(), region).save(*request.mutable_at_least());
    for (const uint64_t blob : overrides_for(manifest.overrides(), region)) request.add_overrides(blob);
    for (const uint64_t blob : far_closures_for(manifest.overrides(), region)) request.add_far_closures(blob);
    for (const uint64_t blob : speed_files_for(manifest.overrides(), region)) request.add_speed_files(blob);
    add_vendors(manifest.overrides(), request);
    for (const pb::WeekOffer& offer : manifest.week_offers()) {
      if (offer.map() == manifest.map() && offer.region() == region.value) *request.add_offered_weeks() = offer.week();
    }
    request.set_level(level_of(manifest));
    request.set_state_room(kMostStateBytes -
                           std::min(kMostStateBytes, state_bytes - previous.checkpoint().state_bytes()));
    if (manifest.has_timeline()) *request.mutable_timeline() = manifest.timeline();
    request.set_renamed_stamp_ms(manifest.renamed_stamp_ms());
    request.set_checkpoint_keys(manifest.round_keys().checkpoint_keys());
    request.set_rewrite(blobs_lost.has_value());
    request.set_hold_ms(to_ms(period + timers::kOwnersHold) + manifest.rest_ms());
    *request.mutable_selection() = bridge.selection(manifest, region);
    bridge.name_lenders(request);
    request.set_other_map(std::string{other_map});
    request.set_undated(!is_blank(previous) && is_undated(heard, manifest, region));
  }
  share_vendors_squares(requests);
  return requests;
}

Result<Snapshot> Round::with_seals(pb::Manifest manifest, const SealOrders& orders) const {
  IdVector<RegionId, Freshness> freshness(manifest.seals_size());
  for (const RegionId region : freshness.ids()) {
    const int index = static_cast<int>(region.value);
    std::optional<Offer> offer = orders.best(region, basis.at_least(manifest.map(), region));
    // It may have been ordered before a switch of maps, or in a round that failed, with an override that has ended.
    if (offer && !can_list(offer->seal, basis.committed().overrides(), manifest.overrides())) offer.reset();
    const pb::Manifest* kept = basis.far_enough(manifest.map(), region);
    // Only the committed manifest's blobs are sure to be there.
    const bool can_keep = kept != nullptr && (!blobs_lost || kept->id() == basis.committed().id());
    // A switch that an earlier leader may have committed cannot wait for the week, and takes that leader's.
    const bool lacks_week = is_blank(manifest.seals(index)) && orders.lacks_week(region);
    if (offer && offer->ordered >= blobs_lost && (can_keep || !lacks_week)) {
      replace(*manifest.mutable_seals(index), offer->seal);
      if (lacks_week) *manifest.mutable_seals(index)->mutable_week() = kept->seals(index).week();
      freshness[region] = offer->freshness;
    } else if (can_keep) {
      replace(*manifest.mutable_seals(index), kept->seals(index));
    } else {
      return error(Code::kUnavailable, "waiting for the regions' seals");
    }
  }
  settle_keys(manifest);
  note_looming(basis.committed().overrides(), orders.seals_to_come(), manifest);
  return Snapshot{std::move(manifest), std::move(freshness)};
}

}  // namespace kestrel::snapshot
