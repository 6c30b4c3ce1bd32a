#pragma once

#include "snapshot/week_format.h"
#include "traffic/expected.h"

namespace kestrel::ingest {

// The vendors' live speeds that a region uses, and the ages that belong to them. A file that is known to be too old is
// left out. On each road the one that was measured last prevails, and one with no time gives way to all that have one.
class VendorLayer {
 public:
  using Files = std::vector<const snapshot::pb::Override*>;

  // Those of a request that are at hand and young enough, with the one that prevails first. They point into it.
  static Files usable(const snapshot::pb::SealRequest& request, const snapshot::Blobs& blobs, int64_t unix_ms);
  // Files that append the same give the same expectation.
  static void append_key(const Files& files, std::vector<uint64_t>& key);

  void lay(const Files& files, const snapshot::Blobs& blobs, const map::Map& map, RegionId region,
           traffic::Expected& expected);
  // Takes files with the key of those that were laid.
  void redate(const Files& files);
  // For each that was laid and has a time, the squares in which its speeds are used.
  std::vector<snapshot::pb::VendorPlaces> places() const;

 private:
  std::vector<snapshot::pb::VendorPlaces> laid_;
};

}  // namespace kestrel::ingest
