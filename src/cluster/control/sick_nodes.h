// Finds the nodes that run, but are much worse off than the others of their role. It does no I/O.
#pragma once

#include <deque>

#include "cluster/control/known_nodes.h"

namespace kestrel::cluster {

class SickNodes {
 public:
  // A node's symptoms are judged over so long, in which it and every other node was heard throughout.
  static constexpr Duration kWindow = 6s;
  // A node that gets no calls shows few symptoms, so it stays sick for so long after the last.
  static constexpr Duration kRecovery = 30s;

  // Call it after each roll call.
  void observe(Members living, Instant now);

  // A line for each sick node.
  std::vector<std::string> describe() const;
  // The query node that balancers should leave out, or empty. It is never more than one, of at least three.
  const std::string& avoided() const { return avoided_; }

 private:
  struct Rates {
    double stalls_per_s = 0;
    double resent = 0;
    double resent_share = 0;
    double starved_share = 0;
  };
  struct History {
    std::optional<Rates> rates() const;

    uint64_t start = 0;
    std::deque<std::pair<Instant, pb::Symptoms>> totals;
    std::string sickness;
    Instant sick_until;
  };

  void record(Members living, Instant now);
  void compare(Members living, pb::Role role, Instant now);
  void choose_avoided(Members living);

  std::map<std::string, History> nodes_;
  std::string avoided_;
};

}  // namespace kestrel::cluster
