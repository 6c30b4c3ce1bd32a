#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "overlay/layout.h"

namespace kestrel::query {

// The regions that a node should hold, ascending, by the id of their map.
using Holdings = std::map<std::string, std::vector<RegionId>>;

// The part of staging that depends on the map alone, kept from one snapshot to the next. Every method may be called
// from any thread.
class Layouts {
 public:
  // Waits for the map's parts that new layouts of these regions will read, or throws a Failure. Without it they
  // wait for as long as it takes.
  void load_roads(const map::Map& map, const std::vector<RegionId>& regions) const;

  // These build what is not there yet, which takes up to seconds. They may throw: see base/side_by_side.h.
  std::shared_ptr<const overlay::TopLayout> top(const map::Map& map);
  std::shared_ptr<const overlay::RegionLayout> region(const map::Map& map, RegionId id);
  // The same for a layout with exactly these barriers, which takes the place of the region's other one.
  std::shared_ptr<const overlay::RegionLayout> region(const map::Map& map, RegionId id,
                                                      const std::shared_ptr<const map::Barriers>& barriers);

  // The regions of a map that have their layouts, ascending.
  std::vector<RegionId> built(const std::string& map_id) const;
  void keep_only(const Holdings& holdings);

 private:
  struct OfMap {
    std::shared_ptr<const overlay::TopLayout> top;
    std::map<RegionId, std::shared_ptr<const overlay::RegionLayout>> regions;
  };

  mutable std::mutex mutex_;
  std::map<std::string, OfMap> maps_;
};

}  // namespace kestrel::query
