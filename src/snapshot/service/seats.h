// The rules by which query voters' seats expire, so that snapshots move on when all of them are lost. They do no I/O.
//
// A *sitting* is the time for which manifests name the same voters, and bears the id of the first of those manifests.
// An ingest node *confirms* with each grant the newest sitting that it knows of, and any later one. The earlier ones
// are *retired*, and that life never confirms them again. A query voter's grants on a snapshot end within kSeat of the
// sending of a request for which most of that snapshot's ingest voters confirmed its sitting.
//
// Each ingest node reports when its confirmations of retired sittings run out. Once that has passed for a majority,
// every majority that ever confirmed the sitting has one of those, so its seats have *expired*. The next manifest then
// forgets the group, and a switch to that no longer asks its voters. journal/expiring-seats.md has the whole argument.
#pragma once

#include "base/timers.h"
#include "snapshot/service/clearances.h"
#include "snapshot/service/held_grants.h"

namespace kestrel::snapshot {

constexpr Duration kSeat = 60s;

// What a query node knows of how long the seats of each sitting last.
class Seats {
 public:
  void hear_reply(const pb::Note& reply, Instant request_sent, Instant now);
  // Extends the electorate's seats as far as the confirmations at hand allow.
  void renew(const pb::Electorate& electorate);
  // Passes on what it knows, so that a voter which is cut only from the ingest nodes keeps its seat.
  void write(pb::Note& reply, const pb::Electorate& electorate, Instant now) const;
  Instant end_of(const pb::Electorate& electorate) const;

 private:
  void extend(SnapshotId sitting, Instant until);

  HeldGrants confirmations_;
  std::map<SnapshotId, Instant> until_;
};

// What an ingest node knows of the retired sittings, and of when the confirmations of those run out.
class Retirements {
 public:
  explicit Retirements(const pb::Voter& self) : life_(self.life()), url_(self.url()) {}

  // All before it are retired. 0 until it has heard of one.
  SnapshotId sitting() const { return sitting_; }
  // The newest that it has heard of, which is ahead of that one until the node's disk has it.
  SnapshotId heard() const { return heard_; }
  // A committed manifest must name the sitting.
  void retire_before(SnapshotId sitting, Instant now);
  // It goes on confirming this sitting, whatever it hears.
  void set_limit(SnapshotId sitting, Instant now);
  // For a life whose earlier process had retired no sitting from this one on, and may just have confirmed one.
  void resume(SnapshotId sitting, Instant now);
  void begin_life(uint64_t life);
  void confirm(pb::Note& reply, Instant now);
  // Whether it speaks for earlier lives at its URL. It takes those to have confirmed until it began to.
  void set_member(bool is_member, Instant now);

  void write(pb::Note& note, Instant now) const;
  void hear(const pb::Note& note, Instant now);

  // By when all seats in that sitting and earlier ones have ended that rest on the voter. Instant::max() if unknown.
  Instant confirmed_until(const pb::Voter& voter, SnapshotId sitting) const;

 private:
  uint64_t life_;
  const std::string url_;
  SnapshotId sitting_ = 0;
  SnapshotId heard_ = 0;
  SnapshotId limit_ = UINT64_MAX;
  Instant own_until_ = Instant::min();
  // Instant::max() while it is no member.
  Instant earlier_lives_until_ = Instant::max();
  std::map<uint64_t, Clearances> of_life_;
  // The key is the member's URL.
  std::map<std::string, Clearances> of_member_;
};

}  // namespace kestrel::snapshot
