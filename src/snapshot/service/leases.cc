#include "snapshot/service/leases.h"

#include <algorithm>
#include <ranges>

namespace kestrel::snapshot {
namespace {

// A node that restarts at once waits so long before it helps to begin a switch. By then the holders have missed its
// last life and turned to the query voters, whose grants carry them to the end of that switch.
constexpr Duration kMemberAfter = 500ms;

pb::Voter as_others_know(pb::Voter self) {
  if (self.has_process()) self.mutable_process()->clear_ended_runs();
  return self;
}

}  // namespace

// The node's last process may have given a grant just before it ended.
Leases::Leases(pb::Voter self, bool is_query_node, Instant now)
    : self_(as_others_know(self)),
      is_query_node_(is_query_node),
      gone_voters_(std::move(self)),
      retirements_(self_),
      older_until_(now + at_most(kLease)) {}

void Leases::resume(const Vote& vote, Instant now) {
  may_keep_vote_ = has_resumed_ = is_resuming_ = true;
  granting_ = least_granted_ = vote.snapshot;
  if (!is_query_node_) retirements_.resume(vote.sitting, now);
  promise_up_to(vote, now);
}

void Leases::begin_life(uint64_t life, Instant now) {
  gone_voters_.begin_life(life, now);
  retirements_.begin_life(life);
  self_.set_life(life);
  has_resumed_ = is_resuming_ = false;
}

Vote Leases::vote() const {
  return is_query_node_ ? Vote{} : Vote{.snapshot = granting_, .sitting = retirements_.heard()};
}

void Leases::promise_up_to(const Vote& saved, Instant now) {
  most_promised_ = saved.snapshot;
  retirements_.set_limit(saved.sitting, now);
  settle(now);
}

pb::Note Leases::request(Instant now) const {
  pb::Note note;
  *note.mutable_sender() = self_;
  if (!switches_.empty()) {
    note.mutable_newest()->set_snapshot(newest());
    *note.mutable_newest()->mutable_electorate() = switches_.rbegin()->second;
    if (newest_era_.cluster() != 0) *note.mutable_newest()->mutable_era() = newest_era_;
  }
  if (has_promised()) write_clearance(*note.mutable_own(), granting_, older_until_, now);
  of_ingest_nodes_.write_newest(*note.mutable_ingest(), now);
  of_all_.write_newest(*note.mutable_all(), now);
  note.set_target(target_);
  if (target_era_.cluster() != 0) *note.mutable_target_era() = target_era_;
  note.set_least_target(least_target_);
  note.set_wants_grant(is_query_node_);
  note.set_is_member(is_member_);
  note.set_may_have_forgotten(may_have_forgotten());
  if (stands_in_from_ > now) note.set_stands_in_after_ns((stands_in_from_ - now).count());
  gone_voters_.write(note, now);
  retirements_.write(note, now);
  return note;
}

pb::Note Leases::reply_to(const pb::Note& request, Instant now) {
  hear(request, now);
  pb::Note reply = this->request(now);
  if (!request.wants_grant()) return reply;
  reply.clear_retired();
  if (!is_gone(self_) && !is_resuming_ && has_promised() && may_grant(granting_, now)) grant(reply, now);
  return reply;
}

bool Leases::may_grant(SnapshotId id, Instant now) const {
  return id >= least_granted_ && !(has_resumed_ && id < missing_) && has_seat_on(id, now);
}

// For as long as a grant would last.
bool Leases::has_seat_on(SnapshotId id, Instant now) const {
  if (!is_query_node_) return true;
  const auto known = switches_.find(id);
  return known != switches_.end() && now + kLease <= seats_.end_of(known->second);
}

void Leases::grant(pb::Note& reply, Instant now) {
  granted_until_ = now + kLease;
  reply.set_grants(true);
  reply.set_previous(may_grant(previous_, now) ? previous_ : granting_);
  reply.set_epoch(epoch_);
  reply.mutable_others_epochs()->insert(others_epochs_.begin(), others_epochs_.end());
  is_query_node_ ? seats_.write(reply, switches_.at(granting_), now) : retirements_.confirm(reply, now);
}

void Leases::hear_reply(const pb::Note& reply, Instant request_sent, Instant now) {
  if (reply.grants()) {
    hold_grant(reply, request_sent);
    // One that has only just ended still tells for how long calls should wait.
    grants_.forget_ended_before(now - kLongestDoubt);
    seats_.hear_reply(reply, request_sent, now);
  }
  hear(reply, now);
  if (is_query_node_ && is_resuming_) recall_promise(reply, request_sent, now);
}

// This life promised to stop before a snapshot only once most ingest voters of every earlier one had. So if most of a
// snapshot's still grant it, no promise went beyond it. Those would also know if the life had been recorded as gone.
void Leases::recall_promise(const pb::Note& reply, Instant request_sent, Instant now) {
  if (reply.grants() && reply.counts_on_you()) since_start_.add(reply, request_sent, reply.own().snapshot(), kLease);
  since_start_.forget_ended_before(now);
  for (const auto& [id, electorate] : switches_) {
    const pb::VoterGroup& ingest_nodes = current_group(electorate, false);
    if (ingest_nodes.voters().empty() || since_start_.lease_until(ingest_nodes, id) <= now) continue;
    least_granted_ = id;
    return end_resuming();
  }
}

void Leases::hold_grant(const pb::Note& reply, Instant request_sent) {
  const Duration on_previous{reply.own().within_ns()};
  if (on_previous > 0s) grants_.add(reply, request_sent, reply.previous(), on_previous);
  grants_.add(reply, request_sent, reply.own().snapshot(), kLease);
}

void Leases::set_store_stopped(SnapshotId missing, Instant now) {
  // A target that is still being staged has been in no answer.
  missing_ = missing == 0 || missing > target_ ? missing : std::max({newest(), witnessed_, SnapshotId{1}});
  const bool is_stopped = missing != 0;
  stopped_since_ = is_stopped ? std::min(stopped_since_, now) : Instant::max();
  if (!is_stopped) targets_in_stop_.clear();
}

void Leases::note_witnessed(const std::string& url, SnapshotId id) {
  const auto heard = targets_in_stop_.find(url);
  if (heard == targets_in_stop_.end() || heard->second < id) witnessed_ = std::max(witnessed_, id);
}

void Leases::hear(const pb::Note& note, Instant now) {
  if (is_member_ && stopped_since_ <= now - kNewsSpreadIn && !note.has_witnessed())
    targets_in_stop_[note.sender().url()] = note.target();
  of_life_[note.sender().life()].add(note.own(), now);
  if (note.is_member()) {
    pb::Clearance for_earlier_lives = note.own();
    for_earlier_lives.set_within_ns(std::max(note.own().within_ns(), static_cast<int64_t>(note.stands_in_after_ns())));
    of_member_[note.sender().url()].add(for_earlier_lives, now);
  }
  gone_voters_.hear(note, now);
  if (!is_query_node_) retirements_.hear(note, now);
  of_ingest_nodes_.add(note.ingest(), now);
  of_all_.add(note.all(), now);
  raise_target(note.target(), note.target_era());
  begin(note.newest(), now);
}

void Leases::raise_target(SnapshotId id, const store::pb::Era& era) {
  if (id <= target_) return;
  target_ = id;
  target_era_ = era;
}

void Leases::begin(const pb::Switch& to, Instant now) {
  if (to.snapshot() > newest()) {
    switches_.emplace(to.snapshot(), to.electorate());
    newest_era_ = to.era();
  }
  raise_target(to.snapshot(), to.era());
  note_committed(to.electorate(), now);
}

void Leases::note_committed(const pb::Electorate& electorate, Instant now) {
  may_keep_vote_ = may_keep_vote_ || electorate.keeps_votes();
  if (!is_query_node_) retirements_.retire_before(electorate.sitting(), now);
  for (const uint64_t life : electorate.gone()) gone_voters_.add(life, now);
  for (const uint64_t life : electorate.left()) gone_voters_.add_left(life, now);
  settle(now);
}

void Leases::add_left(uint64_t life, Instant now) {
  gone_voters_.add_left(life, now);
  settle(now);
}

void Leases::add_gone(uint64_t life, Instant now) {
  gone_voters_.add(life, now);
  settle(now);
}

void Leases::miss(std::span<const pb::Voter> voters, Instant now) {
  gone_voters_.miss(voters, now);
  settle(now);
}

// The nodes that it caught up from may just have given grants that do not name its epoch.
void Leases::set_member(bool is_member, Epochs epochs, Instant now) {
  counts_since_ = is_member ? std::min(counts_since_, now) : Instant::max();
  const bool was_member = std::exchange(is_member_, counts_since_ <= now - kMemberAfter);
  if (is_member_ && !was_member) stands_in_from_ = now + at_most(kLease);
  retirements_.set_member(is_member_, now);
  if (epochs.empty()) return;
  const auto own = epochs.extract(self_.url());
  if (is_member && own) epoch_ = own.mapped();
  others_epochs_ = std::move(epochs);
}

// Query nodes stop only after the ingest nodes have, so that they can go on alone whenever those fail.
void Leases::settle(Instant now) {
  if (!is_query_node_) stop_granting_before(newest(), now);
  clear(of_ingest_nodes_, false);
  if (is_query_node_) {
    stop_granting_before(of_ingest_nodes_.newest(), now);
    for (const pb::Electorate& electorate : switches_ | std::views::values) seats_.renew(electorate);
  }
  clear(of_all_, true);
  of_all_.trim(now);
  const SnapshotId in_service = std::min(timetable(now).current.snapshot, newest());
  if (switches_.lower_bound(in_service) == switches_.begin()) return;
  switches_.erase(switches_.begin(), switches_.lower_bound(in_service));
  std::erase_if(of_life_, [&](const auto& entry) { return entry.second.newest() < in_service; });
}

bool Leases::have_other_ingest_voters(SnapshotId one, SnapshotId other) const {
  return switches_.contains(one) && switches_.contains(other) &&
         !has_same_voters(current_group(switches_.at(one), false), current_group(switches_.at(other), false));
}

// Grants on the snapshot before go on up to one instant, so that all nodes' leases on it end together. If its ingest
// voters have just restarted, holders may have yet to turn to the query voters.
void Leases::stop_granting_before(SnapshotId id, Instant now) {
  if (id > granting_) {
    previous_ = std::exchange(granting_, id);
    if (granted_until_ > now || (is_query_node_ && have_other_ingest_voters(previous_, id)))
      older_until_ = now + kLease;
  }
  if (!has_promised()) return;
  of_life_[self_.life()].add(granting_, std::max(older_until_, now));
  of_life_[self_.life()].trim(now);
}

Instant Leases::stopped(const pb::Voter& voter, bool is_query_node, SnapshotId id) const {
  if (voter.life() == 0) return Instant::min();
  Instant by = clearance_in(of_life_, voter.life(), id);
  if (!is_query_node) {
    const bool is_here = is_member_ && voter.url() == self_.url();
    by = std::min(by, is_here ? std::max(clearance_in(of_life_, self_.life(), id), stands_in_from_)
                              : clearance_in(of_member_, voter.url(), id));
  }
  return std::min(by, after_it_is_gone(voter, kLease));
}

Instant Leases::after_it_is_gone(const pb::Voter& voter, Duration on_its_clock) const {
  const std::optional<Instant> gone = gone_voters_.known_since(voter.life());
  return gone ? *gone + at_most(on_its_clock) : Instant::max();
}

void Leases::clear(Clearances& clearances, bool by_query_nodes) {
  for (const auto& [id, electorate] : switches_) {
    const InstantOf stop = [&, id = id](const pb::Voter& voter) { return stopped(voter, by_query_nodes, id); };
    Instant by = by_query_nodes ? of_ingest_nodes_.of(id) : Instant::min();
    for (const pb::VoterGroup* group : groups_of(electorate)) {
      if (group->of_query_nodes() == by_query_nodes) by = std::max(by, deciding_instant(*group, stop));
    }
    clearances.add(id, by);
  }
}

// A group of ingest nodes stays for as long as a seat that it has confirmed may last, or that would be overlooked.
bool Leases::is_spent(const pb::VoterGroup& group, const pb::Electorate& electorate, Instant now) const {
  const Duration last_word = group.of_query_nodes() ? kLease : kSeat;
  const InstantOf spent = [&](const pb::Voter& voter) { return after_it_is_gone(voter, last_word); };
  if (deciding_instant(group, spent) <= now) return true;

  const InstantOf confirmed = [&](const pb::Voter& voter) {
    return std::min(retirements_.confirmed_until(voter, group.sitting()), after_it_is_gone(voter, kSeat));
  };
  return group.sitting() != 0 && std::ranges::all_of(groups_of(electorate), [&](const pb::VoterGroup* other) {
           return other->of_query_nodes() || deciding_instant(*other, confirmed) <= now;
         });
}

bool Leases::awaits_query_nodes() const { return of_ingest_nodes_.newest() >= newest() && of_all_.newest() < newest(); }

bool Leases::needs_query_nodes(Instant now) const {
  const Timetable table = timetable(now);
  const Instant soon = now + kLease / 2;
  return lease_until(newest(), false) < soon ||
         lease_until(table.current.snapshot, false) < std::min(soon, table.next.from - kLongestDoubt / 2);
}

Instant Leases::lease_until(SnapshotId id, bool from_query_nodes_too) const {
  Instant until = Instant::min();
  const auto known = switches_.find(id);
  if (known == switches_.end()) return until;
  for (const pb::VoterGroup& group : known->second.current()) {
    if (!group.of_query_nodes() || from_query_nodes_too) until = std::max(until, grants_.lease_until(group, id));
  }
  return until;
}

Timetable Leases::timetable(Instant now) const {
  Timetable table{.switching_to = newest(), .target = target_};
  for (const auto& [id, from] : of_all_.all()) {
    Timetable::Slot& slot = from <= now ? table.current : table.next;
    slot = {id, from, lease_until(id, true)};
    if (from > now) break;
  }
  return table;
}

}  // namespace kestrel::snapshot
