#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "net/scope.h"

namespace kestrel::snapshot {

// The cluster's time of day: the median of the ingest nodes' clocks, so that a minority's may step or be wrong.
//
// Belongs to its loop, apart from the constructor and unix_ms().
class Calendar {
 public:
  // `peers` gives the other ingest nodes' URLs.
  Calendar(net::Loop& loop, net::Router& router, std::function<std::vector<std::string>()> peers);

  int64_t unix_ms() const { return to_ms(scope_.now().time_since_epoch()) + offset_ms_; }

 private:
  int64_t own_offset_ms() const { return scope_.loop().unix_ms() - to_ms(scope_.now().time_since_epoch()); }
  void ask_all();
  void take_median();

  const std::function<std::vector<std::string>()> peers_;
  // Each peer's calendar less our BootClock, which stays true while it is away.
  std::map<std::string, int64_t> offsets_ms_;
  std::atomic<int64_t> offset_ms_{0};
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
