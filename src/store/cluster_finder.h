#pragma once

#include <array>
#include <functional>
#include <memory>

#include "net/cluster_id.h"
#include "store/hello.h"

namespace kestrel::store {

// Calls that must pass between clusters. Hello is how a node finds its own, and the members' calls carry rosters, by
// which they tell for themselves.
constexpr std::array<std::string_view, 2> kCallsOfAnyCluster{wire::kHello.path, "/kestrel.store.pb.Peer/"};

// Keeps a node's ClusterId. An ingest node is in the cluster that its disk names. Any other node asks its seeds, and
// takes the cluster of which most of them are or were members. From then on an address counts for nothing: the node
// moves only to a cluster that was made anew, which is one that works at most of its own cluster's voters' addresses.
//
// Destroy it on its loop, or after that has stopped.
class ClusterFinder {
 public:
  // `on_disk` is asked on the loop, and gives 0 if the node has no store or a blank one.
  ClusterFinder(net::Loop& loop, std::vector<std::string> seeds, std::function<uint64_t()> on_disk,
                std::shared_ptr<net::ClusterId> cluster);

 private:
  // The nodes that answered for one cluster.
  struct Camp {
    uint64_t cluster = 0;
    std::set<std::string> urls;
    pb::Roster newest;
    bool works = false;
  };

  net::Task<> ask_on();
  void choose(const std::vector<Camp>& camps, bool have_all_seeds_answered);
  void follow(const Camp& camp);
  size_t seeds_in(const Camp& camp) const;
  void enter(uint64_t cluster);

  const std::vector<std::string> seeds_;
  const std::function<uint64_t()> on_disk_;
  const std::shared_ptr<net::ClusterId> cluster_;
  Membership members_;
  // The cluster has most of the seeds, and has been seen to work.
  bool is_settled_ = false;
  net::Scope scope_;
};

}  // namespace kestrel::store
