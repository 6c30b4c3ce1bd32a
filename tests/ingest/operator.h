#pragma once

#include <map>
#include <string>
#include <vector>

#include "ingest/simulated_cluster.h"

namespace kestrel::ingest {

// Gives random orders one after another, as the commands do, and has a copy of each delivered again much later. It
// knows which states of each override, and of the map, are right.
class Operator {
 public:
  static constexpr Duration kLatestCopy = 6min;

  // Stages the next map, which never becomes ready.
  explicit Operator(SimulatedCluster& cluster);

  void give_an_order();
  // No order has been undone by an earlier one, or by a clock.
  void check_newest_snapshot();
  // Also, the last order that was acknowledged has arrived.
  void check_that_all_has_arrived();

 private:
  // One override, or the switch of maps.
  struct Register {
    // What each order asks for. Before the first, the state is "".
    std::vector<std::string> states{""};
    size_t acknowledged = 0;
    // No state before this one may show any more.
    size_t reached = 0;
  };

  const simulation::Machine& any_node() const;
  template <typename In, typename Out>
  void send(const std::string& name, std::string state, const net::Method<In, Out>& method, In request);
  std::string state_of(const std::string& name) const;

  SimulatedCluster& cluster_;
  std::map<std::string, Register> registers_;
};

}  // namespace kestrel::ingest
