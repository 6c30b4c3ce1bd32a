#pragma once

#include <atomic>
#include <mutex>

#include "net/scope.h"
#include "snapshot/service/vote_keeper.h"
#include "snapshot/service/witnessed_orders.h"

namespace kestrel::snapshot {

constexpr net::Method<pb::Note, pb::Note> kExchangeNotes{"/kestrel.snapshot.pb.Service/ExchangeNotes"};
// For query nodes, which reply once their disk has it.
constexpr net::Method<pb::StoredOrder, pb::WitnessOrderResponse> kWitnessOrder{
    "/kestrel.snapshot.pb.Service/WitnessOrder"};
using timers::kRenewalPeriod;
// What `hears_you` in a note looks back on. One late or lost reply does not make a node unheard.
constexpr Duration kLately = 2 * kRenewalPeriod;

// A query node's part in keeping one snapshot in service. It renews its lease with the ingest nodes, or failing those
// with the query nodes that vote, and gives grants as one of them.
//
// Every method may be called from any thread. Give it a loop that is never busy for long.
class LeaseHolder {
 public:
  // One thread's copy of the timetable.
  class Reader {
   public:
    explicit Reader(const LeaseHolder& holder) : holder_(holder) {}
    // One load, unless the timetable has changed.
    const Timetable& timetable() {
      const uint64_t newest = holder_.generation_.load(std::memory_order_acquire);
      if (std::exchange(generation_, newest) != newest) copy_ = holder_.timetable();
      return copy_;
    }

   private:
    const LeaseHolder& holder_;
    uint64_t generation_ = 0;
    Timetable copy_;
  };

  // `ingest_urls` is called on the loop. The rest is from the data folder, and is in its very first note. Borrows
  // `votes`, which may be null. That note also names the `machine`, as ingest nodes on it may share the folder's
  // volume.
  LeaseHolder(net::Loop& loop, net::Router& router, const pb::Voter& self,
              std::function<std::vector<std::string>()> ingest_urls, pb::Witnessed witnessed = {},
              WitnessedOrders orders = {}, VoteDisk* votes = nullptr, const std::string& machine = {});

  // `listener` runs on the loop when the timetable may have changed, as when its next snapshot has become current.
  void on_change(std::function<void(const Timetable&)> listener) {
    scope_.post([this, listener = std::move(listener)] { on_change_ = listener; });
  }
  Timetable timetable() const;
  // The newest snapshot that it has been told to stage, for its data folder. It names no cluster if the era is not
  // known.
  pb::Witnessed target() const;
  // Whether it votes on the snapshot in service, or that has voters enough, or they are lost and it must wait
  // for their seats to expire.
  bool has_joined() const { return has_joined_; }
  // While it has no lease from the ingest nodes, the URLs of the members that have lately called it.
  std::vector<std::string> calling_members() const;
  // Tells the ingest nodes what it is ready to switch to.
  void set_staging(pb::Staging staging);
  // Tells them that it has tried to stage this snapshot, and could not.
  void set_failed(SnapshotId id);
  // Tells them from now on that the store must have these.
  void set_orders(WitnessedOrders orders);

  // For a node that is leaving. It stops granting for good and says so, but goes on renewing its own lease.
  void resign();
  // The same, but only once it holds a lease from the ingest nodes. Without them, the others need its grants.
  void resign_when_spared();
  // Whether it has resigned, and no ingest node that it hears still counts on it.
  bool has_left() const { return has_left_; }

 private:
  void renew();
  void ask(const std::string& url, pb::Note& note);
  pb::Note with_witnessed(pb::Note note) const;
  void publish();
  // It has none if the snapshot in service is not known.
  const pb::VoterGroup& query_voters() const;
  void try_to_join();

  const std::function<std::vector<std::string>()> ingest_urls_;
  const pb::Witnessed witnessed_;
  std::function<void(const Timetable&)> on_change_ = [](const Timetable&) {};
  Leases leases_;
  VoteKeeper keeper_;
  pb::Staging staging_;
  WitnessedOrders orders_;
  // When each node last replied.
  std::map<std::string, Instant> replied_;
  // When each member of the store last called.
  std::map<std::string, Instant> called_;
  // Until it has joined: when it last had no reason to think that every query voter is lost.
  Instant voters_seen_;
  bool is_leaving_ = false;
  // When it last had reason to think that a manifest names it as a voter, and not as gone.
  Instant counted_on_;
  net::TimerId next_slot_;
  std::atomic<bool> has_left_{false};
  std::atomic<bool> has_joined_{false};

  mutable std::mutex mutex_;
  Timetable timetable_;
  store::pb::Era target_era_;
  std::vector<std::string> calling_members_;
  alignas(64) std::atomic<uint64_t> generation_{0};
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
