// All that is known of a call besides its request. It is made as the call arrives and goes with it to the end, through
// any node that passes the call on.
#pragma once

#include <atomic>
#include <memory>

#include "client/withdrawals.h"
#include "net/callers.h"
#include "net/exchange.h"
#include "query/regions/origin.h"
#include "query/staging/shelf.h"

namespace kestrel::query {

// In an overload, the less urgent calls are refused first.
enum class Urgency : uint8_t {
  // A body that is too large to be decoded between other calls.
  kBulk,
  kOrdinary,
  // A piece of another node's call that is no single matching call. It waits with the ordinary ones. But work has been
  // done on its call, so it is not refused as it comes.
  kPiece,
  // A call from several sources to one target, or a batch of them.
  kMatching,
  // It never waits on the thread that read it: a piece of a matching call that another node has admitted, or a large
  // piece or a large body of matching calls, which is only handed to another thread.
  kExempt,
};

// The floor and the home region are known only once the request has been decoded.
struct Context : Terms {
  static Context of(const net::Exchange& exchange, Urgency urgency);

  // Adds what another node needs to make the same context, besides the floor and the deadline, which have their own
  // ways to travel. A call that may be gathered with others leaves its ids behind, as they would keep it apart.
  void pass_on_in(net::Headers& passed, bool may_be_gathered) const;
  Origin origin() const { return {caller, urgency >= Urgency::kMatching && !is_large, came}; }
  // As far as any thread can tell.
  bool has_caller_gone() const {
    return (caller_gone && caller_gone->load(std::memory_order_relaxed)) || withdrawal.is_withdrawn();
  }

  // A batch of calls that were made apart. One that needs another node gets `aborted`, and so holds up no other.
  bool is_gathered = false;
  // A part of a large batch. However small, it waits with the large calls, so that a burst holds up no single call.
  bool is_part = false;
  // Another node has admitted it, and waits for the answer on behalf of its own caller.
  bool is_passed_on = false;
  // It has moved to a thread for large calls.
  bool is_large = false;
  Urgency urgency = Urgency::kOrdinary;
  net::Caller* caller = &net::Caller::unnamed();
  // Those of its request, which lasts until it is answered. May be null.
  const net::Headers* headers = nullptr;
  // When its last byte reached this machine, and when it was last admitted.
  Instant arrived;
  Instant admitted;
  // For a large call, when it or the call that it is a piece of came to its first node. See Origin::came_by.
  std::optional<Instant> came;
  // These are the call's connection and its number there. Only the thread that read the call may use them.
  net::Session* session = nullptr;
  uint64_t call = 0;
  // Null unless it has moved to a thread for large calls. See Exchange::watch_caller.
  std::shared_ptr<const std::atomic<bool>> caller_gone;
  // For a call that another node has passed on.
  client::WithdrawnCalls::Watch withdrawal;
};

// What a call is answered, for form's sake, once its caller has gone.
tl::unexpected<Error> abandoned();

}  // namespace kestrel::query
