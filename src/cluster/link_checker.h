#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/view_source.h"
#include "net/scope.h"

namespace kestrel::cluster {

// Finds the nodes that are in the view, and so can call, but that this node cannot call. It tries a few each second, in
// turn, whatever the size of the cluster. Belongs to one loop.
class LinkChecker {
 public:
  // Borrows `views`.
  LinkChecker(net::Loop& loop, const ViewSource& views);

  void add_to(pb::Report& report) const;

 private:
  void check_next();
  void check(const std::string& url, uint64_t layout_hash);

  const ViewSource& views_;
  size_t turn_ = 0;
  // Calls that have failed in a row, by URL.
  std::map<std::string, int> failures_;
  std::set<std::string> awaited_;
  net::Scope scope_;
};

}  // namespace kestrel::cluster
