// After a reboot, an ingest node may have no anchor that vouches for its disk. The voting query nodes can do that
// instead (store/replica/vouching.h), as most of them note every order before it is confirmed, and every snapshot.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "snapshot/service/service.pb.h"
#include "store/replica.h"

namespace kestrel::ingest {

// Keeps the last note of each query node, and says whether enough of those remember the past.
class QueryWitnesses {
 public:
  QueryWitnesses(const std::string& self_url, std::string machine);

  // Empty until most voting query nodes of the `newest` manifest have been heard, each from the process or the folder
  // that it had as a voter. If there are no voters, as after all were stopped, one node that remembers the cluster is
  // enough.
  //
  // A query node on this host may lie on the restored volume. If the majority needs one, this gives the newest snapshot
  // that any node elsewhere has seen, which must be recent. Otherwise it gives the highest id.
  std::optional<SnapshotId> hear(const snapshot::pb::Note& note, const store::ManifestPtr& newest, uint64_t cluster);

 private:
  std::optional<SnapshotId> count(uint64_t cluster) const;
  // Whether neither its address nor its notes show it to be on this machine.
  bool is_elsewhere(const snapshot::pb::Voter& voter) const;

  const std::string host_;
  const std::string machine_;
  store::ManifestPtr manifest_;
  // Those of that manifest.
  snapshot::pb::VoterGroup voters_;
  // By name.
  std::map<std::string, snapshot::pb::Note> notes_;
};

}  // namespace kestrel::ingest
