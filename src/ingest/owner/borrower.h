#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "ingest/owner/sealer.h"
#include "traffic/borrowed_speeds.h"

namespace kestrel::ingest {

// The part of an override that seals apply. A speed file for cars too reaches taxis and motorbikes through the cars'
// seals, where it has yielded to their jams. Only departures use its other rows.
Result<std::vector<snapshot::SetSpeed>> decode_for_seals(const map::Map& map, std::string_view blob);

// Gives the drafts of a region of taxis or motorbikes the speeds of the cars' last seals, and the times of their
// places. A seal then holds both, so it is no younger than what it has borrowed. Use from one thread at a time.
class Borrower {
 public:
  // A lender's seal, with the blobs of speeds that were lacking, and its overrides.
  struct Delivery {
    snapshot::pb::Lender lender;
    std::vector<std::string> blobs;
    std::vector<OverrideSpeeds> overrides;
  };

  Borrower(map::Map map, RegionId region) : map_(std::move(map)), region_(region) {}

  std::vector<store::BlobHash> lacking(const snapshot::pb::Lender& lender);
  // A lender with no delivery keeps its last one.
  void apply(const std::vector<Delivery>& deliveries, Draft& draft);
  std::span<const traffic::BorrowedSpeeds::Twin> twins();

 private:
  struct Loan {
    snapshot::pb::Lender lender;
    snapshot::SealedSpeeds speeds;
    // By the segment's index: whether an operator has set its speed. An override says itself whom it is for.
    std::vector<bool> is_set;
    // Likewise: what a speed file says, or closed. It holds also where the cars are outdated.
    std::vector<map::Speed> filed;
  };

  // The squares, ascending, where one side's traffic is too old to be mixed with the other's.
  struct Outdated {
    std::vector<Square> own;
    std::vector<Square> cars;
  };

  void prepare();
  Result<> take(const Delivery& delivery);
  Outdated merge_places(snapshot::pb::Seal& seal) const;
  bool lies_in(std::span<const Square> squares, SegmentId id) const;
  void drop_evidence(std::span<const Square> squares, traffic::Estimate& estimate) const;
  traffic::CarSpeed speed_of(SegmentId car, bool is_outdated) const;

  const map::Map map_;
  const RegionId region_;
  std::map<RegionId, Loan> loans_;
  // These two are made when they are first needed.
  std::optional<traffic::BorrowedSpeeds> twins_;
  std::set<Square> own_squares_;
};

}  // namespace kestrel::ingest
