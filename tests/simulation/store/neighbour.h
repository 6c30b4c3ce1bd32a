#pragma once

#include <array>

#include "simulation/store/cluster.h"

namespace kestrel::simulation {

// A second cluster, of two nodes, in the same world as the one under test. Neither may come to harm by the other.
class Neighbour {
 public:
  explicit Neighbour(StoreCluster& first);

  Machine& machine(size_t node) { return *machines_.at(node); }
  // Starts its nodes, and runs the world until they have had time to come back.
  bool is_unharmed();

 private:
  World& world_;
  std::array<FaultyDisk, 2> disks_{FaultyDisk{world_}, FaultyDisk{world_}};
  std::vector<Machine*> machines_;
  const std::vector<std::string> urls_{"http://neighbour-0:1", "http://neighbour-1:1"};
  const std::shared_ptr<net::ClusterId> cluster_ = std::make_shared<net::ClusterId>(0);
};

// The disk of a cluster of one that once ran at the URL of the first node, and has a batch.
FaultyDisk::Contents disk_of_a_trial(uint64_t seed);

}  // namespace kestrel::simulation
