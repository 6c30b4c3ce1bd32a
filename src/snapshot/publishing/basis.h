#pragma once

#include <vector>

#include "map/map.h"
#include "snapshot/snapshot.pb.h"
#include "store/store_client.h"

namespace kestrel::snapshot {

// What the next manifest builds on: all that a majority of the store has accepted.
class Basis {
 public:
  // `initial` is the map for a cluster that has no manifest at all.
  static Result<Basis> from(const store::Accepted& accepted, const map::Map& initial);

  SnapshotId last_id() const { return last_id_; }
  store::Era era() const { return era_; }
  // The calendar when that id was drawn, or 0 if its manifest does not say.
  int64_t last_drawn_unix_ms() const { return last_drawn_unix_ms_; }
  uint64_t last_term() const { return last_term_; }
  // The newest committed manifest, or a blank one.
  const pb::Manifest& committed() const { return committed_; }
  // Whether a manifest of this map has been accepted, and so may have been committed.
  bool has_manifest_of(std::string_view map_id) const;

  // What a region of a map must cover.
  store::Coverage at_least(std::string_view map_id, RegionId region) const;
  // The same for the orders of a manifest of that map.
  store::Coverage orders_at_least(const pb::Manifest& manifest) const;
  // What any region of any of the manifests covers, and so a new map's orders must.
  store::Coverage covered_anywhere() const;
  // Those of its ends that the store has lost, though an owner had read them.
  const store::Coverage& lost() const { return lost_; }
  // Takes a reader over those, where nothing that the store still has lies between.
  void skip_lost(store::pb::Coverage& read) const;
  // An accepted manifest whose seal of that region covers as much, or null. If the committed one does, it is that.
  const pb::Manifest* far_enough(std::string_view map_id, RegionId region) const;
  // Enters the orders of every accepted manifest.
  void hand_orders_to(pb::Manifest& manifest) const;

 private:
  struct Known {
    pb::Manifest manifest;
    store::ManifestPtr stored;
    store::Coverage covered_anywhere;
    store::Coverage probes_anywhere;
  };

  SnapshotId last_id_ = 0;
  store::Era era_;
  int64_t last_drawn_unix_ms_ = 0;
  uint64_t last_term_ = 0;
  pb::Manifest committed_;
  store::Coverage lost_;
  std::vector<store::Gap> losses_;
  // The committed one comes first.
  std::vector<Known> known_;
};

}  // namespace kestrel::snapshot
