#include "ingest/owner/stored_estimate.h"

#include "snapshot/format.h"
#include "traffic/carry_over.h"

namespace kestrel::ingest {

std::vector<EstimateSource> sources_for(const snapshot::pb::SealRequest& request) {
  const auto& inherited = request.inheritance().sources();
  if (snapshot::is_blank(request.previous())) return {inherited.begin(), inherited.end()};
  EstimateSource own;
  own.set_region(request.region());
  own.set_speeds(request.previous().speeds());
  own.set_evidence(request.previous().evidence());
  return {own};
}

net::Task<Result<std::vector<StoredEstimate>>> fetch_estimates(store::StoreClient& store,
                                                               std::vector<EstimateSource> sources) {
  std::vector<StoredEstimate> all;
  for (const EstimateSource& source : sources) {
    Result<std::string> evidence = co_await store.get_blob(source.evidence());
    if (!evidence) co_return error_of(evidence);
    Result<std::string> speeds = co_await store.get_blob(source.speeds());
    if (!speeds) co_return error_of(speeds);
    all.push_back({RegionId{source.region()}, std::move(*speeds), std::move(*evidence)});
  }
  co_return all;
}

Result<traffic::Estimate> estimate_from(const map::Map& from, const std::vector<StoredEstimate>& stored,
                                        const map::Map& to, RegionId region) {
  if (from.id() == to.id()) return decode_estimate(from, stored.front());
  traffic::CarryOver carry{from, to, region};
  for (const StoredEstimate& source : stored) {
    const Result<traffic::Estimate> estimate = decode_estimate(from, source);
    if (!estimate) return estimate;
    carry.add(source.region, *estimate);
  }
  return carry.estimate();
}

}  // namespace kestrel::ingest
