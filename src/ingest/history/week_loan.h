// How taxis and motorbikes take on the cars' week. journal/profiles.md gives the reasons.
#pragma once

#include <map>

#include "snapshot/week/week_format.h"
#include "traffic/borrowed_speeds.h"

namespace kestrel::ingest {

// What the cars' regions have to lend to one region.
class WeekLoan {
 public:
  // A week that is not yet in use is left out, but for its damage.
  void add(RegionId lender, const snapshot::pb::Seal& seal);

  bool empty() const { return weeks_.empty() && !is_damaged_; }
  bool is_damaged() const { return is_damaged_; }
  std::vector<store::BlobHash> blobs() const;
  // Whether that week, or its index, has all of it.
  bool is_in(const history::Week& week) const { return empty() || week.has_learned(source()); }
  // A loan depends on the week that takes it, so any other change to that calls for a new one.
  static void make_due(history::Week& week) { week.forget(history::kLoansSlot); }

  // The week takes the cars' means where they have any, and so a taxi keeps those of its own lanes. Where `ridden` has
  // a mean, the cars only make up the weight by which that falls short of theirs. Returns whether the cars know any of
  // the region's roads.
  Result<bool> pay_into(history::Week& week, history::Week ridden, const map::Map& map, RegionId region,
                        std::span<const traffic::BorrowedSpeeds::Twin> twins, const snapshot::BlobSource& blobs) const;
  // What is left of that week with no loan: its sources, what was `ridden`, and the roads that cars do not share.
  static history::Week taken_out_of(const history::Week& week, history::Week ridden, const map::Map& map,
                                    RegionId region, std::span<const traffic::BorrowedSpeeds::Twin> twins);

 private:
  history::Source source() const;

  std::map<RegionId, snapshot::pb::Week> weeks_;
  bool is_damaged_ = false;
};

}  // namespace kestrel::ingest
