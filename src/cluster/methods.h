#pragma once

#include "cluster/cluster.pb.h"
#include "net/method.h"

namespace kestrel::cluster {

// Any node answers with the view that it has, or `unavailable` if it has none.
constexpr net::Method<pb::GetViewRequest, pb::View> kGetView{"/kestrel.cluster.pb.Cluster/GetView", net::Access::kView};

// Any node passes these on to the leader. Draining is idempotent: repeat it until it is saved and no regions are left.
constexpr net::Method<pb::StatusRequest, pb::Status> kStatus{"/kestrel.cluster.pb.Cluster/Status", net::Access::kView};
constexpr net::Method<pb::DrainRequest, pb::DrainResponse> kDrain{"/kestrel.cluster.pb.Cluster/Drain",
                                                                  net::Access::kAdmin};

constexpr net::Method<pb::HeartbeatRequest, pb::HeartbeatResponse> kHeartbeat{"/kestrel.cluster.pb.Cluster/Heartbeat"};

}  // namespace kestrel::cluster
