#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "net/scope.h"

namespace kestrel::snapshot {

// The ingest nodes, and what time they think it is.
//
// Belongs to its loop, apart from the constructor and unix_ms().
class IngestGroup {
 public:
  // `members` gives the ingest nodes' URLs, sorted.
  IngestGroup(net::Loop& loop, net::Router& router, std::string self_url,
              std::function<std::vector<std::string>()> members);

  const std::string& self_url() const { return self_url_; }
  std::vector<std::string> members() const { return members_(); }

  // The cluster's calendar: the median of the members' clocks, so that a minority's may step or be wrong.
  int64_t unix_ms() const { return to_ms(scope_.now().time_since_epoch()) + offset_ms_; }

 private:
  int64_t own_offset_ms() const { return scope_.loop().unix_ms() - to_ms(scope_.now().time_since_epoch()); }
  void ask_all();
  void take_median();

  const std::string self_url_;
  const std::function<std::vector<std::string>()> members_;
  // Each other member's calendar less our BootClock, which stays true while it is away.
  std::map<std::string, int64_t> offsets_ms_;
  std::atomic<int64_t> offset_ms_{0};
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
