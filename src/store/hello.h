#pragma once

#include <string>
#include <vector>

#include "net/scope.h"
#include "store/membership.h"
#include "store/wire.h"

namespace kestrel::store {

// Asks the nodes, all at once, who they are. Gives one result for each, in their order, within about a second.
// `took` gets the time of each.
net::Task<std::vector<Result<pb::HelloReply>>> say_hello(const net::Scope& scope, std::vector<std::string> urls,
                                                         net::Method<pb::Nothing, pb::HelloReply> method = wire::kHello,
                                                         std::vector<Duration>* took = nullptr);

// Whether the node at `url` is a member of the roster's cluster, or ever was one.
bool has_known(const pb::Roster& roster, const std::string& url);

// Has no voters if none of the nodes belongs to a cluster.
Membership newest_membership_in(const std::vector<Result<pb::HelloReply>>& replies);

}  // namespace kestrel::store
