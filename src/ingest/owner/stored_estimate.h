// The speeds and evidence that a new owner starts from.
#pragma once

#include <string>
#include <vector>

#include "snapshot/snapshot.pb.h"
#include "store/store_client.h"
#include "traffic/region_traffic.h"

namespace kestrel::ingest {

using EstimateSource = snapshot::pb::Inheritance::Source;

// Two blobs of one region's seal.
struct StoredEstimate {
  RegionId region;
  std::string speeds;
  std::string evidence;
};

// The blob for a seal's evidence: all of an estimate but its speeds. evidence.proto gives the format.
std::string encode_evidence(const traffic::Estimate& estimate);

// The region's own last seal if it has one, and else those that it inherits from, if any.
std::vector<EstimateSource> sources_for(const snapshot::pb::SealRequest& request);

net::Task<Result<std::vector<StoredEstimate>>> fetch_estimates(store::StoreClient& store,
                                                               std::vector<EstimateSource> sources);

// The estimate for a region of `to`, given one or more of regions of `from`. If the two are one map, there is just the
// region's own.
Result<traffic::Estimate> estimate_from(const map::Map& from, const std::vector<StoredEstimate>& stored,
                                        const map::Map& to, RegionId region);

}  // namespace kestrel::ingest
