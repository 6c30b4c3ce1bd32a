#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/control/teams.h"

namespace kestrel::cluster {

// A query node's hold on one region.
struct Holder {
  // Whether it counts towards the number of replicas that the region should have.
  bool counts() const { return !outgoing && !stuck; }
  // Whether the region is on its node's disk, and is to stay there.
  bool has_stored() const { return !outgoing && (loaded_at || missed_since); }
  // 0 unless that is known.
  Duration took_to_load() const { return loaded_at && given_at ? *loaded_at - *given_at : Duration{}; }
  // It gets no more calls, and drops the region once callers know that.
  void retire(Instant now);

  const Member* member = nullptr;
  // When it first reported the region.
  std::optional<Instant> loaded_at;
  // Empty if another leader gave it.
  std::optional<Instant> given_at;
  // Calls go to it.
  bool serving = false;
  Instant last_served;
  // A holder that fell behind gets no calls until this instant.
  Instant barred_until;
  // It has been loading or lagging for too long, so another is wanted in its place.
  bool stuck = false;
  // The holder is to be removed once the other replicas suffice. It then stops serving, and drops the region at
  // `drop_at`, by when callers have the new view.
  bool outgoing = false;
  std::optional<Instant> drop_at;
  // It is outgoing because its node is draining, which may be undone.
  bool drains = false;
  // It was given the region because too few had it, and not because of their load.
  bool fills_gap = false;
  // The node that it stood in for has just begun to serve the region again.
  bool is_relieved = false;
  // Its node has come back with the region, and has yet to serve it. Those that have filled a gap since this instant
  // stand in for it.
  std::optional<Instant> missed_since;
  UsualLoad usual_load;
  // Since when it has been a further copy that does not repay its staging, and the region's share of its team's load
  // until then.
  std::optional<Instant> unpaid_since;
  double paid_share = 0;
};

// A node that held a region when it stopped or was lost.
struct Absence {
  // Valid until `awaited_until`.
  const Member* member = nullptr;
  Instant since;
  // No other node is given its copy before this instant, if enough others remain.
  Instant awaited_until;
  // Set if it went before it had loaded the region. A node that keeps crashing then counts as stuck.
  std::optional<Instant> last_served;
};

// Zones or machines: the things that a region's replicas are spread over, as each fails as a whole.
struct Domains {
  const std::string& of(const Member* member) const { return (member->node.*name)(); }

  const std::string& (pb::Node::*name)() const = nullptr;
  // How many of them a region should be in.
  size_t enough = 0;
};

// One region's holders, and the rules by which each starts and stops getting calls.
struct ReplicaSet {
  // Takes in the holders' reports. One that has not staged `due` is lagging. `given` has the segments of all each
  // node's regions, as one of those may wait for the others to load.
  void observe(SnapshotId due, const std::map<const Member*, double>& given, Instant now);
  // Notes the absence of a node that has restarted before it was missed.
  void see_off(const Member& member, Instant now);
  // Makes a holder of a node that has the region in its memory or on its disk.
  Holder& welcome(const Member& member, Instant now);
  // Removes an outgoing holder once other replicas serve the region and no teammate is still loading it. A holder whose
  // node is draining waits until `needed_to_drain` others serve.
  void retire_outgoing(const Teams& teams, size_t needed_to_drain, Instant now);

  const pb::RegionReport* report_by(const Member& member) const { return member.report_on(map, region); }
  SnapshotId staged_by(const Holder& holder) const { return holder.member->staged(map, region); }
  Holder* find(const Member* member);
  size_t counted() const;
  size_t serving() const { return std::ranges::count_if(holders, &Holder::serving); }
  // Whether some node holds it, or is loading it, and is to keep it.
  bool has_keeper() const { return !std::ranges::all_of(holders, &Holder::outgoing); }
  bool is_settled() const;
  // Those of the holders that count, apart from `without`. It stops once there are enough.
  std::set<std::string_view> spread_over(const Domains& domains, const Member* without = nullptr) const;
  // Thread-seconds a second.
  double load_on(const Member& member) const;
  // The same over the last few seconds. One report of a small region is mostly noise.
  double usual_load_on(const Member& member) const;

  MapKey map;
  RegionId region;
  double segments = 0;
  std::vector<Holder> holders;
  // The replicas that it is to have at least: three, or as many as there is room for, but never none.
  size_t replicas_due = 1;
  // By the nodes' names.
  std::map<std::string, Absence> absences;

 private:
  void note_absences(const std::map<const Member*, double>& given, Instant now);
  void note_absence(const Holder& holder, Duration awaited_for, Instant now);
  void relieve_stand_ins(Holder& returned);
};

}  // namespace kestrel::cluster
