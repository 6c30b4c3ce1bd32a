#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/view.h"

namespace kestrel::cluster {

// The nodes that the view does not list as live, and that may only be cut from its leader. It forgets one that has
// left in good order, or that the cluster has long done without.
class AbsentNodes {
 public:
  // Ten minutes' worth. None come into service while the view lacks what the cluster needs.
  static constexpr uint64_t kRememberedForSnapshots = 120;

  // Call it whenever the layout or the snapshot in service has changed.
  void follow(const ClusterView& last, const ClusterView& next);
  std::vector<std::string> urls_of(pb::Role role) const;

 private:
  struct Absence {
    pb::Role role;
    std::string url;
    uint64_t snapshots = 0;
  };

  std::map<std::string, Absence, std::less<>> by_name_;
};

}  // namespace kestrel::cluster
