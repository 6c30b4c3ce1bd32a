#pragma once

#include <map>
#include <vector>

#include "net/task.h"

namespace kestrel::net {

// Lets any number of callers wait for one fetch of each key. Belongs to one loop.
template <typename Key, typename Outcome>
class SharedFetches {
 public:
  struct Wait {
    Future<Outcome> outcome;
    // No fetch was under way, so this caller must start one, which ends by calling finish().
    bool is_first = false;
  };

  Wait join(const Key& key) {
    const auto [waiters, is_first] = waiting_.try_emplace(key);
    return {waiters->second.emplace_back(), is_first};
  }

  void finish(const Key& key, const Outcome& outcome) {
    // A waiter may join again as soon as it is resumed.
    const auto finished = waiting_.extract(key);
    for (const Future<Outcome>& waiter : finished.mapped()) waiter.set(outcome);
  }

 private:
  std::map<Key, std::vector<Future<Outcome>>> waiting_;
};

}  // namespace kestrel::net
