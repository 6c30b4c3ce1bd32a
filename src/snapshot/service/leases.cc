#include "snapshot/service/leases.h"

#include <algorithm>
#include <ranges>

namespace kestrel::snapshot {
namespace {

// Two machines' clocks may differ in rate by one part in so many, which is twice what ntpd allows.
constexpr int kDriftParts = 500;

// A node that restarts at once waits so long before it helps to begin a switch. By then the holders have missed its
// last life and turned to the query voters, whose grants carry them to the end of that switch.
constexpr Duration kMemberAfter = 500ms;

// Bounds on what a duration on another node's clock is on this one's.
Duration at_least(Duration theirs) { return theirs - theirs / kDriftParts; }
Duration at_most(Duration theirs) { return theirs + theirs / kDriftParts; }

bool is_later_in(const Epochs& named, const std::string& url, uint64_t epoch) {
  const auto found = named.find(url);
  return found != named.end() && found->second > epoch;
}

pb::Voter as_others_know(pb::Voter self) {
  if (self.has_process()) self.mutable_process()->clear_ended_runs();
  return self;
}

void write(pb::Clearance& into, SnapshotId id, Instant by, Instant now) {
  into.set_snapshot(id);
  into.set_within_ns((std::max(by, now) - now).count());
}

}  // namespace

void Leases::Clearances::add(SnapshotId id, Instant by) {
  if (id == 0 || of(id) <= by) return;
  std::erase_if(by_, [&](const auto& entry) { return entry.first <= id && entry.second >= by; });
  by_[id] = by;
}

void Leases::Clearances::add(const pb::Clearance& heard, Instant now) {
  add(heard.snapshot(), now + at_most(Duration{heard.within_ns()}));
  trim(now);
}

void Leases::Clearances::write_newest(pb::Clearance& into, Instant now) const {
  if (!by_.empty()) write(into, newest(), by_.rbegin()->second, now);
}

void Leases::Clearances::trim(Instant now) {
  while (by_.size() > 1 && std::next(by_.begin())->second <= now) by_.erase(by_.begin());
}

Instant Leases::Clearances::of(SnapshotId id) const {
  const auto found = by_.lower_bound(id);
  return found == by_.end() ? Instant::max() : found->second;
}

// The node's last life may have given a grant just before it ended.
Leases::Leases(pb::Voter self, bool is_query_node, Instant now)
    : self_(as_others_know(self)),
      is_query_node_(is_query_node),
      departures_(std::move(self)),
      older_until_(now + at_most(kLease)) {}

pb::Note Leases::request(Instant now) const {
  pb::Note note;
  *note.mutable_sender() = self_;
  if (!switches_.empty()) {
    note.mutable_newest()->set_snapshot(newest());
    *note.mutable_newest()->mutable_electorate() = switches_.rbegin()->second;
  }
  write(*note.mutable_own(), granting_, older_until_, now);
  of_ingest_nodes_.write_newest(*note.mutable_ingest(), now);
  of_all_.write_newest(*note.mutable_all(), now);
  note.set_target(target_);
  note.set_wants_grant(is_query_node_);
  note.set_is_member(is_member_);
  if (stands_in_from_ > now) note.set_stands_in_after_ns((stands_in_from_ - now).count());
  departures_.write(note, now);
  return note;
}

pb::Note Leases::reply_to(const pb::Note& request, Instant now) {
  hear(request, now);
  pb::Note reply = this->request(now);
  if (request.wants_grant() && !is_gone(self_)) {
    granted_until_ = now + kLease;
    reply.set_grants(true);
    reply.set_previous(previous_);
    reply.set_epoch(epoch_);
    reply.mutable_others_epochs()->insert(others_epochs_.begin(), others_epochs_.end());
  }
  return reply;
}

void Leases::hear_reply(const pb::Note& reply, Instant request_sent, Instant now) {
  if (reply.grants()) {
    Grants& its = grants_[reply.sender().life()];
    if (request_sent >= its.asked) {
      its.asked = request_sent;
      its.epoch = reply.epoch();
    }
    auto& by_snapshot = its.until[Epochs{reply.others_epochs().begin(), reply.others_epochs().end()}];
    const auto extend = [&](SnapshotId id, Duration length) {
      Instant& until = by_snapshot.try_emplace(id, Instant::min()).first->second;
      until = std::max(until, request_sent + at_least(length));
    };
    if (reply.own().within_ns() > 0) extend(reply.previous(), Duration{reply.own().within_ns()});
    extend(reply.own().snapshot(), kLease);
    // One that has only just ended still tells for how long calls should wait.
    for (auto& [life, grants] : grants_) {
      for (auto& [named, ends] : grants.until) {
        std::erase_if(ends, [&](const auto& grant) { return grant.second + kLongestDoubt < now; });
      }
      std::erase_if(grants.until, [](const auto& entry) { return entry.second.empty(); });
    }
    std::erase_if(grants_, [](const auto& entry) { return entry.second.until.empty(); });
  }
  hear(reply, now);
}

void Leases::hear(const pb::Note& note, Instant now) {
  of_life_[note.sender().life()].add(note.own(), now);
  if (note.is_member()) {
    pb::Clearance for_earlier_lives = note.own();
    for_earlier_lives.set_within_ns(std::max(note.own().within_ns(), static_cast<int64_t>(note.stands_in_after_ns())));
    of_member_[note.sender().url()].add(for_earlier_lives, now);
  }
  departures_.hear(note, now);
  of_ingest_nodes_.add(note.ingest(), now);
  of_all_.add(note.all(), now);
  raise_target(note.target());
  begin(note.newest(), now);
}

void Leases::begin(const pb::Switch& to, Instant now) {
  if (to.snapshot() > newest()) switches_.emplace(to.snapshot(), to.electorate());
  raise_target(to.snapshot());
  note_gone(to.electorate(), now);
}

void Leases::note_gone(const pb::Electorate& electorate, Instant now) {
  for (const uint64_t life : electorate.gone()) departures_.add(life, now);
  for (const uint64_t life : electorate.left()) departures_.add_left(life, now);
  settle(now);
}

void Leases::add_left(uint64_t life, Instant now) {
  departures_.add_left(life, now);
  settle(now);
}

void Leases::miss(std::span<const pb::Voter> voters, Instant now) {
  departures_.miss(voters, now);
  settle(now);
}

// The nodes that it caught up from may just have given grants that do not name its epoch.
void Leases::set_member(bool is_member, Epochs epochs, Instant now) {
  counts_since_ = is_member ? std::min(counts_since_, now) : Instant::max();
  const bool was_member = std::exchange(is_member_, counts_since_ <= now - kMemberAfter);
  if (is_member_ && !was_member) stands_in_from_ = now + at_most(kLease);
  if (epochs.empty()) return;
  const auto own = epochs.extract(self_.url());
  if (is_member && own) epoch_ = own.mapped();
  others_epochs_ = std::move(epochs);
}

// Query nodes stop only after the ingest nodes have, so that they can go on alone whenever those fail.
void Leases::settle(Instant now) {
  if (!is_query_node_) stop_granting_before(newest(), now);
  clear(of_ingest_nodes_, false);
  if (is_query_node_) stop_granting_before(of_ingest_nodes_.newest(), now);
  clear(of_all_, true);
  of_all_.trim(now);
  const SnapshotId in_service = std::min(timetable(now).current.snapshot, newest());
  if (switches_.lower_bound(in_service) == switches_.begin()) return;
  switches_.erase(switches_.begin(), switches_.lower_bound(in_service));
  std::erase_if(of_life_, [&](const auto& entry) { return entry.second.newest() < in_service; });
}

// Grants on the snapshot before go on up to one instant, so that all nodes' leases on it end together.
void Leases::stop_granting_before(SnapshotId id, Instant now) {
  if (id <= granting_) return;
  previous_ = std::exchange(granting_, id);
  if (granted_until_ > now) older_until_ = now + kLease;
  of_life_[self_.life()].add(id, std::max(older_until_, now));
  of_life_[self_.life()].trim(now);
}

Instant Leases::stopped(const pb::Voter& voter, bool is_query_node, SnapshotId id) const {
  if (voter.life() == 0) return Instant::min();
  const auto said = [id](const auto& clearances, const auto& key) {
    const auto heard = clearances.find(key);
    return heard == clearances.end() ? Instant::max() : heard->second.of(id);
  };
  Instant by = said(of_life_, voter.life());
  if (!is_query_node) {
    const bool is_here = is_member_ && voter.url() == self_.url();
    by =
        std::min(by, is_here ? std::max(said(of_life_, self_.life()), stands_in_from_) : said(of_member_, voter.url()));
  }
  if (const auto gone = departures_.known_since(voter.life())) by = std::min(by, *gone + at_most(kLease));
  return by;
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

bool Leases::is_spent(const pb::Voter& voter, Instant now) const {
  const std::optional<Instant> gone = departures_.known_since(voter.life());
  return gone && *gone + at_most(kLease) <= now;
}

bool Leases::awaits_query_nodes() const { return of_ingest_nodes_.newest() >= newest() && of_all_.newest() < newest(); }

Instant Leases::granted_until(const pb::Voter& voter, SnapshotId id, const Epochs& beside) const {
  Instant until = Instant::min();
  const auto grants = grants_.find(voter.life());
  if (grants == grants_.end()) return until;
  for (const auto& [named, by_snapshot] : grants->second.until) {
    if (std::ranges::any_of(beside, [&](const auto& one) { return is_later_in(named, one.first, one.second); }))
      continue;
    for (const auto& [on, end] : by_snapshot) {
      if (on <= id) until = std::max(until, end);
    }
  }
  return until;
}

Epochs Leases::superseded_in(const pb::VoterGroup& group) const {
  Epochs superseded;
  for (const pb::Voter& voter : group.voters()) {
    const auto its = grants_.find(voter.life());
    if (its == grants_.end() || its->second.epoch == 0) continue;
    for (const Grants& others : grants_ | std::views::values) {
      for (const Epochs& named : others.until | std::views::keys) {
        if (is_later_in(named, voter.url(), its->second.epoch)) superseded[voter.url()] = its->second.epoch;
      }
    }
  }
  return superseded;
}

// A superseded voter still counts beside the grants from before that was known, so a restart cuts no lease short.
// Each choice of such voters is tried. Usually there is none.
Instant Leases::lease_until(const pb::VoterGroup& group, SnapshotId id) const {
  const Epochs superseded = superseded_in(group);
  Instant until = Instant::min();
  for (uint32_t choice = 0; choice < 1U << superseded.size(); ++choice) {
    Epochs counted;
    for (uint32_t place = 0; const auto& one : superseded) {
      if ((choice >> place++ & 1) != 0) counted.insert(one);
    }
    const InstantOf granted = [&](const pb::Voter& voter) {
      const bool is_left_out = superseded.contains(voter.url()) && !counted.contains(voter.url());
      return is_left_out ? Instant::min() : granted_until(voter, id, counted);
    };
    until = std::max(until, deciding_instant(group, granted));
  }
  return until;
}

Instant Leases::lease_until(SnapshotId id, bool from_query_nodes_too) const {
  Instant until = Instant::min();
  const auto known = switches_.find(id);
  if (known == switches_.end()) return until;
  for (const pb::VoterGroup& group : known->second.current()) {
    if (!group.of_query_nodes() || from_query_nodes_too) until = std::max(until, lease_until(group, id));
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
