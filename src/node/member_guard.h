// Ingest nodes send the secret to every URL that `init` or `members set` names, and those need only the admin token.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "net/router.h"

namespace kestrel::node {

struct MemberGuardOptions {
  std::string own_url;
  net::Credentials credentials;
  // The URLs that the node calls with the secret anyway. Any thread may ask.
  std::function<std::vector<std::string>()> members;
};

// Holds back the store's handlers of those two calls, which `router` must have, until each further URL has proved to be
// that of an ingest node with the secret. The secret itself is not sent for that. Also gives this node's own proof.
void guard_members(net::Router& router, MemberGuardOptions options);

}  // namespace kestrel::node
