#include "client/hedging.h"

#include "client/gates.h"

namespace kestrel::client {
namespace {

constexpr Duration kMinHedgeDelay = 4ms;
// A silent node is first waited for no longer than this, which leaves room for two more hedges within 300 ms.
constexpr Duration kMaxHedgeDelay = 25ms;
constexpr Duration kMinPushHedgeDelay = 200ms;
constexpr uint32_t kMaxInFlight = 3;

bool is_push(const PendingCall& call) { return call.gate != nullptr && call.gate->window; }

// A node that only passes a batch on, to ingest nodes that have refused it, shows no progress by answering other calls.
bool is_batch_under_way(const PendingCall& call, Instant now) {
  const auto is_at_work = [&](const Peer* peer) {
    const bool relays = peer->role == cluster::pb::QUERY || peer->role == cluster::pb::TRAFFIC;
    return peer->health.was_heard_since(now - call.patience()) && !(relays && call.failure_from_server);
  };
  return call.effort.yields && call.effort.lane == net::Lane::kBulk && std::ranges::any_of(call.awaited, is_at_work);
}

}  // namespace

Duration first_hedge_delay(const PendingCall& call, const Pace& pace) {
  // A batch of probes that had to wait meets slow nodes, and a copy would only slow them more.
  if (is_push(call) && call.started - call.made > BatchWindow::kOverdue) return call.time_allowed() / 3;
  if (call.effort.is_brief()) return std::clamp(4 * pace.usual_latency, kMinHedgeDelay, kMaxHedgeDelay);
  if (call.effort.lane == net::Lane::kQuick) return kMaxHedgeDelay;
  const Duration share = std::max((call.effort.deadline - call.started) / 8, kMaxHedgeDelay);
  return is_push(call) ? std::min(share, kMinPushHedgeDelay + 3 * call.gate->window->usual_latency()) : share;
}

bool may_hedge(const PendingCall& call, const NodeChooser& peers, const Pace& pace, Instant now) {
  const auto was_heard_within = [&](Duration time) {
    return std::ranges::any_of(call.tried, [&](const Peer* peer) { return peer->health.was_heard_since(now - time); });
  };
  // In an overload every such call is slow, and unless its node is lost a hedge would only have it answered twice.
  if ((call.effort.is_long || gives_way(call, now)) && was_heard_within(kLostAfter / 2)) return false;
  // Likewise if it is only queued on a node that answers others. Hedges would then spread the queue to every node.
  // A stall leaves queues that are longer than usual.
  const bool may_be_queued =
      now - call.started < kLostAfter || (call.is_trip() && pace.stall_end > now - Shedder::kOverloadAfter);
  if (call.effort.yields && may_be_queued && was_heard_within(kMinHedgeDelay)) return false;
  // A second copy of a batch would fill the link that the first is waiting for, unless that is the node's own link.
  if (is_batch_under_way(call, now))
    return is_push(call) && !call.failure && call.awaited.size() == 1 &&
           now > call.effort.deadline - call.time_allowed() * 2 / 3;
  const size_t in_flight = call.awaited.size();
  // A batch keeps its last attempts until it shows which nodes are out of reach.
  const Duration until_known = std::min(BatchWindow::kOverdue, call.time_allowed() / 4);
  if (is_push(call) && in_flight > 1 && now - call.started < until_known) return false;
  const bool is_cut =
      in_flight <= kMaxInFlight && peers.is_cut_from({call.tried.data(), call.tried.size()}, now, call.patience());
  // A node may still be at work on a large call, so that gets a second detour only once the first is lost.
  const bool lost = now - call.started >= kLostAfter &&
                    (call.effort.lane == net::Lane::kQuick ? in_flight == 1 || is_cut
                                                           : is_cut && (in_flight == 1 || call.is_stranded()));
  // If so many have said nothing at all, the caller may be cut from them, and one more attempt goes to another kind.
  const auto has_spoken = [&](const Peer* peer) { return peer->health.was_heard_since(call.started); };
  const bool is_unheard =
      in_flight == kMaxInFlight && now - call.started >= kLostAfter && std::ranges::none_of(call.awaited, has_spoken);
  return lost || ((in_flight < kMaxInFlight || is_unheard) && call.budget.allows_hedge());
}

bool is_futile_hedge(const PendingCall& call, const Peer& peer, const Pace& pace, Instant now) {
  // The copy goes only over a link that is known to have room, or is idle. If the caller's own link is the narrow one,
  // that makes at most one copy at a time for each other ingest node.
  if (is_push(call) && !call.failure && is_batch_under_way(call, now)) {
    const bool has_room = peer.in_flight == 0 || peer.took_batch_in_time > now - BatchWindow::kOverdue;
    return peer.role != cluster::pb::INGEST || !has_room;
  }
  if (call.awaited.empty() || peer.in_flight == 0) return false;
  // Then the stall is everybody's, and second copies of all the trips would double what it leaves to catch up on.
  const Duration patience = pace.last_reply < call.started ? 0ms : std::min(call.hedge_delay, kMaxHedgeDelay);
  return (call.is_trip() && peer.health.is_silent_since(now - patience)) ||
         (call.is_large_query() && peer.health.is_lost());
}

}  // namespace kestrel::client
