// An estimate as the blobs of a seal. evidence.proto gives the format.
#pragma once

#include <string>

#include "traffic/region_traffic.h"

namespace kestrel::ingest {

// Two blobs of one region's seal.
struct StoredEstimate {
  RegionId region;
  std::string speeds;
  std::string evidence;
};

// The blob for a seal's evidence: all of an estimate but its speeds and waits.
std::string encode_evidence(const traffic::Estimate& estimate);

// Reads every version. Fails if a blob is damaged, or does not fit its region of that map.
Result<traffic::Estimate> decode_estimate(const map::Map& map, const StoredEstimate& stored);

}  // namespace kestrel::ingest
