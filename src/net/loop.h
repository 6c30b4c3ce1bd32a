// All that protocol code needs from the world: time, timers and calls. Most code uses it through a Scope.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/callback.h"
#include "base/clock.h"
#include "net/http.h"

namespace kestrel::net {

// Calls to one peer share connections and are answered in any order, so a call that waits holds up no other. Bytes
// do queue, so calls that may return much take connections of their own. A large request always does.
// kAlone is for foreign servers that cannot take a second call on a connection before they have answered the first.
enum class Lane { kQuick, kBulk, kAlone };

struct TimerId {
  auto operator<=>(const TimerId&) const = default;

  Instant due;
  uint64_t number = 0;
};

// Runs callbacks one at a time, and never from within the call that handed them over. LoopThread makes a real one; a
// simulation makes its own. Only the clocks and post() may be called from other threads.
class Loop {
 public:
  virtual ~Loop() = default;

  virtual Instant now() const = 0;
  // The calendar, which may step either way.
  virtual int64_t unix_ms() const { return unix_now_ms(); }
  virtual void post(Callback<void()> work) = 0;

  virtual TimerId at(Instant due, Callback<void()> work) = 0;
  // Harmless if the timer has fired, or is default-made.
  virtual void cancel(TimerId timer) = 0;

  // Sends a request to the server at `url`, once. `done` gets its response of any status, or else `unavailable`
  // (no connection, or too much is already waiting for that peer) or `deadline_exceeded`. After either error the
  // request may or may not have been carried out.
  virtual void send(std::string_view url, Request request, Duration timeout, Lane lane,
                    Callback<void(Result<Response>)> done) = 0;

  // Sends now the requests and responses that would leave at the end of this turn. Only from a posted callback.
  virtual void flush() {}
  // While they are held, only flush() sends them. Call it once more after the hold has ended.
  virtual void hold_writes(bool /*is_held*/) {}
  // A turn reads only so many connections, so it may take several to read each that has something. That is a round.
  // If this turn has ended one, returns its number of reads. Ask once in each turn.
  virtual std::optional<size_t> end_round() { return 0; }

  TimerId after(Duration delay, Callback<void()> work) { return at(now() + delay, std::move(work)); }
};

}  // namespace kestrel::net
