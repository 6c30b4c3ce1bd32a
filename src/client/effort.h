#pragma once

#include <functional>

#include "base/ids.h"
#include "net/loop.h"

namespace kestrel::client {

// How hard to try with one call. Every call must be safe to carry out twice in a row.
struct Effort {
  // Short calls are hedged after a few times their usual latency; others after a share of their deadline, or
  // once their query nodes are lost.
  static Effort quick(Instant deadline) { return {deadline, net::Lane::kQuick, true}; }
  static Effort bulk(Instant deadline) { return {deadline, net::Lane::kBulk, true}; }
  // Gives the effort for a caller's large matrix or route.
  static Effort large(Instant deadline) {
    return {.deadline = deadline, .lane = net::Lane::kBulk, .persist = true, .is_shed_first = true};
  }
  // Batches wait here while the ingest nodes are behind. In a connection they would be sent even after their deadline.
  static Effort push(Instant deadline) { return {deadline, net::Lane::kBulk, true, true, true, true}; }
  // For a change, which may be large, and of which each copy is stored.
  static Effort unhedged(Instant deadline) { return {deadline, net::Lane::kBulk, true, false, false, true}; }

  // As a matching call is.
  bool is_urgent() const { return lane == net::Lane::kQuick && !yields && !is_long; }
  // Whether the time that it takes shows a queue on its node.
  bool is_brief() const { return lane == net::Lane::kQuick && !is_long; }

  Instant deadline;
  net::Lane lane;
  // Whether to go round again once every candidate has failed, and to wait if it is held back.
  bool persist;
  bool hedge = true;
  // Whether it may wait, and fail unsent, while its nodes are overloaded.
  bool yields = false;
  // Whether it stores something. It then fails with `deadline_exceeded` if any attempt may have been carried out.
  bool writes = false;
  // Whether it fails unsent while an overload costs trips to the same nodes.
  bool is_shed_first = false;
  // See client::is_long. It is hedged only if its node falls silent.
  bool is_long = false;
  // If set, tells the refusals that no wait will mend. The call does not persist if it meets only those.
  bool (*is_lasting)(const Error&) = nullptr;
  // For a small matrix or route in protobuf, which may then travel in a Batch: its work_of(), and its floor.
  uint32_t work = 0;
  SnapshotId floor = 0;
  // On a node, this is the number of the named caller. Each has gates of its own, so that one's overload holds back no
  // other.
  size_t caller = 0;
  // For a node's call on another's behalf, unless it yields. Once that caller has gone, the call is withdrawn from its
  // nodes and ends with `canceled`. This is asked now and then until the call ends, and never of a quick one.
  std::function<bool()> has_caller_gone;
};

}  // namespace kestrel::client
