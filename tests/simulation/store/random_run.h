#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace kestrel::simulation {

struct RunReport {
  std::vector<std::string> violations;
  uint64_t trace = 0;
  // What happened how often: each kind of fault, and the outcomes of calls.
  std::map<std::string, size_t> counts;
  size_t split_batches = 0;
};

// Runs 3 or 5 ingest nodes under load and random faults. Then it heals just a majority and demands progress, heals the
// rest, and checks what each node holds. `lying_disks` plants a bug.
RunReport run_store_under_faults(uint64_t seed, bool lying_disks = false);

}  // namespace kestrel::simulation
