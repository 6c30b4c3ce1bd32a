#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "overlay/layout.h"
#include "snapshot/overrides.h"
#include "store/client.h"
#include "traffic/region_traffic.h"

namespace kestrel::ingest {

using OverrideSpeeds = std::shared_ptr<const std::vector<snapshot::SetSpeed>>;

// A seal, and the blobs that it names.
struct Sealed {
  snapshot::pb::Seal seal;
  // Without those that the previous seal names too.
  std::vector<std::string> new_blobs;
};

// Turns one region's reads into seals, and keeps track of what they cover. It does no I/O and reads no clock. Use it
// from one thread at a time.
class Sealer {
 public:
  // Goes on from `start`, which may be blank. Reading begins at its `replay_from`.
  Sealer(const map::Map& map, RegionId region, int threads, const snapshot::pb::Seal& start);

  // Takes the speeds and evidence of `start`. Call it first, or not at all.
  Result<> restore(std::string_view speeds_blob, std::string_view evidence_blob);

  // Matches a read, and returns how many of its fixes were not replayed.
  size_t take(const store::RegionRead& read, int64_t unix_ms);

  // What a seal made now would cover.
  const store::Coverage& covered() const { return covered_; }
  // Everything acknowledged before this is covered.
  std::optional<Instant> complete_as_of() const { return complete_as_of_; }

  // Leaves the seal's `overrides`, `owner` and `fixes_per_s` to the caller.
  Sealed seal(const std::vector<OverrideSpeeds>& overrides, const snapshot::pb::Seal& previous, int64_t unix_ms);

 private:
  // A place that a later owner could replay from.
  struct Checkpoint {
    store::Coverage coverage;
    int64_t unix_ms = 0;
    uint64_t fixes_taken = 0;
  };

  const store::Coverage& replay_from(int64_t unix_ms);
  std::string border_of(const std::vector<map::Speed>& speeds);

  const map::Map map_;
  const RegionId region_;
  const snapshot::pb::Seal start_;
  traffic::RegionTraffic traffic_;
  std::shared_ptr<const overlay::RegionLayout> layout_;

  store::Coverage covered_;
  std::optional<Instant> complete_as_of_;
  std::deque<Checkpoint> checkpoints_;
  uint64_t fixes_taken_ = 0;
  size_t fixes_queued_ = 0;
  bool has_new_fixes_ = false;
};

}  // namespace kestrel::ingest
