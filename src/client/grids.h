#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/map_key.h"
#include "kestrel/v1/kestrel.pb.h"
#include "map/region_grid.h"

namespace kestrel::client {

struct MapGrid {
  std::string map_id;
  MapKey map;
  map::RegionGrids grids;
};

using MapGridPtr = std::shared_ptr<const MapGrid>;

// Decides which map's regions a client sends its calls by. During a switch an answer tells of the new map sooner than
// the view does, and from then on the client's floor allows no other. For one thread.
class Grids {
 public:
  // Has no regions until `set` is called.
  const MapGrid& current() const { return *current_; }

  // Those of the maps that the view places, the one being served first. There is at least one.
  void set(std::vector<MapGridPtr> placed);
  void note_answer(const v1::Snapshot& snapshot);

 private:
  void choose();

  std::vector<MapGridPtr> placed_;
  MapGridPtr current_ = std::make_shared<MapGrid>();
  SnapshotId newest_answer_ = 0;
  std::string answered_map_;
};

}  // namespace kestrel::client
