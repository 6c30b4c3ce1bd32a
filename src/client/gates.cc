#include "client/gates.h"

namespace kestrel::client {
namespace {

// Trips are refused in spells, between which a large call must not slip through.
constexpr Duration kSheddingLasts = 1s;
constexpr size_t kMostIdleGates = 256;
constexpr uint64_t kIngestGate = UINT64_MAX;

// For an answer that took `delay` longer than the quickest, to a caller who would wait for `patience`.
// At the usual patience an answer is late before its node would refuse calls, so the queue moves here instead.
Throttle::Outcome outcome_of(Duration delay, Duration patience) {
  if (delay > patience / 8) return Throttle::Outcome::kLate;
  return delay > patience / 15 ? Throttle::Outcome::kInTime : Throttle::Outcome::kPrompt;
}

Throttle::Outcome outcome_of(const Error& failure) {
  if (failure.code == Code::kResourceExhausted) return Throttle::Outcome::kRefused;
  return failure.code == Code::kDeadlineExceeded ? Throttle::Outcome::kLate : Throttle::Outcome::kInTime;
}

Error overloaded() {
  return {Code::kResourceExhausted, "the query nodes are overloaded; slow down or add query nodes", 1s};
}

}  // namespace

Result<> Gates::check_room_for_large_call(const Destination& destination, Instant now) {
  return gate_to(destination, 0, now).sheds_until > now ? tl::unexpected{overloaded()} : Result<>{};
}

void Gates::enter(const CallPtr& call) {
  Gate& gate = *(call->gate = &gate_to(call->destination, call->effort.caller, call->made));
  ++gate.calls;
  let_waiting_through(gate);
  gate.waiting.empty() && gate.admit(call->made) ? start_(call) : hold_back(call);
}

// A new set of replicas is the time to forget the sets that have gone.
Gate& Gates::gate_to(const Destination& destination, size_t caller, Instant now) {
  const uint64_t set = destination.role == cluster::pb::INGEST ? kIngestGate : peers_.replica_set(destination, now);
  if (const auto found = gates_.find({set, caller}); found != gates_.end()) return found->second;
  if (gates_.size() >= kMostIdleGates) std::erase_if(gates_, [](const auto& entry) { return entry.second.calls == 0; });
  Gate& gate = gates_[{set, caller}];
  if (destination.role == cluster::pb::INGEST) gate.window.emplace();
  return gate;
}

// Batches that have had to wait go out only as fast as they are taken.
bool Gate::admit(Instant now) {
  if (window && (!waiting.empty() || window->has_overdue(now)) && window->is_full(now)) return false;
  return throttle.admit(now);
}

Error Gate::refusal(Instant waited_since) const {
  if (!window) return overloaded();
  // This sender may be cut off, and another may do better.
  if (!window->has_moved_since(waited_since)) {
    return {Code::kUnavailable, "the ingest nodes have not confirmed earlier batches, so this one was not sent", 1s};
  }
  return {Code::kResourceExhausted, "probes are being sent faster than the ingest nodes take them", 1s};
}

void Gate::note_answer(Instant now) {
  if (std::exchange(last_answer, now) < now - Pace::kStalledAfter) first_answer = now;
}

// A stall and its backlog cost trips too, but large calls can wait those out.
void Gate::note_refusal(Instant now) {
  const bool has_no_stall = last_answer >= now - Pace::kStalledAfter && first_answer < now - Shedder::kOverloadAfter;
  if (has_no_stall && shedder.is_overloaded()) sheds_until = now + kSheddingLasts;
}

// Waiting rides out a burst, or a limit that a stall has caused. A call waits while an answer could still come in time.
void Gates::hold_back(const CallPtr& call) {
  Gate& gate = *call->gate;
  if (!gate.window) peers_.note_overload(scope_.now());
  gate.shedder.set_long_wait(call->time_allowed() / 3);
  const bool has_room = call->effort.persist && gate.shedder.has_room_behind(gate.waiting.size());
  if (has_room) gate.waiting.push_back(call);
  call->timer = scope_.after(has_room ? call->time_allowed() * 5 / 6 : 0ms, [this, call, has_room] {
    const bool met_stall = pace_.stall_end > call->made || pace_.last_reply < scope_.now() - Pace::kStalledAfter;
    if (!has_room || !call->is_trip() || !met_stall) return refuse(*call);
    // In an overload, trips that were sent so late would only time out.
    call->timer = scope_.after(call->time_allowed() * 7 / 60, [this, call] { refuse(*call); });
  });
}

void Gates::refuse(PendingCall& call) {
  --call.gate->calls;
  call.gate->note_refusal(scope_.now());
  const Error refusal = call.gate->refusal(call.made - BatchWindow::kOverdue);
  std::exchange(call.done, nullptr)(tl::unexpected{refusal});
}

void Gates::let_waiting_through(Gate& gate) {
  if (gate.waiting.empty()) return;
  const Instant now = scope_.now();
  while (!gate.waiting.empty() && (!gate.waiting.front()->done || gate.admit(now))) {
    const CallPtr call = std::move(gate.waiting.front());
    gate.waiting.pop_front();
    if (!call->done) continue;
    gate.shedder.note_served(now);
    start_(call);
  }
  // An outage is no overload: batches wait it out for as long as they may.
  const bool is_outage = gate.window && gate.window->is_stalled(now) && !gate.throttle.is_holding_back(now);
  gate.shedder.note_wait(gate.waiting.empty() || is_outage ? 0s : now - gate.waiting.front()->made, now);
}

// A call that was held back times out early, while it still waits at its node. It keeps its place for the usual time.
void Gates::leave(const PendingCall& call, const Result<net::Response>& result) {
  std::optional<BatchWindow>& window = call.gate->window;
  const Duration at_disks = window && result ? net::time_at_disks(*result) : 0s;
  const auto outcome =
      result ? outcome_of(call.answer_delay - at_disks, call.time_allowed()) : outcome_of(result.error());
  if (result) call.gate->note_answer(scope_.now());
  if (window) {
    window->end(call.started);
    if (result) window->note_acknowledged(scope_.now());
    if (result) window->note_time_at_disks(at_disks);
    if (result) window->note_latency(call.answer_delay + pace_.least_latency);
    if (outcome == Throttle::Outcome::kRefused) window->note_refused(scope_.now());
  }
  const auto free_place = [this, &gate = *call.gate, outcome, started = call.started] {
    gate.throttle.end(outcome, started, scope_.now());
    --gate.calls;
    let_waiting_through(gate);
  };
  if (result || outcome != Throttle::Outcome::kLate) return free_place();
  scope_.after(call.started + call.time_allowed() - scope_.now(), free_place);
  if (call.gate->window) let_waiting_through(*call.gate);
}

}  // namespace kestrel::client
