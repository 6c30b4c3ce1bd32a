#pragma once

#include <map>

#include "cluster/control/known_nodes.h"

namespace kestrel::cluster {

// A traffic node that restarts is back this soon.
constexpr Duration kRestartWithin = 15s;

// How many segments each node has the memory to own, by what the nodes have measured. There is no limit until one has.
// See journal/lost-zone.md.
class OwnerRoom {
 public:
  explicit OwnerRoom(const KnownNodes& roster);

  // A node is given regions up to the first, and loses some beyond the second. Either may be infinite.
  double to_fill(const Member& node) const { return limits_.at(&node).to_fill; }
  double to_keep(const Member& node) const { return limits_.at(&node).to_keep; }
  // The share of these regions' segments that would find an owner among the nodes.
  double share_that_fits(Members nodes, std::vector<double> region_segments) const;

  // For a region of another map.
  void set_aside(const Member& node, double segments);

 private:
  struct Limits {
    double to_fill = 0;
    double to_keep = 0;
  };

  std::map<const Member*, Limits> limits_;
};

}  // namespace kestrel::cluster
