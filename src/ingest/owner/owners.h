#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "cluster/view_source.h"
#include "ingest/owner/memory_gauge.h"
#include "ingest/owner/owner.h"

namespace kestrel::ingest {

// The regions that one node works on: those that a publisher has lately asked it to seal, and those that the view has
// it follow.
//
// Belongs to its loop, apart from the constructor and add_to(). Borrows its arguments.
class Owners {
 public:
  // With no `max_memory`, as in a simulation, it does not look at the process's.
  Owners(net::Loop& loop, net::Router& router, const map::Library& maps, store::StoreClient& store, Workers& workers,
         const cluster::ViewSource& views, std::string self_url, traffic::UsualSettings usual = {},
         std::optional<uint64_t> max_memory = {});

  void add_to(cluster::pb::Report& report) const;
  // Call this on its own loop. Unlike a report, which is made now and then, it is never behind.
  uint64_t fixes_read() const;
  // The owner's or the follower's, or null. Workers use it, so this is only for a simulation, which has no threads.
  std::shared_ptr<Tracker> tracker_of(const std::string& map, RegionId region) const;

 private:
  // A map's id and a region.
  using Key = std::pair<std::string, RegionId>;
  struct Breakdown {
    std::string reason;
    Instant seen;
  };
  struct Following {
    std::unique_ptr<Follower> follower;
    // When a view last named this node for the region.
    Instant named;
  };

  void on_request(const SealCall& call);
  void on_reseal(const SealCall& call);
  void on_follow(const FollowCall& call);
  void on_get_part(const GetPartCall& call);
  void tend_followers();
  void leave_lost_ingest_nodes();
  void note_breakdowns();
  void judge_spare_time();
  void refuse_copies_if_stuck();
  void tidy_and_report();
  bool is_dismissed(const Owner& owner) const;
  cluster::pb::OwnerMemory measure_memory();

  const cluster::ViewSource& views_;
  const std::string self_url_;
  const std::optional<uint64_t> max_memory_;
  MemoryGauge gauge_;
  uint64_t layout_followed_ = 0;
  // The live ones, in that layout.
  std::vector<std::string> ingest_urls_;
  Workshop shop_;
  // When the node last had a seal of every region that the view gives it.
  Instant all_sealed_ = shop_.loop.now();
  // For how long some follower has lacked cores.
  Duration starved_for_{};
  std::map<Key, Owner> owners_;
  std::map<Key, Following> followers_;
  // They outlast their owners, until the next has made a seal.
  std::map<Key, Breakdown> breakdowns_;
  mutable std::mutex reports_mutex_;
  cluster::pb::Report reports_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
