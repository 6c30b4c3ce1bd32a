#pragma once

#include <deque>
#include <map>

#include "client/batch_window.h"
#include "client/pace.h"
#include "client/pending_call.h"
#include "client/shedder.h"
#include "client/throttle.h"

namespace kestrel::client {

// Where one caller's calls that yield wait for one set of replicas.
struct Gate {
  bool admit(Instant now);
  Error refusal(Instant waited_since) const;
  void note_answer(Instant now);
  void note_refusal(Instant now);

  Throttle throttle;
  // Only the gate to the ingest nodes has a window.
  std::optional<BatchWindow> window;
  Shedder shedder;
  // Oldest first. Some may have ended.
  std::deque<CallPtr> waiting;
  // Those that have not ended, whether they wait or not.
  size_t calls = 0;
  // The last run of answers with no stall in it.
  Instant first_answer = Instant::min();
  Instant last_answer = Instant::min();
  // Until this time, an overload counts as costing trips.
  Instant sheds_until = Instant::min();
};

// Whether calls like this one are being held back.
inline bool gives_way(const PendingCall& call, Instant now) {
  return call.gate != nullptr && call.gate->throttle.is_holding_back(now);
}

// Keeps the excess of an overload with the caller: calls that yield wait at a Gate, and may fail there unsent.
class Gates {
 public:
  // `start` gets each call that may go. Borrows the rest.
  Gates(const net::Scope& scope, NodeChooser& peers, const Pace& pace, Callback<void(const CallPtr&)> start)
      : scope_(scope), peers_(peers), pace_(pace), start_(std::move(start)) {}

  // Fails while an overload of these nodes costs trips.
  Result<> check_room_for_large_call(const Destination& destination, Instant now);
  // Starts the call, now or later, or ends it with a refusal.
  void enter(const CallPtr& call);
  // For each call that was started.
  void leave(const PendingCall& call, const Result<net::Response>& result);

 private:
  Gate& gate_to(const Destination& destination, size_t caller, Instant now);
  void hold_back(const CallPtr& call);
  void refuse(PendingCall& call);
  void let_waiting_through(Gate& gate);

  const net::Scope& scope_;
  NodeChooser& peers_;
  const Pace& pace_;
  Callback<void(const CallPtr&)> start_;
  // The key is the set of replicas and the caller.
  std::map<std::pair<uint64_t, size_t>, Gate> gates_;
};

}  // namespace kestrel::client
