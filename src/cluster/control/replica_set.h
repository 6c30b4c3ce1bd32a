#pragma once

#include <optional>
#include <vector>

#include "cluster/control/teams.h"

namespace kestrel::cluster {

// A query node's hold on one region.
struct Holder {
  // It is one of the replicas that the region is meant to have.
  bool counts() const { return !outgoing && !stuck; }

  const Member* member = nullptr;
  // Calls go to it.
  bool serving = false;
  Instant last_served;
  // It fell behind, and stays out of the rotation until then.
  Instant barred_until;
  // It has been loading or lagging for too long, so another is wanted in its place.
  bool stuck = false;
  // It goes once the others can do without it. It then stops serving, and drops the region a little later, when
  // callers have heard.
  bool outgoing = false;
  std::optional<Instant> drop_at;
  // It is outgoing because its node is draining, which may be undone.
  bool drains = false;
};

// One region's holders, and the rules by which each comes into the rotation and leaves it.
struct ReplicaSet {
  // Takes in the holders' reports. One that has not staged `due` is lagging.
  void observe(SnapshotId due, Instant now);
  // Lets outgoing holders go once others serve, `least` of them for a node that is draining, and no teammate is still
  // loading the region.
  void retire_outgoing(const Teams& teams, size_t least, Instant now);

  const pb::RegionReport* report_by(const Member& member) const { return member.report_on(map, region); }
  SnapshotId staged_by(const Holder& holder) const { return holder.member->staged(map, region); }
  Holder* find(const Member* member);
  size_t counted() const;
  size_t serving() const { return std::ranges::count_if(holders, &Holder::serving); }
  bool is_settled() const;
  // The machines of the holders that count, apart from `without`. It stops at `enough` of them.
  std::set<std::string_view> machines(size_t enough, const Member* without = nullptr) const;
  // Thread-seconds a second.
  double load_on(const Member& member) const;

  MapKey map;
  RegionId region;
  double segments = 0;
  std::vector<Holder> holders;
};

}  // namespace kestrel::cluster
