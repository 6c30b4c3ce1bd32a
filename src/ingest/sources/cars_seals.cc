#include "ingest/sources/cars_seals.h"

#include <spdlog/spdlog.h>

#include "ingest/owner/evidence_format.h"

namespace kestrel::ingest {
namespace {

// A late seal lacks the newest vendors' files. One may have replaced an override, whose road would then be free for a
// snapshot, so it slows the roads that have neither probes nor a vendor.
void lay_newer_files(const std::vector<OverrideSpeeds>& files, const std::vector<OverrideSpeeds>& sealed,
                     IdRange<SegmentId> segments, snapshot::Measured& cars) {
  for (const OverrideSpeeds& file : files) {
    if (std::ranges::count(sealed, file) != 0) continue;
    for (const snapshot::SetSpeed& set : *file) {
      const uint32_t index = segments.index_of(set.segment);
      const auto has_road = [&](const OverrideSpeeds& other) {
        return std::ranges::binary_search(*other, set.segment, {}, &snapshot::SetSpeed::segment);
      };
      if (!segments.contains(set.segment) || cars.evidence[index] != 0 || std::ranges::any_of(sealed, has_road))
        continue;
      if (set.speed.half_kmh() < cars.speeds[index].half_kmh()) cars.speeds[index] = set.speed;
    }
  }
}

// A speed file that release 0.9.0 stored has only the cars' rows until it is fitted again. See SetSpeed::is_lent.
void apply_files_for_all(std::vector<std::span<const snapshot::SetSpeed>> files, IdRange<SegmentId> segments,
                         snapshot::Measured& cars) {
  std::erase_if(files, [](const auto& speeds) { return speeds.empty() || !speeds.front().is_lent; });
  if (files.empty()) return;
  const snapshot::Measured measured = cars;
  for (const std::span<const snapshot::SetSpeed> file : files) {
    for (const snapshot::SetSpeed& set : snapshot::speeds_within(file, segments)) {
      // Such a file lists its closures for each profile. Here a closed speed is one that is not known.
      if (set.speed.is_closed()) continue;
      const uint32_t index = segments.index_of(set.segment);
      cars.speeds[index] = set.speed;
      cars.evidence[index] = measured.evidence[index];
      snapshot::apply_override({&set, 1}, segments, measured, cars);
      if (cars.speeds[index] == set.speed) cars.evidence[index] = 0;
    }
  }
}

}  // namespace

std::vector<store::BlobHash> CarsSeals::lacking(const snapshot::pb::Lender& lender) {
  const snapshot::pb::Seal& seal = lender.seal();
  std::vector<store::BlobHash> blobs = last_[RegionId{lender.region()}].speeds.lacking(snapshot::speed_blobs(seal));
  if (seal.measured() != 0) blobs.push_back(seal.measured());
  return blobs;
}

const SharedRoads& CarsSeals::shared() {
  std::call_once(sharing_, [this] { shared_.emplace(map_, region_); });
  return *shared_;
}

Result<> CarsSeals::take(const Delivery& delivery, const std::vector<OverrideSpeeds>& vendors) {
  const RegionId region{delivery.lender.region()};
  const snapshot::pb::Seal& seal = delivery.lender.seal();
  Last& last = last_[region];
  for (const std::string& blob :
       std::span{delivery.blobs}.first(delivery.blobs.size() - (seal.measured() != 0 ? 1 : 0))) {
    if (Result<> added = last.speeds.add(map_, region, blob); !added) return added;
  }
  const IdRange<SegmentId> segments = map_.region(region).segments;
  std::vector<std::span<const snapshot::SetSpeed>> overrides;
  overrides.reserve(delivery.overrides.size());
  for (const OverrideSpeeds& speeds : delivery.overrides) overrides.emplace_back(*speeds);
  Result<snapshot::Measured> roads = seal.measured() != 0
                                         ? snapshot::decode_measured(delivery.blobs.back(), last.speeds.values())
                                         : snapshot::infer_measured(last.speeds.values(), segments, overrides);
  if (!roads) return error_of(roads);
  lay_newer_files(vendors, vendors_among(delivery.overrides), segments, *roads);
  apply_files_for_all(std::move(overrides), segments, *roads);
  last.traffic = {region, std::move(*roads), snapshot::SourceDates::of(seal)};
  if (delivery.lender.undated()) last.traffic->dates.undate();
  return {};
}

void CarsSeals::compose_into(Draft& draft, const std::vector<Delivery>& deliveries,
                             const std::vector<OverrideSpeeds>& vendors) {
  for (const Delivery& delivery : deliveries) {
    if (const Result<> taken = take(delivery, vendors); !taken)
      spdlog::error("region {} passes over the cars' speeds: {}", region_, taken.error().message);
  }
  std::vector<const TrafficOfRegion*> cars;
  for (const auto& [region, last] : last_) {
    if (last.traffic) cars.push_back(&*last.traffic);
  }
  traffic::Estimate& estimate = draft.estimate;
  if (draft.is_checkpoint) draft.unborrowed = replaceable_part(estimate);
  TrafficOfRegion own{region_,
                      {std::move(estimate.speeds), std::move(estimate.waits), std::move(estimate.evidence)},
                      snapshot::SourceDates::of(draft.seal)};
  const Stamp own_complete = own.dates.complete;
  auto [all, lent] = compose(shared(), std::move(own), draft.needs_no_loan, cars);
  estimate.speeds = std::move(all.roads.speeds);
  estimate.waits = std::move(all.roads.waits);
  estimate.evidence = std::move(all.roads.evidence);
  draft.lent = std::move(lent);
  all.dates.store_in(draft.seal);
  draft.seal.set_loan_lag_ms(std::min<int64_t>(to_ms(own_complete - all.dates.complete), UINT32_MAX));
}

}  // namespace kestrel::ingest
