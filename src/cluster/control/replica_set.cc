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

}  // namespace

void Holder::retire(Instant now) {
  outgoing = true;
  serving = false;
  drop_at = now + kDropDelay;
}

void ReplicaSet::observe(SnapshotId due, const std::map<const Member*, double>& given, Instant now) {
  std::erase_if(holders, [&](const Holder& holder) {
    return !holder.member->alive || !holder.member->has(map) || (holder.drop_at && now >= *holder.drop_at);
  });

  std::vector<Holder*> laggards;
  size_t serving = 0;
  for (Holder& holder : holders) {
    if (holder.member->node.draining()) holder.outgoing = holder.drains = true;
    if (holder.drains && !holder.member->node.draining()) holder = {.member = holder.member, .last_served = now};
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
    const Duration patience = holder.loaded_at
                                  ? std::min(4 * holder.took_to_load(), kLongestLag)
                                  : kSlowestLoadingASegment * static_cast<int64_t>(given.at(holder.member));
    holder.stuck = now - holder.last_served > kStuckAfter + patience;
  }
}

void ReplicaSet::retire_outgoing(const Teams& teams, Instant now) {
  const size_t others = std::ranges::count_if(holders, [](const Holder& one) { return one.counts() && one.serving; });
  for (Holder& holder : holders) {
    if (!holder.outgoing || holder.drop_at) continue;
    const auto is_loading_teammate = [&](const Holder& other) {
      return other.counts() && !other.serving && teams.of(*other.member) == teams.of(*holder.member);
    };
    const size_t needed = holder.drains ? replicas_due : 1;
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
