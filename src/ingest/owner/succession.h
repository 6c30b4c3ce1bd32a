// How a new owner goes on from the last seal.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "ingest/owner/sealer.h"
#include "ingest/owner/tracker.h"

namespace kestrel::ingest {

// It takes the best that there is: the last owner's whole state, or its evidence, or that of another map's regions, or
// else free flow. It does no I/O.
struct Succession {
  struct Gap {
    // These are the overrides of the last seal.
    std::vector<OverrideSpeeds> overrides;
  };

  // Returns the blobs that it needs. A hash may be listed more than once.
  std::vector<store::BlobHash> wanted() const;
  // Makes the tracker, and also readies a new sealer. Either may take seconds.
  std::shared_ptr<Tracker> start(Sealer& sealer) const;

  snapshot::pb::SealRequest request;
  map::Map map;
  // The map that it inherits from, or else the same.
  map::Map from;
  int threads = 1;
  traffic::UsualSettings usual;
  // Those of the wanted ones that are not lost.
  std::map<store::BlobHash, std::string> blobs;
  // This is what was expected at the time of the checkpoint.
  traffic::Expected expected;
  // Set if probes between the checkpoint and the last seal are gone. What they did to that seal's speeds is kept.
  std::optional<Gap> gap;
  Timeline timeline;
  // The last owner's tracker, if it has come from memory. Only the sealer then needs the last seal.
  std::shared_ptr<Tracker> copied;
};

}  // namespace kestrel::ingest
