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
};

enum class Trouble {
  kAllKinds,
  // The same, with a planted bug.
  kLyingDisks,
  // One node starts again and again, and seldom reaches the same peers.
  kInterruptedStarts,
  // All kinds and more, for 1 to 5 nodes beside a second cluster: copied folders, lone disks, restarts in recovery.
  kAnySize,
  // All kinds, for nodes with anchors, whose volumes go back to any write whether or not a peer can tell.
  kRestoredVolumes,
};

// Runs ingest nodes under load and random faults. Then it heals just a majority and demands progress, heals the
// rest, and checks what each node holds.
RunReport run_store_under_faults(uint64_t seed, Trouble trouble = Trouble::kAllKinds);

}  // namespace kestrel::simulation
