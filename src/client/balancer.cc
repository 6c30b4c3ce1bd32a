#include "client/balancer.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace kestrel::client {
namespace {

constexpr double kBudgetPerCall = 0.1;
constexpr double kMaxBudget = 600;
// A hedge only saves time, where a retry saves a call, so hedges leave this much.
constexpr double kKeptForRetries = 100;
constexpr Duration kMinHedgeDelay = 4ms;
// A silent node is first waited for no longer than this, which leaves room for two more hedges within 300 ms.
constexpr Duration kMaxHedgeDelay = 25ms;
// By now a working node has answered or refused, so a hedge replaces a lost call and needs no budget.
constexpr Duration kLostAfter = 120ms;
constexpr Duration kShunTime = 500ms;
constexpr Duration kFirstPause = 10ms;
constexpr Duration kMaxPause = 1s;
constexpr uint32_t kMaxInFlight = 3;

Throttle::Outcome outcome_of(const Result<net::Response>& result, bool answered_late) {
  if (!result && result.error().code == Code::kResourceExhausted) return Throttle::Outcome::kRefused;
  const bool late = result ? answered_late : result.error().code == Code::kDeadlineExceeded;
  return late ? Throttle::Outcome::kLate : Throttle::Outcome::kInTime;
}

}  // namespace

struct Balancer::Call {
  Destination destination;
  net::Request request;
  Effort effort;
  Callback<void(Result<net::Response>)> done;  // Empty once called.
  Instant started;
  Duration hedge_delay;
  Duration pause = kFirstPause;
  // In this round.
  boost::container::small_vector<Peer*, 4> tried;
  uint32_t in_flight = 0;
  net::TimerId timer;
  std::optional<Error> failure;
  bool failure_from_server = false;
  bool answered_late = false;
  Throttle* throttle = nullptr;  // Its region's.
};

Balancer::Balancer(net::Loop& loop, const cluster::ViewSource& views, const Seeds& seeds)
    : peers_(views, seeds, loop.now().time_since_epoch().count()), budget_(kMaxBudget), scope_(loop) {}

void Balancer::send(const Destination& destination, net::Request request, const Effort& effort,
                    Callback<void(Result<net::Response>)> done) {
  const Instant now = scope_.now();
  const Duration hedge_delay = effort.lane == net::Lane::kQuick
                                   ? std::clamp(4 * usual_latency_, kMinHedgeDelay, kMaxHedgeDelay)
                                   : std::max((effort.deadline - now) / 8, kMaxHedgeDelay);
  const auto call =
      std::make_shared<Call>(Call{destination, std::move(request), effort, std::move(done), now, hedge_delay});
  call->throttle = &throttles_[destination.region];
  if (effort.yields && !call->throttle->admit(now)) {
    const Error refusal{Code::kResourceExhausted, "the region's nodes are overloaded; slow down or add query nodes",
                        1s};
    return scope_.post([call, refusal] { call->done(tl::unexpected{refusal}); });
  }
  budget_ = std::min(kMaxBudget, budget_ + kBudgetPerCall);
  if (!attempt(call)) start_round_later(call, 0ms);
}

bool Balancer::attempt(const CallPtr& call) {
  const Instant now = scope_.now();
  if (now >= call->effort.deadline) return false;
  Peer* peer = peers_.choose(call->destination, {call->tried.data(), call->tried.size()}, now);
  if (peer == nullptr) return false;
  call->tried.push_back(peer);
  ++call->in_flight;
  ++peer->in_flight;
  scope_.loop().send(peer->url, call->request, call->effort.deadline - now, call->effort.lane,
                     scope_.guard([this, call, peer, now](Result<net::Response> reply) {
                       on_reply(call, *peer, now, std::move(reply));
                     }));
  if (call->effort.hedge) hedge_later(call);
  return true;
}

