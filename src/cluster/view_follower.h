#pragma once

#include <string>
#include <vector>

#include "cluster/view_source.h"
#include "net/scope.h"

namespace kestrel::cluster {

// Any node answers with the view that it has, or `unavailable` if it has none.
constexpr net::Method<pb::GetViewRequest, pb::View> kGetView{"/kestrel.cluster.pb.Cluster/GetView", net::Access::kView};

// Keeps a client's view fresh. It asks `seed_urls` first, and then any node that a view has named.
// Destroy it on its loop, or after that has stopped.
class ViewFollower : public ViewSource {
 public:
  ViewFollower(net::Loop& loop, std::vector<std::string> seed_urls);

 private:
  net::Task<> follow();
  std::string next_source();

  std::vector<std::string> seed_urls_;
  uint64_t turn_;
  net::Scope scope_;
};

}  // namespace kestrel::cluster
