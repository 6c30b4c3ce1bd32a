#pragma once

#include <set>

#include "base/stamp.h"
#include "snapshot/week/week_format.h"
#include "traffic/borrowed_speeds.h"
#include "traffic/expected.h"

namespace kestrel::ingest {

// The vendors' live speeds that a region uses, and the ages that belong to them. A file that is known to be too old is
// left out. On each road the one that was measured last prevails, and one with no time gives way to all that have one.
//
// A file from before every ingest node restarted is of unknown age until the senders' clocks have been heard, and
// marks the region's answers meanwhile. Nothing ever dates one from a backup, so the region uses that only until there
// is anything of known age.
class VendorLayer {
 public:
  struct File {
    const snapshot::pb::Override* entry = nullptr;
    // When the vendor measured it, if the vendor said so.
    std::optional<Stamp> measured;
    bool is_of_unknown_age = false;
  };
  using Files = std::vector<File>;

  // Those of a request that are at hand and young enough, with the one that prevails first. They point into it.
  // `has_new_probes` says that the owner has read a batch of the present run.
  Files usable(const snapshot::pb::SealRequest& request, const snapshot::Blobs& blobs, Stamp now, bool has_new_probes);
  // Files and requests that append the same give the same expectation.
  static void append_key(const Files& files, const snapshot::pb::SealRequest& request, std::vector<uint64_t>& key);

  // `twins` are the roads that the region borrows from the cars.
  void lay(const Files& files, const snapshot::Blobs& blobs, const map::Map& map, RegionId region,
           std::span<const traffic::BorrowedSpeeds::Twin> twins, traffic::Expected& expected);
  // Call it after that. It lets old probes give way to the vendors of other regions too.
  void yield(const snapshot::pb::SealRequest& request, traffic::Expected& expected);
  // Takes files with the key of those that were laid.
  void redate(const Files& files);
  // For each that was laid and has a time, the squares in which its speeds are used, as in SourceDates::Vendor.
  std::vector<snapshot::pb::VendorPlaces> places() const;
  const std::set<Square>& yielded() const { return yielded_; }
  // The squares of those places in which none of the roads that were laid has a twin.
  const std::set<Square>& needs_no_loan() const { return needs_no_loan_; }

 private:
  struct Laid {
    snapshot::pb::VendorPlaces places;
    // Whether it has a time, and any of its speeds are used.
    bool is_listed = false;
  };

  // The runs whose files date places. A layer ends with its owner, which goes on into a new run only if its own clock
  // bears out that run's time. So the dates of all these runs are by one clock.
  std::set<RunTag> dated_runs_;
  std::vector<Laid> laid_;
  std::set<Square> yielded_;
  std::set<Square> needs_no_loan_;
};

}  // namespace kestrel::ingest
