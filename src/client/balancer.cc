#include "client/balancer.h"

#include <algorithm>
#include <array>

#include "client/hedging.h"
#include "client/methods.h"
#include "net/cluster_id.h"
#include "net/mishaps.h"

namespace kestrel::client {
namespace {

// An answer that takes this much longer than the quickest shows a queue.
constexpr Duration kSlowAfter = 10ms;
constexpr Duration kIdlenessShownFor = 1s;
constexpr Duration kMaxPause = 1s;
// No caller gives up sooner than the first. A look may take a system call.
constexpr Duration kFirstLookForCaller = 20ms;
constexpr Duration kBetweenLooksForCaller = 10ms;
constexpr FeatureLevel kWithdrawalsLevel = 3;

tl::unexpected<Error> closed() { return error(Code::kCanceled, "the client was closed"); }

Health::Outcome health_after(const Result<net::Response>& reply) {
  if (reply) return reply->status == 503 ? Health::Outcome::kSaidUnavailable : Health::Outcome::kAnswered;
  return reply.error().code == Code::kDeadlineExceeded ? Health::Outcome::kTimedOut : Health::Outcome::kUnreachable;
}

// It has lately answered, and never late.
bool is_idle(const Peer& peer, Instant now) {
  return peer.health.was_heard_since(now - kIdlenessShownFor) && !peer.health.is_behind(now) &&
         !peer.health.is_silent_since(now - kSlowAfter);
}

// Whether a reply may as well be from some other server, or from a cluster with other tokens.
bool may_be_foreign(const net::Response& reply) {
  if (reply.status == 200) return !reply.headers.find("Content-Type").value_or("").starts_with("application/");
  constexpr std::array kCodes{Code::kUnauthenticated, Code::kPermissionDenied, Code::kUnimplemented, Code::kUnknown,
                              Code::kInternal};
  return std::ranges::count(kCodes, net::error_in(reply).code) > 0;
}

}  // namespace

Balancer::Balancer(net::Loop& loop, const cluster::ViewSource& views, const Seeds& seeds)
    : views_(views),
      peers_(views, seeds, loop.now().time_since_epoch().count()),
      watcher_(loop),
      gatherer_(loop),
      withdrawer_(loop),
      scope_(loop),
      gates_(scope_, peers_, pace_, [this](const CallPtr& call) { start(call); }) {}

void Balancer::send(const Destination& destination, net::Request request, const Effort& effort,
                    Callback<void(Result<net::Response>)> done) {
  if (is_closed_) return done(closed());
  const Instant now = scope_.now();
  Budget& budget = effort.is_urgent() ? urgent_budget_ : other_budget_;
  const auto call = std::make_shared<PendingCall>(
      PendingCall{{}, destination, std::move(request), effort, std::move(done), budget, now});
  calls_.push_back(*call);
  if (const Result<> room = effort.is_shed_first ? gates_.check_room_for_large_call(destination, now) : Result<>{};
      !room) {
    call->timer = scope_.after(0ms, [this, call, room] { finish(*call, error_of(room)); });
    return;
  }
  if (effort.yields) return gates_.enter(call);
  if (effort.has_caller_gone) {
    call->tag = withdrawer_.tag(call->request);
    look_for_caller_after(call, kFirstLookForCaller);
  }
  start(call);
}

void Balancer::look_for_caller_after(const CallPtr& call, Duration wait) {
  call->next_look = scope_.after(wait, [this, call] {
    if (!call->done) return;
    if (!call->effort.has_caller_gone()) return look_for_caller_after(call, kBetweenLooksForCaller);
    for (const Peer* peer : call->awaited) {
      if (peer->role == cluster::pb::QUERY && views_.view()->level() >= kWithdrawalsLevel)
        withdrawer_.withdraw(peer->url, call->tag);
    }
    finish(*call, error(Code::kCanceled, "the caller is no longer waiting for this call"));
  });
}

void Balancer::close() {
  is_closed_ = true;
  while (!calls_.empty()) {
    PendingCall& call = calls_.front();
    calls_.pop_front();
    const net::TimerId timer = call.timer;
    if (call.done) std::exchange(call.done, nullptr)(closed());
    scope_.cancel(timer);
  }
}

void Balancer::start(const CallPtr& call) {
  scope_.cancel(call->timer);
  call->started = scope_.now();
  call->hedge_delay = first_hedge_delay(*call, pace_);
  if (call->gate != nullptr && call->gate->window) call->gate->window->start(call->started);
  if (call->started >= call->effort.deadline) {
    const Code code = call->effort.writes ? Code::kUnavailable : Code::kDeadlineExceeded;
    call->failure = Error{code, "the call's deadline had passed before it could be sent"};
  }
  call->budget.earn();
  if (!attempt(call)) start_round_later(call, 0ms);
}

bool Balancer::attempt(const CallPtr& call, Takers takers) {
  const Instant now = scope_.now();
  if (now >= call->effort.deadline) return false;
  const Past past{.tried = {call->tried.data(), call->tried.size()},
                  .was_sent = call->was_sent,
                  .met_overload = call->failure && call->failure->code == Code::kResourceExhausted,
                  .patience = call->patience(),
                  .hedge_delay = call->hedge_delay,
                  .awaited = {call->awaited.data(), call->awaited.size()},
                  .gives_way = gives_way(*call, now),
                  .is_large = call->is_large_query()};
  Peer* peer = peers_.choose(call->destination, past, now);
  if (peer == nullptr || (takers == Takers::kIdleOnly && !is_idle(*peer, now))) return false;
  if (is_futile_hedge(*call, *peer, pace_, now)) return false;
  if (peers_.cluster() != 0 && !std::exchange(call->names_cluster, true)) {
    call->request.headers.add(net::kClusterHeader, fmt::format_int{peers_.cluster()}.c_str());
  }
  call->tried.push_back(peer);
  call->was_sent = true;
  call->awaited.push_back(peer);
  ++peer->in_flight;
  peer->health.note_sent(now);
  if (call->is_large_query()) watcher_.start(*peer);
  auto done = scope_.guard(
      [this, call, peer, now](Result<net::Response> reply) { on_reply(call, *peer, now, std::move(reply)); });
  if (call->effort.work > 0 && peers_.holds_both_ends(*peer, call->destination)) {
    gatherer_.send(*peer, call->request, call->effort, std::move(done));
  } else {
    scope_.loop().send(peer->url, call->request, call->effort.deadline - now, call->effort.lane, std::move(done));
  }
  if (call->effort.hedge) hedge_later(call);
  return true;
}

void Balancer::hedge_later(const CallPtr& call) { hedge_at(call, scope_.now() + call->hedge_delay); }

void Balancer::hedge_at(const CallPtr& call, Instant due) {
  scope_.cancel(call->timer);
  const Duration wait = due - scope_.now();
  if (!call->is_large_query() || wait <= call->look_period) {
    call->timer = scope_.after(wait, [this, call] { hedge(call); });
    return;
  }
  call->timer = scope_.after(call->look_period, [this, call, due] {
    if (!call->is_stranded()) return hedge_at(call, due);
    // The other nodes may have refused it, and must not get it ten times a second.
    call->look_period *= 2;
    hedge(call);
  });
}

void Balancer::hedge(const CallPtr& call) {
  call->hedge_delay = std::min(2 * call->hedge_delay, std::max(call->hedge_delay, kLostAfter / 2));
  if (call->must_start_again(scope_.now())) return finish(*call, tl::unexpected{*call->failure});
  if (may_hedge(*call, peers_, pace_, scope_.now())) {
    if (attempt(call)) {
      call->budget.spend();
      hedges_.fetch_add(1, std::memory_order_relaxed);
      return;
    }
    // One node is silent and the others have refused. They may do better now, or the caller may have another way.
    if (call->effort.lane == net::Lane::kQuick && call->tried.size() > call->awaited.size()) {
      const bool gives_up = call->effort.persist
                                ? call->is_refused_for_good() && scope_.now() - call->started >= kLostAfter
                                : call->failure_from_server;
      if (gives_up) return finish(*call, tl::unexpected{*call->failure});
      call->tried.clear();
    } else if (call->effort.lane == net::Lane::kBulk && call->effort.persist) {
      call->tried = call->awaited;
    }
  }
  hedge_later(call);
}

void Balancer::on_reply(const CallPtr& call, Peer& peer, Instant sent, Result<net::Response> reply) {
  if (peer.is_absent && reply && may_be_foreign(*reply)) {
    reply = error(Code::kUnavailable, "{} has left the cluster, and answers with HTTP {}", peer.url, reply->status);
  }
  --peer.in_flight;
  if (call->is_large_query()) watcher_.end(peer);
  call->awaited.erase(std::ranges::find(call->awaited, &peer));
  const Instant now = scope_.now();
  peer.health.note(health_after(reply), now);
  if (reply) {
    const Instant quiet_since = std::max(std::exchange(pace_.last_reply, now), sent);
    if (call->effort.lane == net::Lane::kQuick && now - quiet_since > Pace::kStalledAfter) pace_.stall_end = now;
  }
  const bool was_turned_away = reply && (reply->status == 429 || reply->status == 503);
  if (was_turned_away && call->destination.role == cluster::pb::INGEST) peer.health.note_no_room(now);
  const bool was_slow = call->effort.is_brief() && now - sent - kSlowAfter > pace_.least_latency;
  if (reply && (reply->status != 200 ? is_transient(net::error_in(*reply).code) : was_slow))
    peer.health.note_behind(now);
  // "No route" is an answer too.
  const bool is_answer = reply && (reply->status == 200 || reply->status == 404);
  if (is_answer && call->destination.role == cluster::pb::QUERY && !call->destination.holders_only)
    peers_.note_lease(peer, !reply->headers.find(kNoLeaseHeader), now);
  if (reply && reply->status == 429 && call->destination.role == cluster::pb::QUERY) peers_.note_overload(now);
  if (!call->done) return;
  if (!reply) return on_failure(call, reply.error(), false);
  if (reply->status != 200) return on_failure(call, net::error_in(*reply), true);
  if (call->effort.is_brief()) pace_.usual_latency += (now - sent - pace_.usual_latency) / 64;
  if (call->effort.lane == net::Lane::kBulk && now - sent < BatchWindow::kOverdue) peer.took_batch_in_time = now;
  pace_.least_latency = std::min(pace_.least_latency, now - sent);
  call->answer_delay = now - sent - pace_.least_latency;
  finish(*call, std::move(reply));
}

void Balancer::on_failure(const CallPtr& call, const Error& failure, bool from_server) {
  if (call->effort.writes && !call->doubt && net::leaves_outcome_open(failure)) call->doubt = failure.message;
  // A node's own reason says more than a later time-out.
  if (from_server || !call->failure_from_server) call->failure = failure;
  call->failure_from_server |= from_server;
  call->met_passing_refusal |= from_server && (call->effort.is_lasting == nullptr || !call->effort.is_lasting(failure));
  // A limit that is exceeded comes with no time to retry, and is the same on every node.
  const bool refused = failure.code == Code::kResourceExhausted;
  if (!is_transient(failure.code) || (refused && failure.retry_after == 0ms)) {
    return finish(*call, tl::unexpected{failure});
  }
  if (call->effort.lane == net::Lane::kBulk && call->must_start_again(scope_.now())) {
    return finish(*call, tl::unexpected{*call->failure});
  }
  const bool may_retry = !refused || (!gives_way(*call, scope_.now()) && call->budget.spend());
  // One node's overload is no reason to spare a node that has no queue.
  const bool is_query = call->destination.role == cluster::pb::QUERY && call->effort.lane == net::Lane::kQuick;
  if (may_retry ? attempt(call) : is_query && attempt(call, Takers::kIdleOnly)) {
    retries_.fetch_add(1, std::memory_order_relaxed);
    return;
  }
  if (!call->awaited.empty()) return;
  if (!may_retry) return finish(*call, tl::unexpected{failure});
  if (call->is_refused_for_good()) return finish(*call, tl::unexpected{*call->failure});
  // A node refuses an urgent call only for the rest of one turn.
  start_round_later(call, refused && call->effort.is_urgent() ? 0ms : failure.retry_after);
}

void Balancer::start_round_later(const CallPtr& call, Duration at_least) {
  const Duration pause = std::max(at_least, call->pause);
  call->pause = std::min(call->pause * 3 / 2, kMaxPause);
  // The first rounds ride out a snapshot that is still being staged. Later ones are paid for.
  const bool again = call->effort.persist && scope_.now() + pause < call->effort.deadline &&
                     (call->pause < 12 * PendingCall::kFirstPause || call->budget.spend());
  scope_.cancel(call->timer);
  call->timer = scope_.after(again ? pause : 0ms, [this, call, again] {
    if (!again) {
      const Error unknown{Code::kUnavailable, "no node that could answer this call is known to be up"};
      return finish(*call, tl::unexpected{call->failure.value_or(unknown)});
    }
    call->tried.clear();
    if (!attempt(call)) return start_round_later(call, 0ms);
    retries_.fetch_add(1, std::memory_order_relaxed);
  });
}

void Balancer::finish(PendingCall& call, Result<net::Response> result) {
  scope_.cancel(call.timer);
  if (call.tag != 0) scope_.cancel(call.next_look);
  call.effort.has_caller_gone = nullptr;
  call.request = {};
  if (call.gate != nullptr) gates_.leave(call, result);
  if (!result) result = tl::unexpected{call.telling(std::move(result.error()))};
  std::exchange(call.done, nullptr)(std::move(result));
}

}  // namespace kestrel::client
