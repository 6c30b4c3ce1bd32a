#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/view_source.h"
#include "snapshot/ingest_group.h"
#include "snapshot/snapshot.h"
#include "store/coverage.h"

namespace kestrel::snapshot {

// A seal that an owner has stored.
struct Offer {
  pb::Seal seal;
  std::optional<Instant> complete_as_of;
  // When it was ordered.
  Instant ordered;
  uint64_t round = 0;
};

// The publisher's dealings with owners. Takeover follows progress: each region is ordered from the traffic node that
// the view names, and also from an ingest node for as long as that one is missing, silent, stuck or far behind. The
// owner before it is asked too, until it has caught up.
//
// An adopter replays the logs, which loads the store. If that is why the owner is slow, adopting makes more owners
// slow. So regions are taken from owners that answer only a few at a time, and faster as that is seen to help.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class SealOrders {
 public:
  // Seals of a map that is not served yet are under no promise, so a slow owner is simply waited for.
  enum class Haste { kPromised, kCanWait };

  SealOrders(net::Loop& loop, const cluster::ViewSource& views, const IngestGroup& peers, Duration period);

  // Sends one request for each region of one map. The result is set when all have been met or have failed, or after
  // `patience`. A seal that comes later is there for the next round.
  net::Future<std::monostate> order(std::vector<pb::SealRequest> requests, Duration patience, Haste haste);
  // The furthest new seal of a region, if one covers `at_least`. It stays until a later one comes, or it is too old.
  std::optional<Offer> best(RegionId region, const store::Coverage& at_least) const;
  // Whether every region has been sealed at some time; and whether each has a seal that meets its latest request.
  bool all_have_started() const;
  bool all_are_met() const;
  // Forgets everything, as when another node has taken over publishing.
  void reset() { regions_.clear(); }

 private:
  struct Worker {
    std::string url;
    // Tells its replies from those of an earlier worker.
    uint64_t number = 0;
    bool asking = false;
    // Of the last request.
    std::optional<Code> failure;
    bool has_advanced = false;
    // It has once sealed all that there was.
    bool has_been_current = false;
    // Both start at its hiring.
    Instant advanced;
    Instant caught_up;
  };
  struct Region {
    std::array<Worker*, 3> workers() { return {&owner, &adopter, &former}; }

    pb::SealRequest request;
    Worker owner;
    // Has no URL unless the region is adopted.
    Worker adopter;
    // Has no URL unless the region is being handed over.
    Worker former;
    size_t adoptions = 0;
    // Adopters in a row that were given up on.
    int failed_adoptions = 0;
    Instant advanced;
    std::optional<Offer> offer;
    // The round waits for this many of its calls, or for one that advances.
    int awaited = 0;
  };

  void ping_owners();
  void start_new_owners();
  Worker hire(std::string url);
  // Returns whether the owner has changed.
  bool follow_view(RegionId id, const cluster::ClusterView& view);
  void choose_adopter(RegionId id, Haste haste);
  bool is_owner_lost(const Region& region) const;
  bool is_owner_slow(const Region& region) const;
  bool can_start_adopter() const;
  bool should_replace_adopter(const Region& region, const std::vector<std::string>& lively) const;
  static bool needs_former_owner(const Region& region);
  Worker* find_worker(RegionId id, uint64_t number);
  void ask(RegionId id, Worker& asked);
  bool take_offer(Region& region, Worker& worker, Offer offer, const store::Coverage& at_least);
  void log_late_regions() const;
  void end_round_if_done();

  const cluster::ViewSource& views_;
  const IngestGroup& peers_;
  const Duration period_;
  MapKey map_;
  IdVector<RegionId, Region> regions_;
  // When each owner in the view last answered, or first appeared.
  std::map<std::string, Instant> owners_heard_;
  uint64_t workers_hired_ = 0;
  uint64_t round_ = 0;
  std::optional<Instant> last_order_;
  // When orders began again after an outage, in which no owner could have advanced.
  std::optional<Instant> resumed_;
  net::Future<std::monostate> round_done_;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
