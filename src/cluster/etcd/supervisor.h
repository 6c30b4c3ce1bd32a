#pragma once

#include "cluster/etcd/member.h"

namespace kestrel::cluster::etcd {

// Runs one etcd member until a stop signal comes, and passes on to it the calls of those who know the secret.
//
// etcd holds nothing that cannot be rebuilt, so there is one repair for every kind of damage: when the member will not
// run, or stays unhealthy although a majority could be formed, its supervisor starts the next generation. The others
// hear of it, and all make a new, empty etcd cluster together.
void supervise(const MemberOptions& options, StopSignals& signals);

}  // namespace kestrel::cluster::etcd
