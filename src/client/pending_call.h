#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list.hpp>

#include "client/budget.h"
#include "client/effort.h"
#include "client/watcher.h"

namespace kestrel::client {

struct Gate;

// A call that a Balancer is seeing to.
struct PendingCall : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  static constexpr Duration kFirstPause = 10ms;

  Destination destination;
  net::Request request;
  Effort effort;
  Callback<void(Result<net::Response>)> done;  // This is empty once it has been called.
  Budget& budget;
  Instant made;
  Instant started;  // Later, if it was held back.
  Duration hedge_delay{};
  Duration pause = kFirstPause;  // The call waits this long before its next round.
  // For a large query: how often it looks whether its nodes are lost.
  Duration look_period = Watcher::kPeriod;
  // These nodes have been tried in the present round.
  boost::container::small_vector<Peer*, 4> tried;
  // Those that have yet to reply, of any round.
  boost::container::small_vector<Peer*, 4> awaited;
  bool was_sent = false;
  bool names_cluster = false;
  net::TimerId timer;
  // These two are for a call that may be withdrawn.
  uint64_t tag = 0;
  net::TimerId next_look;
  std::optional<Error> failure;
  bool failure_from_server = false;
  bool met_passing_refusal = false;
  // For a call that writes: the first failure after which it may have been carried out.
  std::optional<std::string> doubt;
  Duration answer_delay{};
  // This is null unless the call yields.
  Gate* gate = nullptr;

  Duration time_allowed() const { return effort.deadline - made; }
  // A node that has been silent since the call was sent is mute by the time of the hedge.
  Duration patience() const { return hedge_delay * 3 / 4; }
  bool is_trip() const { return effort.yields && effort.lane == net::Lane::kQuick; }
  bool is_large_query() const { return effort.lane == net::Lane::kBulk && destination.role == cluster::pb::QUERY; }
  bool is_stranded() const {
    return std::ranges::all_of(awaited, [](const Peer* peer) { return peer->health.is_lost(); });
  }
  bool is_refused_for_good() const { return failure_from_server && !met_passing_refusal; }
  // Its snapshot is gone, and only mute nodes have yet to say so.
  bool must_start_again(Instant now) const {
    const auto is_mute = [&](const Peer* peer) { return peer->health.is_mute(now, patience()); };
    return !effort.persist && failure && failure->code == Code::kAborted && !awaited.empty() &&
           std::ranges::all_of(awaited, is_mute);
  }
  // A refusal says nothing of the other attempts, unless every node would make it.
  Error telling(Error last) const {
    if (!effort.writes || last.code == Code::kInvalidArgument || (!doubt && awaited.empty())) return last;
    std::string reason = doubt ? *doubt : fmt::format("{} has not answered", awaited.front()->url);
    if (reason != last.message) reason += fmt::format("; and then: {}", last.message);
    if (reason.find("may or may not") == std::string::npos) reason += "; the call may or may not have been carried out";
    return {Code::kDeadlineExceeded, std::move(reason)};
  }
};

using CallPtr = std::shared_ptr<PendingCall>;

}  // namespace kestrel::client
