#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "ingest/owner/sealer.h"
#include "snapshot/weights/layers.h"
#include "traffic/borrowed_speeds.h"

namespace kestrel::ingest {

inline auto decode_for_seals(const map::Map& /*map*/, std::string_view blob) { return snapshot::decode_override(blob); }

// Gives the drafts of a region of taxis or motorbikes the traffic of the cars' last seals, from before any override,
// and the times of their places and vendors. A seal then holds both, and how far those seals are behind it, so it is no
// younger than what it has borrowed. Use from one thread at a time.
class Borrower {
 public:
  // A lender's seal, with the blobs that were lacking, and its overrides.
  struct Delivery {
    snapshot::pb::Lender lender;
    std::vector<std::string> blobs;
    std::vector<OverrideSpeeds> overrides;
  };

  Borrower(map::Map map, RegionId region) : map_(std::move(map)), region_(region) {}

  std::vector<store::BlobHash> lacking(const snapshot::pb::Lender& lender);
  // A lender with no delivery keeps its last one. `vendors` are the files under which the draft was made.
  void apply(const std::vector<Delivery>& deliveries, Draft& draft, const std::vector<OverrideSpeeds>& vendors = {});
  std::span<const traffic::BorrowedSpeeds::Twin> twins();

 private:
  struct Loan {
    snapshot::pb::Lender lender;
    snapshot::SealedSpeeds speeds;
    snapshot::Measured measured;
    std::vector<OverrideSpeeds> vendors;
    // See SetSpeed::is_lent.
    std::vector<OverrideSpeeds> lent_files;
  };

  // Of a square where one side's feed is well behind the other's.
  struct Lag {
    traffic::Lagging side = traffic::Lagging::kNeither;
    // Whether that side's ordinary speeds, and its jams, are too old for an unmarked answer.
    bool has_old_speeds = false;
    bool has_old_jams = false;
    // Whether they are kept, though they are from an earlier run.
    bool has_undated_speeds = false;

    bool operator==(const Lag&) const = default;
    bool outdates(traffic::Lagging whose, uint8_t evidence) const {
      return side == whose && (evidence == traffic::kJamEvidence ? has_old_jams : has_old_speeds);
    }
  };
  using Lags = std::map<Square, Lag>;

  void prepare();
  Result<> take(const Delivery& delivery);
  Result<snapshot::Measured> measured_in(const Delivery& delivery, const snapshot::RegionSpeeds& sealed) const;
  Lags merge_places(snapshot::pb::Seal& seal) const;
  static void undate_places(const Lags& lags, snapshot::pb::Seal& seal);
  Lags without_needless_speeds(const Lags& lags, const traffic::Estimate& own) const;
  uint32_t loan_lag_ms(const snapshot::pb::Seal& seal) const;
  void merge_vendors(Draft& draft) const;
  Lag lag_at(const Lags& lags, SegmentId id) const;
  void drop_old_evidence(const Lags& lags, traffic::Estimate& estimate) const;
  traffic::CarSpeed speed_of(SegmentId car, const Lags& lags) const;
  std::vector<traffic::Lent> mix(const Lags& lags, traffic::Estimate& estimate) const;
  // The indexes of the roads that lack probes, and whose first vendor's file the cars' seals have yet to bring.
  std::vector<uint32_t> awaiting(const std::vector<OverrideSpeeds>& vendors, const traffic::Estimate& own) const;
  void slow_to(map::Speed speed, uint32_t original, Draft& draft) const;

  const map::Map map_;
  const RegionId region_;
  std::map<RegionId, Loan> loans_;
  // These are made when they are first needed.
  std::optional<traffic::BorrowedSpeeds> twins_;
  std::set<Square> own_squares_;
  // Those of them that a region of the cars has too.
  std::set<Square> shared_squares_;
};

}  // namespace kestrel::ingest
