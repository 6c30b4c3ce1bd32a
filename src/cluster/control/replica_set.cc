#include "cluster/control/replica_set.h"

#include <algorithm>
#include <cmath>

namespace kestrel::cluster {
namespace {

// Longer than the time between snapshots, so that a node which is late with every one stays out.
constexpr Duration kBarredFor = 6s;
constexpr Duration kStuckAfter = 10s;
// Loading takes 1 µs a segment, but up to 4 while a whole cluster fetches. Another node would then be no quicker.
constexpr Duration kSlowestLoadingASegment = 10us;
// One that lags is given as much longer as a few loads would take. Its regions would burden teammates that are busy
// too.
constexpr Duration kLongestLag = 2min;
// Views reach clients in well under this.
constexpr Duration kDropDelay = 3s;
// A node that is told to stop is usually back within this time. Others would fetch and load its regions only to drop
// them again. With fewer segments than these, that costs too little to go without a copy for. See journal/restarts.md.
constexpr Duration kAwaitedFor = 1min;
constexpr double kLeastAwaitedSegments = 2e6;
// After this, only the node's own word says what it had.
constexpr Duration kRememberedFor = 10min;

}  // namespace

void Holder::retire(Instant now) {
  outgoing = true;
  serving = false;
  drop_at = now + kDropDelay;
}

void ReplicaSet::observe(SnapshotId due, const std::map<const Member*, double>& given, Instant now) {
  note_absences(given, now);
  std::erase_if(holders, [&](const Holder& holder) {
    return !holder.member->alive || !holder.member->has(map) || (holder.drop_at && now >= *holder.drop_at);
  });

  std::vector<Holder*> laggards;
  size_t serving = 0;
  for (Holder& holder : holders) {
    if (holder.member->node.draining()) holder.outgoing = holder.drains = true;
    if (holder.drains && !holder.member->node.draining()) holder = {.member = holder.member, .last_served = now};
    holder.is_relieved = false;
    holder.usual_load.add(load_on(*holder.member), now);
    const bool ready = !holder.drop_at && report_by(*holder.member) != nullptr;
    if (ready && !holder.loaded_at) {
      holder.loaded_at = now;
      if (!holder.stuck) holder.last_served = now;
    }
    const bool behind = ready && staged_by(holder) < due;
    if (behind && (holder.serving || now < holder.barred_until)) holder.barred_until = now + kBarredFor;
    holder.serving = ready && !behind && now >= holder.barred_until;
    serving += holder.serving;
    if (ready && !holder.serving) laggards.push_back(&holder);
  }

  // When most lag the cause is load, and leaving it all to the few would only make it worse.
  std::ranges::stable_sort(laggards, std::greater{}, [&](const Holder* holder) { return staged_by(*holder); });
  const size_t half = (serving + laggards.size() + 1) / 2;
  for (size_t i = 0; serving < half; ++i, ++serving) laggards[i]->serving = true;

  for (Holder& holder : holders) {
    // If none serves, there is no snapshot yet, and other nodes would do no better.
    if (holder.serving || serving == 0) holder.last_served = now;
    if (holder.serving && holder.missed_since) relieve_stand_ins(holder);
    const Duration patience = holder.loaded_at
                                  ? std::min(4 * holder.took_to_load(), kLongestLag)
                                  : kSlowestLoadingASegment * static_cast<int64_t>(given.at(holder.member));
    holder.stuck = now - holder.last_served > kStuckAfter + patience;
  }
}

void ReplicaSet::note_absences(const std::map<const Member*, double>& given, Instant now) {
  std::erase_if(absences, [&](const auto& entry) { return now - entry.second.awaited_until > kRememberedFor; });
  for (const Holder& holder : holders) {
    const Member& member = *holder.member;
    if (!holder.has_stored() || (member.alive && !member.report.stopping())) continue;
    const bool is_awaited = member.alive && !holder.missed_since && given.at(&member) >= kLeastAwaitedSegments;
    note_absence(holder, is_awaited ? kAwaitedFor : 0s, now);
  }
}

void ReplicaSet::note_absence(const Holder& holder, Duration awaited_for, Instant now) {
  absences[holder.member->node.name()] = {
      .member = holder.member,
      .since = holder.missed_since.value_or(now),
      .awaited_until = now + awaited_for,
      .last_served = holder.loaded_at ? std::nullopt : std::optional{holder.last_served}};
}

void ReplicaSet::see_off(const Member& member, Instant now) {
  if (const Holder* holder = find(&member); holder != nullptr && !holder->outgoing) note_absence(*holder, 0s, now);
  std::erase_if(holders, [&](const Holder& holder) { return holder.member == &member; });
}

Holder& ReplicaSet::welcome(const Member& member, Instant now) {
  // If it went under an earlier leader, then all that this one has given came later.
  const auto known = absences.find(member.node.name());
  const Absence absence = known != absences.end() ? known->second : Absence{.since = Instant::min()};
  return holders.emplace_back(
      Holder{.member = &member, .last_served = absence.last_served.value_or(now), .missed_since = absence.since});
}

void ReplicaSet::relieve_stand_ins(Holder& returned) {
  for (Holder& holder : holders) holder.is_relieved |= holder.fills_gap && holder.given_at >= returned.missed_since;
  returned.missed_since.reset();
}

void ReplicaSet::retire_outgoing(const Teams& teams, size_t needed_to_drain, Instant now) {
  const size_t others = std::ranges::count_if(holders, [](const Holder& one) { return one.counts() && one.serving; });
  for (Holder& holder : holders) {
    if (!holder.outgoing || holder.drop_at) continue;
    const auto is_loading_teammate = [&](const Holder& other) {
      return other.counts() && !other.serving && teams.of(*other.member) == teams.of(*holder.member);
    };
    const size_t needed = holder.drains ? needed_to_drain : 1;
    if (others < needed || std::ranges::any_of(holders, is_loading_teammate)) continue;
    holder.retire(now);
  }
}

Holder* ReplicaSet::find(const Member* member) {
  const auto found = std::ranges::find(holders, member, &Holder::member);
  return found == holders.end() ? nullptr : &*found;
}

size_t ReplicaSet::counted() const { return std::ranges::count_if(holders, &Holder::counts); }

bool ReplicaSet::is_settled() const {
  return std::ranges::all_of(holders, [](const Holder& holder) {
    return holder.outgoing ? holder.drop_at.has_value() : holder.serving || holder.stuck;
  });
}

std::set<std::string_view> ReplicaSet::spread_over(const Domains& domains, const Member* without) const {
  std::set<std::string_view> names;
  for (const Holder& holder : holders) {
    if (names.size() == domains.enough) break;
    if (holder.counts() && holder.member != without) names.insert(domains.of(holder.member));
  }
  return names;
}

double ReplicaSet::usual_load_on(const Member& member) const {
  const auto found = std::ranges::find(holders, &member, &Holder::member);
  return found == holders.end() ? 0 : found->usual_load.threads();
}

double ReplicaSet::load_on(const Member& member) const {
  const pb::RegionReport* report = report_by(member);
  return report == nullptr ? 0 : report->load();
}

}  // namespace kestrel::cluster
