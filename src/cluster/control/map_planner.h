#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/control/placement.h"

namespace kestrel::cluster {

// Decides which maps are placed, and which of them gets the calls. Usually there is one. A map that is wanted is placed
// beside it once enough nodes have the file, and takes the calls once its first snapshot is rolled out. It does no I/O.
class MapPlanner {
 public:
  // Borrows the roster. `served` is the last controller's choice, or empty.
  MapPlanner(const KnownNodes& roster, std::string served) : roster_(roster), served_(std::move(served)) {}

  // One step. A leader `is_cut_off` while it does not hear most ingest nodes.
  void plan(Members living, SnapshotId in_service, bool is_cut_off, Instant now);
  // Serves the committed map if `in_service` is a snapshot of it. Returns whether that is a change.
  bool follow_service(SnapshotId in_service);

  const std::string& served() const { return served_; }
  // The map of the snapshot in service. A leader that started in the middle of a switch may not have it placed.
  const std::string& answering(SnapshotId in_service) const;
  // Null unless the map is placed.
  const Placement* find(const std::string& map_id) const;

  // For each map that is placed.
  std::vector<Teams::RegionSizes> region_sizes() const;
  TeamId team_of(const Member& member) const { return teams_.of(member); }

  void write(pb::Layout& layout) const;
  // For Status::map_progress.
  std::string progress(Members living, SnapshotId in_service) const;

 private:
  struct Placed {
    Placement placement;
    Instant last_needed;
  };

  void keep_placed(const std::string& map_id, Instant now);
  void plan_owners(Members living, Instant now);
  bool has_spread(Members living, Instant now);

  const KnownNodes& roster_;
  std::string served_;
  Teams teams_;
  std::map<std::string, Placed> placed_;
  // Since when enough nodes have had the wanted map to go on without the rest.
  std::optional<Instant> enough_since_;
};

}  // namespace kestrel::cluster
