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

// The speeds, evidence and waits, which overrides replace.
std::vector<uint8_t> replaceable_part(const traffic::Estimate& estimate);

struct EvidenceParts {
  std::string whole() const { return public_part + private_part; }

  // What exports need, which names no driver. It can be decoded alone.
  std::string public_part;
  std::string private_part;
};

// A seal's evidence: all of an estimate but its speeds and waits. `beneath` is its replaceable part from
// before any override, and is what decoding gives back. It is empty if nothing was replaced.
EvidenceParts encode_evidence(const traffic::Estimate& estimate, std::vector<uint8_t> beneath = {});

// Reads every version. Fails if a blob is damaged, or does not fit its region of that map.
Result<traffic::Estimate> decode_estimate(const map::Map& map, const StoredEstimate& stored);

}  // namespace kestrel::ingest
