#pragma once

#include <set>

#include "base/stamp.h"
#include "snapshot/week/week_format.h"
#include "traffic/borrowed_speeds.h"
#include "traffic/expected.h"

namespace kestrel::ingest {

// The vendors' live speeds that a region uses, and the ages that belong to them. A file that is known to be too old is
// left out. On each road the one that was measured last prevails, and one with no time gives way to all that have one.
class VendorLayer {
 public:
  struct File {
    const snapshot::pb::Override* entry = nullptr;
    // When the vendor measured it, if the vendor said so.
    std::optional<Stamp> measured;
    // Whether it has that time and came in the present run. One from before every ingest node restarted may be older
    // than it seems by any time.
    bool is_of_this_run = false;
    RunTag run = 0;
  };
  using Files = std::vector<File>;

  // Those of a request that are at hand and young enough, with the one that prevails first. They point into it.
  static Files usable(const snapshot::pb::SealRequest& request, const snapshot::Blobs& blobs, Stamp now);
  // Files and requests that append the same give the same expectation.
  static void append_key(const Files& files, const snapshot::pb::SealRequest& request, std::vector<uint64_t>& key);

  // `twins` are the roads that the region borrows from the cars.
  void lay(const Files& files, const snapshot::Blobs& blobs, const map::Map& map, RegionId region,
           std::span<const traffic::BorrowedSpeeds::Twin> twins, traffic::Expected& expected);
  // Call it after that. It lets old probes give way to the vendors of other regions too.
  void yield(const snapshot::pb::SealRequest& request, traffic::Expected& expected);
  // Takes files with the key of those that were laid.
  void redate(const Files& files);
  // For each that was laid and has a time, the squares in which its speeds are used.
  std::vector<snapshot::pb::VendorPlaces> places() const;
  const std::set<Square>& yielded() const { return yielded_; }
  // The squares of those places in which none of the roads that were laid has a twin.
  const std::set<Square>& needs_no_loan() const { return needs_no_loan_; }

 private:
  // The runs whose files date places. A layer ends with its owner, which goes on into a new run only if its own clock
  // bears out that run's time. So the dates of all these runs are by one clock.
  std::set<RunTag> dated_runs_;
  std::vector<snapshot::pb::VendorPlaces> laid_;
  std::set<Square> yielded_;
  std::set<Square> needs_no_loan_;
};

}  // namespace kestrel::ingest
