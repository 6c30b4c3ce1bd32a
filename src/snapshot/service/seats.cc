#include "snapshot/service/seats.h"

#include <algorithm>

namespace kestrel::snapshot {
namespace {

using timers::kLease;

// By then a life that has stopped reporting is gone, or has a successor that speaks for it.
constexpr Duration kReportsKeptFor = 10min;

}  // namespace

// A confirmation is held as if it were a grant, but kept for a whole seat. A sitting may become known only after the
// lives that confirmed it have ended.
void Seats::hear_reply(const pb::Note& reply, Instant request_sent, Instant now) {
  if (reply.confirms() != 0) confirmations_.add(reply, request_sent, reply.confirms(), kLease);
  if (reply.has_seats()) extend(reply.seats().sitting(), request_sent + at_least(Duration{reply.seats().last_ns()}));
  confirmations_.forget_ended_before(now - kSeat);
  std::erase_if(until_, [now](const auto& entry) { return entry.second < now; });
}

void Seats::renew(const pb::Electorate& electorate) {
  const pb::VoterGroup& ingest_nodes = current_group(electorate, false);
  const SnapshotId sitting = current_group(electorate, true).sitting();
  if (sitting == 0 || ingest_nodes.voters().empty()) return;
  extend(sitting, confirmations_.lease_until(ingest_nodes, sitting) + at_least(kSeat - kLease));
}

void Seats::write(pb::Note& reply, const pb::Electorate& electorate, Instant now) const {
  const auto known = until_.find(current_group(electorate, true).sitting());
  if (known == until_.end() || known->second <= now) return;
  reply.mutable_seats()->set_sitting(known->first);
  reply.mutable_seats()->set_last_ns((known->second - now).count());
}

Instant Seats::end_of(const pb::Electorate& electorate) const {
  const SnapshotId sitting = current_group(electorate, true).sitting();
  if (sitting == 0) return Instant::max();
  const auto known = until_.find(sitting);
  return known == until_.end() ? Instant::min() : known->second;
}

void Seats::extend(SnapshotId sitting, Instant until) {
  Instant& known = until_.try_emplace(sitting, until).first->second;
  known = std::max(known, until);
}

void Retirements::retire_before(SnapshotId sitting, Instant now) {
  heard_ = std::max(heard_, sitting);
  sitting = std::min(heard_, limit_);
  if (sitting <= sitting_) return;
  sitting_ = sitting;
  std::erase_if(of_life_,
                [now](const auto& entry) { return entry.second.of(entry.second.newest()) < now - kReportsKeptFor; });
  of_life_[life_].add(sitting, std::max(own_until_, now));
  of_life_[life_].trim(now);
}

void Retirements::set_limit(SnapshotId sitting, Instant now) {
  limit_ = sitting;
  retire_before(heard_, now);
}

void Retirements::resume(SnapshotId sitting, Instant now) {
  own_until_ = now + at_most(kSeat);
  retire_before(sitting, now);
}

void Retirements::begin_life(uint64_t life) {
  of_life_[life] = of_life_[life_];
  life_ = life;
}

void Retirements::confirm(pb::Note& reply, Instant now) {
  if (sitting_ == 0) return;
  reply.set_confirms(sitting_);
  own_until_ = now + kSeat;
}

void Retirements::set_member(bool is_member, Instant now) {
  earlier_lives_until_ = is_member ? std::min(earlier_lives_until_, now + at_most(kSeat)) : Instant::max();
}

// All of them, and not only the newest, or steady changes of voters would keep putting off an early sitting's end.
void Retirements::write(pb::Note& note, Instant now) const {
  if (sitting_ == 0) return;
  for (const auto& [sitting, by] : of_life_.at(life_).all()) write_clearance(*note.add_retired(), sitting, by, now);
  if (earlier_lives_until_ != Instant::max())
    note.set_earlier_lives_confirmed_ns((std::max(earlier_lives_until_, now) - now).count());
}

void Retirements::hear(const pb::Note& note, Instant now) {
  for (pb::Clearance retired : note.retired()) {
    retire_before(retired.snapshot(), now);
    of_life_[note.sender().life()].add(retired, now);
    if (!note.has_earlier_lives_confirmed_ns()) continue;
    retired.set_within_ns(std::max(retired.within_ns(), note.earlier_lives_confirmed_ns()));
    of_member_[note.sender().url()].add(retired, now);
  }
}

Instant Retirements::confirmed_until(const pb::Voter& voter, SnapshotId sitting) const {
  if (!voter.knows_seats()) return Instant::min();
  const SnapshotId next = sitting + 1;
  Instant by = std::min(clearance_in(of_life_, voter.life(), next), clearance_in(of_member_, voter.url(), next));
  if (voter.url() == url_) by = std::min(by, std::max(clearance_in(of_life_, life_, next), earlier_lives_until_));
  return by;
}

}  // namespace kestrel::snapshot