void Balancer::hedge_later(const CallPtr& call) {
  scope_.cancel(call->timer);
  call->timer = scope_.after(call->hedge_delay, [this, call] {
    call->hedge_delay = std::min(2 * call->hedge_delay, std::max(call->hedge_delay, kLostAfter / 2));
    if (may_hedge(*call)) {
      if (attempt(call)) {
        spend_budget();
        hedges_.fetch_add(1, std::memory_order_relaxed);
        return;
      }
      // One node is silent and the others have refused. They may do better now, or the caller may have another way.
      if (call->effort.lane == net::Lane::kQuick && call->tried.size() > call->in_flight) {
        if (!call->effort.persist && call->failure_from_server) return finish(*call, tl::unexpected{*call->failure});
        call->tried.clear();
      }
    }
    hedge_later(call);
  });
}

bool Balancer::may_hedge(const Call& call) const {
  const Instant now = scope_.now();
  const bool lost = call.in_flight == 1 && now - call.started >= kLostAfter && call.effort.lane == net::Lane::kQuick;
  // In an overload every call is slow, and a hedge would only have it answered twice.
  if (call.throttle->is_holding_back(now)) return lost && !call.effort.yields;
  return lost || (call.in_flight < kMaxInFlight && budget_ > kKeptForRetries);
}

void Balancer::on_reply(const CallPtr& call, Peer& peer, Instant sent, Result<net::Response> reply) {
  --peer.in_flight;
  --call->in_flight;
  const Instant now = scope_.now();
  peer.shunned_until = reply ? Instant{} : now + kShunTime;
  if (!call->done) return;
  if (!reply) return on_failure(call, reply.error(), false);
  if (reply->status != 200) return on_failure(call, net::error_in(*reply), true);
  if (call->effort.lane == net::Lane::kQuick) usual_latency_ += (now - sent - usual_latency_) / 64;
  least_latency_ = std::min(least_latency_, now - sent);
  call->answered_late = now - sent - least_latency_ > (call->effort.deadline - call->started) / 4;
  finish(*call, std::move(reply));
}

void Balancer::on_failure(const CallPtr& call, const Error& failure, bool from_server) {
  // A node's own reason says more than a later time-out.
  if (from_server || !call->failure_from_server) call->failure = failure;
  call->failure_from_server |= from_server;
  // A limit that is exceeded comes with no time to retry, and is the same on every node.
  const bool refused = failure.code == Code::kResourceExhausted;
  if (!is_transient(failure.code) || (refused && failure.retry_after == 0ms)) {
    return finish(*call, tl::unexpected{failure});
  }
  const bool gives_way = call->effort.yields && call->throttle->is_holding_back(scope_.now());
  const bool may_retry = !refused || (!gives_way && spend_budget());
  if (may_retry && attempt(call)) {
    retries_.fetch_add(1, std::memory_order_relaxed);
    return;
  }
  if (call->in_flight > 0) return;
  may_retry ? start_round_later(call, failure.retry_after) : finish(*call, tl::unexpected{failure});
}

void Balancer::start_round_later(const CallPtr& call, Duration at_least) {
  const Duration pause = std::max(at_least, call->pause);
  call->pause = std::min(call->pause * 3 / 2, kMaxPause);
  // The first rounds ride out a snapshot that is still being staged. Later ones are paid for.
  const bool again = call->effort.persist && scope_.now() + pause < call->effort.deadline &&
                     (call->pause < 12 * kFirstPause || spend_budget());
  scope_.cancel(call->timer);
  call->timer = scope_.after(again ? pause : 0ms, [this, call, again] {
    if (!again) {
      const Error unknown{Code::kUnavailable, "no node that could answer this call is known to be up"};
      return finish(*call, tl::unexpected{call->failure.value_or(unknown)});
    }
    call->tried.clear();
    retries_.fetch_add(1, std::memory_order_relaxed);
    if (!attempt(call)) start_round_later(call, 0ms);
  });
}

void Balancer::finish(Call& call, Result<net::Response> result) {
  scope_.cancel(call.timer);
  call.request = {};
  if (call.effort.yields) call.throttle->end(outcome_of(result, call.answered_late), call.started, scope_.now());
  std::exchange(call.done, nullptr)(std::move(result));
}

bool Balancer::spend_budget() {
  if (budget_ < 1) return false;
  --budget_;
  return true;
}

}  // namespace kestrel::client
