#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/clock.h"

namespace kestrel::cluster {

// By node name: true for those that operators have drained under this leader, and false for those taken back.
using Drains = std::map<std::string, bool>;

inline std::set<std::string> with_drains(std::set<std::string> drained, const Drains& drains) {
  for (const auto& [name, is_drained] : drains) {
    if (is_drained) drained.insert(name);
    if (!is_drained) drained.erase(name);
  }
  return drained;
}

// What the leader's publisher is to commit along with its seals.
struct Mandate {
  uint64_t term = 0;
  Drains drains;
  // The period that suits the query nodes while nothing is amiss.
  Duration calm_period{0};
};

// Whether this node is the leader. Every method may be called from any thread.
class Leadership {
 public:
  // Empty unless it is. Another node may think so too, for a while: the store refuses the one with the lower term.
  std::optional<Mandate> mandate() const {
    const std::lock_guard lock{mutex_};
    return mandate_;
  }

  void set(std::optional<Mandate> mandate) {
    const std::lock_guard lock{mutex_};
    mandate_ = std::move(mandate);
  }

 private:
  mutable std::mutex mutex_;
  std::optional<Mandate> mandate_;
};

}  // namespace kestrel::cluster
