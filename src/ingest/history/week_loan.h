// How taxis and motorbikes take on the cars' week. journal/profiles.md gives the reasons.
#pragma once

#include <map>

#include "ingest/history/week_tables.h"
#include "traffic/borrowed_speeds.h"

namespace kestrel::ingest {

// What the cars' regions have to lend to one region.
class WeekLoan {
 public:
  // A week that is not yet in use is left out, but for its damage.
  void add(RegionId lender, const snapshot::pb::Seal& seal);

  bool is_damaged() const { return is_damaged_; }
  // Returns the value for Week.loan, which is 0 if there is nothing to lend.
  uint64_t mark() const;
  // Whether the borrower's week lacks it.
  bool is_due(const snapshot::pb::Week& borrower) const;
  std::vector<store::BlobHash> blobs() const;

  // The lenders' sums, on the region's roads that are theirs too.
  Result<WeekTables::Weighed> sums(const map::Map& map, RegionId region,
                                   std::span<const traffic::BorrowedSpeeds::Twin> twins,
                                   const snapshot::BlobSource& blobs) const;

 private:
  std::map<RegionId, snapshot::pb::Week> weeks_;
  bool has_lenders_ = false;
  bool is_damaged_ = false;
};

}  // namespace kestrel::ingest
