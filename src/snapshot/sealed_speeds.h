#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "snapshot/conditions.h"
#include "store/manifest.h"

namespace kestrel::snapshot {

// One whole set of speeds, and then the changes to it. Takes a Seal or a Checkpoint.
std::vector<store::BlobHash> speed_blobs(const auto& seal) {
  std::vector<store::BlobHash> blobs{seal.speed_changes().begin(), seal.speed_changes().end()};
  blobs.insert(blobs.begin(), seal.speeds());
  return blobs;
}

// A region's speeds, with the names of the blobs that give them. Owners and readers keep one from seal to seal, so that
// only the changes travel.
class SealedSpeeds {
 public:
  const RegionSpeeds& values() const { return values_; }
  const std::vector<store::BlobHash>& blobs() const { return blobs_; }
  void name_in(auto& seal) const {
    seal.set_speeds(blobs_.front());
    seal.mutable_speed_changes()->Assign(blobs_.begin() + 1, blobs_.end());
  }

  // Those of a seal's blobs that must be added, in order, to get its speeds.
  std::vector<store::BlobHash> lacking(std::vector<store::BlobHash> wanted) const;
  // Changes nothing if it fails.
  Result<> add(const map::Map& map, RegionId region, std::string_view blob);

  // Takes on other speeds, and returns the one blob that this adds. That is mostly of the changes.
  std::string move_to(const map::Map& map, RegionId region, RegionSpeeds next);

 private:
  RegionSpeeds values_;
  std::vector<store::BlobHash> blobs_;
  size_t whole_bytes_ = 0;
};

}  // namespace kestrel::snapshot
