#pragma once

#include <optional>

#include "cluster/control/controller.h"
#include "net/scope.h"

namespace kestrel::cluster {

// When a node last heard from a controller, and which that was.
struct Allegiance {
  static constexpr Duration kOrphanedAfter = 1s;

  bool is_orphaned(Instant now) const { return term == 0 || now - heard > kOrphanedAfter; }

  uint64_t term = 0;
  std::string controller;
  Instant heard;
};

// An ingest node's standing for controller. When the controller falls silent, the ingest nodes take over in turn.
// Two controllers at once do no harm, and the
// one with the lower term gives way when it hears of the other.
class Candidate {
 public:
  // Borrows all that it is given.
  Candidate(net::Loop& loop, const DirectoryOptions& options, const Allegiance& allegiance, const ViewSource& views);

  // Null unless this node is the controller.
  Controller* controller() { return controller_ ? &*controller_ : nullptr; }

  // Notes any node's heartbeat. The controller also has an answer to it.
  std::optional<Result<pb::HeartbeatResponse>> hear(const pb::HeartbeatRequest& heartbeat);

 private:
  void tick();
  bool is_wanted() const;
  Duration patience() const;
  void take_over();
  uint64_t next_term() const;

  const DirectoryOptions& options_;
  const Allegiance& allegiance_;
  const ViewSource& views_;
  size_t rank_;
  KnownNodes roster_;
  std::optional<Controller> controller_;
  uint64_t term_ = 0;
  uint64_t highest_term_ = 0;
  Instant wanted_since_;

  net::Scope scope_;
};

}  // namespace kestrel::cluster
