// The speeds and evidence that a new owner starts from.
#pragma once

#include <vector>

#include "ingest/owner/evidence_format.h"
#include "snapshot/snapshot.pb.h"
#include "store/store_client.h"

namespace kestrel::ingest {

using EstimateSource = snapshot::pb::Inheritance::Source;

// The region's own last seal if it has one, and else those that it inherits from, if any.
std::vector<EstimateSource> sources_for(const snapshot::pb::SealRequest& request);

net::Task<Result<std::vector<StoredEstimate>>> fetch_estimates(store::StoreClient& store,
                                                               std::vector<EstimateSource> sources);

// The estimate for a region of `to`, given one or more of regions of `from`. If the two are one map, there is just the
// region's own.
Result<traffic::Estimate> estimate_from(const map::Map& from, const std::vector<StoredEstimate>& stored,
                                        const map::Map& to, RegionId region);

}  // namespace kestrel::ingest
