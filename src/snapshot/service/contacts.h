#pragma once

#include <map>
#include <string>

#include "snapshot/service/lease_holder.h"

namespace kestrel::snapshot {

// When an ingest node last heard each other node, and when that node last heard it.
class Contacts {
 public:
  // It looks back no further.
  static constexpr Duration kRemembered = 10min;
  static constexpr Duration kSilentAfter = kLease;
  // A request shows only that its sender had heard a reply kLately before.
  static constexpr Duration kUnansweredAfter = kSilentAfter + kLately;
  // After a start, until every node that is up has sent a note.
  static constexpr Duration kListenFirst = 2 * kRenewalPeriod;

  Contacts(const pb::Voter& self, Instant now);

  // Call it whenever this node may have begun a new life.
  void set_self(const pb::Voter& self);
  void hear_request(const pb::Note& request, Instant now);
  void hear_reply(const pb::Note& reply, Instant request_sent, Instant now);
  void forget_old(Instant now);

  bool is_silent(const pb::Voter& voter, Instant now) const;
  // Whether it has been heard within kRemembered, or this node is too new to tell.
  bool is_remembered(const pb::Voter& voter, Instant now) const;
  // The last instant after which notes went both ways with the voter.
  Instant answered(const pb::Voter& voter) const;
  // The last instant by which a reply of the voter's would have told of any switch that its life had heard of.
  Instant informed(const pb::Voter& voter) const;
  // As answered(), for an ingest node, for which the member that now has its URL may answer too.
  Instant answered_for(const pb::Voter& voter) const;
  // The life that last replied at the URL. Null if none has.
  const pb::Voter* voter_at(const std::string& url) const;

 private:
  struct Life {
    Instant heard = Instant::min();
    Instant answered = Instant::min();
    Instant informed = Instant::min();
  };
  struct Place {
    pb::Voter voter;
    bool is_member = false;
    Instant answered = Instant::min();
  };

  const Instant started_;
  std::map<uint64_t, Life> lives_;
  std::map<std::string, Place> places_;
};

}  // namespace kestrel::snapshot
