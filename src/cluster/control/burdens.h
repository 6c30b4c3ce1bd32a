#pragma once

#include <vector>

#include "cluster/control/known_nodes.h"

namespace kestrel::cluster {

// What one replica asks of its node.
struct Share {
  double load = 0;  // Thread-seconds a second.
  double segments = 0;
};

// What each query node carries under a placement, and what a change would cost. A node's cost is the square of its
// load plus a quarter of the square of its size, each against the mean, so the total is least when all are even.
class Burdens {
 public:
  struct Burden {
    Share carried;
    int unready = 0;  // Regions that it is loading or lagging on.
    int stuck = 0;    // Those of them that have taken too long.
  };

  // `total` is all that the `takers` are to carry.
  Burdens(Members takers, Share total);

  Burden& operator[](const Member* member);
  void add(const Member* member, Share share);
  void remove(const Member* member, Share share) { add(member, {-share.load, -share.segments}); }

  double cost(const Member* member) { return cost_of(*member, (*this)[member].carried); }
  double cost_of_adding(const Member* member, Share share);
  double gain_of_removing(const Member* member, Share share) {
    return -cost_of_adding(member, {-share.load, -share.segments});
  }

  // The load of an average node. A cluster with much to spare counts as somewhat busy, so that it pays for no
  // replicas that only make light loads even.
  double usual_load() const { return usual_busyness_ * mean_threads_; }
  bool is_overload() const { return usual_busyness_ >= 1; }

 private:
  double cost_of(const Member& member, Share carried) const;

  std::vector<Burden> burdens_;
  double mean_threads_ = 1;
  double usual_busyness_ = 1;
  double mean_segments_ = 1;
};

}  // namespace kestrel::cluster
