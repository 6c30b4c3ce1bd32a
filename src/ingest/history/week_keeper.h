#pragma once

#include <deque>
#include <optional>

#include "base/features.h"
#include "ingest/history/vendor_layer.h"
#include "ingest/history/week_loan.h"
#include "map/library.h"
#include "traffic/expected.h"

namespace kestrel::ingest {

// Keeps one region's week from seal to seal. It always builds on the week of the seal before, whoever made that, and a
// week knows what it was learned from. So a takeover, a second owner, a replay or a seal that is not committed can
// neither lose what was sealed nor count anything twice. It does no I/O. Use it from one thread at a time.
class WeekKeeper {
 public:
  struct Update {
    snapshot::pb::Week week;
    // Those of its blobs that the store may lack.
    std::vector<std::string> new_blobs;
    std::vector<snapshot::pb::VendorPlaces> vendors;
    // These two are as in VendorLayer.
    std::set<Square> yielded;
    std::set<Square> needs_no_loan;
    // The week, with any vendors' live speeds over it. Only if it has changed.
    std::optional<traffic::Expected> expected;
    // As in SealReply.
    uint64_t weeks_inherited = 0;
    std::string problem;
  };

  using Twins = std::function<std::span<const traffic::BorrowedSpeeds::Twin>()>;

  // `twins` is needed if requests have lenders, and `maps`, which it borrows, if they have an inheritance.
  WeekKeeper(map::Map map, RegionId region, Twins twins = {}, const map::Library* maps = nullptr)
      : map_(std::move(map)), region_(region), twins_(std::move(twins)), maps_(maps) {}

  // The blobs that the update for this request needs, and it lacks. Without some, that does what it can.
  std::vector<store::BlobHash> wanted(const snapshot::pb::SealRequest& request) const;
  void supply(store::BlobHash hash, std::string blob);
  // No node has it. A week that names it goes on without it.
  void note_lost(store::BlobHash hash) { lost_.push_back(hash); }

  Update update(const snapshot::pb::SealRequest& request, std::vector<history::Lesson> lessons, int64_t unix_ms);
  // They include those of the last update's week.
  const snapshot::Blobs& blobs() const { return blobs_; }

 private:
  // Fails while any of the weeks that it is to inherit is late or unreadable.
  Result<snapshot::pb::Week> base_for(const snapshot::pb::SealRequest& request);
  Result<snapshot::pb::Week> inherit(const snapshot::pb::SealRequest& request);
  // Gives the heir the damage of the weeks that it is made from. Returns the files that those knew.
  std::set<history::Source> inherit_damage(const snapshot::pb::SealRequest& request, snapshot::pb::Week& heir) const;
  void strike_off(const snapshot::pb::SealRequest& request, snapshot::pb::Week& stored) const;
  void check_readable(snapshot::pb::Week& stored);
  // Applies `add` to those parts of the week, and to the side that its `kind` of source belongs to, if that is kept
  // apart. `fade` ages the vendors' side as `add` does the whole.
  using Edit = std::function<void(history::Week&)>;
  Result<> change(snapshot::pb::Week& stored, history::DayParts parts, history::Slot kind, const Edit& add,
                  const Edit& fade = {});
  // Before probes and anything else are mixed in that week.
  void set_apart(const history::Week& week, snapshot::pb::Week& stored) const;
  Result<> learn(snapshot::pb::Week& stored);
  // A sound loan comes again.
  Result<> drop_loan(snapshot::pb::Week& stored);
  Result<> reset(snapshot::pb::Week& stored);
  Result<> add_offered(const snapshot::pb::Week& offered, snapshot::pb::Week& stored);
  // Empty unless that week is known to lack it.
  WeekLoan loan_due(const snapshot::pb::SealRequest& request, const snapshot::pb::Week& stored) const;
  Result<> borrow(const WeekLoan& loan, snapshot::pb::Week& stored);
  Result<history::Week> load(const snapshot::pb::Week& stored) const;
  Result<history::Week> load_index(const snapshot::pb::Week& stored) const;
  // Taxis' probes are among the cars'.
  bool has_own_say() const { return map_.profile_of(region_) == Profile::kMotorbike; }
  bool has_all(std::span<const store::BlobHash> hashes) const;
  void save(const history::Week& week, snapshot::pb::Week& stored, history::DayParts parts);
  std::optional<traffic::Expected> expect(const snapshot::pb::SealRequest& request, const snapshot::pb::Week& stored,
                                          int64_t unix_ms);
  std::vector<store::BlobHash> named_by(const snapshot::pb::SealRequest& request) const;

  map::Map map_;
  RegionId region_;
  Twins twins_;
  const map::Library* maps_;
  snapshot::Blobs blobs_;
  std::vector<store::BlobHash> lost_;
  // The last request's.
  FeatureLevel level_ = 0;
  // The blobs of the last week that it has read whole, or made.
  std::vector<store::BlobHash> checked_;
  bool is_unreadable_ = false;
  // Until a request's week knows them.
  std::deque<history::Lesson> lessons_;
  Result<snapshot::pb::Week> inherited_;
  // What that, and the last expectation, were made from.
  std::vector<uint64_t> inherited_from_;
  std::vector<uint64_t> expected_from_;
  // Those in that expectation.
  VendorLayer vendors_;
};

}  // namespace kestrel::ingest
