#pragma once

#include <map>
#include <string>
#include <vector>

#include "map/library.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::snapshot {

// Tells the owners of one map's regions what to take from another map's. It remembers how the last few pairs of maps
// overlap. For one thread. Borrows the library.
class MapBridge {
 public:
  explicit MapBridge(const map::Library& maps) : maps_(maps) {}

  // Which parts of the stored batches belong to a region of the manifest's map, whichever map they were packed under.
  store::pb::Selection selection(const pb::Manifest& manifest, RegionId region);

  // Has the first owner of a region of the next map go on from the seals of the map being served. Fails if the
  // library lacks either map, unless the switch is forced: the region then starts from free flow. A map that
  // comes back also gets the week that it had.
  Result<> inherit(const pb::Manifest& served, pb::SealRequest& request);

  // Names the regions that the request's borrows from. It has none while the library lacks its map.
  void name_lenders(pb::SealRequest& request);

 private:
  // The regions of the other map where one region lies.
  struct Sources {
    std::vector<RegionId> all;
    // Enough of them to have all its probes. A neighbour that only touches it would cost a whole region's reading.
    std::vector<RegionId> for_probes;
    // The one with most of its roads. Not valid if they all lie off that map.
    RegionId main;
  };

  Result<const Sources*> sources(const std::string& map_id, RegionId region, const std::string& other_id);

  const map::Library& maps_;
  // The key is the map's id.
  std::map<std::string, IdVector<RegionId, std::vector<RegionId>>> lenders_;
  std::map<std::pair<std::string, std::string>, IdVector<RegionId, Sources>> known_;
};

}  // namespace kestrel::snapshot
