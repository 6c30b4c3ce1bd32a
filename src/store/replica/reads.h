#pragma once

#include <deque>

#include "store/replica/member_links.h"

namespace kestrel::store {

// Serves readers from this node's copies alone. Heartbeats tell it which entries are settled, and so may be read,
// and as of when those include everything that was acknowledged anywhere.
class Reads {
 public:
  Reads(net::Scope& scope, const Roster& roster, const MemberLinks& peers, Logs& logs)
      : scope_(scope), roster_(roster), peers_(peers), logs_(logs) {}

  void tick();
  // How far each log may be read.
  const Coverage& settled() const { return settled_; }
  net::Task<Result<pb::ReadReply>> on_read(pb::ReadRequest& request);

 private:
  // Every batch acknowledged before `time` lies within `ends`, because one member of any quorum had it by then.
  struct Bound {
    Instant time;
    Coverage ends;
  };

  void note_bound();
  void advance();
  Position settle(const Receipt& end);
  bool has_reached(const Bound& bound) const;
  net::Task<> read_log(Receipt limit, const pb::ReadRequest& request, std::vector<Coverage>& cursors,
                       pb::ReadReply& reply);

  net::Scope& scope_;
  const Roster& roster_;
  const MemberLinks& peers_;
  Logs& logs_;
  Coverage settled_;
  std::optional<Instant> complete_as_of_;
  // The bounds that `settled_` has not reached yet, oldest first. One may never be reached, if the only node with those
  // entries has died.
  std::deque<Bound> bounds_;
};

}  // namespace kestrel::store
