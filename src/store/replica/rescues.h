#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "store/wire.h"

namespace kestrel::store {

// The newest rescues that a node knows of. Lists merge in any order, as a rescue replaces its earlier stages.
class Rescues {
 public:
  std::vector<Rescue> all() const;
  void describe(pb::Roster& roster) const;

  // These are true if there was news.
  bool add(const Rescue& rescue);
  bool merge(const pb::Roster& other);

 private:
  // By epoch, writer and rescuer.
  std::map<std::tuple<uint64_t, MemberId, MemberId>, Rescue> rescues_;
};

}  // namespace kestrel::store
