#pragma once

#include <cstdint>

namespace kestrel::ingest {

// The probes of the batches that one node has acknowledged since it started. Each is counted under one name.
struct ProbeCounts {
  // Stored for matching.
  uint64_t accepted = 0;
  uint64_t rejected = 0;
  // Sound, but not of a car.
  uint64_t ignored = 0;
};

}  // namespace kestrel::ingest
