#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "ingest/owner/tracker.h"
#include "ingest/workers.h"
#include "net/scope.h"

namespace kestrel::ingest {

// Only nodes, which hold the cluster's secret, may call these: a copy tells who drove where.
constexpr net::Method<pb::FollowRequest, pb::FollowReply> kFollow{"/kestrel.ingest.pb.Followers/Follow"};
constexpr net::Method<pb::GetPartRequest, pb::GetPartReply> kGetPart{"/kestrel.ingest.pb.Followers/GetPart",
                                                                     net::Access::kNode, net::Lane::kBulk};
using FollowCall = net::Call<pb::FollowRequest, pb::FollowReply>;
using GetPartCall = net::Call<pb::GetPartRequest, pb::GetPartReply>;

// A tracker's recent steps, in memory, for other nodes to fetch. It never waits for a follower: steps are dropped by
// their age, and one that comes too late must ask for a new copy.
//
// Belongs to its loop, and borrows the workers.
class StepLog {
 public:
  StepLog(net::Loop& loop, Workers& workers);
  ~StepLog();

  // Takes the time and the selection from a request that arrived then.
  void set_present(const snapshot::pb::SealRequest& request, Instant arrived);
  void add(std::vector<Recorded> steps);
  // Whether a caller waits for the tracker to record a copy.
  bool wants_copy() const { return copy_wanted_until() > scope_.now(); }
  Instant copy_wanted_until() const;
  bool is_next_copy_for_owner() const { return !copiers_.empty() && copiers_.front().request().to_own(); }
  // Whether the next owner waits for a copy, or is fetching one.
  bool is_handing_over() const;

  void follow(const FollowCall& call);
  // Fails the calls that have waited so long for a copy.
  void refuse_copies_after(Duration wait);
  void get_part(const GetPartCall& call);

 private:
  struct Entry {
    Recorded recorded;
    Instant made;
    Instant fetched;
    size_t parts_fetched = 0;
    // Whether it is a copy for the next owner.
    bool is_for_owner = false;
  };

  uint64_t end() const { return first_ + entries_.size(); }
  void reply(const FollowCall& call, uint64_t from) const;
  void drop_late_copiers();
  void tidy();

  Workers& workers_;
  // 0 until the first copy.
  uint64_t lineage_ = 0;
  uint64_t first_ = 0;
  std::deque<Entry> entries_;
  std::deque<FollowCall> copiers_;
  std::vector<FollowCall> waiting_;
  snapshot::pb::SealRequest present_;
  Instant present_at_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
