#pragma once

#include <deque>
#include <future>
#include <optional>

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
    // These two mean the same as in SealReply.
    uint64_t weeks_inherited = 0;
    std::string problem;
  };

  using Twins = std::function<std::span<const traffic::BorrowedSpeeds::Twin>()>;
  // Starts a job on another thread. The job owns all that it uses.
  using Beside = std::function<void(std::function<void()>)>;

  // `twins` is needed if requests have lenders, and `maps`, which it borrows, if they have an inheritance. With
  // `beside`, no update waits for a lesson or a loan to be fitted, and the first one after that has the result.
  WeekKeeper(map::Map map, RegionId region, Twins twins = {}, const map::Library* maps = nullptr, Beside beside = {})
      : map_(std::move(map)), region_(region), twins_(std::move(twins)), maps_(maps), beside_(std::move(beside)) {}

  // The blobs that the update for this request needs, and it lacks. Without some, that does what it can.
  std::vector<store::BlobHash> wanted(const snapshot::pb::SealRequest& request) const;
  void supply(store::BlobHash hash, std::string blob);
  // No node has it. A week that names it goes on without it.
  void note_lost(store::BlobHash hash) { lost_.push_back(hash); }
  // VendorLayer::usable explains why new probes matter.
  void note_new_probes() { has_new_probes_ = true; }

  // It passes over the lessons that the last update had too.
  Update update(const snapshot::pb::SealRequest& request, std::span<const history::Lesson> lessons, int64_t unix_ms);
  // The next update gives an expectation even if that is only free flow, as for a tracker that had another keeper's.
  void forget_expected() { expected_from_ = {UINT64_MAX}; }
  // They include those of the last update's week.
  const snapshot::Blobs& blobs() const { return blobs_; }

 private:
  // A change that a copy of the keeper makes beside the seals. It holds only for the very week that it began from.
  struct Study {
    std::string base;
    // Only the job may touch it until `week` is ready.
    std::shared_ptr<WeekKeeper> keeper;
    std::shared_future<Result<snapshot::pb::Week>> week;
  };

  // Fails while any of the weeks that it is to inherit is late or unreadable.
  Result<snapshot::pb::Week> base_for(const snapshot::pb::SealRequest& request);
  Result<snapshot::pb::Week> inherit(const snapshot::pb::SealRequest& request);
  void check_readable(snapshot::pb::Week& stored);
  // Does all that is due, or nothing.
  Result<> change(const snapshot::pb::SealRequest& request, snapshot::pb::Week& stored);
  // Starts a study unless there is one, and takes its week once that is ready.
  Result<> change_beside(const snapshot::pb::SealRequest& request, snapshot::pb::Week& stored);
  Study start_study(const snapshot::pb::SealRequest& request, const snapshot::pb::Week& stored) const;
  // Those of the request's that the week has yet to take, and may be able to.
  std::vector<const snapshot::pb::Week*> offers_due(const snapshot::pb::SealRequest& request,
                                                    const snapshot::pb::Week& stored);
  // Returns whether it did.
  bool take_offer(const snapshot::pb::Week& offer, WeekTables& week, snapshot::pb::Week& stored);
  // Empty unless that week lacks it.
  std::optional<WeekLoan> loan_due(const snapshot::pb::SealRequest& request, const snapshot::pb::Week& stored) const;
  Result<WeekTables> load(const snapshot::pb::Week& stored, WeekTables::Depth depth) const;
  // For each segment of a region that borrows: whether cars may not use it.
  std::vector<bool> roads_apart() const;
  bool has_all(std::span<const store::BlobHash> hashes) const;
  void save(WeekTables& week, snapshot::pb::Week& stored);
  std::optional<traffic::Expected> expect(const snapshot::pb::SealRequest& request, const snapshot::pb::Week& stored,
                                          int64_t unix_ms);
  std::vector<store::BlobHash> named_by(const snapshot::pb::SealRequest& request) const;

  map::Map map_;
  RegionId region_;
  Twins twins_;
  const map::Library* maps_;
  Beside beside_;
  // It is kept until a request has another week, as the seal that takes its result may not be committed.
  std::optional<Study> study_;
  snapshot::Blobs blobs_;
  std::vector<store::BlobHash> lost_;
  // The blobs of the last week whose usual speeds it has read whole, or made.
  std::vector<store::BlobHash> checked_;
  bool is_unreadable_ = false;
  // The marks of the request's offers that it has found to be of no use.
  std::set<uint64_t> refused_;
  history::ChangeWatch watch_;
  // Lessons are kept here until a request's week knows them.
  std::deque<history::Lesson> lessons_;
  // These are the sources of the last update's lessons.
  std::set<history::Source> given_;
  Result<snapshot::pb::Week> inherited_;
  // What that, and the last expectation, were made from.
  std::vector<uint64_t> inherited_from_;
  std::vector<uint64_t> expected_from_;
  // These are the vendors in the last expectation.
  VendorLayer vendors_;
  bool has_new_probes_ = false;
};

}  // namespace kestrel::ingest
