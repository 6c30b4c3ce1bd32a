#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "ingest/owner/sealer.h"
#include "ingest/sources/compose.h"

namespace kestrel::ingest {

// Reads the seals of the cars' regions as sources for a region of another profile. It keeps only
// the last seal of each, so that just the changes need to be fetched. Use it from one thread at a time.
class CarsSeals {
 public:
  // A seal, with the blobs that were lacking, and its overrides.
  struct Delivery {
    snapshot::pb::Lender lender;
    std::vector<std::string> blobs;
    std::vector<OverrideSpeeds> overrides;
  };

  CarsSeals(map::Map map, RegionId region) : map_(std::move(map)), region_(region) {}

  std::vector<store::BlobHash> lacking(const snapshot::pb::Lender& lender);
  // Composes a draft with the cars' traffic. A region with no delivery counts with its last one, at that one's age.
  // `vendors` are the files that the draft uses.
  void compose_into(Draft& draft, const std::vector<Delivery>& deliveries,
                    const std::vector<OverrideSpeeds>& vendors = {});
  // Any thread may call this.
  std::span<const traffic::BorrowedSpeeds::Twin> twins() { return shared().twins.twins(); }

 private:
  struct Last {
    snapshot::SealedSpeeds speeds;
    std::optional<TrafficOfRegion> traffic;
  };

  const SharedRoads& shared();
  Result<> take(const Delivery& delivery, const std::vector<OverrideSpeeds>& vendors);

  const map::Map map_;
  const RegionId region_;
  std::map<RegionId, Last> last_;
  // This takes seconds to make in a large region, so it is made when it is first needed.
  std::once_flag sharing_;
  std::optional<SharedRoads> shared_;
};

}  // namespace kestrel::ingest
