// When a call that has no answer yet is sent to one more node.
#pragma once

#include "client/pace.h"
#include "client/pending_call.h"

namespace kestrel::client {

// By now a working node has answered or refused, so a hedge replaces a lost call and needs no budget.
constexpr Duration kLostAfter = 120ms;

// For a call that has just been started.
Duration first_hedge_delay(const PendingCall& call, const Pace& pace);
bool may_hedge(const PendingCall& call, const NodeChooser& peers, const Pace& pace, Instant now);
// Whether a copy for that node would only add to its trouble.
bool is_futile_hedge(const PendingCall& call, const Peer& peer, const Pace& pace, Instant now);

}  // namespace kestrel::client
