#pragma once

#include <optional>

#include "base/callback.h"
#include "net/http.h"

namespace kestrel::net {

class Caller;

// This says for which kinds of query a loop has all the plain HTTP/1.1 callers that it can use. New ones wait in the
// Lobby.
enum class Crowding : uint8_t { kNone, kOfTrips, kOfAllQueries };

// How one connection is held back. The classes in this folder decide, with no I/O, and the connection obeys.
struct Restraints {
  using Reopen = Callback<void()>;

  // After a read: nothing if the connection may read on, and else when it joins those that are read in turn.
  std::optional<Instant> end_of_pause(Instant now, bool is_round_long, bool may_have_more) const {
    if (rests_until > now) return may_have_more ? now : rests_until;
    return yields && is_round_long ? std::optional{now} : std::nullopt;
  }

  // It is not read until then, so that its calls gather.
  Instant rests_until;
  // While reading takes all of the loop's time, it is read after those that do not yield.
  bool yields = false;
  // The connection passes this on to its loop's Door.
  Crowding crowding = Crowding::kNone;
  // Set by the connection if the read that brought its last call has left bytes in the socket.
  bool has_more_to_read = false;
  // In an overload, its plain calls are answered only when no others wait.
  bool is_benched = false;

  // Whose call it brought last. For a while after that has changed, as on a balancer's connection, it is not held back,
  // since that would make one caller pay for another's excess.
  const Caller* last_caller = nullptr;
  Instant has_several_callers_until;

  // The rest is for HTTP/2.
  // If set, it is asked before a query is decoded, and gives its refusal or null.
  Callback<const Response*(const Request&, Caller&)> turn_away;
  bool has_brought_trips = false;
  bool has_brought_matching = false;
  // About how many trips it brings in Channels::kReactionTime, as of the last one.
  double usual_trips = 0;
  Instant last_trip;
  bool was_shut = false;
  // Until then it brings what has gathered while it was shut.
  Instant catches_up_until;
  // Set by the connection. Allows its caller no new stream until the result is called, which is safe once the
  // connection has ended too. Gives nothing if it is shut already.
  Callback<Reopen()> shut;
};

}  // namespace kestrel::net
